//! Enumerates the states that satisfy an initial predicate or an action, as TLC does: from left to
//! right, where the first `x' = e` or `x' \in S` assigns `x'` and later ones test it.

use std::sync::Arc;

use super::binders::{
    evaluate_bounds, find_power_set_base, find_subset, list_subsets_for_action, test_any_binding,
};
use super::enabled::may_have_primes;
use super::environment::{Assignment, EvaluationContext, Frame, StateView};
use super::evaluator::Environment;
use super::expressions::{
    evaluate, evaluate_bool, evaluate_set, is_unchanged, select_arm, select_branch, test_all,
    test_any,
};
use super::functions::{Key, apply_lazily, enter_item};
use super::reuse::search_bindings;
use super::unchanged::solve_unchanged;
use crate::{
    Binder, Bound, Builtin, Diagnostic, ErrorKind, Expr, ExprKind, Level, Result, State, Value,
    VariableId,
};

/// Receives each extension of the assignments that satisfies a formula. Returns true to stop.
pub type Continuation<'a> = &'a mut dyn FnMut(&EvaluationContext) -> Result<bool>;

/// Returns whether `proceed` asked to stop.
pub fn solve_formula(
    formula: &Expr,
    environment: Environment,
    proceed: Continuation,
) -> Result<bool> {
    let context = environment.context;
    let solve_node = || match &formula.kind {
        ExprKind::Builtin(Builtin::Or, disjuncts)
            if context.is_existential && !may_have_primes(formula, environment) =>
        {
            Ok(test_any(disjuncts, |it| has_solution(it, environment))? && proceed(context)?)
        }
        ExprKind::Binder(Binder::Exists, bounds, body)
            if context.is_existential && !may_have_primes(formula, environment) =>
        {
            let test = &mut |inner: Environment| has_solution(body, inner);
            Ok(test_any_binding(bounds, environment, None, test)? && proceed(context)?)
        }
        ExprKind::Builtin(builtin, operands) => {
            solve_builtin(formula, *builtin, operands, environment, proceed)
        }
        ExprKind::Case(arms, other) => {
            solve_formula(select_arm(arms, other, environment)?, environment, proceed)
        }
        ExprKind::Binder(Binder::Exists, bounds, body) => {
            let sets = evaluate_bounds(bounds, environment)?;
            let mut proceed = skip_repeats(environment, proceed);
            let proceed = &mut |solved: &EvaluationContext| {
                environment.evaluator.record_effect();
                proceed(solved)
            };
            search_bindings(bounds, &sets, environment, &mut |it| {
                solve_formula(body, it, proceed)
            })
        }
        ExprKind::Binder(Binder::Forall, bounds, body)
            if let [bound] = &bounds[..]
                && !may_assign(formula, environment)
                && let Some(base) = find_power_set_base(&bound.set, environment)? =>
        {
            let is_exception = &mut |inner: Environment| {
                let mut holds = false;
                solve_conjuncts(std::slice::from_ref(body), inner, &mut |_| {
                    holds = true;
                    Ok(context.is_existential)
                })?;
                Ok(!holds)
            };
            let subsets = list_subsets_for_action(&base);
            let exception = find_subset(bound, subsets, environment, is_exception)?;
            Ok(exception.is_none() && proceed(context)?)
        }
        ExprKind::Binder(Binder::Forall, bounds, body) => {
            let sets = evaluate_bounds(bounds, environment)?;
            solve_universal(bounds, &sets, 0, body, environment, proceed)
        }
        // TLC evaluates a constant definition once, so its disjunctions short-circuit.
        ExprKind::Call(id, arguments)
            if arguments.is_empty()
                && environment.evaluator.specification.definitions[*id].level
                    == Level::Constant =>
        {
            Ok(evaluate_bool(formula, environment)? && proceed(context)?)
        }
        ExprKind::Call(id, _) if environment.evaluator.specification.has_registers => {
            let interpreter = environment.evaluator.interpreter;
            interpreter.lock_registers().entered_actions.push(*id);
            let result =
                environment.enter_body(formula, |body, inner| solve_formula(body, inner, proceed));
            interpreter.lock_registers().entered_actions.pop();
            result.expect("a call has a body")
        }
        _ => environment
            .enter_body(formula, |body, inner| solve_formula(body, inner, proceed))
            .unwrap_or_else(|| Ok(evaluate_bool(formula, environment)? && proceed(context)?)),
    };
    environment.evaluator.run_nested(formula.span, solve_node)
}

