//! Fires rules in batches of states, for the search and for the liveness check.

use std::sync::Arc;

use crate::{Description, Expander, Expansion, StubbornSets};

/// The rules that fire in a state.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Firing {
    AllRules,
    /// Those of its stubborn set, if there are such sets.
    Reduced,
    /// The same, and see [`Expander::expand_without_repeats`].
    ReducedWithoutRepeats,
}

/// The expander of one thread, with its buffers.
pub struct BatchExpander {
    pub expander: Box<dyn Expander>,
    pub expansion: Expansion,
    /// Receives the covers of evaluations that are repeated.
    pub ignored_covers: Vec<u8>,
    stubborn_sets: Option<Arc<dyn StubbornSets>>,
    /// A bit set of `rule_word_count` words for each state of the batch.
    selected_rules: Vec<u64>,
    rule_word_count: usize,
    word_count: usize,
}

impl BatchExpander {
    pub fn new(
        expander: Box<dyn Expander>,
        description: &Description,
        stubborn_sets: Option<Arc<dyn StubbornSets>>,
    ) -> Self {
        Self {
            expander,
            expansion: Expansion::default(),
            ignored_covers: vec![0; description.covers.len()],
            stubborn_sets,
            selected_rules: Vec::new(),
            rule_word_count: description.rules.len().div_ceil(64),
            word_count: description.word_count,
        }
    }

    /// Overwrites `expansion` with the steps of the concatenated `states`.
    #[inline]
    pub fn fire_rules(&mut self, states: &[u64], firing: Firing, covers: Option<&mut [u8]>) {
        let covers = covers.unwrap_or(&mut self.ignored_covers);
        let (expander, expansion) = (&mut self.expander, &mut self.expansion);
        match (firing, &self.stubborn_sets) {
            (Firing::AllRules, _) | (Firing::Reduced, None) => {
                expander.expand_states(states, None, expansion, covers)
            }
            (Firing::ReducedWithoutRepeats, None) => {
                expander.expand_without_repeats(states, expansion, covers)
            }
            (_, Some(sets)) => {
                (self.selected_rules)
                    .resize(states.len() / self.word_count * self.rule_word_count, 0);
                let rule_sets = self
                    .selected_rules
                    .chunks_exact_mut(self.rule_word_count.max(1));
                for (state, rules) in states.chunks_exact(self.word_count).zip(rule_sets) {
                    sets.select_rules(state, rules);
                }
                expander.expand_states(states, Some(&self.selected_rules), expansion, covers);
            }
        }
    }
}
