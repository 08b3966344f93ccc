//! Name resolution and type checking, in one pass: Murphi requires declaration before use.

mod calls;
mod constants;
mod declarations;
mod expressions;
mod multisets;
mod operators;
mod overrides;
mod recovery;
mod rules;
mod scope;
mod statements;
mod types;
mod unions;

use crate::error::{Diagnostic, Result};
use crate::syntax::ast;
use crate::typed::{FunctionId, Span, TypedModel};

#[derive(Default)]
struct Checker<'a> {
    model: TypedModel,
    overrides: &'a [(String, String)],
    scopes: scope::Scopes,
    type_table: types::TypeTable,
    context: rules::RuleContext,
    current_function: Option<FunctionId>,
    state_scalar_count: usize,
    instance_count: u64,
    header_bytes: usize,
    /// Number of calls checked so far.
    call_count: usize,
    /// The errors after which checking continued.
    diagnostics: Vec<Diagnostic>,
}

pub fn check_model(
    items: &[ast::Item],
    overrides: &[(String, String)],
) -> std::result::Result<TypedModel, Vec<Diagnostic>> {
    let run_checker = |has_cmurphi_semantics| {
        let mut checker = Checker {
            overrides,
            ..Checker::default()
        };
        checker.model.has_cmurphi_semantics = has_cmurphi_semantics;
        if let Err(diagnostic) = checker.check_items(items) {
            checker.record_error(diagnostic);
        }
        checker
    };
    let mut checker = run_checker(false);
    // The semantics also apply to the code before the declaration that selects them.
    if checker.model.has_cmurphi_semantics {
        checker = run_checker(true);
    }
    if !checker.diagnostics.is_empty() {
        return Err(checker.diagnostics);
    }
    let mut model = checker.model;
    let names: Vec<_> = model
        .constants
        .iter()
        .map(|constant| constant.name.as_str())
        .collect();
    if let Some((name, _)) = overrides
        .iter()
        .find(|(name, _)| !names.contains(&name.as_str()))
    {
        let declared = if names.is_empty() {
            "none".to_owned()
        } else {
            names.join(", ")
        };
        let suggestion = scope::suggest_name(name, names.iter().copied());
        return Err(vec![Diagnostic::without_span(format!(
            "cannot override `{name}`: the model has no such top-level constant (declared: {declared}){suggestion}"
        ))]);
    }
    let global_uses = checker.scopes.global_uses.take();
    model.unused_overrides = overrides::list_unused_overrides(items, overrides, global_uses);
    Ok(model)
}

impl Checker<'_> {
    fn record_cmurphi_construct(&mut self, description: &'static str, span: Span) {
        (self.model.cmurphi_construct).get_or_insert((description, span.line));
    }

    /// Runs `check` in a new scope.
    fn with_scope<T>(&mut self, check: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.scopes.push_scope();
        let result = check(self);
        self.scopes.pop_scope();
        result
    }
}