pub fn has_solution(formula: &Expr, environment: Environment) -> Result<bool> {
    solve_formula(formula, environment, &mut |_| Ok(true))
}

/// Proceeds only once for all branches that assign nothing beyond `environment`.
fn skip_repeats<'a>(
    environment: Environment,
    proceed: Continuation<'a>,
) -> impl FnMut(&EvaluationContext) -> Result<bool> + use<'a> {
    let has_effects = environment.evaluator.specification.has_registers;
    let initial_id = environment.context.get_assignment_id();
    let mut has_proceeded = false;
    move |context| {
        let is_repeat = !has_effects
            && context.get_assignment_id() == initial_id
            && std::mem::replace(&mut has_proceeded, true);
        Ok(!is_repeat && proceed(context)?)
    }
}

fn solve_builtin(
    formula: &Expr,
    builtin: Builtin,
    operands: &[Expr],
    environment: Environment,
    proceed: Continuation,
) -> Result<bool> {
    let context = environment.context;
    match (builtin, operands) {
        (Builtin::And, _) => solve_conjuncts(operands, environment, proceed),
        (Builtin::Or, _) => {
            let proceed = &mut skip_repeats(environment, proceed);
            test_any(operands, |operand| {
                solve_formula(operand, environment, proceed)
            })
        }
        (Builtin::If, _) => {
            solve_formula(select_branch(operands, environment)?, environment, proceed)
        }
        (Builtin::Implies, [premise, conclusion]) => match evaluate_bool(premise, environment)? {
            true => solve_formula(conclusion, environment, proceed),
            false => proceed(context),
        },
        (Builtin::Equal, [left, right])
            if let Some(variable) = find_unassigned(left, environment)? =>
        {
            assign_variable(
                variable,
                evaluate(right, environment)?,
                environment,
                proceed,
            )
        }
        (Builtin::In | Builtin::SubsetEq, [left, right])
            if let Some(variable) = find_unassigned(left, environment)? =>
        {
            let mut values = evaluate_set(right, environment)?;
            if builtin == Builtin::SubsetEq {
                let subsets = environment
                    .evaluator
                    .apply_builtin(Builtin::PowerSet, &[Value::Set(values)])?;
                values = subsets.expect_set()?.clone();
            }
            test_any(values.iter(), |it| {
                assign_variable(variable, it.clone(), environment, proceed)
            })
        }
        (Builtin::Unchanged, [operand]) => solve_unchanged(operand, environment, proceed),
        (Builtin::ActionOrStutter, [action, subscript]) => {
            Ok(solve_formula(action, environment, proceed)?
                || solve_unchanged(subscript, environment, proceed)?)
        }
        (Builtin::ActionAndChange, [action, subscript]) => {
            solve_formula(action, environment, &mut |context| {
                Ok(!is_unchanged(subscript, environment.with_context(context))?
                    && proceed(context)?)
            })
        }
        (Builtin::Apply, _) => match evaluate_bool(formula, environment) {
            Err(error) if error.kind == ErrorKind::Invalid => {
                solve_item(formula, &[], environment, proceed).unwrap_or(Err(error))
            }
            holds => Ok(holds? && proceed(context)?),
        },
        (Builtin::KeepVariables, [action, indexes @ ..]) => {
            let is_later = |variable| indexes.iter().any(|it| it.get_index() == variable);
            let inner = EvaluationContext {
                kept_variables: &add_kept_variables(environment, is_later),
                ..*context
            };
            solve_formula(action, environment.with_context(&inner), &mut |solved| {
                proceed(&EvaluationContext {
                    kept_variables: context.kept_variables,
                    ..*solved
                })
            })
        }
        (Builtin::Compose, [first, second]) if !is_step_complete(environment) => {
            let is_assigned = |variable| !context.next.is_unassigned(variable);
            let initial = EvaluationContext {
                kept_variables: &add_kept_variables(environment, is_assigned),
                ..*context
            };
            visit_middle_states(first, environment.with_context(&initial), &mut |middle| {
                solve_formula(second, environment.with_context(middle), &mut |solved| {
                    proceed(&EvaluationContext {
                        next: solved.next,
                        ..*context
                    })
                })
            })
        }
        _ => Ok(evaluate_bool(formula, environment)? && proceed(context)?),
    }
}

