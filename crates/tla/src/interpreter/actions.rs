//! Enumerates the states that satisfy an initial predicate or an action, as TLC does: from left to
//! right, where the first `x' = e` or `x' \in S` assigns `x'` and later ones test it.

use std::sync::Arc;

use super::binders::{evaluate_bounds, visit_bindings};
use super::enabled::may_have_primes;
use super::environment::{Assignment, Context, Frame, StateView};
use super::evaluator::Environment;
use super::expressions::{
    evaluate, evaluate_bool, evaluate_set, select_arm, select_branch, test_all, test_any,
};
use super::functions::{apply_lazily, enter_item};
use super::unchanged::{can_change, solve_unchanged};
use crate::{
    Binder, Bound, Builtin, Diagnostic, ErrorKind, Expr, ExprKind, Level, Result, State, Value,
    VariableId,
};

/// Receives each extension of the assignments that satisfies a formula. Returns true to stop.
pub type Continuation<'a> = &'a mut dyn FnMut(&Context) -> Result<bool>;

/// Returns whether `proceed` asked to stop.
pub fn solve_formula(
    formula: &Expr,
    environment: Environment,
    proceed: Continuation,
) -> Result<bool> {
    let context = environment.context;
    let solve_node = || match &formula.kind {
        ExprKind::Builtin(Builtin::Or, _) | ExprKind::Binder(Binder::Exists, ..)
            if context.is_existential && !may_have_primes(formula, environment) =>
        {
            Ok(evaluate_bool(formula, environment)? && proceed(context)?)
        }
        ExprKind::Builtin(builtin, operands) => {
            solve_builtin(formula, *builtin, operands, environment, proceed)
        }
        ExprKind::Case(arms, other) => {
            solve_formula(select_arm(arms, other, environment)?, environment, proceed)
        }
        ExprKind::Binder(Binder::Exists, bounds, body) => {
            let sets = evaluate_bounds(bounds, environment)?;
            let proceed = &mut skip_repeats(context, proceed);
            visit_bindings(bounds, &sets, environment, &mut |it| {
                solve_formula(body, it, proceed)
            })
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
        _ => environment
            .enter_body(formula, |body, inner| solve_formula(body, inner, proceed))
            .unwrap_or_else(|| Ok(evaluate_bool(formula, environment)? && proceed(context)?)),
    };
    environment.evaluator.run_nested(formula.span, solve_node)
}

/// Proceeds only once for all branches that assign nothing beyond `initial`.
fn skip_repeats(initial: &Context, proceed: Continuation) -> impl FnMut(&Context) -> Result<bool> {
    let initial_id = initial.get_assignment_id();
    let mut has_proceeded = false;
    move |context| {
        let is_repeat = context.get_assignment_id() == initial_id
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
            let proceed = &mut skip_repeats(context, proceed);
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
                Ok(can_change(subscript, environment.with_context(context))? && proceed(context)?)
            })
        }
        (Builtin::Apply, _) => match evaluate_bool(formula, environment) {
            Err(error) if error.kind == ErrorKind::Invalid => {
                solve_item(formula, &[], environment, proceed).unwrap_or(Err(error))
            }
            holds => Ok(holds? && proceed(context)?),
        },
        (Builtin::Compose, [first, second]) => {
            let evaluator = environment.evaluator;
            if evaluator
                .specification
                .has_unmapped_variables(context.instance)
            {
                return Err(Diagnostic::unsupported(None, Builtin::MAPPED_COMPOSITION));
            }
            let first_context = evaluator.create_context(context.current, StateView::Partial(None));
            solve_formula(
                first,
                environment.with_context(&first_context),
                &mut |solved| {
                    let middle = create_middle_state(environment.with_context(solved))?;
                    let second_context =
                        evaluator.create_context(StateView::Complete(&middle), context.next);
                    solve_formula(
                        second,
                        environment.with_context(&second_context),
                        &mut |solved| {
                            proceed(&Context {
                                next: solved.next,
                                ..*context
                            })
                        },
                    )
                },
            )
        }
        _ => Ok(evaluate_bool(formula, environment)? && proceed(context)?),
    }
}

/// Solves the item of `function` at `keys`, if a constructor defines it: `Step[1]` may be an action.
fn solve_item(
    function: &Expr,
    keys: &[Value],
    environment: Environment,
    proceed: Continuation,
) -> Option<Result<bool>> {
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

/// Returns the state between the operands of `\cdot`. A variable that the first operand does not
/// assign keeps its value.
fn create_middle_state(environment: Environment) -> Result<State> {
    let variables = 0..environment.evaluator.specification.variables.len();
    let get_value = |variable| match environment.context.next.get_variable(variable) {
        Some(value) => Ok(value.clone()),
        None => environment.read_variable(variable),
    };
    variables.map(get_value).collect()
}

pub fn solve_conjuncts(
    conjuncts: &[Expr],
    environment: Environment,
    proceed: Continuation,
) -> Result<bool> {
    let Some((first, rest)) = conjuncts.split_first() else {
        return proceed(environment.context);
    };
    let variable_count = environment.evaluator.specification.variables.len();
    if environment
        .context
        .get_newest_assignment()
        .is_some_and(|it| it.count == variable_count)
        && environment.context.instance.is_none()
    {
        // Disjunctions short-circuit once there is nothing to assign.
        let holds = test_all(conjuncts, |it| evaluate_bool(it, environment))?;
        return Ok(holds && proceed(environment.context)?);
    }
    solve_formula(first, environment, &mut |context| {
        solve_conjuncts(rest, environment.with_context(context), proceed)
    })
}

/// Solves the conjunction of `body` over the elements of `sets[0]` from `index` on, and all
/// elements of the other sets.
fn solve_universal(
    bounds: &[Bound],
    sets: &[Arc<[Value]>],
    index: usize,
    body: &Expr,
    environment: Environment,
    proceed: Continuation,
) -> Result<bool> {
    let Some((bound, other_bounds)) = bounds.split_first() else {
        return solve_conjuncts(std::slice::from_ref(body), environment, proceed);
    };
    let initial = environment.context;
    for (index, element) in sets[0].iter().enumerate().skip(index) {
        let (locals, values) = bound.pattern.match_value(element, bound.set.span)?;
        let frame = Frame::bind_values(environment.scope, locals, values);
        let mut solve_rest = |context: &Context| {
            let environment = environment.with_context(context);
            solve_universal(bounds, sets, index + 1, body, environment, proceed)
        };
        // A last solution that assigns nothing continues in this loop, so that a guard does not nest.
        let mut has_pending_solution = false;
        let result = environment.evaluator.run_nested(body.span, || {
            let inner = environment.with_frame(&frame);
            solve_universal(other_bounds, &sets[1..], 0, body, inner, &mut |context| {
                if context.get_assignment_id() == initial.get_assignment_id() {
                    has_pending_solution = true;
                    return Ok(false);
                }
                Ok(
                    std::mem::take(&mut has_pending_solution) && solve_rest(initial)?
                        || solve_rest(context)?,
                )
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
