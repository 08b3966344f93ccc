//! Variables in scope, and random paths into them.

use std::rc::Rc;

use super::Generator;
use super::types::{Kind, Type};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Access {
    /// A quantifier, a by-value parameter or a variable that only fixed rules write.
    ReadOnly,
    Local,
    Global,
}

/// A variable, or a part of one.
#[derive(Clone)]
pub(super) struct Variable {
    pub text: String,
    pub value_type: Rc<Type>,
    pub access: Access,
    /// Whether a scalar part may be undefined.
    pub is_optional: bool,
}

impl Variable {
    pub fn create_read_only(text: String, value_type: Rc<Type>) -> Self {
        Self {
            text,
            value_type,
            access: Access::ReadOnly,
            is_optional: false,
        }
    }

    pub fn format_declaration(&self) -> String {
        format!("{}: {}", self.text, self.value_type.name)
    }
}

type Predicate<'a> = &'a dyn Fn(&Type) -> bool;

/// Whether `outer` or one of its parts satisfies `accepts`.
fn contains_type(outer: &Type, accepts: Predicate) -> bool {
    accepts(outer)
        || match &outer.kind {
            Kind::Array { element, .. } => contains_type(element, accepts),
            Kind::Record(fields) => fields
                .iter()
                .any(|(_, field)| contains_type(field, accepts)),
            _ => false,
        }
}

impl Generator {
    pub(super) fn create_quantifier(&mut self, value_type: Rc<Type>) -> Variable {
        Variable::create_read_only(self.create_name("i"), value_type)
    }

    /// Returns a random part, whose type satisfies `accepts`, of a variable in scope.
    pub(super) fn choose_source(&mut self, depth: u32, accepts: Predicate) -> Option<Variable> {
        self.choose_part(depth, &|_| true, accepts)
    }

    /// Like `choose_source`, for a part that the body under construction may write.
    pub(super) fn choose_target(&mut self, depth: u32, accepts: Predicate) -> Option<Variable> {
        let is_pure = self.is_pure;
        let is_writable = |variable: &Variable| match variable.access {
            Access::ReadOnly => false,
            Access::Local => true,
            Access::Global => !is_pure,
        };
        self.choose_part(depth, &is_writable, accepts)
    }

    /// Like `choose_source`, for a part of a variable with an address.
    pub(super) fn choose_stored_source(
        &mut self,
        depth: u32,
        accepts: Predicate,
    ) -> Option<Variable> {
        self.choose_part(
            depth,
            &|variable| variable.access != Access::ReadOnly,
            accepts,
        )
    }

    fn choose_part(
        &mut self,
        depth: u32,
        is_eligible: &dyn Fn(&Variable) -> bool,
        accepts: Predicate,
    ) -> Option<Variable> {
        let candidates: Vec<_> = (self.scope.iter())
            .filter(|variable| {
                is_eligible(variable) && contains_type(&variable.value_type, accepts)
            })
            .cloned()
            .collect();
        // A path fails only for lack of a scalarset index, so another variable may succeed.
        (0..3).find_map(|_| {
            let root = self.random.choice(&candidates)?.clone();
            self.descend_to_part(root, depth, accepts)
        })
    }

    fn descend_to_part(
        &mut self,
        mut part: Variable,
        depth: u32,
        accepts: Predicate,
    ) -> Option<Variable> {
        loop {
            let outer = part.value_type.clone();
            let selection = match &outer.kind {
                Kind::Array { element, .. } => vec![(None, element)],
                Kind::Record(fields) => fields
                    .iter()
                    .map(|(name, field)| (Some(name), field))
                    .collect(),
                _ => Vec::new(),
            };
            let mut selection: Vec<_> = selection
                .into_iter()
                .filter(|(_, inner)| contains_type(inner, accepts))
                .collect();
            if selection.is_empty() || (accepts(&outer) && self.draw_flag(0.4)) {
                return Some(part);
            }
            let (field_name, inner) = selection.swap_remove(self.random.usize(..selection.len()));
            part.text += &match &outer.kind {
                Kind::Array { index, .. } => format!("[{}]", self.generate_index(index, depth)?),
                _ => format!(".{}", field_name?),
            };
            part.value_type = inner.clone();
        }
    }

    /// Prefers a quantifier, as real models do.
    fn generate_index(&mut self, index: &Rc<Type>, depth: u32) -> Option<String> {
        match self.choose_plain_variable(index) {
            Some(text) if depth == 0 || self.draw_flag(0.8) => Some(text),
            _ if depth == 0 || self.draw_flag(0.4) && !index.has_scalarset_value() => {
                self.generate_literal(index)
            }
            _ => self.generate_value(index, depth - 1),
        }
    }

    /// Returns an always defined variable of type `scalar`.
    pub(super) fn choose_plain_variable(&mut self, scalar: &Type) -> Option<String> {
        let candidates: Vec<_> = (self.scope.iter())
            .filter(|variable| !variable.is_optional && variable.value_type.name == scalar.name)
            .collect();
        // Inner variables come last, and are chosen more often.
        let last = candidates.len().checked_sub(1)?;
        Some(
            candidates[self.random.usize(..=last).max(self.random.usize(..=last))]
                .text
                .clone(),
        )
    }

    /// Returns an expression that reads the scalar `source` without an undefined read.
    pub(super) fn generate_read(&mut self, source: &Variable) -> Option<String> {
        if !source.is_optional || self.draw_failure() {
            return Some(source.text.clone());
        }
        let fallback = self.generate_literal(&source.value_type);
        let fallback = fallback.or_else(|| self.choose_plain_variable(&source.value_type))?;
        Some(format!(
            "(isundefined({0}) ? {fallback} : {0})",
            source.text
        ))
    }
}
