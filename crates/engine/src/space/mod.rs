//! The state space as one generation of the plan represents it.
//!
//! A state is a core and a leaf id. An *entry* is a leaf id and a tag in 32 bits, and a *group*
//! is all states with one core.

mod leaves;
mod rows;
mod split;

use std::sync::Arc;

use fleetcheck_model::{Description, Filters, Outcome, Part};
use parking_lot::RwLock;

pub use leaves::LeafTable;
pub use rows::{Class, GroupRows, RowCache};

use crate::bits::{compute_union, create_set, intersects, is_subset};
use crate::checksum::StateHasher;
use crate::plan::Plan;
use crate::{EngineError, Problem, Reduction};

pub struct Space {
    pub problem: Problem,
    pub plan: Arc<Plan>,
    pub generation: u32,
    pub word_count: usize,
    pub format: EntryFormat,
    pub split: split::Split,
    pub hasher: StateHasher,
    pub filters: Box<dyn Filters>,
    /// Rules that read and write only the leaf, and whose effect is memoized.
    pub local_rules: Vec<u64>,
    /// Rules whose effect is the same on every state of a group.
    pub core_rules: Vec<u64>,
    /// Rules whose successor may be in another group.
    pub crossing_rules: Vec<u64>,
    /// Packed leaves by id; append-only.
    pub dictionary: RwLock<Vec<u64>>,
    leaf_limit: usize,
}

impl Space {
    pub fn new(problem: &Problem, plan: &Arc<Plan>, generation: u32) -> Result<Self, EngineError> {
        let description = problem.model.get_description();
        let leaf_mask = &plan.leaf_masks[generation as usize];
        let rules = &description.rules;
        let footprints = Vec::from_iter(
            (rules.iter()).map(|rule| compute_union(&rule.read_mask, &rule.write_mask)),
        );
        let is_symmetric = problem.symmetry.is_some();
        // The canonicalizer keeps a canonical core only under the leaf mask that it was built for.
        let keeps_core = !is_symmetric || generation == 0;
        let is_memoized = keeps_core && !matches!(problem.reduction, Reduction::Stubborn(_));
        let touches_leaf = |rule: usize| intersects(&footprints[rule], leaf_mask);
        let leaf_limit = problem.tuning.leaf_limit.unwrap_or(usize::MAX);
        Ok(Self {
            problem: problem.clone(),
            plan: Arc::clone(plan),
            generation,
            word_count: description.word_count,
            format: EntryFormat {
                tag_bits: plan.order.tag_bits,
            },
            split: split::Split::new(leaf_mask),
            hasher: StateHasher::new(description.word_count, problem.tuning.skewed_hash),
            filters: problem.model.create_filters(leaf_mask)?,
            local_rules: create_set(rules.len(), |rule| {
                is_memoized && touches_leaf(rule) && is_subset(&footprints[rule], leaf_mask)
            }),
            core_rules: create_set(rules.len(), |rule| !is_symmetric && !touches_leaf(rule)),
            crossing_rules: create_set(rules.len(), |rule| {
                !keeps_core || !is_subset(&rules[rule].write_mask, leaf_mask)
            }),
            // Id 0 is always valid, for messages that carry no leaf.
            dictionary: RwLock::new(vec![0]),
            leaf_limit: leaf_limit.clamp(1, leaves::MAX_LEAF_COUNT),
        })
    }

    pub fn get_description(&self) -> &Description {
        self.problem.model.get_description()
    }

    pub fn create_state(&self) -> Vec<u64> {
        vec![0; self.word_count]
    }

    pub fn create_rule_set(&self) -> Vec<u64> {
        vec![0; self.plan.order.rule_word_count]
    }

    pub fn create_covers(&self) -> Vec<u8> {
        vec![0; self.get_description().covers.len()]
    }

    /// Returns the part of the state that a condition with `read_mask` reads.
    pub fn classify_mask(&self, read_mask: &[u64]) -> Part {
        if !intersects(read_mask, &self.split.leaf_mask) {
            Part::Core
        } else if is_subset(read_mask, &self.split.leaf_mask) {
            Part::Leaf
        } else {
            Part::Mixed
        }
    }

    #[inline(always)]
    pub fn fire_rule(
        &self,
        rule: usize,
        state: &[u64],
        successor: &mut [u64],
        covers: &mut [u8],
    ) -> Outcome {
        self.problem.model.fire_rule(rule, state, successor, covers)
    }

    /// Replaces `state` by its representative, and returns its tag given that `rule` led to it.
    #[inline(always)]
    pub fn canonicalize_state(&self, state: &mut [u64], mut rule: Option<usize>) -> u32 {
        if let Some(canonicalizer) = &self.plan.canonicalizer {
            rule = canonicalizer.canonicalize_state(state, rule);
        }
        rule.map_or(0, |rule| self.plan.order.get_tag(rule))
    }
}

/// The layout of an entry: the leaf id above the tag.
#[derive(Clone, Copy)]
pub struct EntryFormat {
    pub tag_bits: u32,
}

impl EntryFormat {
    #[inline(always)]
    pub fn create_entry(self, leaf: u32, tag: u32) -> u32 {
        leaf << self.tag_bits | tag
    }

    #[inline(always)]
    pub fn get_leaf(self, entry: u32) -> u32 {
        entry >> self.tag_bits
    }

    #[inline(always)]
    pub fn get_tag(self, entry: u32) -> u32 {
        entry & ((1 << self.tag_bits) - 1)
    }
}
