//! Calls of recursive operators.

use std::sync::Arc;

use fleetcheck_tla::Binder;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::Evaluator;
use super::binders::{Bounds, evaluate_domain};
use super::branches::run_branch;
use super::guards::{GuardMode, evaluate_guard};
use crate::code::nodes::remove_caches;
use crate::code::{Code, Function, Node, NodeKind};
use crate::fault::{Fallible, Fault, MAX_CALL_DEPTH, grow_stack, require};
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
    /// The index in `Routines::functions` of each active call, outermost first.
    active_functions: Vec<usize>,
    /// By function, its misses minus its weighted hits in `results`.
    miss_scores: FxHashMap<usize, i64>,
    /// The arguments of the active calls that are passed by name.
    thunks: Vec<Arc<Thunk>>,
    /// The active calls that evaluate a whole function for an application.
    applied_calls: FxHashSet<(usize, Arguments)>,
    /// The results of pure functions.
    results: FxHashMap<(usize, Arguments), Value>,
}

/// An argument that is passed by name, with the registers of the caller. The callee may never use it,
/// use only one of its items or elements, assign the primed variables in it, or use it in another step.
pub(super) struct Thunk {
    pub code: Code,
    pub registers: Vec<(Value, Stamp)>,
}

impl Calls {
    /// Returns the thunk that `node` denotes in `registers`.
    pub fn find_thunk(&self, node: &Node, registers: &[(Value, Stamp)]) -> Option<Arc<Thunk>> {
        let NodeKind::Local(register) = node.kind else {
            return None;
        };
        Some(self.thunks[registers[register].0.to_thunk()?].clone())
    }

    /// Whether `node` is an argument that is passed by name.
    #[inline]
    pub fn is_thunk(node: &Node, registers: &[(Value, Stamp)]) -> bool {
        matches!(node.kind, NodeKind::Local(it) if registers[it].0.to_thunk().is_some())
    }

    #[inline]
    pub fn get_depth(&self) -> usize {
        self.active_functions.len()
    }

    /// Returns the bounds of `argument` if that is a recursive function within one of its own items,
    /// as `F` in `F[i \in S] == Sum(F, i)`. It then has no value as a whole.
    fn find_own_bounds<'a>(&self, argument: &'a Code) -> Option<&'a Bounds> {
        match &remove_caches(argument).kind {
            NodeKind::Binder(Binder::Function, bounds, item)
                if let NodeKind::Call(index, _) = item.kind
                    && self.active_functions.contains(&index) =>
            {
                Some(bounds)
            }
            _ => None,
        }
    }

    pub fn forget_results(&mut self) {
        self.results = FxHashMap::default();
    }

    pub fn count_bytes(&self) -> usize {
        self.results.len() * 64
    }
}

