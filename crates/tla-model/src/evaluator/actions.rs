//! Enumerates the successors of an action, in TLC's way: conjuncts run from left to right, and the
//! first `x' = e` or `x' \in S` on a branch assigns `x`.

use std::sync::Arc;

use fleetcheck_tla::{Binder, Builtin, Span};

use super::Evaluator;
use super::application::{Key, apply_keys, enter_item};
use super::assignments::factor_assignment;
use super::asymmetries::UNNAMED_SITE;
use super::binders::{evaluate_first_bound, test_any_binding, watch_any_element};
use super::branches::{confirm, run_action_branches, run_branch, run_branches, test_nested};
use super::calls::{call_action, run_in_registers};
use super::filter_chains::FilterChain;
use super::guards::{GuardMode, evaluate_guard};
use super::mistakes::Mistake;
use super::probes::hoist_reads;
use super::universal::Universal;
use super::validation::evaluate_validated;
use crate::code::{Code, Node, NodeKind};
use crate::fault::{Fallible, Fault, grow_stack, require};
use crate::lazy::record_writes;
use crate::memo::Stamp;
use crate::value::Value;

/// What remains to do after a node has succeeded.
#[derive(Clone, Copy)]
struct Continuation<'a> {
    work: Work<'a>,
    /// All successors are needed, and not only the first.
    is_exhaustive: bool,
    /// By variable, whether it keeps its value if the left operand of a composition does not assign it.
    /// It may be empty.
    kept_variables: &'a [bool],
}

