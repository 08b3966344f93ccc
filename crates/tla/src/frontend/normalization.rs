//! The definitions of a specification in a form that ignores comments and layout, for comparing two
//! versions of it.

use std::collections::BTreeMap;

use itertools::Itertools;

use super::CheckedSpecification;
use crate::source::is_builtin_source;
use crate::syntax::lexer::tokenize_text;
use crate::{Builtin, Definition, ExprKind, Span, Specification};

impl CheckedSpecification {
    /// Maps the label of each definition to its tokens, and to the result of [`describe_body`].
    pub fn normalize_definitions(&self) -> BTreeMap<String, [String; 2]> {
        let specification = &self.specification;
        let parts = (specification.definitions.iter())
            .filter(|it| !is_builtin_source(&specification.sources[it.span.file as usize]))
            .flat_map(|it| {
                let text = specification.get_source_text(it.span).to_owned();
                let parts = [text, describe_body(specification, it)];
                (parts.into_iter().enumerate())
                    .map(|part| (format!("definition {}", it.name), part))
            });
        let config = (
            "configuration".to_owned(),
            (0, specification.sources[1].text.clone()),
        );
        let mut normalized = BTreeMap::<String, [String; 2]>::new();
        for (label, (index, text)) in parts.chain([config]).unique() {
            normalized.entry(label).or_default()[index] += &match index {
                0 => join_tokens(&text),
                _ => text,
            };
        }
        normalized
    }
}

pub(super) fn join_tokens(text: &str) -> String {
    let tokens = tokenize_text(text, 0).unwrap_or_default();
    let mut words = (tokens.iter()).map(|it| &text[it.span.start as usize..it.span.end as usize]);
    words.join(" ")
}

/// Describes what the tokens of `definition` do not determine: the value that replaces its body, or
/// the number of tokens up to the end of each conjunct and disjunct, which depends on the columns.
fn describe_body(specification: &Specification, definition: &Definition) -> String {
    let Definition { span, body, .. } = definition;
    let is_inside =
        |it: &Span| it.file == span.file && span.start <= it.start && it.end <= span.end;
    if let ExprKind::Constant(value) = &body.kind {
        return value.to_string();
    } else if !is_inside(&body.span) {
        return join_tokens(specification.get_source_text(body.span));
    }
    let tokens = tokenize_text(specification.get_source_text(*span), 0).unwrap_or_default();
    let count_tokens =
        |it: Span| tokens.partition_point(|token| span.start + token.span.start < it.end);
    let (mut lists, mut pending) = (Vec::new(), vec![body]);
    while let Some(node) = pending.pop() {
        if let ExprKind::Builtin(Builtin::And | Builtin::Or, operands) = &node.kind {
            let spans = operands.iter().map(|it| it.span).filter(is_inside);
            lists.push(spans.map(count_tokens).collect_vec());
        }
        node.visit_children(|child| pending.push(child));
    }
    format!("{lists:?}")
}
