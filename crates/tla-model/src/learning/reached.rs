//! The codes of each field that have occurred in reachable states.

use super::export::FieldTable;

pub struct ReachedCodes {
    /// By field, in ascending order.
    pub codes: Vec<Vec<u32>>,
    /// A code was added since this was last cleared.
    pub has_grown: bool,
}

impl ReachedCodes {
    pub fn new(fields: &FieldTable) -> Self {
        Self {
            codes: vec![Vec::new(); fields.fields.len()],
            has_grown: false,
        }
    }

    pub fn contains_state(&self, fields: &FieldTable, state: &[u64]) -> bool {
        (self.codes.iter().zip(&fields.fields))
            .all(|(codes, (bits, _))| codes.binary_search(&bits.read_code(state)).is_ok())
    }

    /// Returns whether `state` has a new code.
    pub fn add_state(&mut self, fields: &FieldTable, state: &[u64]) -> bool {
        let mut is_novel = false;
        for (codes, (bits, _)) in self.codes.iter_mut().zip(&fields.fields) {
            let code = bits.read_code(state);
            if let Err(index) = codes.binary_search(&code) {
                codes.insert(index, code);
                is_novel = true;
            }
        }
        self.has_grown |= is_novel;
        is_novel
    }
}
