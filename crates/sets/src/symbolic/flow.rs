//! The symbolic state of an execution: the contents of the slots, and the path condition.

use rustc_hash::FxHashMap;

use crate::term::{TermId, Terms};

/// The slots that were written. Any other field has its initial code, and any other local is 0.
pub type Slots = FxHashMap<usize, TermId>;

pub struct Flow<'a> {
    terms: &'a Terms,
    /// The code of each field at the start of a routine.
    pub initial_codes: Vec<TermId>,
    pub slots: Slots,
    /// Each conjunct of the path condition, and the conjunction up to it.
    path: Vec<(TermId, TermId)>,
}

impl<'a> Flow<'a> {
    pub fn new(terms: &'a Terms, field_count: usize) -> Self {
        Self {
            terms,
            initial_codes: vec![TermId::FALSE; field_count],
            slots: Slots::default(),
            path: Vec::new(),
        }
    }

    pub fn restart_path(&mut self, slots: Slots) {
        self.slots = slots;
        self.path.clear();
    }

    /// Returns the condition under which execution gets here.
    pub fn get_condition(&self) -> TermId {
        self.path.last().map_or(TermId::TRUE, |entry| entry.1)
    }

    /// Returns the conjunction of what was assumed since the path had `path_length`.
    pub fn get_condition_since(&self, path_length: usize) -> TermId {
        let conjuncts = self.path[path_length..].iter().map(|entry| entry.0);
        conjuncts.fold(TermId::TRUE, |left, right| {
            self.terms.conjoin_terms(left, right)
        })
    }

    pub fn is_unreachable(&self) -> bool {
        self.get_condition() == TermId::FALSE
    }

    pub fn get_path_length(&self) -> usize {
        self.path.len()
    }

    pub fn truncate_path(&mut self, path_length: usize) {
        self.path.truncate(path_length);
    }

    pub fn assume_condition(&mut self, condition: TermId) {
        let conjunction = self.terms.conjoin_terms(self.get_condition(), condition);
        self.path.push((condition, conjunction));
    }

    fn read_slot(&self, slots: &Slots, slot: usize) -> TermId {
        let value = slots.get(&slot).or(self.initial_codes.get(slot));
        value.copied().unwrap_or(TermId::FALSE)
    }

    /// Reads `offset` slots past the candidate whose condition holds.
    pub fn load_slot(&self, candidates: &[(TermId, usize)], offset: usize) -> TermId {
        let values = (candidates.iter().rev())
            .map(|&(test, slot)| (test, self.read_slot(&self.slots, slot + offset)));
        let selected = values.reduce(|(_, other), (test, value)| {
            (test, self.terms.create_select(test, value, other))
        });
        selected.map_or(TermId::FALSE, |(_, value)| value)
    }

    /// Writes `offset` slots past the candidate whose condition holds.
    pub fn store_slot(&mut self, candidates: &[(TermId, usize)], offset: usize, value: TermId) {
        for &(test, slot) in candidates {
            let old_value = self.read_slot(&self.slots, slot + offset);
            let new_value = self.terms.create_select(test, value, old_value);
            self.slots.insert(slot + offset, new_value);
        }
    }

    /// Takes the contents of `other` where `test` holds.
    pub fn merge_slots(&mut self, test: TermId, other: Slots) {
        let merged = other.keys().chain(self.slots.keys()).map(|&slot| {
            let [then, current] = [&other, &self.slots].map(|slots| self.read_slot(slots, slot));
            (slot, self.terms.create_select(test, then, current))
        });
        self.slots = merged.collect();
    }

    /// Returns the written fields with their new codes, without the locals.
    pub fn get_written_fields(&self) -> Slots {
        let is_written = |&(&slot, &value): &(&usize, &TermId)| {
            self.initial_codes
                .get(slot)
                .is_some_and(|&initial| initial != value)
        };
        let written = self.slots.iter().filter(is_written);
        written.map(|(&slot, &value)| (slot, value)).collect()
    }
}
