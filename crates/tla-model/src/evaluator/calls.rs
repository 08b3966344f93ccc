//! Calls of recursive operators.

use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Evaluator;
use super::branches::run_branch;
use crate::code::{Code, Function, Node, Register};
use crate::fault::{Fallible, Fault, MAX_CALL_DEPTH, grow_stack};
use crate::memo::Stamp;
use crate::value::Value;

type Arguments = SmallVec<[Value; 4]>;

/// Results that are kept at most.
const MAX_RESULT_COUNT: usize = 1 << 20;

/// The results of a function are no longer kept once its misses exceed its weighted hits by this.
const MAX_MISS_SCORE: i64 = 1 << 17;
const HIT_WEIGHT: i64 = 4;

#[derive(Clone, Default)]
pub(super) struct Calls {
    /// The registers that the active calls have overwritten.
    saved_registers: Vec<(Value, Stamp)>,
    depth: usize,
    /// By function, its misses minus its weighted hits in `results`.
    miss_scores: FxHashMap<usize, i64>,
    /// The results of pure functions.
    results: FxHashMap<(usize, Arguments), Value>,
}

impl Calls {
    pub fn count_bytes(&self) -> usize {
        self.results.len() * 64
    }
}

/// An argument that fails is passed as `Value::NONE`, since the callee may never use it.
fn evaluate_arguments(
    evaluator: &mut Evaluator,
    arguments: &[Code],
    is_forced: bool,
) -> Fallible<Arguments> {
    let evaluate_argument = |argument: &Code| match evaluator
        .attempt_evaluation(|evaluator| evaluator.evaluate_lazily(argument))
    {
        Err(Fault::Evaluation) => Ok(Value::NONE),
        result if is_forced => evaluator.reader.force_value(result?),
        result => result,
    };
    arguments.iter().map(evaluate_argument).collect()
}

/// Runs `body` with `arguments` in the first of `registers`. Its argument is the index of the
/// caller's registers in `Calls::saved_registers`.
fn enter_function<T>(
    evaluator: &mut Evaluator,
    registers: &Range<Register>,
    arguments: &[Value],
    body: impl FnOnce(&mut Evaluator, usize) -> Fallible<T>,
) -> Fallible<T> {
    let (calls, frame) = (
        &mut evaluator.calls,
        &mut evaluator.registers[registers.clone()],
    );
    if calls.depth >= MAX_CALL_DEPTH {
        return Err(Fault::CallDepth);
    }
    let start = calls.saved_registers.len();
    calls.saved_registers.extend_from_slice(frame);
    for (register, &argument) in frame.iter_mut().zip(arguments) {
        register.0 = argument;
    }
    calls.depth += 1;
    let result = grow_stack(|| body(evaluator, start));
    let calls = &mut evaluator.calls;
    calls.depth -= 1;
    evaluator.registers[registers.clone()].copy_from_slice(&calls.saved_registers[start..]);
    calls.saved_registers.truncate(start);
    result
}

pub(super) fn call_function(
    evaluator: &mut Evaluator,
    index: usize,
    arguments: &[Code],
) -> Fallible<Value> {
    let routines = Arc::clone(&evaluator.routines);
    let function = &routines.functions[index];
    let key = (
        index,
        evaluate_arguments(evaluator, arguments, function.is_pure)?,
    );
    let score = evaluator.calls.miss_scores.entry(index).or_default();
    let is_memoized = function.is_pure && *score < MAX_MISS_SCORE;
    if is_memoized {
        if let Some(&result) = evaluator.calls.results.get(&key) {
            *score -= HIT_WEIGHT;
            return Ok(result);
        }
        *score += 1;
    }
    let result = enter_function(evaluator, &function.registers, &key.1, |evaluator, _| {
        evaluator.evaluate_lazily(&function.body)
    })?;
    if is_memoized && evaluator.calls.results.len() < MAX_RESULT_COUNT {
        evaluator.calls.results.insert(key, result);
    }
    Ok(result)
}

/// Calls a recursive action. `run` gets its body and a continuation, which runs `resume` in the
/// caller's registers.
pub(super) fn call_action(
    evaluator: &mut Evaluator,
    (index, arguments): (usize, &[Code]),
    resume: &dyn Fn(&mut Evaluator) -> Fallible<()>,
    run: impl FnOnce(&mut Evaluator, &Node, &dyn Fn(&mut Evaluator) -> Fallible<()>) -> Fallible<()>,
) -> Fallible<()> {
    let routines = Arc::clone(&evaluator.routines);
    let Function {
        registers, body, ..
    } = &routines.functions[index];
    let arguments = evaluate_arguments(evaluator, arguments, false)?;
    enter_function(evaluator, registers, &arguments, |evaluator, start| {
        let swap_frames = |evaluator: &mut Evaluator| {
            let saved = &mut evaluator.calls.saved_registers[start..][..registers.len()];
            evaluator.registers[registers.clone()].swap_with_slice(saved);
        };
        run(evaluator, body, &|evaluator| {
            swap_frames(evaluator);
            let result = run_branch(evaluator, None, |evaluator| {
                grow_stack(|| resume(evaluator))
            });
            swap_frames(evaluator);
            result
        })
    })
}
