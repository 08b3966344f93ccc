//! Actions as predicates.

use super::actions::{complete_state, solve_formula};
use super::environment::{Context, StateView};
use super::evaluator::Environment;
use crate::{Expr, Result, State};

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
    let primed = environment.context.prime();
    let variables = 0..environment.evaluator.specification.variables.len();
    let next = variables.map(|it| environment.with_context(&primed).read_variable(it));
    let next = next.collect::<Result<State>>()?;
    let context = (environment.evaluator)
        .create_context(environment.context.current, StateView::Complete(&next));
    solve_formula(action, environment.with_context(&context), &mut |_| {
        Ok(true)
    })
}
