//! The declarations of a model in a form that ignores comments and layout, for comparing two
//! versions of it.

use std::collections::BTreeMap;

use crate::TypedModel;
use crate::syntax::tokenize_source;
use crate::typed::{Header, Span, TypeKind, VariableKind};

/// Maps a label, such as `rule "worker crashes"`, to the normalized text of the declarations with
/// that kind and name. A constant is described by its value and a variable by its scalars.
pub fn outline_model(model: &TypedModel) -> BTreeMap<String, String> {
    let mut outline = BTreeMap::<String, String>::new();
    let mut add_entry = |label: String, text: String| *outline.entry(label).or_default() += &text;
    for constant in &model.constants {
        add_entry(
            format!("const {}", constant.name),
            constant.value.to_string(),
        );
    }
    let globals = (model.variables.iter())
        .filter(|variable| matches!(variable.kind, VariableKind::Global { .. }));
    for variable in globals {
        let scalars = model.types.list_scalars("", variable.type_id).into_iter();
        let domains: Vec<(String, &TypeKind)> = scalars
            .map(|scalar| (scalar.name, &model.types[scalar.type_id].kind))
            .collect();
        add_entry(format!("var {}", variable.name), format!("{domains:?}"));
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
        );
    }
    for (kind, header) in list_headers(model) {
        let parameters =
            (header.parameters.iter()).map(|parameter| &model.variables[parameter.variable].name);
        let parameters: Vec<&String> = parameters.collect();
        let text = format!("{parameters:?} {}", normalize_text(model, header.span));
        add_entry(format!("{kind} {:?}", header.name), text);
    }
    outline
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
