//! Refuses expressions whose operands have a level that TLA+ does not allow there.

use crate::levels::{LevelVisitor, LocalDefinitions, visit_levels};
use crate::{Builtin, Definition, Diagnostic, Expr, ExprKind, Level, Result, Specification};

/// Checks all definitions, also unused ones. Their levels must be assigned.
pub(crate) fn check_levels(specification: &Specification) -> Result<()> {
    let definitions = &specification.definitions;
    let mut first_error = None;
    let visit: LevelVisitor = &mut |expression, levels| {
        if first_error.is_none() {
            first_error = find_level_error(definitions, expression, levels)
                .map(|message| Diagnostic::invalid(expression.span, message));
        }
    };
    let mut get_level = |expression: &Expr| {
        visit_levels(
            &mut expression.clone(),
            definitions,
            &mut LocalDefinitions::default(),
            visit,
        )
    };
    for Definition { body, .. } in definitions {
        get_level(body);
    }
    let mut assumptions = specification.assumptions.iter().map(|it| &it.formula);
    if let Some(formula) = assumptions.find(|it| get_level(it) > Level::Constant) {
        return Err(Diagnostic::invalid(
            formula.span,
            "an assumption cannot contain variables",
        ));
    }
    let mut constants = specification.constants.iter().map(|&id| &definitions[id]);
    if let Some(it) = constants.find(|it| it.parameters.is_empty() && it.level > Level::Constant) {
        let message = format!(
            "the replacement of the constant `{}` contains variables",
            it.name
        );
        return Err(Diagnostic::invalid(it.body.span, message));
    }
    first_error.map_or(Ok(()), Err)
}

/// `levels` are those of the operands of `expression`.
fn find_level_error(
    definitions: &[Definition],
    expression: &Expr,
    levels: &[Level],
) -> Option<&'static str> {
    use Builtin::*;
    const PRIMED_ACTION: &str =
        "an expression with a prime or a temporal operator cannot be primed";
    let is_primable = |index: usize| levels[index] <= Level::State;
    let has_temporal = levels.contains(&Level::Temporal);
    let has_action = levels.contains(&Level::Action);
    let (builtin, operands) = match &expression.kind {
        ExprKind::Builtin(builtin, operands) => (*builtin, operands),
        ExprKind::Call(id, _) => {
            let is_misused =
                |index| !is_primable(index) && is_parameter_primed(&definitions[*id], index);
            return (0..levels.len()).any(is_misused).then_some(PRIMED_ACTION);
        }
        ExprKind::Binder(..) if has_temporal && has_action => {
            return Some("a temporal formula cannot be quantified over a set with primes");
        }
        _ => return None,
    };
    let is_operand =
        |expected| matches!(operands[0].kind, ExprKind::Builtin(it, _) if it == expected);
    Some(match builtin {
        Prime | Unchanged if !is_primable(0) => PRIMED_ACTION,
        MappedVariable if !is_primable(0) => "only a state function can stand for a variable",
        ActionOrStutter | ActionAndChange | WeakFairness | StrongFairness if !is_primable(1) => {
            "a subscript cannot contain primes or temporal operators"
        }
        Always if has_action && !is_operand(ActionOrStutter) => {
            "`[]` applies to an action only in the form `[][A]_v`"
        }
        Eventually if has_action && !is_operand(ActionAndChange) => {
            "`<>` applies to an action only in the form `<><<A>>_v`"
        }
        LeadsTo if has_action => "`~>` does not apply to actions",
        And | Or | Implies | Equivalent if has_temporal && has_action => {
            "an action cannot be combined with a temporal formula"
        }
        Enabled | ActionOrStutter | ActionAndChange | WeakFairness | StrongFairness | Compose
        | Equal | NotEqual | In | NotIn
            if has_temporal =>
        {
            "this operator does not apply to temporal formulas"
        }
        _ => return None,
    })
}

fn is_parameter_primed(definition: &Definition, index: usize) -> bool {
    let is_parameter =
        |it: &Expr| matches!(it.kind, ExprKind::Local(id, _) if id == definition.parameters[index]);
    definition.body.contains_node(&|node| {
        matches!(&node.kind, ExprKind::Builtin(Builtin::Prime | Builtin::Unchanged, operands)
            if is_parameter(&operands[0]))
    })
}
