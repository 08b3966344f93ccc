//! Actions as predicates.

use super::actions::{has_solution, solve_formula, visit_middle_states};
use super::environment::{EvaluationContext, Referent, StateView, search_local};
use super::evaluator::Environment;
use super::expressions::evaluate_bool;
use super::unchanged::can_change;
use crate::{Builtin, Expr, ExprKind, Level, Result};

/// `operands` are those of `Builtin::Enabled`.
pub fn is_enabled(operands: &[Expr], environment: Environment) -> Result<bool> {
    let evaluator = environment.evaluator;
    if let StateView::Partial(_) = environment.context.current {
        // Counts as a read of the partial state.
        let variables = 0..evaluator.specification.variables.len();
        let state = Vec::from_iter(variables.map(|it| environment.read_variable(it).ok()));
        let context = evaluator.create_context(StateView::Incomplete(&state), StateView::Absent);
        return is_enabled(operands, environment.with_context(&context));
    }
    let context = EvaluationContext {
        is_existential: true,
        instance: operands.get(1).map(Expr::get_index),
        ..evaluator.create_context(environment.context.current, StateView::Partial(None))
    };
    let inner = environment.with_context(&context);
    match &operands[0].kind {
        // No further conjunct can constrain the variables that the action leaves unassigned.
        ExprKind::Builtin(Builtin::ActionAndChange, parts) => {
            solve_formula(&parts[0], inner, &mut |solved| {
                can_change(&parts[1], environment.with_context(solved))
            })
        }
        _ => has_solution(&operands[0], inner),
    }
}

/// Whether the composition of `operands` holds. The right operand is a condition.
pub fn is_step_possible(operands: &[Expr], environment: Environment) -> Result<bool> {
    let context = EvaluationContext {
        is_existential: true,
        kept_variables: &[],
        ..*environment.context
    };
    visit_middle_states(
        &operands[0],
        environment.with_context(&context),
        &mut |it| evaluate_bool(&operands[1], environment.with_context(it)),
    )
}

/// Whether `expression` has a prime. Returns true where that is not known.
pub fn may_have_primes(expression: &Expr, environment: Environment) -> bool {
    use Builtin::{ActionAndChange, ActionOrStutter, Compose, Enabled, Prime, Unchanged};
    let definitions = &environment.evaluator.specification.definitions;
    let mut has_primes = match &expression.kind {
        ExprKind::Builtin(Enabled, _) => return false,
        ExprKind::Builtin(Prime | Unchanged | ActionOrStutter | ActionAndChange | Compose, _) => {
            true
        }
        ExprKind::Call(id, _) => definitions[*id].level >= Level::Action,
        // A local without a binder in the scope is bound within the tested expression.
        ExprKind::Local(local, _) => match search_local(environment.scope, *local) {
            Some(Referent::Operator(callee)) => {
                callee.is_recursive
                    || may_have_primes(callee.body, environment.with_scope(callee.scope))
            }
            _ => false,
        },
        _ => false,
    };
    expression
        .visit_children(|child| has_primes = has_primes || may_have_primes(child, environment));
    has_primes
}
