//! Operations on multisets.

use super::Slot;
use super::evaluation::{Address, Evaluated, Evaluation, fail_at};
use crate::typed::{Entries, Expression, Quantifier, Span, VariableId};

/// Gives each of `multisets` in `state` its normal form.
pub fn normalize_multisets(multisets: &[(usize, Entries)], state: &mut [Slot]) {
    for &(offset, entries) in multisets {
        let slots = &mut state[offset..][..entries.count_scalars()];
        let mut occupied =
            Vec::from_iter(slots.chunks(entries.length).filter(|it| it[0].is_some()));
        occupied.sort();
        let mut normalized = occupied.concat();
        normalized.resize(slots.len(), None);
        slots.copy_from_slice(&normalized);
    }
}

impl Evaluation<'_> {
    /// Returns the address and the dimensions of the multiset over which `index` ranges.
    fn locate_source(&self, index: VariableId) -> (Address, Entries) {
        let source = self.model.index_sources[&index];
        let entries = self
            .model
            .types
            .get_entries(self.model.variables[source].type_id);
        (self.locate_variable(source), entries)
    }

    /// Returns the address of the flag of the entry that `index` denotes.
    pub fn locate_entry(&self, index: VariableId) -> Address {
        let (address, entries) = self.locate_source(index);
        let position = self.read_slots(self.locate_variable(index), 1)[0];
        address + position.expect("an index variable is defined") as usize * entries.length
    }

    pub fn is_occupied(&self, index: VariableId) -> bool {
        self.read_slots(self.locate_entry(index), 1)[0].is_some()
    }

    pub fn locate_element(
        &mut self,
        multiset: &Expression,
        index: VariableId,
        span: Span,
    ) -> Evaluated<Address> {
        let problem = if self.locate_designator(multiset)? != self.locate_source(index).0 {
            "the index ranges over another multiset"
        } else if !self.is_occupied(index) {
            "the element has been removed"
        } else {
            return Ok(self.locate_entry(index) + 1);
        };
        fail_at(span, format!("{problem} in {}", self.quote_source(span)))
    }

    pub fn add_element(
        &mut self,
        value: &Expression,
        selection: &Quantifier,
        span: Span,
    ) -> Evaluated<()> {
        let slots = self.evaluate_strictly(value)?;
        let multiset = selection.domain.list_bounds()[0];
        let start = self.locate_designator(multiset)?;
        let entries = self.model.types.get_entries(multiset.type_id);
        let mut addresses = (0..entries.count).map(|entry| start + entry * entries.length);
        let Some(address) = addresses.find(|&it| self.read_slots(it, 1)[0].is_none()) else {
            let name = self.quote_source(multiset.span);
            return fail_at(
                span,
                format!("multiset {name} exceeds its capacity of {}", entries.count),
            );
        };
        self.check_slots(&slots, entries.element, "added value", value)?;
        self.write_slots(address, &[Some(0)]);
        self.write_slots(address + 1, &slots);
        Ok(())
    }

    pub fn remove_element(&mut self, element: &Expression) -> Evaluated<()> {
        let flag = self.locate_designator(element)? - 1;
        self.write_slots(flag, &vec![None; 1 + self.count_slots(element.type_id)]);
        Ok(())
    }
}
