//! The selectors of subexpressions, such as those of `Inv!2!label`.

use super::Resolver;
use crate::rewrite::substitute_locals;
use crate::{Builtin, Definition, Expr, ExprKind, LocalId, Pattern, Span};

/// A part of the body of a definition.
pub struct Selection {
    pub expression: Expr,
    /// Those of each `LET` around `expression`.
    pub definitions: Vec<(LocalId, Definition)>,
    /// The last selector was the label of `expression`.
    pub is_inside_label: bool,
}

/// Returns `None` if `selector` selects nothing in `outer`, or is not supported there.
pub fn select_subexpression(
    resolver: &Resolver,
    outer: Selection,
    selector: &str,
    arguments: &[Expr],
) -> Option<Selection> {
    if selector == ":" {
        return Some(outer);
    }
    let (mut definitions, position) = (outer.definitions, selector.parse::<usize>().ok());
    let expression = match position {
        Some(position) => {
            if let ExprKind::Let(inner, _) = &outer.expression.kind {
                definitions.extend_from_slice(inner);
            }
            find_operand(resolver, &outer.expression, position.checked_sub(1)?)?
        }
        None if selector.is_empty() => instantiate_body(&outer.expression, arguments)?,
        None if arguments.is_empty() => find_label(
            resolver,
            &outer.expression,
            selector,
            outer.is_inside_label,
            &mut definitions,
        )?
        .clone(),
        None => return None,
    };
    let is_operator = matches!(expression.kind, ExprKind::Lambda(..));
    (!is_operator).then_some(Selection {
        expression,
        definitions,
        is_inside_label: position.is_none() && !selector.is_empty(),
    })
}

fn find_operand(resolver: &Resolver, expression: &Expr, index: usize) -> Option<Expr> {
    let span = expression.span;
    let text = resolver.specification.get_source_text(span);
    let starts_with_bullet = [r"/\", r"\/", r"\land", r"\lor", "∧", "∨"]
        .iter()
        .any(|it| text.starts_with(it));
    let operand = match &expression.kind {
        // The parser flattens `a /\ b /\ c`, whose first operand is `a /\ b`. A bullet at its start is `a`'s.
        ExprKind::Builtin(builtin @ (Builtin::And | Builtin::Or), operands)
            if let [first, .., previous, last] = &operands[..]
                && (!starts_with_bullet
                    || (first.span.file, first.span.start) == (span.file, span.start)) =>
        {
            let end = previous.span.end;
            // The expansion of another subexpression name lies outside `span`.
            if previous.span.file != span.file || !(span.start..span.end).contains(&end) {
                return None;
            }
            if index == 0 {
                let kind = ExprKind::Builtin(*builtin, operands[..operands.len() - 1].to_vec());
                return Some(Expr::new(kind, Span { end, ..span }));
            }
            (index == 1).then_some(last)
        }
        ExprKind::Builtin(
            Builtin::WeakFairness | Builtin::StrongFairness | Builtin::Unsupported,
            _,
        ) => None,
        // Its second operand is the number of an instance.
        ExprKind::Builtin(Builtin::Enabled, _) if index > 0 => None,
        ExprKind::Builtin(_, operands) | ExprKind::Local(_, operands) => operands.get(index),
        ExprKind::Call(id, operands) => operands.get(resolver.origins[*id].capture_count + index),
        ExprKind::Let(_, body) if index == 0 => Some(&**body),
        _ => None,
    };
    operand.cloned()
}

/// Returns the body of the binder `expression`, with `arguments` for its bound variables.
fn instantiate_body(expression: &Expr, arguments: &[Expr]) -> Option<Expr> {
    let ExprKind::Binder(_, bounds, body) = &expression.kind else {
        return None;
    };
    let locals = bounds.iter().map(|bound| match bound.pattern {
        Pattern::Name(local) => Some(local),
        Pattern::Tuple(_) => None,
    });
    let locals: Vec<_> = locals.collect::<Option<_>>()?;
    (locals.len() == arguments.len()).then(|| substitute_locals(body, &locals, arguments))
}

/// Returns the part of `expression` with the label `name` that lies within no other label. Appends
/// the `LET` definitions around that part to `definitions`.
fn find_label<'a>(
    resolver: &Resolver,
    expression: &'a Expr,
    name: &str,
    is_inside_label: bool,
    definitions: &mut Vec<(LocalId, Definition)>,
) -> Option<&'a Expr> {
    if !is_inside_label && let Some(label) = resolver.labels.get(&expression.span) {
        return (label == name).then_some(expression);
    }
    // The expansion of another subexpression name has the labels of its own definition.
    let Span { file, start, end } = expression.span;
    let is_part = |it: &&Expr| it.span.file == file && (start..end).contains(&it.span.start);
    match &expression.kind {
        ExprKind::Let(inner, body) if is_part(&&**body) => {
            let outer_count = definitions.len();
            let selected = find_label(resolver, body, name, false, definitions)?;
            definitions.splice(outer_count..outer_count, inner.iter().cloned());
            Some(selected)
        }
        ExprKind::Builtin(_, operands) => (operands.iter().filter(is_part))
            .find_map(|operand| find_label(resolver, operand, name, false, definitions)),
        _ => None,
    }
}
