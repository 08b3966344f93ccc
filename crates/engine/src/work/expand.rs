//! Generates the successors of a group's states.
//!
//! Successors by local rules come from the leaf's row. Any other rule is fired only where both
//! halves of its guard allow it, rule by rule, so that successors with one core form one run.

use fleetcheck_model::Outcome;

use super::Worker;
use super::router::Destinations;
use crate::bits::{are_equal, has_bit, iterate_word};
use crate::error::RoundResult;
use crate::search::Priority;
use crate::space::{Class, Space};
use crate::store::Run;
use crate::{DeadlockMode, Reduction, Tally, ViolationKind};

pub struct Expander {
    pub core_masks: Vec<[u64; 2]>,
    /// For each rule, the leaves of the current group in which it is to be fired.
    candidates: Vec<Vec<u32>>,
    candidate_rules: Vec<u32>,
    /// Successors with the current core. Only the first `local_count` are valid.
    local_entries: Vec<u32>,
    local_count: usize,
    /// Successors with the core `other_core`.
    other_entries: Vec<u32>,
    other_core: Vec<u64>,
    pub selected_rules: Vec<u64>,
}

impl Expander {
    pub fn new(space: &Space) -> Self {
        Self {
            core_masks: vec![[0; 2]; space.plan.order.rule_word_count],
            candidates: vec![Vec::new(); space.get_description().rules.len()],
            candidate_rules: Vec::new(),
            local_entries: Vec::new(),
            local_count: 0,
            other_entries: Vec::new(),
            other_core: space.create_state(),
            selected_rules: space.create_rule_set(),
        }
    }

    /// Discards what an interrupted round left behind.
    pub fn reset(&mut self) {
        (self.candidate_rules.drain(..)).for_each(|rule| self.candidates[rule as usize].clear());
        self.other_entries.clear();
    }

    #[inline]
    fn reserve_local_entries(&mut self, count: usize) -> &mut [u32] {
        if self.local_entries.len() < self.local_count + count {
            self.local_entries.resize(2 * (self.local_count + count), 0);
        }
        &mut self.local_entries[self.local_count..][..count]
    }
}

/// How the states of a round are expanded.
#[derive(Clone, Copy)]
pub struct Expansion<'a> {
    pub space: &'a Space,
    pub destinations: &'a Destinations<'a>,
    /// The level of the successors.
    pub next_level: u64,
    /// The source shard holds the next level, so only successors in other groups can be needed.
    pub is_crossing_only: bool,
    pub detects_deadlock: bool,
}

impl Worker {
    #[inline]
    pub(super) fn expand_group(
        &mut self,
        core: &[u64],
        entries: &[u32],
        expansion: &Expansion,
    ) -> RoundResult {
        expansion.destinations.check_abort()?;
        let class = self.rows.classify_core(core);
        self.rows.filter_core(core, &mut self.expander.core_masks);
        if expansion.is_crossing_only {
            let masks = self
                .expander
                .core_masks
                .iter_mut()
                .zip(&expansion.space.crossing_rules);
            masks.for_each(|(mask, crossing)| mask[0] &= crossing);
        }
        self.expander.local_count = 0;
        self.collect_candidates(core, class, entries, expansion)?;
        while let Some(&rule) = self.expander.candidate_rules.last() {
            let mut leaves = std::mem::take(&mut self.expander.candidates[rule as usize]);
            let fired = self.fire_in_leaves(rule as usize, core, &leaves, expansion);
            leaves.clear();
            self.expander.candidates[rule as usize] = leaves;
            self.expander.candidate_rules.pop();
            fired?;
        }
        self.flush_other_entries(expansion)?;
        let entries = &self.expander.local_entries[..self.expander.local_count];
        if entries.is_empty() {
            return Ok(());
        }
        let run = Run {
            core,
            key: expansion.next_level,
            entries,
        };
        self.router
            .send_states(run, &mut self.leaves, expansion.destinations)
    }

