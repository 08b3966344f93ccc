//! Calls of recursive operators.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Evaluator;
use crate::code::Code;
use crate::fault::{Fallible, Fault, MAX_CALL_DEPTH, grow_stack};
use crate::memo::Stamp;
use crate::value::Value;

type Arguments = SmallVec<[Value; 4]>;

/// Results that are kept at most.
const MAX_RESULT_COUNT: usize = 1 << 20;

#[derive(Clone, Default)]
pub(super) struct Calls {
    /// The registers that the active calls have overwritten.
    saved_registers: Vec<(Value, Stamp)>,
    depth: usize,
    /// The results of pure functions.
    results: FxHashMap<(usize, Arguments), Value>,
}

impl Calls {
    pub fn count_bytes(&self) -> usize {
        self.results.len() * 64
    }
}

/// An argument that fails is passed as `Value::NONE`, since the callee may never use it.
pub(super) fn call_function(
    evaluator: &mut Evaluator,
    index: usize,
    arguments: &[Code],
) -> Fallible<Value> {
    if evaluator.calls.depth >= MAX_CALL_DEPTH {
        return Err(Fault::CallDepth);
    }
    let is_pure = evaluator.routines.functions[index].is_pure;
    let mut values = Arguments::new();
    for argument in arguments {
        values.push(
            match evaluator.attempt_evaluation(|evaluator| evaluator.evaluate_lazily(argument)) {
                Err(Fault::Evaluation) => Value::NONE,
                result if is_pure => evaluator.reader.force_value(result?)?,
                result => result?,
            },
        );
    }
    let key = (index, values);
    if is_pure && let Some(&result) = evaluator.calls.results.get(&key) {
        return Ok(result);
    }
    let routines = Arc::clone(&evaluator.routines);
    let function = &routines.functions[index];
    let (calls, registers) = (
        &mut evaluator.calls,
        &mut evaluator.registers[function.registers.clone()],
    );
    let start = calls.saved_registers.len();
    calls.saved_registers.extend_from_slice(registers);
    for (register, &value) in registers.iter_mut().zip(&key.1) {
        register.0 = value;
    }
    calls.depth += 1;
    let result = grow_stack(|| evaluator.evaluate_lazily(&function.body));
    let calls = &mut evaluator.calls;
    calls.depth -= 1;
    evaluator.registers[function.registers.clone()]
        .copy_from_slice(&calls.saved_registers[start..]);
    calls.saved_registers.truncate(start);
    if is_pure && calls.results.len() < MAX_RESULT_COUNT {
        calls.results.insert(key, result?);
    }
    result
}
