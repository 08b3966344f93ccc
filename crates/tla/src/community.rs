//! Recognizes the published definitions of the community modules, so that an edited one is noticed, and a
//! project's own module with such a name keeps its meaning.

use std::collections::HashMap;

use crate::parsed_module::ParsedModule;
use crate::syntax::ast::Definition;
use crate::syntax::lexer::{Token, TokenKind};
use crate::{SourceFile, Span};

const CHECKSUMS: &str = include_str!("../modules/community/checksums.txt");

/// How a definition in a file with the name of a community module relates to that module.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Recognition {
    /// A published version has its tokens, or it is bundled, or it is recognized by its name alone.
    Published,
    /// TLC implements the operator in Java, and most other definitions of the file are published.
    Edited,
    /// TLC implements the operator in Java, but the file is the project's own.
    Unrelated,
}

fn get_text<'a>(token: &Token, sources: &'a [SourceFile]) -> &'a str {
    let Span { file, start, end } = token.span;
    match token.kind {
        TokenKind::Symbol(symbol) => symbol,
        _ => &sources[file as usize].text[start as usize..end as usize],
    }
}

/// Returns the CRC-32 of the tokens of `definition`, in hexadecimal.
fn compute_checksum(
    module: &ParsedModule,
    definition: &Definition,
    sources: &[SourceFile],
) -> String {
    let mut hasher = crc32fast::Hasher::new();
    for token in module.get_tokens(definition.span) {
        hasher.update(get_text(token, sources).as_bytes());
        hasher.update(b" ");
    }
    format!("{:08x}", hasher.finalize())
}

/// Classifies the definitions of `file` by their span. `builtin` is the override of its name, if it has one.
/// An unpublished definition that TLC evaluates as written has no entry.
pub(crate) fn recognize_definitions(
    file: &ParsedModule,
    builtin: Option<&ParsedModule>,
    sources: &[SourceFile],
) -> HashMap<Span, Recognition> {
    let prefix = format!("{} ", file.syntax.name.text);
    let lines = CHECKSUMS.lines().filter_map(|it| it.strip_prefix(&prefix));
    let checksums = HashMap::<_, _>::from_iter(lines.filter_map(|it| it.split_once(' ')));
    let find_native = |definition: &Definition| {
        builtin?.list_definitions().find(|it| {
            !it.is_local
                && it.name.text == definition.name.text
                && it.get_signature() == definition.get_signature()
        })
    };
    let is_published = |definition: &&Definition| {
        let is_refused = builtin
            .zip(find_native(definition))
            .is_some_and(|(builtin, native)| {
                (builtin.get_tokens(native.span).iter())
                    .any(|it| get_text(it, sources) == "_Unsupported")
            });
        file.is_builtin
            || is_refused
            || checksums
                .get(definition.name.text.as_str())
                .is_some_and(|&expected| {
                    expected == "*"
                        || expected.contains(&compute_checksum(file, definition, sources))
                })
    };
    let (published, others): (Vec<_>, Vec<_>) = file.list_definitions().partition(is_published);
    let unpublished = match published.len() >= others.len() {
        true => Recognition::Edited,
        false => Recognition::Unrelated,
    };
    let natives = others.into_iter().filter(|it| find_native(it).is_some());
    (published
        .into_iter()
        .map(|it| (it.span, Recognition::Published)))
    .chain(natives.map(|it| (it.span, unpublished)))
    .collect()
}
