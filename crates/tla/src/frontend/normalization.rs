//! The definitions of a specification in a form that ignores comments and layout, for comparing two
//! versions of it.

use std::collections::BTreeMap;

use itertools::Itertools;

use super::CheckedSpecification;
use crate::source::is_builtin_source;
use crate::syntax::ast::{Name, Syntax, Unit};
use crate::syntax::lexer::{tokenize_modules, tokenize_text};
use crate::syntax::{Cursor, parse_module};
use crate::{Builtin, Definition, ExprKind, Span, Specification};

impl CheckedSpecification {
    /// Maps the label of each definition to its tokens, and to the result of [`describe_body`]. The
    /// other declarations have only tokens.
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
        for (label, text) in list_other_declarations(specification) {
            normalized.entry(label).or_default()[0] += &format!("{text};");
        }
        normalized
    }
}

/// Lists the label and the tokens of each module, variable and instance. A module has its
/// `EXTENDS`, and the instances and assumptions without a name.
fn list_other_declarations(specification: &Specification) -> Vec<(String, String)> {
    let sources = (specification.sources.iter().zip(0..))
        .filter(|&(source, file)| file != 1 && !is_builtin_source(source));
    // The text of an option has no module, and text after the first module need not be TLA+.
    let mut pending = sources
        .flat_map(|(source, file)| tokenize_modules(&source.text, file).unwrap_or_default())
        .filter_map(|tokens| parse_module(&mut Cursor::new(&tokens)).ok())
        .collect_vec();
    let normalize = |syntax: &Syntax| join_tokens(specification.get_source_text(syntax.span));
    let mut declarations = Vec::new();
    while let Some(module) = pending.pop() {
        let create_label = |kind: &str, name: Option<&Name>| match name {
            Some(name) => format!("{kind} {}", name.text),
            None => format!("module {}", module.name.text),
        };
        let extended = module.extends.iter().map(|it| &it.text).join(",");
        declarations.push((create_label("module", None), extended));
        for unit in module.units {
            match unit {
                Unit::Variables(names) => declarations.extend(
                    (names.iter()).map(|it| (create_label("variable", Some(it)), String::new())),
                ),
                Unit::Instance(instance) => {
                    let parameters = instance.parameters.iter().map(|it| &it.name.text).join(",");
                    let substitutions = (instance.substitutions.iter())
                        .map(|(name, value)| format!("{} <- {}", name.text, normalize(value)))
                        .join(",");
                    let text = format!("({parameters}) {} {substitutions}", instance.module.text);
                    declarations.push((create_label("instance", instance.name.as_ref()), text));
                }
                // An assumption with a name is a definition.
                Unit::Assumption(None, formula) => {
                    declarations.push((create_label("module", None), normalize(&formula)))
                }
                Unit::Module(submodule) => pending.push(submodule),
                _ => {}
            }
        }
    }
    declarations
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