    /// Emits the memoized successors, and lists the other rules to fire.
    #[inline]
    fn collect_candidates(
        &mut self,
        core: &[u64],
        class: Class,
        entries: &[u32],
        expansion: &Expansion,
    ) -> RoundResult {
        let space = expansion.space;
        let core_prehash = space.hasher.compute_prehash(core);
        let mut expanded = Tally::default();
        for &entry in entries {
            let id = space.format.get_leaf(entry);
            let leaf = *self.leaves.get_leaf(id);
            expanded.add_state(core_prehash.wrapping_add(leaf.prehash));
            let statistics = &mut self.statistics;
            let row =
                self.rows
                    .get_row(class, core, id, &mut self.leaves, &mut statistics.covers)?;
            let mut allowed = space
                .plan
                .order
                .get_allowed_rules(space.format.get_tag(entry));

            if !expansion.is_crossing_only {
                let successors = self.expander.reserve_local_entries(row.transitions.len());
                let mut count = 0;
                for &[successor, rule] in row.transitions {
                    let is_fired = has_bit(allowed, rule as usize);
                    successors[count] = successor;
                    count += usize::from(is_fired);
                    statistics.rule_counts[rule as usize] += u64::from(is_fired);
                }
                self.expander.local_count += count;
            }

            let expander = &mut self.expander;
            if let Reduction::Stubborn(sets) = &space.problem.reduction {
                space.split.join_state(core, leaf.value, &mut self.state);
                sets.select_rules(&self.state, &mut expander.selected_rules);
                allowed = &expander.selected_rules;
            }
            for (word, (rules, allowed)) in row
                .iterate_candidates(&expander.core_masks)
                .zip(allowed)
                .enumerate()
            {
                for rule in iterate_word(rules & allowed).map(|bit| 64 * word + bit) {
                    if expander.candidates[rule].is_empty() {
                        expander.candidate_rules.push(rule as u32);
                    }
                    expander.candidates[rule].push(id);
                }
            }

            if expansion.detects_deadlock && !row.prevents_deadlock {
                space.split.join_state(core, leaf.value, &mut self.state);
                // Rules that the reduction skips are still enabled, so all candidates count.
                let is_live = row.iterate_rules(&expander.core_masks).any(|rule| {
                    match space.fire_rule(
                        rule,
                        &self.state,
                        &mut self.successor,
                        &mut statistics.covers,
                    ) {
                        Outcome::Disabled => false,
                        Outcome::Pruned | Outcome::Failed(_) => true,
                        Outcome::Fired => {
                            space.problem.deadlock == DeadlockMode::Stuck
                                || !are_equal(&self.successor, &self.state)
                        }
                    }
                });
                if !is_live {
                    self.record_violation(Priority::Deadlock, ViolationKind::Deadlock);
                }
            }
        }
        self.report.expanded += expanded;
        Ok(())
    }

    #[inline]
    fn fire_in_leaves(
        &mut self,
        rule: usize,
        core: &[u64],
        leaves: &[u32],
        expansion: &Expansion,
    ) -> RoundResult {
        let space = expansion.space;
        if leaves.len() > 1 && has_bit(&space.core_rules, rule) {
            match space.fire_rule(rule, core, &mut self.successor, &mut self.statistics.covers) {
                Outcome::Disabled => return Ok(()),
                Outcome::Fired => {
                    self.statistics.rule_counts[rule] += leaves.len() as u64;
                    let tag = space.plan.order.get_tag(rule);
                    let entries = leaves
                        .iter()
                        .map(|&leaf| space.format.create_entry(leaf, tag));
                    return self.emit_successors(core, entries, expansion);
                }
                Outcome::Pruned | Outcome::Failed(_) => {}
            }
        }
        for &leaf in leaves {
            let value = self.leaves.get_leaf(leaf).value;
            space.split.join_state(core, value, &mut self.state);
            if self
                .limit_state
                .as_ref()
                .is_some_and(|least| self.state > *least)
            {
                continue;
            }
            match space.fire_rule(
                rule,
                &self.state,
                &mut self.successor,
                &mut self.statistics.covers,
            ) {
                Outcome::Disabled => {}
                Outcome::Pruned => self.statistics.rule_counts[rule] += 1,
                Outcome::Failed(failure) => {
                    if space.get_description().failures[failure as usize].is_limit {
                        self.limit_state = Some(self.state.clone());
                    }
                    self.record_violation(Priority::StepFailed, ViolationKind::StepFailed(failure));
                }
                Outcome::Fired => {
                    self.statistics.rule_counts[rule] += 1;
                    let tag = space.canonicalize_state(&mut self.successor, Some(rule));
                    let next_value = space.split.take_leaf(&mut self.successor);
                    let next = if next_value == value {
                        leaf
                    } else {
                        self.leaves.intern_leaf(next_value)?
                    };
                    self.emit_successors(
                        core,
                        [space.format.create_entry(next, tag)].into_iter(),
                        expansion,
                    )?;
                }
            }
        }
        Ok(())
    }

    /// Emits successors whose core is in `self.successor`.
    #[inline]
    fn emit_successors(
        &mut self,
        core: &[u64],
        entries: impl ExactSizeIterator<Item = u32>,
        expansion: &Expansion,
    ) -> RoundResult {
        if are_equal(&self.successor, core) {
            let count = entries.len();
            let slots = self.expander.reserve_local_entries(count);
            slots
                .iter_mut()
                .zip(entries)
                .for_each(|(slot, entry)| *slot = entry);
            self.expander.local_count += count;
            return Ok(());
        }
        if !are_equal(&self.successor, &self.expander.other_core) {
            self.flush_other_entries(expansion)?;
            std::mem::swap(&mut self.expander.other_core, &mut self.successor);
        }
        self.expander.other_entries.extend(entries);
        Ok(())
    }

    #[inline]
    fn flush_other_entries(&mut self, expansion: &Expansion) -> RoundResult {
        let (core, entries) = (&self.expander.other_core, &self.expander.other_entries);
        if !entries.is_empty() {
            let run = Run {
                core,
                key: expansion.next_level,
                entries,
            };
            self.router
                .send_states(run, &mut self.leaves, expansion.destinations)?;
            self.expander.other_entries.clear();
        }
        Ok(())
    }
}
