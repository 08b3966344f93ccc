//! Finds the part of a false formula that makes it false.

use itertools::Itertools;

use super::binders::{evaluate_bounds, visit_quantifier_bindings};
use super::evaluator::Environment;
use super::expressions::{evaluate, evaluate_bool};
use super::sets::enter_selection;
use super::steps::describe_argument;
use crate::source::is_builtin_source;
use crate::{Binder, Builtin, Expr, ExprKind, Level, LocalId, Result, Span};

/// A conjunct that is false.
#[derive(Clone, Debug, Default)]
pub struct FalsePart {
    pub span: Span,
    /// The values of the variables that the enclosing universal quantifiers bind, as `p = 1`.
    pub bindings: Vec<String>,
    /// The step that the conjunct belongs to, as `Send(1)`.
    pub action: Option<String>,
    /// The action of `[A]_v` that no step satisfies, and how `v` changes.
    pub step: Option<(Span, String)>,
    /// The true conjuncts beside it. Of several steps, the one with the most is reported.
    true_count: usize,
    /// Those of them that precede it, which break a tie.
    true_prefix_length: usize,
}

/// `formula` must be false. Disjunctions are entered only if `is_action`.
pub fn find_false_part(
    formula: &Expr,
    is_action: bool,
    environment: Environment,
) -> Result<FalsePart> {
    let descend = |part: &Expr, inner: Environment| find_false_part(part, is_action, inner);
    let whole = FalsePart {
        span: formula.span,
        ..FalsePart::default()
    };
    let select_closest = |parts: Vec<FalsePart>| {
        parts
            .into_iter()
            .rev()
            .max_by_key(|it| (it.true_count, it.true_prefix_length))
    };
    let specification = environment.evaluator.specification;
    Ok(match &formula.kind {
        ExprKind::Builtin(Builtin::And, _) => {
            let conjuncts = list_conjuncts(formula);
            let values = conjuncts
                .iter()
                .map(|it| evaluate_bool(it, environment).ok())
                .collect_vec();
            let Some(index) = values.iter().position(|&it| it == Some(false)) else {
                return Ok(whole);
            };
            let mut part = descend(conjuncts[index], environment)?;
            part.true_prefix_length += index;
            part.true_count += values.iter().filter(|&&it| it == Some(true)).count();
            part
        }
        ExprKind::Builtin(Builtin::Implies, operands) => descend(&operands[1], environment)?,
        ExprKind::Builtin(Builtin::ActionOrStutter, operands) => {
            let primed = environment.context.prime();
            let old = evaluate(&operands[1], environment)?.abbreviate();
            let new = evaluate(&operands[1], environment.with_context(&primed))?.abbreviate();
            let subscript = specification.get_source_line(operands[1].span);
            FalsePart {
                step: Some((operands[0].span, format!("{subscript} from {old} to {new}"))),
                ..find_false_part(&operands[0], true, environment)?
            }
        }
        ExprKind::Builtin(Builtin::Or, disjuncts) if is_action => {
            let parts = disjuncts.iter().map(|it| descend(it, environment));
            select_closest(parts.try_collect()?).unwrap_or(whole)
        }
        ExprKind::Binder(binder, bounds, body)
            if *binder == Binder::Forall || *binder == Binder::Exists && is_action =>
        {
            let (sets, mut parts) = (evaluate_bounds(bounds, environment)?, Vec::new());
            visit_quantifier_bindings(bounds, &sets, environment, &mut |inner| {
                if evaluate_bool(body, inner)? {
                    return Ok(false);
                }
                let mut part = descend(body, inner)?;
                if *binder == Binder::Forall {
                    let locals = bounds.iter().flat_map(|it| it.pattern.get_locals());
                    let bindings = locals.map(|&local| describe_local(local, body.span, inner));
                    part.bindings.splice(..0, bindings);
                }
                parts.push(part);
                Ok(*binder == Binder::Forall)
            })?;
            select_closest(parts).unwrap_or(whole)
        }
        ExprKind::Call(id, _)
            if is_builtin_source(
                &specification.sources[specification.definitions[*id].span.file as usize],
            ) =>
        {
            whole
        }
        ExprKind::Builtin(Builtin::Prime, _) => whole,
        kind => {
            let mut part = enter_selection(formula, environment, descend).unwrap_or(Ok(whole))?;
            if let ExprKind::Call(id, arguments) = kind
                && let definition = &specification.definitions[*id]
                && is_action
                && definition.level == Level::Action
            {
                let mut arguments = arguments
                    .iter()
                    .map(|it| describe_argument(it, environment).abbreviate());
                part.action
                    .get_or_insert_with(|| match arguments.join(", ") {
                        text if text.is_empty() => definition.name.clone(),
                        text => format!("{}({text})", definition.name),
                    });
            }
            part
        }
    })
}

fn list_conjuncts(formula: &Expr) -> Vec<&Expr> {
    match &formula.kind {
        ExprKind::Builtin(Builtin::And, operands) => {
            operands.iter().flat_map(list_conjuncts).collect()
        }
        _ => vec![formula],
    }
}

fn describe_local(local: LocalId, span: Span, environment: Environment) -> String {
    let name = &environment.evaluator.specification.local_names[local as u32 as usize];
    let reference = Expr::new(ExprKind::Local(local, Vec::new()), span);
    format!(
        "{name} = {}",
        describe_argument(&reference, environment).abbreviate()
    )
}
