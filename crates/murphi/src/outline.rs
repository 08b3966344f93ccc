//! The declarations of a model in a form that ignores comments and layout, for comparing two
//! versions of it.

use std::collections::{BTreeMap, HashMap};

use fleetcheck_model::ir::RECURSION_STACK_BYTES;
use itertools::Itertools;

use crate::TypedModel;
use crate::syntax::{ast, parse_items, tokenize_source};
use crate::typed::{Header, Span, TypeKind, VariableKind};

/// Maps a label, such as `rule "worker crashes"`, to the normalized text of the declarations with
/// that kind and name. A constant is described by its value and a variable by its scalars.
/// The second text holds the headers around the declarations, and the types that they name. For a
/// constant, it holds the value as source text, such as the name of an enum member.
pub fn outline_model(model: &TypedModel) -> BTreeMap<String, [String; 2]> {
    let mut outline = BTreeMap::<String, [String; 2]>::new();
    for constant in &model.constants {
        let text = model.types.format_value(constant.type_id, constant.value);
        let entry = outline
            .entry(format!("const {}", constant.name))
            .or_default();
        entry[0] += &constant.value.to_string();
        entry[1] += &text;
    }
    let scopes = ScopeTexts::new(model);
    let mut add_entry = |label: String, text: String, span: Option<Span>| {
        let entry = outline.entry(label).or_default();
        entry[0] += &text;
        entry[1].extend(span.map(|span| scopes.describe_dependencies(span, &text)));
    };
    let globals = (model.variables.iter())
        .filter(|variable| matches!(variable.kind, VariableKind::Global { .. }));
    for variable in globals {
        let scalars = model.types.list_scalars("", variable.type_id).into_iter();
        let domains: Vec<(String, &TypeKind)> = scalars
            .flat_map(|scalar| {
                let members = match &model.types[scalar.type_id].kind {
                    TypeKind::Union { members } => members.clone(),
                    _ => vec![scalar.type_id],
                };
                (members.into_iter())
                    .map(move |member| (scalar.name.clone(), &model.types[member].kind))
            })
            .collect();
        add_entry(
            format!("var {}", variable.name),
            format!("{domains:?}"),
            None,
        );
    }
    for function in &model.functions {
        let kind = if function.return_type.is_some() {
            "function"
        } else {
            "procedure"
        };
        add_entry(
            format!("{kind} {}", function.name),
            normalize_text(model, function.span),
            Some(function.span),
        );
    }
    for (kind, header) in list_headers(model) {
        let parameters =
            (header.parameters.iter()).map(|parameter| &model.variables[parameter.variable].name);
        let parameters: Vec<&String> = parameters.collect();
        let text = format!("{parameters:?} {}", normalize_text(model, header.span));
        add_entry(format!("{kind} {:?}", header.name), text, Some(header.span));
    }
    outline
}

/// The normalized source text that declarations depend on, and that the typed model has resolved.
#[derive(Default)]
pub(crate) struct ScopeTexts {
    /// By the start of an item, the headers of the rulesets and of the aliases around it.
    headers: HashMap<u32, [String; 2]>,
    /// The definitions of the top-level types, by name.
    types: HashMap<String, String>,
}

impl ScopeTexts {
    pub fn new(model: &TypedModel) -> Self {
        let mut scopes = Self::default();
        stacker::grow(RECURSION_STACK_BYTES, || {
            let items = parse_items(&model.source).expect("the model was parsed before");
            scopes.add_items(model, &items, &Default::default());
        });
        scopes
    }

    fn add_items(&mut self, model: &TypedModel, items: &[ast::Item], headers: &[String; 2]) {
        for ast::Spanned { node, span } in items {
            match node {
                ast::ItemKind::Ruleset(_, items)
                | ast::ItemKind::Alias(_, items)
                | ast::ItemKind::Choose(_, items) => {
                    let mut headers = headers.clone();
                    let is_alias = !matches!(node, ast::ItemKind::Ruleset(..));
                    headers[usize::from(is_alias)] += &normalize_text(model, *span);
                    self.add_items(model, items, &headers);
                }
                ast::ItemKind::Section(ast::Section::Types(bindings)) => {
                    for binding in bindings {
                        let text = normalize_text(model, binding.value.span);
                        let names = binding.names.iter().map(|name| name.node.clone());
                        self.types.extend(names.map(|name| (name, text.clone())));
                    }
                }
                _ => _ = self.headers.insert(span.start, headers.clone()),
            }
        }
    }

    /// Returns the headers of the aliases around the declaration at `span`.
    pub fn get_aliases(&self, span: Span) -> &str {
        self.headers
            .get(&span.start)
            .map_or("", |[_, aliases]| aliases)
    }

    /// `text` is the normalized text of the declaration at `span`.
    fn describe_dependencies(&self, span: Span, text: &str) -> String {
        let headers = self.headers.get(&span.start).map(|it| it.concat());
        let headers = headers.unwrap_or_default();
        let mut pending = Vec::from_iter(headers.split(' ').chain(text.split(' ')));
        let mut types = BTreeMap::new();
        while let Some(word) = pending.pop() {
            if let Some(definition) = self.types.get(word)
                && types.insert(word, definition).is_none()
            {
                pending.extend(definition.split(' '));
            }
        }
        format!("{headers}{};", types.values().join(","))
    }
}

fn list_headers(model: &TypedModel) -> impl Iterator<Item = (&'static str, &Header)> {
    let start_states = model
        .start_states
        .iter()
        .map(|rule| ("startstate", &rule.header));
    let rules = model.rules.iter().map(|rule| ("rule", &rule.header));
    let properties = model
        .list_properties()
        .map(|(keyword, property)| (keyword, &property.header));
    start_states.chain(rules).chain(properties)
}

pub(crate) fn normalize_text(model: &TypedModel, span: Span) -> String {
    let tokens = tokenize_source(model.get_text(span)).expect("a span holds whole tokens");
    tokens.iter().flat_map(|token| [token.text, " "]).collect()
}
