//! The symbol table.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};

use crate::error::{Diagnostic, Result};
use crate::syntax::ast::Name;
use crate::syntax::explain_operator_word;
use crate::typed::{FunctionId, TypeId, VariableId};

const MAX_SUGGESTION_DISTANCE: usize = 3;
/// The edit distance takes quadratic time, so a longer name gets no suggestion.
const MAX_SUGGESTION_LENGTH: usize = 100;

#[derive(Clone, Copy, Debug)]
pub enum Symbol {
    Constant(TypeId, i64),
    Variable(VariableId),
    Type(TypeId),
    Function(FunctionId),
}

struct Declaration {
    symbol: Symbol,
    depth: usize,
    line: u32,
}

#[derive(Default)]
pub struct Scopes {
    /// The visible and shadowed declarations of each name, innermost last.
    declarations: HashMap<String, Vec<Declaration>>,
    /// The names of each open scope other than the global one.
    local_names: Vec<Vec<String>>,
    /// The names whose declaration has an error.
    invalid_names: HashSet<String>,
    /// The offset and the text of each name that has resolved to a global declaration other than a variable.
    pub global_uses: RefCell<Vec<(u32, String)>>,
}

impl Scopes {
    pub fn push_scope(&mut self) {
        self.local_names.push(Vec::new());
    }

    pub fn pop_scope(&mut self) {
        for name in self.local_names.pop().unwrap_or_default() {
            self.declarations.entry(name).or_default().pop();
        }
    }

    pub fn is_global(&self) -> bool {
        self.local_names.is_empty()
    }

    /// Whether `name` is the predefined `word`, which ignores case and which any declaration hides.
    pub fn is_predefined(&self, name: &Name, word: &str) -> bool {
        name.node.eq_ignore_ascii_case(word)
            && self.declarations.get(&name.node).is_none_or(Vec::is_empty)
            && !self.invalid_names.contains(&name.node)
    }

    pub fn invalidate_names(&mut self, names: &[Name]) {
        (self.invalid_names).extend(names.iter().map(|name| name.node.clone()));
    }

    pub fn declare_symbol(&mut self, name: &Name, symbol: Symbol) -> Result<()> {
        let depth = self.local_names.len();
        let declarations = self.declarations.entry(name.node.clone()).or_default();
        if let Some(previous) = declarations
            .last()
            .filter(|previous| previous.depth == depth)
        {
            let message = format!(
                "`{}` is already declared on line {}",
                name.node, previous.line
            );
            return Err(Diagnostic::new(name.span, message));
        }
        declarations.push(Declaration {
            symbol,
            depth,
            line: name.span.line,
        });
        if let Some(names) = self.local_names.last_mut() {
            names.push(name.node.clone());
        }
        Ok(())
    }

    /// Finds the innermost declaration of `name` that `select` accepts. `role` describes such a
    /// declaration for error messages.
    pub fn resolve_name<T>(
        &self,
        name: &Name,
        role: &str,
        select: impl Fn(Symbol) -> Option<T>,
    ) -> Result<T> {
        if self.invalid_names.contains(&name.node) {
            return Err(Diagnostic {
                is_consequence: true,
                ..Diagnostic::new(name.span, String::new())
            });
        }
        let declarations = self
            .declarations
            .get(&name.node)
            .map_or(&[][..], Vec::as_slice);
        let found = declarations.iter().rev().find_map(|declaration| {
            let selected = select(declaration.symbol)?;
            if declaration.depth == 0 && !matches!(declaration.symbol, Symbol::Variable(_)) {
                (self.global_uses.borrow_mut()).push((name.span.start, name.node.clone()));
            }
            Some(selected)
        });
        found.ok_or_else(|| {
            let text = &name.node;
            let message = match declarations.last() {
                Some(Declaration { line, .. }) => {
                    format!("`{text}`, declared on line {line}, is not a {role}")
                }
                None => format!("unknown {role} `{text}`{}", self.suggest_correction(text)),
            };
            Diagnostic::new(name.span, message)
        })
    }

    fn suggest_correction(&self, name: &str) -> String {
        if name.eq_ignore_ascii_case("undefined") {
            return "; it can only be assigned or passed, so test for it with `isundefined(...)`"
                .to_owned();
        }
        if let Some((message, _)) = explain_operator_word(name) {
            return format!("; {message}");
        }
        if name.to_ascii_lowercase().starts_with("multiset") {
            return "; the operations are `MultisetAdd(value, m)`, `MultisetRemove(i, m)`, \
                `MultisetRemovePred(i: m, condition)` and `MultisetCount(i: m, condition)`"
                .to_owned();
        }
        let visible = (self.declarations.iter())
            .filter(|(_, declarations)| !declarations.is_empty())
            .map(|(candidate, _)| candidate.as_str());
        suggest_name(name, visible)
    }
}

/// Returns a suffix for an error message that offers the candidate most similar to `name`, or an
/// empty string if none is similar.
pub fn suggest_name<'a>(name: &str, candidates: impl Iterator<Item = &'a str>) -> String {
    let lowercase = name.to_ascii_lowercase();
    let max_distance = (name.len() / 4).min(MAX_SUGGESTION_DISTANCE);
    let closest = candidates
        .filter(|candidate| {
            candidate.len().abs_diff(name.len()) <= max_distance
                && name.len() <= MAX_SUGGESTION_LENGTH
        })
        .map(|candidate| {
            (
                strsim::osa_distance(&lowercase, &candidate.to_ascii_lowercase()),
                candidate,
            )
        })
        .min();
    match closest {
        Some((0, candidate)) => format!("; names are case-sensitive, and `{candidate}` exists"),
        Some((distance, candidate)) if distance <= max_distance => {
            format!("; did you mean `{candidate}`?")
        }
        _ => String::new(),
    }
}
