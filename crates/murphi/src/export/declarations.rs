//! Rewrites the declarations and rulesets that Rumur refuses.

use itertools::Itertools;

use super::{Edit, Exporter};
use crate::syntax::ast::{
    Body, Domain, Item, ItemKind, NameGroup, Quantifier, Section, Type, TypeKind,
};
use crate::typed::Span;

/// Returns the keyword of `section` and the span of each of its declarations.
pub(super) fn list_declarations(section: &Section) -> (&'static str, Vec<Span>) {
    let get_span = |it: &NameGroup<Type>| it.names[0].span.extend_to(it.value.span);
    match section {
        Section::Constants(bindings) => {
            let spans = bindings
                .iter()
                .map(|it| it.names[0].span.extend_to(it.value.span));
            ("const", spans.collect())
        }
        Section::Types(bindings) => ("type", bindings.iter().map(get_span).collect()),
        Section::Variables(bindings) => ("var", bindings.iter().map(get_span).collect()),
    }
}

/// Appends the `enum` and `scalarset` types in `binding`, each with whether it belongs to several names.
/// `is_shared` tells whether `binding` does.
fn list_nominal_types<'t>(
    binding: &'t NameGroup<Type>,
    is_shared: bool,
    types: &mut Vec<(&'t Type, bool)>,
) {
    let is_shared = is_shared || binding.names.len() > 1;
    let mut pending = vec![&binding.value];
    while let Some(node) = pending.pop() {
        match &node.node {
            TypeKind::Enum(_) | TypeKind::Scalarset(_) => types.push((node, is_shared)),
            TypeKind::Array { index, element } => pending.extend([&**element, &**index]),
            TypeKind::Record(fields) => {
                (fields.iter()).for_each(|it| list_nominal_types(it, is_shared, types));
            }
            _ => {}
        }
    }
}

impl Exporter<'_> {
    /// Rumur repeats the type of `x, y: T` for each name, so an `enum` in it gets a declaration of its own.
    pub(super) fn rewrite_section(&mut self, section: &Section) {
        self.extract_types(section, |syntax, is_shared| {
            (is_shared && matches!(syntax.node, TypeKind::Enum(_)))
                .then(|| format!("Enum_{}_", syntax.span.start))
        });
    }

    /// Returns the source with a first name for each `enum` and `scalarset` in the sections of the model and
    /// of its functions. Equal enums are one type, so they get equal names.
    pub(super) fn name_types(mut self, items: &[Item]) -> String {
        let sections = items.iter().flat_map(|item| match &item.node {
            ItemKind::Section(section) => std::slice::from_ref(section),
            ItemKind::Function(function) => &function.body.sections,
            _ => &[],
        });
        for section in sections {
            self.extract_types(section, |syntax, _| {
                Some(match &syntax.node {
                    TypeKind::Enum(members) => {
                        format!("Enum_{}_", members.iter().map(|it| &it.node).join("_"))
                    }
                    _ => format!("Scalarset_{}_", syntax.span.start),
                })
            });
        }
        let length = self.model.source.len();
        self.apply_edits(0..length)
    }

    /// Gives a declaration of its own to each `enum` and `scalarset` in `section` for which
    /// `create_name(type, is_shared)` has a name.
    fn extract_types(
        &mut self,
        section: &Section,
        create_name: impl Fn(&Type, bool) -> Option<String>,
    ) {
        let (Section::Types(bindings) | Section::Variables(bindings)) = section else {
            return;
        };
        let (keyword, spans) = list_declarations(section);
        for (binding, span) in bindings.iter().zip(spans) {
            let mut types = Vec::new();
            list_nominal_types(binding, false, &mut types);
            for (syntax, is_shared) in types {
                let Some(name) = create_name(syntax, is_shared) else {
                    continue;
                };
                let definition = self.format_span(syntax.span, |_| {});
                self.insert_text(span.start, format!("type {name}: {definition}; {keyword} "));
                self.replace_text(syntax.span.start, syntax.span.end, name);
            }
        }
    }

    /// Rewrites the declarations of `body`, and adds the `begin` that Rumur needs after them.
    pub(super) fn rewrite_body(&mut self, body: &Body) {
        (body.sections.iter()).for_each(|it| self.rewrite_section(it));
        let declarations = body.sections.iter().flat_map(|it| list_declarations(it).1);
        let Some(last) = declarations.last() else {
            return;
        };
        let tokens = self.list_tokens_from(last.end);
        let get_word = |span| self.model.get_text(span).to_ascii_lowercase();
        let next =
            (tokens.iter()).find(|&&it| ![";", "const", "type", "var"].contains(&&*get_word(it)));
        if let Some(&next) = next.filter(|&&it| get_word(it) != "begin") {
            self.insert_begin(next.start);
        }
    }

    /// Adds `begin` to the `body` of a rule without a guard and declarations, whose first statement
    /// Rumur would take for the guard.
    pub(super) fn separate_statements(&mut self, body: &Body) {
        let Some(first) = body.statements.first().filter(|_| body.sections.is_empty()) else {
            return;
        };
        let tokens = &self.facts.tokens;
        let previous = tokens[tokens.partition_point(|it| it.start < first.span.start) - 1];
        if !self.model.get_text(previous).eq_ignore_ascii_case("begin") {
            self.insert_begin(first.span.start);
        }
    }

    fn insert_begin(&mut self, start: u32) {
        let text = "begin ".to_owned();
        // It precedes the edits of the first statement.
        self.edits.push_front(Edit {
            start,
            end: start,
            text,
        });
    }

    /// Rumur aborts on a ruleset over an interval, so that becomes a range. For a step other than 1,
    /// an alias computes the value from an index.
    pub(super) fn rewrite_ruleset(
        &mut self,
        span: Span,
        quantifiers: &[Quantifier],
        items: &[Item],
    ) {
        let mut aliases = Vec::new();
        for Quantifier { name, domain, .. } in quantifiers {
            let Domain::Interval { .. } = domain.node else {
                continue;
            };
            let Some(&parameter) = self.facts.ruleset_parameters.get(&name.span) else {
                let end = self.include_semicolon(span.end);
                self.replace_text(span.start, end, "/* This ruleset has no item. */");
                return;
            };
            let (name_text, first, last_index) = (&name.node, parameter.first, parameter.count - 1);
            let text = if parameter.step == 1 {
                format!(
                    "{name_text}: {first}..{}",
                    first.wrapping_add_unsigned(last_index)
                )
            } else {
                let sign = if parameter.step < 0 { '-' } else { '+' };
                let distance = parameter.step.unsigned_abs();
                aliases.push(format!(
                    "{name_text}: {first} {sign} {distance} * {name_text}_index_"
                ));
                format!("{name_text}_index_: 0..{last_index}")
            };
            self.replace_text(name.span.start, domain.span.end, text);
        }
        if let Some(first) = items.first().filter(|_| !aliases.is_empty()) {
            self.insert_text(
                first.span.start,
                format!("alias {} do ", aliases.iter().join("; ")),
            );
            let closer = self.get_last_token(span);
            self.replace_text(closer.start, closer.end, "end; end");
        }
        self.rewrite_items(items);
    }
}
