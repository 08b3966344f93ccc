//! Actions as predicates.

use super::actions::{complete_state, solve_formula};
use super::environment::{Context, Referent, StateView, search_local};
use super::evaluator::Environment;
use crate::{Builtin, Diagnostic, Expr, ExprKind, Level, Result};

/// `operands` are those of `Builtin::Enabled`.
pub fn is_enabled(operands: &[Expr], environment: Environment) -> Result<bool> {
    let evaluator = environment.evaluator;
    if let StateView::Partial(_) = environment.context.current {
        let state = complete_state(environment)?;
        // Counts as a read of the partial state.
        (0..state.len()).try_for_each(|variable| environment.read_variable(variable).map(drop))?;
        let context = evaluator.create_context(StateView::Complete(&state), StateView::Absent);
        return is_enabled(operands, environment.with_context(&context));
    }
    let context = Context {
        is_existential: true,
        instance: operands.get(1).map(Expr::get_index),
        ..evaluator.create_context(environment.context.current, StateView::Partial(None))
    };
    solve_formula(
        &operands[0],
        environment.with_context(&context),
        &mut |_| Ok(true),
    )
}

/// Whether `action` holds, without assigning a variable of the next state.
pub fn is_step_possible(action: &Expr, environment: Environment) -> Result<bool> {
    if (environment.evaluator.specification).has_unmapped_variables(environment.context.instance) {
        return Err(Diagnostic::unsupported(None, Builtin::MAPPED_COMPOSITION));
    }
    let primed = environment.context.prime();
    let variables = 0..environment.evaluator.specification.variables.len();
    let Context { current, next, .. } = *environment.context;
    let mut unassigned = Vec::new();
    for variable in variables {
        match environment.with_context(&primed).read_variable(variable) {
            Err(error) if next.is_unassigned(variable) => unassigned.push((variable, error)),
            result => _ = result?,
        }
    }
    let context = environment.evaluator.create_context(current, next);
    solve_formula(
        action,
        environment.with_context(&context),
        &mut |solved| match unassigned
            .iter()
            .find(|it| !solved.next.is_unassigned(it.0))
        {
            Some((_, error)) => Err(error.clone()),
            None => Ok(true),
        },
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
