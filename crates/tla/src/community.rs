//! Recognizes the definitions of the community modules, so that a project's own module with such a name
//! keeps its meaning.

use std::collections::BTreeSet;

use crate::modules::ParsedModule;
use crate::syntax::ast::{Definition, Unit};
use crate::syntax::lexer::{Token, TokenKind};
use crate::{SourceFile, Span};

const CHECKSUMS: &str = include_str!("../modules/community/checksums.txt");

fn list_definitions(module: &ParsedModule) -> impl Iterator<Item = &Definition> {
    module.syntax.units.iter().filter_map(|unit| match unit {
        Unit::Definition(definition) => Some(definition),
        _ => None,
    })
}

fn get_tokens(module: &ParsedModule, span: Span) -> &[Token] {
    let find_index = |offset| module.tokens.partition_point(|it| it.span.start < offset);
    &module.tokens[find_index(span.start)..find_index(span.end)]
}

fn get_text<'a>(token: &Token, sources: &'a [SourceFile]) -> &'a str {
    let Span { file, start, end } = token.span;
    match token.kind {
        TokenKind::Symbol(symbol) => symbol,
        _ => &sources[file as usize].text[start as usize..end as usize],
    }
}

/// Whether `definition` of `module` is in scope at the byte `offset`. Otherwise its name there is a local one.
fn is_in_scope(module: &ParsedModule, definition: &Definition, offset: u32) -> bool {
    let is_declaration = |unit: &Unit| matches!(unit, Unit::Recursive(operators) if operators.iter().any(|it| it.name.text == definition.name.text));
    definition.span.start < offset || module.syntax.units.iter().any(is_declaration)
}

/// Returns the CRC-32 of the tokens of `operator`, and of the definitions in `module` that it names,
/// directly or not.
fn compute_checksum(module: &ParsedModule, operator: &str, sources: &[SourceFile]) -> u32 {
    let find_definition = |name: &str| list_definitions(module).find(|it| it.name.text == name);
    let mut pending = Vec::from_iter(find_definition(operator));
    let (mut visited, mut hasher) = (BTreeSet::from([operator]), crc32fast::Hasher::new());
    while let Some(definition) = pending.pop() {
        for token in get_tokens(module, definition.span) {
            let text = get_text(token, sources);
            hasher.update(text.as_bytes());
            hasher.update(b" ");
            let callee =
                find_definition(text).filter(|it| is_in_scope(module, it, token.span.start));
            pending.extend(callee.filter(|_| visited.insert(text)));
        }
    }
    hasher.finalize()
}

/// Lists the operators of `file` that `builtin`, the override of its name, replaces: those that it
/// refuses, and those that `file` defines as the version in [`CHECKSUMS`] does.
pub(crate) fn list_replaced_operators(
    file: &ParsedModule,
    builtin: &ParsedModule,
    sources: &[SourceFile],
) -> Vec<String> {
    let is_replaced = |definition: &&Definition| {
        let (module, operator) = (&file.syntax.name.text, &definition.name.text);
        let checksum = format!("{:08x}", compute_checksum(file, operator, sources));
        let prefix = format!("{module} {operator} ");
        let is_refused = (get_tokens(builtin, definition.span).iter())
            .any(|token| get_text(token, sources) == "_Unsupported");
        is_refused
            || (CHECKSUMS.lines().filter_map(|it| it.strip_prefix(&prefix)))
                .any(|expected| expected == checksum || expected == "*")
    };
    (list_definitions(builtin).filter(|it| !it.is_local))
        .filter(is_replaced)
        .map(|it| it.name.text.clone())
        .collect()
}