/// Solves the item of `function` at `keys`, if a constructor defines it: `Step[1]` may be an action.
fn solve_item(
    function: &Expr,
    keys: &[Key],
    environment: Environment,
    proceed: Continuation,
) -> Option<Result<bool>> {
    // The item of a primed function is a condition, as a primed predicate is.
    if let ExprKind::Builtin(Builtin::Prime, _) = function.kind {
        return None;
    }
    enter_item(
        function,
        keys,
        environment,
        &mut |item, keys, inner| match keys {
            [] => solve_formula(item, inner, proceed),
            _ => solve_item(item, keys, inner, proceed).unwrap_or_else(|| {
                Ok(apply_lazily(item, keys, inner)?.expect_bool()? && proceed(inner.context)?)
            }),
        },
    )
}

/// Whether the next state has every variable. As in TLC, a composition then is a condition.
fn is_step_complete(environment: Environment) -> bool {
    let mut variables = 0..environment.evaluator.specification.variables.len();
    !variables.any(|it| environment.context.next.is_unassigned(it))
}

/// Returns [`EvaluationContext::kept_variables`] together with the variables that satisfy `is_added`.
fn add_kept_variables(environment: Environment, is_added: impl Fn(usize) -> bool) -> Vec<bool> {
    let kept_variables = environment.context.kept_variables;
    let variables = 0..environment.evaluator.specification.variables.len();
    Vec::from_iter(variables.map(|it| kept_variables.get(it) == Some(&true) || is_added(it)))
}

/// Runs `visit` in each state after `first`, the left operand of a composition. A variable that
/// `first` does not assign has a value there only if the context's `kept_variables` marks it.
pub fn visit_middle_states(
    first: &Expr,
    environment: Environment,
    visit: Continuation,
) -> Result<bool> {
    let (evaluator, context) = (environment.evaluator, environment.context);
    if (evaluator.specification).has_unmapped_variables(context.instance) {
        return Err(Diagnostic::unsupported(None, Builtin::MAPPED_COMPOSITION));
    }
    let first_context = EvaluationContext {
        next: StateView::Partial(None),
        id: evaluator.create_id(),
        instance: None,
        ..*context
    };
    let first_environment = environment.with_context(&first_context);
    solve_formula(first, first_environment, &mut |solved| {
        let get_value = |variable| {
            let is_kept = context.kept_variables.get(variable) == Some(&true);
            let kept = context.current.get_variable(variable).filter(|_| is_kept);
            solved.next.get_variable(variable).or(kept).cloned()
        };
        let middle = Vec::from_iter((0..evaluator.specification.variables.len()).map(get_value));
        visit(&EvaluationContext {
            current: StateView::Intermediate(&middle),
            next: context.next,
            id: evaluator.create_id(),
            ..first_context
        })
    })
}

fn is_fully_assigned(environment: Environment) -> bool {
    let variable_count = environment.evaluator.specification.variables.len();
    let newest = environment.context.get_newest_assignment();
    newest.is_some_and(|it| it.count == variable_count) && environment.context.instance.is_none()
}

/// Whether solving `formula` may assign a variable. Returns true where that is not known.
fn may_assign(formula: &Expr, environment: Environment) -> bool {
    let is_initial = matches!(environment.context.current, StateView::Partial(_));
    !is_fully_assigned(environment) && (is_initial || may_have_primes(formula, environment))
}

pub fn solve_conjuncts(
    conjuncts: &[Expr],
    environment: Environment,
    proceed: Continuation,
) -> Result<bool> {
    let Some((first, rest)) = conjuncts.split_first() else {
        return proceed(environment.context);
    };
    if is_fully_assigned(environment) {
        // Disjunctions short-circuit once there is nothing to assign.
        let holds = test_all(conjuncts, |it| match environment.context.is_existential {
            true => has_solution(it, environment),
            false => evaluate_bool(it, environment),
        })?;
        return Ok(holds && proceed(environment.context)?);
    }
    solve_formula(first, environment, &mut |context| {
        solve_conjuncts(rest, environment.with_context(context), proceed)
    })
}

