//! `ToString`, and the messages of `Print` and `Assert`.

use fleetcheck_tla::{Builtin, format_value};
use itertools::Itertools;

use super::validation::evaluate_validated;
use super::{Evaluator, calls};
use crate::code::{Node, NodeKind};
use crate::fault::{Fallible, Fault};
use crate::value::{check_tree_sizes, export_value};

/// As in TLC, a set that is written as `a..b` or as `DOMAIN` of a sequence is shown as an interval.
pub(super) fn format_node(evaluator: &mut Evaluator, node: &Node) -> Fallible<String> {
    let node = evaluator.resolve_node(node, |_| true)?;
    if let Some(text) = calls::enter_thunk(evaluator, node, format_node) {
        return text;
    }
    if let NodeKind::Record(domain, items) = &node.kind
        && evaluator.get_store().is_indexed(*domain)
    {
        let items = items.iter().map(|item| format_node(evaluator, item));
        return items.process_results(|mut items| format!("<<{}>>", items.join(", ")));
    }
    let value = evaluator.evaluate(node)?;
    check_tree_sizes(evaluator.get_store(), [value], usize::MAX)?;
    let value = export_value(evaluator.get_store(), value);
    let builtin = match node.kind {
        NodeKind::Builtin(builtin, _) => Some(builtin),
        _ => None,
    };
    format_value(builtin, &value).map_err(|_| Fault::SetSize)
}

/// Fails if `message` has an evaluation error. It may use an unsupported feature, which hides none in its other parts.
pub(super) fn check_message(evaluator: &mut Evaluator, message: &Node) -> Fallible<()> {
    if is_supported(evaluator, |it| evaluate_validated(it, message).map(drop))? {
        return Ok(());
    }
    is_supported(evaluator, |it| check_message_parts(it, message)).map(drop)
}

fn is_supported(
    evaluator: &mut Evaluator,
    check: impl FnOnce(&mut Evaluator) -> Fallible<()>,
) -> Fallible<bool> {
    match evaluator.attempt_evaluation(check) {
        Err(fault) if fault != Fault::Evaluation && evaluator.is_recoverable(fault) => Ok(false),
        result => result.map(|()| true),
    }
}

fn check_message_parts(evaluator: &mut Evaluator, message: &Node) -> Fallible<()> {
    let message = evaluator.resolve_node(message, |_| true)?;
    let parts = match &message.kind {
        // A second operand of `ToString` is the site of a doubt.
        NodeKind::Builtin(Builtin::ToString, parts) => &parts[..1],
        NodeKind::Builtin(builtin, parts) if builtin.composes_message() => parts,
        NodeKind::Record(_, parts) => parts,
        _ => return calls::enter_thunk(evaluator, message, check_message_parts).unwrap_or(Ok(())),
    };
    (parts.iter()).try_for_each(|part| check_message(evaluator, part))
}