/// Whether the argument or function whose evaluation failed with `fault` is evaluated again on demand.
pub(super) fn may_be_unused(evaluator: &mut Evaluator, fault: Fault) -> bool {
    match fault {
        // Retries within an endless recursion would take exponential time.
        Fault::CallDepth => evaluator.calls.get_depth() == 0 && evaluator.recover_from_limit(),
        _ => evaluator.is_recoverable(fault),
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ArgumentMode {
    Lazy,
    Forced,
    /// The callee may use an argument as a part of an action, where every disjunct is evaluated.
    Guard,
}

/// Runs `body` with the values of `arguments`, or thunks for those that have none or that `function`
/// takes by name.
fn bind_arguments<T>(
    evaluator: &mut Evaluator,
    (function, arguments): (&Function, &[Code]),
    mode: ArgumentMode,
    body: impl FnOnce(&mut Evaluator, Arguments) -> Fallible<T>,
) -> Fallible<T> {
    let thunk_count = evaluator.calls.thunks.len();
    let evaluate_argument = |(index, argument): (usize, &Code)| {
        if let NodeKind::Local(register) = argument.kind
            && evaluator.registers[register].0.to_thunk().is_some()
        {
            return Ok(evaluator.registers[register].0);
        }
        let result = evaluator.attempt_evaluation(|evaluator| {
            require(!function.by_name_parameters.contains(&index))?;
            require(evaluator.calls.find_own_bounds(argument).is_none())?;
            let value = evaluator.evaluate_lazily(argument)?;
            if mode == ArgumentMode::Guard
                && matches!(value, Value::TRUE | Value::FALSE)
                && function.action_parameters.contains(&index)
            {
                evaluate_guard(evaluator, argument, GuardMode::Exhaustive)?;
            }
            Ok(value)
        });
        match result {
            Err(fault) if may_be_unused(evaluator, fault) => {
                let (code, registers) = (argument.clone(), evaluator.registers.clone());
                evaluator
                    .calls
                    .thunks
                    .push(Arc::new(Thunk { code, registers }));
                Ok(Value::from_thunk(evaluator.calls.thunks.len() - 1))
            }
            result if mode == ArgumentMode::Forced => evaluator.reader.force_value(result?),
            result => result,
        }
    };
    let values: Fallible<_> = arguments
        .iter()
        .enumerate()
        .map(evaluate_argument)
        .collect();
    let result = values.and_then(|values| body(evaluator, values));
    evaluator.calls.thunks.truncate(thunk_count);
    result
}

/// Runs `body` with other contents of all registers, in a branch that discards its deferred values.
pub(super) fn run_in_registers<T>(
    evaluator: &mut Evaluator,
    registers: &[(Value, Stamp)],
    body: impl FnOnce(&mut Evaluator) -> Fallible<T>,
) -> Fallible<T> {
    evaluator.count_step()?;
    let saved = std::mem::replace(&mut evaluator.registers, registers.to_vec());
    let mut output = None;
    let result = run_branch(evaluator, None, |evaluator| {
        grow_stack(|| body(evaluator)).map(|value| output = Some(value))
    });
    evaluator.registers = saved;
    result.map(|()| output.expect("a branch without a tree runs its body"))
}

/// Runs `visit` on the argument that `node` denotes, if that is passed by name.
pub(super) fn enter_thunk<T>(
    evaluator: &mut Evaluator,
    node: &Node,
    visit: impl FnOnce(&mut Evaluator, &Node) -> Fallible<T>,
) -> Option<Fallible<T>> {
    let thunk = evaluator.calls.find_thunk(node, &evaluator.registers)?;
    Some(run_in_registers(evaluator, &thunk.registers, |it| {
        visit(it, &thunk.code)
    }))
}

/// Returns the domain of the argument `node`, if that is a recursive function within one of its own items.
#[inline]
pub(super) fn find_own_domain(evaluator: &mut Evaluator, node: &Node) -> Option<Fallible<Value>> {
    let thunk = evaluator.calls.find_thunk(node, &evaluator.registers)?;
    let bounds = evaluator.calls.find_own_bounds(&thunk.code)?;
    Some(run_in_registers(evaluator, &thunk.registers, |it| {
        evaluate_domain(it, bounds)
    }))
}

#[cold]
pub(super) fn evaluate_thunk(evaluator: &mut Evaluator, node: &Node) -> Fallible<Value> {
    enter_thunk(evaluator, node, Evaluator::evaluate_lazily).expect("the node denotes a thunk")
}

/// Runs `visit` on the body of `node`, if that is a call or an argument that is passed by name.
pub(super) fn enter_reference<T>(
    evaluator: &mut Evaluator,
    node: &Node,
    visit: impl FnOnce(&mut Evaluator, &Node) -> Fallible<T>,
) -> Option<Fallible<T>> {
    let NodeKind::Call(index, arguments) = &node.kind else {
        return enter_thunk(evaluator, node, visit);
    };
    let routines = Arc::clone(&evaluator.routines);
    let function = &routines.functions[*index];
    Some(bind_arguments(
        evaluator,
        (function, arguments),
        ArgumentMode::Guard,
        |evaluator, values| {
            evaluator.count_step()?;
            enter_function(evaluator, *index, &values, |it, _| {
                visit(it, &function.body)
            })
        },
    ))
}

/// Runs `body` with `arguments` in the first registers of function `index`. Its argument is the index of the
/// caller's registers in `Calls::saved_registers`.
fn enter_function<T>(
    evaluator: &mut Evaluator,
    index: usize,
    arguments: &[Value],
    body: impl FnOnce(&mut Evaluator, usize) -> Fallible<T>,
) -> Fallible<T> {
    evaluator.charge_budget(|_| 0)?;
    let registers = evaluator.routines.functions[index].registers.clone();
    let (calls, frame) = (
        &mut evaluator.calls,
        &mut evaluator.registers[registers.clone()],
    );
    if calls.get_depth() >= MAX_CALL_DEPTH {
        return Err(Fault::CallDepth);
    }
    let start = calls.saved_registers.len();
    calls.saved_registers.extend_from_slice(frame);
    for (register, &argument) in frame.iter_mut().zip(arguments) {
        register.0 = argument;
    }
    calls.active_functions.push(index);
    let result = grow_stack(|| body(evaluator, start));
    let calls = &mut evaluator.calls;
    calls.active_functions.pop();
    evaluator.registers[registers].copy_from_slice(&calls.saved_registers[start..]);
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
    bind_arguments(
        evaluator,
        (function, arguments),
        if function.is_pure {
            ArgumentMode::Forced
        } else {
            ArgumentMode::Lazy
        },
        |evaluator, values| call_with_values(evaluator, function, (index, values)),
    )
}

/// As [`call_function`], for a pure function whose result is applied. An item of the result may
/// depend on another item, so a call within the same call fails, and is then applied pointwise.
pub(super) fn call_for_application(
    evaluator: &mut Evaluator,
    index: usize,
    arguments: &[Code],
) -> Fallible<Value> {
    let routines = Arc::clone(&evaluator.routines);
    let function = &routines.functions[index];
    bind_arguments(
        evaluator,
        (function, arguments),
        ArgumentMode::Forced,
        |evaluator, values| {
            let key = (index, values);
            if let Some(&result) = evaluator.calls.results.get(&key) {
                return Ok(result);
            }
            require(evaluator.calls.applied_calls.insert(key.clone()))?;
            let result = call_with_values(evaluator, function, key.clone());
            evaluator.calls.applied_calls.remove(&key);
            result
        },
    )
}

fn call_with_values(
    evaluator: &mut Evaluator,
    function: &Function,
    key: (usize, Arguments),
) -> Fallible<Value> {
    let score = evaluator.calls.miss_scores.entry(key.0).or_default();
    let is_memoized = function.is_pure
        && *score < MAX_MISS_SCORE
        && key.1.iter().all(|it| it.to_thunk().is_none());
    if is_memoized {
        if let Some(&result) = evaluator.calls.results.get(&key) {
            *score -= HIT_WEIGHT;
            return Ok(result);
        }
        *score += 1;
    }
    let result = enter_function(evaluator, key.0, &key.1, |evaluator, _| {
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
    let function @ Function {
        registers, body, ..
    } = &routines.functions[index];
    let run_body = |evaluator: &mut Evaluator, start: usize| {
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
    };
    bind_arguments(
        evaluator,
        (function, arguments),
        ArgumentMode::Guard,
        |evaluator, values| enter_function(evaluator, index, &values, run_body),
    )
}