/// Runs `visit` with the binding that has `position` in TLC's order for a universal quantifier in
/// an action: the first binding, and then the others from the last to the second.
fn bind_position(
    bounds: &[Bound],
    sets: &[Arc<[Value]>],
    position: usize,
    environment: Environment,
    visit: &mut dyn FnMut(Environment) -> Result<bool>,
) -> Result<bool> {
    let Some((bound, other_bounds)) = bounds.split_first() else {
        return visit(environment);
    };
    let length = sets[0].len();
    let (index, other_position) = match position.checked_sub(1) {
        Some(distance) => (length - 1 - distance % length, distance / length + 1),
        None => (0, 0),
    };
    let (locals, values) = bound.pattern.match_value(&sets[0][index], bound.set.span)?;
    let frame = Frame::bind_values(environment.scope, locals, values);
    let inner = environment.with_frame(&frame);
    bind_position(other_bounds, &sets[1..], other_position, inner, visit)
}

/// Solves the conjunction of `body` over the bindings from `first_position` on.
fn solve_universal(
    bounds: &[Bound],
    sets: &[Arc<[Value]>],
    first_position: usize,
    body: &Expr,
    environment: Environment,
    proceed: Continuation,
) -> Result<bool> {
    let initial = environment.context;
    let binding_count = (sets.iter().map(|it| it.len())).fold(1, usize::saturating_mul);
    for position in first_position..binding_count {
        let mut solve_rest = |context: &EvaluationContext| {
            let environment = environment.with_context(context);
            solve_universal(bounds, sets, position + 1, body, environment, proceed)
        };
        // A last solution that assigns nothing continues in this loop, so that a guard does not nest.
        let mut has_pending_solution = false;
        let mut resume = |context: &EvaluationContext| {
            let has_effects = environment.evaluator.specification.has_registers;
            if !has_effects && context.get_assignment_id() == initial.get_assignment_id() {
                has_pending_solution = true;
                return Ok(false);
            }
            Ok(
                std::mem::take(&mut has_pending_solution) && solve_rest(initial)?
                    || solve_rest(context)?,
            )
        };
        let result = environment.evaluator.run_nested(body.span, || {
            bind_position(bounds, sets, position, environment, &mut |inner| {
                solve_conjuncts(std::slice::from_ref(body), inner, &mut resume)
            })
        });
        match result {
            _ if !has_pending_solution => return result,
            Ok(_) => {}
            Err(error) => return solve_rest(initial)?.then_some(true).ok_or(error),
        }
    }
    proceed(initial)
}

/// Returns the variable that `expression` denotes, if it is one of a partial state and unassigned.
fn find_unassigned(expression: &Expr, environment: Environment) -> Result<Option<VariableId>> {
    let context = environment.context;
    match &expression.kind {
        _ if let Some(variable) = environment.find_next_variable(expression) => {
            Ok(context.current.is_unassigned(variable).then_some(variable))
        }
        ExprKind::Builtin(Builtin::Prime, operands) => {
            find_unassigned(&operands[0], environment.with_context(&context.prime()))
        }
        _ => environment
            .enter_expansion(expression, find_unassigned)
            .unwrap_or(Ok(None)),
    }
}

pub fn assign_variable(
    variable: VariableId,
    value: Value,
    environment: Environment,
    proceed: Continuation,
) -> Result<bool> {
    let mut context = *environment.context;
    let previous = context.get_newest_assignment();
    let assignment = Assignment {
        variable,
        value,
        previous,
        count: previous.map_or(1, |it| it.count + 1),
        id: environment.evaluator.create_id(),
    };
    match context.next {
        StateView::Partial(_) => context.next = StateView::Partial(Some(&assignment)),
        _ => context.current = StateView::Partial(Some(&assignment)),
    }
    proceed(&context)
}

/// Returns the state that was constructed. Fails if a variable is unassigned.
pub fn complete_state(environment: Environment) -> Result<State> {
    let names = &environment.evaluator.specification.variables;
    let newest = environment.context.get_newest_assignment();
    let mut values = vec![None; names.len()];
    for assignment in std::iter::successors(newest, |it| it.previous) {
        values[assignment.variable] = Some(assignment.value.clone());
    }
    let values = values.into_iter().zip(names).map(|(value, name)| {
        value.ok_or_else(|| {
            Diagnostic::invalid(
                None,
                match environment.context.next {
                    StateView::Partial(_) => format!("the action does not assign {name}'"),
                    _ => format!("the initial predicate does not assign {name}"),
                },
            )
        })
    });
    values.collect()
}
