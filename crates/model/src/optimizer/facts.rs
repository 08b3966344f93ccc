//! What is known about each slot at one program point, with an undo log for branches.

use rustc_hash::FxHashMap;

use crate::ir::{Base, Interval};

pub type Slot = (Base, usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fact {
    pub range: Interval,
    /// The slot holds the code that this field had when the routine began.
    pub origin: Option<usize>,
}

impl Fact {
    pub fn from_range(range: Interval) -> Self {
        Self {
            range,
            origin: None,
        }
    }

    pub fn join(self, other: Self) -> Self {
        Self {
            range: self.range.join(other.range),
            origin: self.origin.filter(|_| self.origin == other.origin),
        }
    }

    /// Returns whether two slots with these facts certainly have equal contents.
    pub fn is_same_value(self, other: Self) -> bool {
        (self.origin.is_some() && self.origin == other.origin)
            || (self.range.get_constant().is_some() && self.range == other.range)
    }
}

/// The facts that differ from those at a checkpoint.
pub type Delta = FxHashMap<Slot, Fact>;

#[derive(Default)]
pub struct Facts<'a> {
    /// `None` in a function. Its references may alias any field, so it tracks no field.
    entry_codes: Option<&'a [Interval]>,
    parameter_count: usize,
    changes: FxHashMap<Slot, Fact>,
    undo_log: Vec<(Slot, Fact)>,
}

impl<'a> Facts<'a> {
    pub fn for_state(entry_codes: &'a [Interval]) -> Self {
        Self {
            entry_codes: Some(entry_codes),
            ..Self::default()
        }
    }

    pub fn for_function(parameter_count: usize) -> Self {
        Self {
            parameter_count,
            ..Self::default()
        }
    }

    pub fn get_fact(&self, slot: Slot) -> Fact {
        self.changes
            .get(&slot)
            .copied()
            .unwrap_or_else(|| match (slot, self.entry_codes) {
                ((Base::State, field), Some(codes)) => Fact {
                    range: codes[field],
                    origin: Some(field),
                },
                ((Base::Local, local), _) if local >= self.parameter_count => {
                    Fact::from_range(Interval::from_value(0))
                }
                _ => Fact::from_range(Interval::FULL),
            })
    }

    pub fn set_fact(&mut self, slot: Slot, fact: Fact) {
        let is_tracked =
            slot.0 == Base::Local || (slot.0 == Base::State && self.entry_codes.is_some());
        let previous = self.get_fact(slot);
        if is_tracked && previous != fact {
            self.undo_log.push((slot, previous));
            self.changes.insert(slot, fact);
        }
    }

    /// Records a write that may or may not happen.
    pub fn weaken_fact(&mut self, slot: Slot, fact: Fact) {
        self.set_fact(slot, self.get_fact(slot).join(fact));
    }

    pub fn create_checkpoint(&self) -> usize {
        self.undo_log.len()
    }

    /// Restores the facts of `checkpoint`, and returns those that it replaced.
    pub fn roll_back(&mut self, checkpoint: usize) -> Delta {
        let mut delta = Delta::default();
        for (slot, previous) in self.undo_log.drain(checkpoint..).rev() {
            if let Some(current) = self.changes.insert(slot, previous) {
                delta.entry(slot).or_insert(current);
            }
        }
        delta
    }

    /// Continues with what holds after either of two alternatives. `None` never completes.
    pub fn merge_branches(&mut self, left: Option<Delta>, right: Option<Delta>) {
        match (left, right) {
            (Some(left), Some(mut right)) => {
                for (slot, fact) in left {
                    let other = right.remove(&slot).unwrap_or_else(|| self.get_fact(slot));
                    self.set_fact(slot, fact.join(other));
                }
                right
                    .into_iter()
                    .for_each(|(slot, fact)| self.weaken_fact(slot, fact));
            }
            (left, right) => {
                left.or(right)
                    .into_iter()
                    .flatten()
                    .for_each(|(slot, fact)| self.set_fact(slot, fact));
            }
        }
    }

    /// Returns the fields that have changed and may be undefined.
    pub fn list_undefined_fields(&self) -> Vec<usize> {
        let select_field = |(&(base, index), fact): (&Slot, &Fact)| {
            (base == Base::State && fact.origin != Some(index) && fact.range.contains(0))
                .then_some(index)
        };
        self.changes.iter().filter_map(select_field).collect()
    }
}
