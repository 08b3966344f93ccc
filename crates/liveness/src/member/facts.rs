//! What the pruning knows about each reachable state of all members, in five bytes a state.
//!
//! A slot has 16 bits of a state's fingerprint, its *tag*, and the facts. Only reachable states are looked up, and
//! all of them are inserted first. Two whose tags meet in a probe sequence make the slot *ambiguous*, and have no
//! shared facts. So every other lookup is exact. The table depends on no shard, order or dictionary, and so
//! outlives an epoch.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU32, Ordering::Relaxed};

use rustc_hash::FxBuildHasher;

use crate::operation::PruningFindings;
use crate::{Problem, Result, create_internal_error};

/// From the lowest bit on: the reached groups of goals, the queries of the pass of which the state is a
/// candidate, and [`DECIDED`].
pub type Facts = u16;

pub const DECIDED: Facts = 1 << (Facts::BITS - 1);
/// The facts of an ambiguous slot. Those of other undecided states are 0.
pub const AMBIGUOUS: Facts = 1;

/// A hash of a state. Its lowest bits are 0, so that a message has room for the facts.
#[derive(Clone, Copy)]
pub struct Fingerprint(pub u64);

impl Fingerprint {
    #[inline]
    pub fn new(state: &[u64]) -> Self {
        let product = u128::from(FxBuildHasher.hash_one(state)) * 0x9e37_79b9_7f4a_7c15;
        Self::split_message(product as u64 ^ (product >> 64) as u64).0
    }

    #[inline]
    pub fn create_message(self, facts: Facts) -> u64 {
        self.0 | u64::from(facts)
    }

    #[inline]
    pub fn split_message(message: u64) -> (Self, Facts) {
        (Self(message & !u64::from(Facts::MAX)), message as Facts)
    }
}

pub struct FactTable {
    /// The properties of its pass.
    pub(crate) properties: Range<usize>,
    /// Each is 0, or a tag other than 0 above the facts. There are more than states.
    pub(crate) slots: Vec<AtomicU32>,
    tag_mask: u32,
    /// Whether every state has been inserted.
    pub(crate) is_complete: bool,
    /// These are set before the facts that cause them, so they cover every decided state of the table.
    entered_queries: AtomicU16,
    misses_goals: AtomicBool,
    is_abandoned: AtomicBool,
}

impl FactTable {
    pub(crate) fn count_slots(state_count: usize) -> usize {
        state_count + state_count / 4 + 1
    }

    pub(crate) fn new(problem: &Problem, properties: Range<usize>, slots: Vec<AtomicU32>) -> Self {
        Self {
            properties,
            slots,
            tag_mask: match problem.planted_fault {
                #[cfg(feature = "planted-faults")]
                Some(crate::PlantedFault::ShortenTags | crate::PlantedFault::IgnoreAmbiguity) => {
                    0x1f << Facts::BITS
                }
                _ => u32::MAX << Facts::BITS,
            },
            is_complete: false,
            entered_queries: 0.into(),
            misses_goals: false.into(),
            is_abandoned: false.into(),
        }
    }

    pub fn count_bytes(&self) -> usize {
        size_of_val(&*self.slots)
    }

    pub(crate) fn get_findings(&self) -> PruningFindings {
        PruningFindings {
            entered_queries: self.entered_queries.load(Relaxed),
            misses_goals: self.misses_goals.load(Relaxed),
            is_abandoned: self.is_abandoned.load(Relaxed),
        }
    }

    /// Writes only what is new, since all threads read these fields.
    #[inline]
    pub(crate) fn add_findings(&self, findings: PruningFindings) {
        if findings.entered_queries & !self.entered_queries.load(Relaxed) != 0 {
            (self.entered_queries).fetch_or(findings.entered_queries, Relaxed);
        }
        for (flag, is_set) in [
            (&self.misses_goals, findings.misses_goals),
            (&self.is_abandoned, findings.is_abandoned),
        ] {
            if is_set && !flag.load(Relaxed) {
                flag.store(true, Relaxed);
            }
        }
    }

    /// Returns the first slot of the probe sequence, and the tag in the position that it has in a slot.
    #[inline]
    fn locate_fingerprint(&self, fingerprint: Fingerprint) -> (usize, u32) {
        let slot = (u128::from(fingerprint.0) * self.slots.len() as u128) >> 64;
        (
            slot as usize,
            (fingerprint.0 as u32 & self.tag_mask).max(1 << Facts::BITS),
        )
    }

    /// Starts to load the first slot of each of `fingerprints`. A miss of the TLB stalls the processor, so the misses overlap
    /// only in a loop that does nothing else.
    #[inline]
    pub(crate) fn prefetch_slots(&self, fingerprints: impl Iterator<Item = Fingerprint>) {
        for fingerprint in fingerprints {
            fleetcheck_flat::prefetch_element(&self.slots, self.locate_fingerprint(fingerprint).0);
        }
    }

    /// Returns the first slot from `slot` on that is empty or has `tag`, with its content.
    #[inline]
    fn probe_slots(&self, mut slot: usize, tag: u32) -> (usize, u32) {
        loop {
            let content = self.slots[slot].load(Relaxed);
            if content == 0 || (content ^ tag) >> Facts::BITS == 0 {
                return (slot, content);
            }
            slot = if slot + 1 == self.slots.len() {
                0
            } else {
                slot + 1
            };
        }
    }

    /// Adds a state that the table lacks. Returns whether that makes it ambiguous.
    #[inline]
    pub(crate) fn insert_state(&self, fingerprint: Fingerprint, marks_ambiguity: bool) -> bool {
        let (mut slot, tag) = self.locate_fingerprint(fingerprint);
        loop {
            let content;
            (slot, content) = self.probe_slots(slot, tag);
            if content != 0 {
                self.slots[slot].store(
                    tag | u32::from(AMBIGUOUS * Facts::from(marks_ambiguity)),
                    Relaxed,
                );
                return true;
            } else if (self.slots[slot].compare_exchange(0, tag, Relaxed, Relaxed)).is_ok() {
                return false;
            }
        }
    }

    /// Returns the slot of a reachable state and its facts. Any other state is noticed, except about once in 5,000 lookups.
    #[inline]
    pub(crate) fn find_state(&self, fingerprint: Fingerprint) -> Result<(usize, Facts)> {
        let (slot, tag) = self.locate_fingerprint(fingerprint);
        match self.probe_slots(slot, tag) {
            (_, 0) => Err(create_internal_error(
                "a successor is not among the states of the search",
            )),
            (slot, content) => Ok((slot, content as Facts)),
        }
    }

    #[inline]
    pub(crate) fn load_facts(&self, slot: usize) -> Facts {
        self.slots[slot].load(Relaxed) as Facts
    }

    /// `slot` must not be ambiguous. Tasks that decide one state store equal facts.
    #[inline]
    pub(crate) fn store_facts(&self, slot: usize, facts: Facts) {
        let slot = &self.slots[slot];
        slot.store(
            slot.load(Relaxed) & !u32::from(Facts::MAX) | u32::from(facts),
            Relaxed,
        );
    }
}
