//! Describes why a property is false.

use fleetcheck_frontend::Cause;
use itertools::Itertools;

use super::outline::get_location;
use crate::{
    Builtin, Expr, ExprKind, FalsePart, Interpreter, Span, Specification, abbreviate_text,
};

/// Characters of source text that a description quotes.
const QUOTED_CHARACTERS: usize = 160;

fn quote_source(specification: &Specification, span: Span) -> String {
    let text = specification.get_source_line(span);
    format!("`{}`", abbreviate_text(text, QUOTED_CHARACTERS))
}

fn create_cause(specification: &Specification, span: Span, description: String) -> Cause {
    let location = get_location(specification, span);
    Cause {
        description,
        file: location.file,
        line: location.line,
    }
}

pub fn describe_false_part(specification: &Specification, part: &FalsePart) -> Vec<Cause> {
    let step = part.step.iter().map(|(span, change)| {
        let action = quote_source(specification, *span);
        create_cause(
            specification,
            *span,
            format!("No step of {action} changes {change}"),
        )
    });
    let mut description = format!("{} is false", quote_source(specification, part.span));
    if !part.bindings.is_empty() {
        description += &format!(" for {}", part.bindings.join(", "));
    }
    if let Some(action) = &part.action {
        description = format!("The closest step is {action}, in which {description}");
    }
    step.chain([create_cause(specification, part.span, description)])
        .collect()
}

/// Describes a condition of a temporal formula that does not hold. Both conditions of `WF` and `SF`
/// have the span of that operator.
pub fn describe_condition(
    specification: &Specification,
    interpreter: &Interpreter,
    condition: &Expr,
) -> Cause {
    let (text, mut action) = (quote_source(specification, condition.span), condition);
    while let ExprKind::Builtin(Builtin::Enabled | Builtin::ActionAndChange, operands) =
        &action.kind
        && action.span == condition.span
    {
        action = &operands[0];
    }
    let is_fairness = text.starts_with("`WF_") || text.starts_with("`SF_");
    let description = match &action.kind {
        _ if !is_fairness => format!("The temporal formula about {text} does not hold"),
        ExprKind::Call(id, arguments) if !arguments.is_empty() => {
            let mut arguments = arguments.iter().map(|it| interpreter.describe_argument(it));
            let name = &specification.definitions[*id].name;
            format!(
                "The fairness condition {text} does not hold for {name}({})",
                arguments.join(", ")
            )
        }
        _ => format!("The fairness condition {text} does not hold"),
    };
    create_cause(specification, condition.span, description)
}