#[derive(Clone, Copy)]
enum Work<'a> {
    Finish(&'a dyn Fn(&mut Evaluator) -> Fallible<()>),
    Conjuncts(&'a [Code], &'a Continuation<'a>),
    /// The body of a universal quantifier, for the bindings from a position up to their count.
    Bindings(&'a Universal<'a>, usize, usize, &'a Continuation<'a>),
}

impl<'a> Continuation<'a> {
    fn replace_work(self, work: Work<'a>) -> Self {
        Self { work, ..self }
    }
}

/// Calls `finish` for each successor, with its variables in `Evaluator::primed`.
pub fn visit_successors(
    evaluator: &mut Evaluator,
    action: &Node,
    finish: &dyn Fn(&mut Evaluator) -> Fallible<()>,
) -> Fallible<()> {
    evaluator.primed.fill(Value::NONE);
    let finish = |evaluator: &mut Evaluator| {
        require(!evaluator.primed.contains(&Value::NONE))?;
        finish(evaluator)
    };
    let rest = Continuation {
        work: Work::Finish(&finish),
        is_exhaustive: true,
        kept_variables: &[],
    };
    run_action(evaluator, action, &rest)
}

/// Ends a branch with the step that gives the variables from `first_variable` on these values.
pub fn record_step(
    evaluator: &mut Evaluator,
    first_variable: usize,
    values: &[Value],
) -> Fallible<()> {
    evaluator.reader.recorder.refuse_speculation()?;
    let layout = Arc::clone(&evaluator.reader.inputs.codec.layout);
    evaluator.step.clear();
    let assignments = layout.roots[first_variable..].iter().zip(values);
    for (&shape, &value) in assignments.filter(|it| it.1.to_thunk().is_none()) {
        record_writes(
            &mut evaluator.reader,
            &layout,
            shape,
            value,
            &mut evaluator.step,
        )?;
    }
    evaluator.reader.recorder.record_step(&evaluator.step);
    Ok(())
}

/// Tests whether `run` reaches its continuation, with `primed` as the primed variables.
fn test_reachability(
    evaluator: &mut Evaluator,
    primed: Vec<Value>,
    run: impl Fn(&mut Evaluator, &Continuation) -> Fallible<()>,
) -> Fallible<bool> {
    let saved = std::mem::replace(&mut evaluator.primed, primed);
    let rest = Continuation {
        work: Work::Finish(&|_| Err(Fault::Refuted)),
        is_exhaustive: false,
        kept_variables: &[],
    };
    let result = test_nested(evaluator, |evaluator| {
        run_branch(evaluator, None, |evaluator| run(evaluator, &rest))
    });
    evaluator.primed = saved;
    result
}

pub(super) fn test_enabled(evaluator: &mut Evaluator, action: &Node) -> Fallible<bool> {
    let routines = &evaluator.routines;
    let unassigned = vec![Value::NONE; routines.variable_count + routines.mapped_variable_count];
    test_reachability(evaluator, unassigned, |evaluator, rest| {
        run_action(evaluator, action, rest)
    })
}

/// Evaluates `operands[0] \cdot operands[1]` on the given step. The right operand is a condition.
pub(super) fn test_composition(evaluator: &mut Evaluator, operands: &[Code]) -> Fallible<bool> {
    test_reachability(evaluator, evaluator.primed.clone(), |evaluator, rest| {
        let test_second = |evaluator: &mut Evaluator| {
            let holds = evaluator.evaluate_condition(&operands[1])?;
            confirm(!holds)
        };
        visit_middle_states(evaluator, &operands[0], rest, &test_second)
    })
}

/// Returns `rest.kept_variables` together with the variables that satisfy `is_added`.
fn add_kept_variables(
    evaluator: &Evaluator,
    rest: &Continuation,
    is_added: impl Fn(usize) -> bool,
) -> Vec<bool> {
    let variables = 0..evaluator.variables.len();
    Vec::from_iter(variables.map(|it| rest.kept_variables.get(it) == Some(&true) || is_added(it)))
}

/// Runs `Builtin::KeepVariables` with `operands`.
fn run_keeping_variables(
    evaluator: &mut Evaluator,
    operands: &[Code],
    rest: &Continuation,
) -> Fallible<()> {
    let indexes = evaluator.evaluate_all(&operands[1..])?;
    let store = &evaluator.reader.inputs.codec.store;
    let is_later =
        |variable| (indexes.iter()).any(|&it| store.get_integer(it) == Ok(variable as i32));
    let resume = |evaluator: &mut Evaluator| resume_action(evaluator, rest);
    let inner = Continuation {
        work: Work::Finish(&resume),
        kept_variables: &add_kept_variables(evaluator, rest, is_later),
        ..*rest
    };
    run_action(evaluator, &operands[0], &inner)
}

/// Runs `visit` in each state after `first`, the left operand of a composition. A variable that
/// `first` does not assign has a value there only if `rest.kept_variables` marks it.
fn visit_middle_states(
    evaluator: &mut Evaluator,
    first: &Node,
    rest: &Continuation,
    visit: &dyn Fn(&mut Evaluator) -> Fallible<()>,
) -> Fallible<()> {
    let (source, target) = (evaluator.variables.clone(), evaluator.primed.clone());
    let enter_middle = |evaluator: &mut Evaluator| {
        let assigned = std::mem::replace(&mut evaluator.primed, target.clone());
        for (variable, value) in evaluator.variables.iter_mut().enumerate() {
            let is_kept = rest.kept_variables.get(variable) == Some(&true);
            if assigned[variable] != Value::NONE || !is_kept {
                *value = assigned[variable];
            }
        }
        let result = visit(evaluator);
        evaluator.variables.clone_from(&source);
        evaluator.primed = assigned;
        result
    };
    evaluator.primed.fill(Value::NONE);
    let rest = rest.replace_work(Work::Finish(&enter_middle));
    let result = run_action(evaluator, first, &rest);
    evaluator.primed.clone_from(&target);
    result
}

fn run_composition(
    evaluator: &mut Evaluator,
    operands: &[Code],
    rest: &Continuation,
) -> Fallible<()> {
    let source = evaluator.variables.clone();
    let resume = |evaluator: &mut Evaluator| {
        let middle = std::mem::replace(&mut evaluator.variables, source.clone());
        let result = resume_action(evaluator, rest);
        evaluator.variables = middle;
        result
    };
    let inner = Continuation {
        work: Work::Finish(&resume),
        kept_variables: &add_kept_variables(evaluator, rest, |it| {
            evaluator.primed[it] != Value::NONE
        }),
        ..*rest
    };
    visit_middle_states(evaluator, &operands[0], &inner, &|evaluator| {
        run_action(evaluator, &operands[1], &inner)
    })
}

fn resume_action(evaluator: &mut Evaluator, rest: &Continuation) -> Fallible<()> {
    match rest.work {
        Work::Finish(finish) => finish(evaluator),
        Work::Conjuncts(mut conjuncts, rest) => {
            while let Some((conjunct, others)) = conjuncts.split_first() {
                if conjunct.facts.has_primes && evaluator.primed.contains(&Value::NONE) {
                    return run_action(
                        evaluator,
                        conjunct,
                        &rest.replace_work(Work::Conjuncts(others, rest)),
                    );
                }
                if !test_guard(evaluator, conjunct, rest)? {
                    return Ok(());
                }
                conjuncts = others;
            }
            resume_action(evaluator, rest)
        }
        Work::Bindings(universal, position, binding_count, rest) => {
            if position == binding_count {
                return resume_action(evaluator, rest);
            }
            let work = Work::Bindings(universal, position + 1, binding_count, rest);
            let (body, rest) = (universal.body, rest.replace_work(work));
            universal.bind_position(evaluator, position, |evaluator| {
                // As for conjuncts, a disjunction has no branches once every variable is assigned.
                grow_stack(|| match evaluator.primed.contains(&Value::NONE) {
                    true => run_action(evaluator, body, &rest),
                    false if test_guard(evaluator, body, &rest)? => resume_action(evaluator, &rest),
                    false => Ok(()),
                })
            })
        }
    }
}

fn assign_variable(
    evaluator: &mut Evaluator,
    variable: usize,
    value: Value,
    rest: &Continuation,
) -> Fallible<()> {
    evaluator.primed[variable] = value;
    let result = resume_action(evaluator, rest);
    evaluator.primed[variable] = Value::NONE;
    result
}

fn keep_variables(
    evaluator: &mut Evaluator,
    variables: &[usize],
    span: Option<Span>,
    rest: &Continuation,
) -> Fallible<()> {
    let Some((&variable, others)) = variables.split_first() else {
        return resume_action(evaluator, rest);
    };
    let (old, new) = (evaluator.variables[variable], evaluator.primed[variable]);
    // A variable without a value in an intermediate state may have any value there.
    require(old != Value::NONE || new == Value::NONE)?;
    if new == Value::NONE {
        evaluator.primed[variable] = old;
    } else if let value = evaluator.read_primed_variable(variable)?
        && !crate::lazy::test_equality(&mut evaluator.reader, value, old)?
    {
        return match span.filter(|_| rest.is_exhaustive) {
            Some(span) => evaluator.record_mistake(Mistake::ChangedVariable(span, variable)),
            None => Ok(()),
        };
    }
    let result = keep_variables(evaluator, others, span, rest);
    evaluator.primed[variable] = new;
    result
}

fn run_action(evaluator: &mut Evaluator, node: &Node, rest: &Continuation) -> Fallible<()> {
    evaluator.count_step()?;
    let node = evaluator.resolve_node(node, |node| node.facts.has_primes)?;
    let is_satisfied = match &node.kind {
        _ if !node.facts.has_primes => test_guard(evaluator, node, rest)?,
        NodeKind::Builtin(Builtin::And, operands) => {
            return resume_action(
                evaluator,
                &rest.replace_work(Work::Conjuncts(operands, rest)),
            );
        }
        NodeKind::Builtin(Builtin::Or, operands) => {
            return run_branches(evaluator, operands.len(), |evaluator, index| {
                run_action(evaluator, &operands[index], rest)
            });
        }
        NodeKind::Builtin(Builtin::Implies, operands) => {
            match evaluator.evaluate_condition(&operands[0])? {
                true => return run_action(evaluator, &operands[1], rest),
                false => true,
            }
        }
        NodeKind::Builtin(
            builtin @ (Builtin::Equal | Builtin::In | Builtin::SubsetEq),
            operands,
        ) if let Some(variable) =
            find_primed_variable(evaluator, &operands[0], &evaluator.registers)
            && evaluator.primed[variable] == Value::NONE =>
        {
            let resume = |it: &mut Evaluator, value| assign_variable(it, variable, value, rest);
            // Only the assignments outside of conditions and compositions are writes of the step.
            if *builtin == Builtin::Equal
                && rest.is_exhaustive
                && rest.kept_variables.is_empty()
                && factor_assignment(evaluator, variable, &operands[1], &resume)?.is_some()
            {
                return Ok(());
            }
            let mut value = evaluate_validated(evaluator, &operands[1])?;
            if *builtin == Builtin::Equal {
                return assign_variable(evaluator, variable, value, rest);
            }
            if *builtin == Builtin::SubsetEq {
                value = evaluator.reader.force_value(value)?;
                value = evaluator.create_power_set(value)?;
            }
            if !rest.is_exhaustive && evaluator.is_strict() {
                let test = |evaluator: &mut Evaluator, element| {
                    test_nested(evaluator, |it| {
                        run_branch(it, None, |it| assign_variable(it, variable, element, rest))
                    })
                };
                return confirm(!watch_any_element(evaluator, UNNAMED_SITE, value, test)?);
            }
            return run_action_branches(
                evaluator,
                value,
                rest.is_exhaustive,
                &mut |evaluator, element| assign_variable(evaluator, variable, element, rest),
            );
        }
        NodeKind::Builtin(Builtin::KeepVariables, operands) => {
            return run_keeping_variables(evaluator, operands, rest);
        }
        // As in TLC, a composition is a condition once every variable is assigned.
        NodeKind::Builtin(Builtin::Compose, operands)
            if evaluator.primed[..evaluator.variables.len()].contains(&Value::NONE) =>
        {
            return run_composition(evaluator, operands, rest);
        }
        NodeKind::Call(function, arguments) => {
            let resume = |evaluator: &mut Evaluator| resume_action(evaluator, rest);
            return call_action(
                evaluator,
                (*function, arguments),
                &resume,
                |evaluator, body, resume| {
                    run_action(evaluator, body, &rest.replace_work(Work::Finish(resume)))
                },
            );
        }
        NodeKind::Local(_)
            if let Some(thunk) = evaluator.calls.find_thunk(node, &evaluator.registers) =>
        {
            let callee_registers = evaluator.registers.clone();
            let resume = |evaluator: &mut Evaluator| {
                run_in_registers(evaluator, &callee_registers, |it| resume_action(it, rest))
            };
            return run_in_registers(evaluator, &thunk.registers, |evaluator| {
                run_action(
                    evaluator,
                    &thunk.code,
                    &rest.replace_work(Work::Finish(&resume)),
                )
            });
        }
        NodeKind::Builtin(Builtin::Apply, _) => {
            match evaluator.attempt_evaluation(|evaluator| evaluator.evaluate_condition(node)) {
                Err(Fault::Evaluation) => return run_item(evaluator, node, &[], rest),
                result => result?,
            }
        }
        NodeKind::Unchanged(variables, span) => {
            return keep_variables(evaluator, variables, *span, rest);
        }
        NodeKind::Binder(Binder::Exists, bounds, body)
            if !rest.is_exhaustive && evaluator.asymmetries.is_watched(bounds[0].0) =>
        {
            let run = |it: &mut Evaluator| run_branch(it, None, |it| run_action(it, body, rest));
            return confirm(!test_any_binding(evaluator, bounds, |it| {
                test_nested(it, run)
            })?);
        }
        NodeKind::Binder(Binder::Exists, bounds, body) => {
            let register = &bounds[0].0;
            let chain = match &bounds[..] {
                [(_, set)] => FilterChain::find_total(evaluator, set)?,
                _ => None,
            };
            let set = match &chain {
                Some(chain) => chain.set,
                None => evaluate_first_bound(evaluator, bounds)?,
            };
            let branch = &mut |evaluator: &mut Evaluator, element| {
                if let Some(chain) = &chain
                    && !chain.contains(evaluator, element)?
                {
                    return Ok(());
                }
                evaluator.bind_register(*register, element, |it| run_action(it, body, rest))
            };
            hoist_reads(evaluator, *register, set, branch)?;
            return run_action_branches(evaluator, set, rest.is_exhaustive, branch);
        }
        NodeKind::Binder(Binder::Forall, bounds, body) => {
            let mut universal = Universal::evaluate_bounds(evaluator, bounds, body)?;
            let binding_count = universal.force_sets(evaluator)?;
            let end = rest.replace_work(Work::Finish(&|_| Ok(())));
            universal.watch_action(evaluator, binding_count, &|it| {
                run_action(it, universal.body, &end)
            })?;
            let work = Work::Bindings(&universal, 0, binding_count, rest);
            return resume_action(evaluator, &rest.replace_work(work));
        }
        _ => evaluator.evaluate_condition(node)?,
    };
    if is_satisfied {
        resume_action(evaluator, rest)
    } else {
        Ok(())
    }
}

/// Returns the variable whose primed form `node` is, also through arguments that are passed by name.
fn find_primed_variable(
    evaluator: &Evaluator,
    node: &Node,
    registers: &[(Value, Stamp)],
) -> Option<usize> {
    if let NodeKind::Primed(variable) = node.kind {
        return Some(variable);
    }
    let thunk = evaluator.calls.find_thunk(node, registers)?;
    find_primed_variable(evaluator, &thunk.code, &thunk.registers)
}

/// Runs the item of `function` at `keys` as an action, such as `Step[1]`.
fn run_item(
    evaluator: &mut Evaluator,
    function: &Node,
    keys: &[Key],
    rest: &Continuation,
) -> Fallible<()> {
    let visit = |evaluator: &mut Evaluator, item: &Node, keys: &[Key]| match keys {
        [] => run_action(evaluator, item, rest),
        _ => run_item(evaluator, item, keys, rest),
    };
    enter_item(evaluator, function, keys, &visit).unwrap_or_else(|| {
        let item = apply_keys(evaluator, function, keys)?;
        match evaluator.reader.force_value(item)?.to_boolean()? {
            true => resume_action(evaluator, rest),
            false => Ok(()),
        }
    })
}

/// Disjunctions short-circuit once every variable is assigned.
#[inline]
fn test_guard(evaluator: &mut Evaluator, node: &Node, rest: &Continuation) -> Fallible<bool> {
    match rest.is_exhaustive {
        false => evaluate_guard(evaluator, node, GuardMode::Existential),
        true if evaluator.primed.contains(&Value::NONE) => {
            evaluate_guard(evaluator, node, GuardMode::Exhaustive)
        }
        true => evaluator.evaluate_condition(node),
    }
}
