//! The syntax and the tokens of one module.

use crate::Span;
use crate::syntax::ast::{Definition, Module, Name, Unit};
use crate::syntax::lexer::{Token, TokenKind};

pub(crate) struct ParsedModule {
    pub syntax: Module,
    pub is_builtin: bool,
    pub tokens: Vec<Token>,
    /// The string literals, in the order in which TLC ranks them.
    pub strings: Vec<String>,
}

/// A module that another one names.
pub(crate) struct Import {
    pub name: Name,
    pub is_instance: bool,
}

impl ParsedModule {
    pub fn list_definitions(&self) -> impl Iterator<Item = &Definition> {
        self.syntax.units.iter().filter_map(|unit| match unit {
            Unit::Definition(definition) => Some(definition),
            _ => None,
        })
    }

    /// Lists the names of the module's own constants, variables and definitions.
    pub fn list_declared_names(&self) -> impl Iterator<Item = &str> {
        let names = self.syntax.units.iter().flat_map(|unit| match unit {
            Unit::Constants(constants) => constants.iter().map(|it| &it.name).collect(),
            Unit::Variables(names) => names.iter().collect(),
            Unit::Definition(definition) => vec![&definition.name],
            _ => Vec::new(),
        });
        names.map(|name| name.text.as_str())
    }

    pub fn get_tokens(&self, span: Span) -> &[Token] {
        let find_index = |offset| self.tokens.partition_point(|it| it.span.start < offset);
        &self.tokens[find_index(span.start)..find_index(span.end)]
    }

    /// Lists the extended and then the instantiated modules, except for submodules.
    pub fn list_imports(&self) -> Vec<Import> {
        let (mut extended, mut submodule_names) = (Vec::new(), Vec::new());
        let mut pending = vec![&self.syntax];
        while let Some(module) = pending.pop() {
            extended.extend(module.extends.iter().map(|name| (name.clone(), false)));
            for unit in &module.units {
                if let Unit::Module(submodule) = unit {
                    submodule_names.push(&submodule.name.text);
                    pending.push(submodule);
                }
            }
        }
        let pairs = self.tokens.iter().zip(&self.tokens[1..]);
        let instantiated =
            pairs.filter_map(|(keyword, token)| match (&keyword.kind, &token.kind) {
                (TokenKind::Symbol("INSTANCE"), TokenKind::Identifier(text)) => {
                    let (text, span) = (text.clone(), token.span);
                    Some((Name { text, span }, true))
                }
                _ => None,
            });
        (extended.into_iter().chain(instantiated))
            .filter(|(name, _)| !submodule_names.contains(&&name.text))
            .map(|(name, is_instance)| Import { name, is_instance })
            .collect()
    }
}
