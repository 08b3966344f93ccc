//! The entries of multisets.
//!
//! In a state, each multiset is *normalized*: the occupied entries come first, in ascending
//! lexicographic order with undefined scalars least, and the other entries are wholly undefined.
//! Within a step no entry moves, so indexes and aliases stay valid.

use super::{
    Expression, ExpressionKind, Header, TypeId, TypeKind, TypedModel, Types, VariableId,
    VariableKind,
};
use crate::ensure_stack;

/// The dimensions of a multiset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Entries {
    pub count: usize,
    /// The scalars of one entry, its flag included.
    pub length: usize,
    pub element: TypeId,
}

impl Entries {
    pub fn count_scalars(self) -> usize {
        self.count * self.length
    }
}

impl Types {
    pub fn is_multiset(&self, type_id: TypeId) -> bool {
        matches!(self[type_id].kind, TypeKind::Multiset { .. })
    }

    pub fn get_entries(&self, multiset: TypeId) -> Entries {
        let TypeKind::Multiset { element, .. } = self[multiset].kind else {
            unreachable!("the type checker requires a multiset")
        };
        let length = 1 + self[element].scalar_count;
        Entries {
            count: self[multiset].scalar_count / length,
            length,
            element,
        }
    }

    /// Lists the multisets within a value of `type_id`, each with the offset of its first scalar.
    pub fn list_multisets(&self, type_id: TypeId) -> Vec<(usize, Entries)> {
        let mut multisets = Vec::new();
        self.append_multisets(type_id, 0, &mut multisets);
        multisets
    }

    fn append_multisets(&self, type_id: TypeId, offset: usize, output: &mut Vec<(usize, Entries)>) {
        ensure_stack(|| match &self[type_id].kind {
            _ if !self[type_id].has_multiset => {}
            TypeKind::Record { fields } => {
                for field in fields {
                    self.append_multisets(field.type_id, offset + field.offset, output);
                }
            }
            &TypeKind::Array { element, .. } => {
                for start in (0..self[type_id].scalar_count).step_by(self[element].scalar_count) {
                    self.append_multisets(element, offset + start, output);
                }
            }
            _ => output.push((offset, self.get_entries(type_id))),
        });
    }
}

impl TypedModel {
    /// Lists the multisets of the state, each with the index of its first scalar.
    pub fn list_state_multisets(&self) -> Vec<(usize, Entries)> {
        let mut multisets = Vec::new();
        for variable in &self.variables {
            if let VariableKind::Global { offset } = variable.kind {
                (self.types).append_multisets(variable.type_id, offset, &mut multisets);
            }
        }
        multisets
    }

    /// Returns the index variable of the `choose` in `header` whose multiset `alias` names.
    pub fn find_choice(&self, header: &Header, alias: VariableId) -> Option<VariableId> {
        let mut variables = header.parameters.iter().map(|parameter| parameter.variable);
        variables.find(|variable| self.index_sources.get(variable) == Some(&alias))
    }

    /// Returns the multiset and the index variable if `designator` is an element of a multiset.
    pub fn match_element<'e>(
        &self,
        designator: &'e Expression,
    ) -> Option<(&'e Expression, VariableId)> {
        match &designator.kind {
            ExpressionKind::Index { array, index } if self.types.is_multiset(array.type_id) => {
                Some((array, index.find_variable()?))
            }
            _ => None,
        }
    }
}
