//! Generates the successors of states, a group at a time.
//!
//! Successors by local rules come from the leaf's row. Any other rule is fired only where both
//! halves of its guard allow it, rule by rule, so that successors with one core form one run.
//!
//! `W` and `R` are the lengths of a state and of a rule set, as in [`fix_length`].

use fleetcheck_model::Outcome;

use super::Worker;
use super::router::Destinations;
use crate::bits::{are_equal, fix_length, has_bit, iterate_word, specialize_length};
use crate::error::RoundResult;
use crate::search::{Priority, Report};
use crate::space::{GroupRows, Space};
use crate::store::Run;
use crate::{DeadlockMode, Reduction, Tally, ViolationKind};

/// A leaf's id and value.
type CandidateLeaf = (u32, u64);

pub struct Expander {
    /// For each rule, the leaves of the current group in which it is to be fired.
    candidates: Vec<Vec<CandidateLeaf>>,
    candidate_rules: Vec<usize>,
    /// Successors with the current core. Only the first `local_count` are valid.
    local_entries: Vec<u32>,
    local_count: usize,
    /// Successors with the core `other_core`.
    other_entries: Vec<u32>,
    other_core: Vec<u64>,
    pub selected_rules: Vec<u64>,
    state: Vec<u64>,
    successor: Vec<u64>,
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

impl Expander {
    pub fn new(space: &Space) -> Self {
        Self {
            candidates: vec![Vec::new(); space.get_description().rules.len()],
            candidate_rules: Vec::new(),
            local_entries: Vec::new(),
            local_count: 0,
            other_entries: Vec::new(),
            other_core: space.create_state(),
            selected_rules: space.create_rule_set(),
            state: space.create_state(),
            successor: space.create_state(),
        }
    }

    /// Discards what an interrupted round left behind.
    pub fn reset(&mut self) {
        (self.candidate_rules.drain(..)).for_each(|rule| self.candidates[rule].clear());
        self.other_entries.clear();
    }

    /// Emits the memoized successors, and lists the other rules to fire. Returns the tally of the
    /// states.
    #[inline(always)]
    fn collect_candidates<const R: usize>(
        &mut self,
        core: &[u64],
        entries: &[u32],
        mut rows: GroupRows,
        rule_counts: &mut [u64],
        expansion: &Expansion,
    ) -> Tally {
        let space = expansion.space;
        rows.core_masks = fix_length::<R, _>(rows.core_masks);
        let (format, order) = (space.format, &space.plan.order);
        let core_prehash = space.hasher.compute_prehash(core);
        let mut expanded = Tally::default();
        let mut local_count = 0;
        for (row, &entry) in rows.iterate_rows().zip(entries) {
            expanded.add_state(core_prehash.wrapping_add(row.leaf_prehash));
            let mut allowed = fix_length::<R, _>(order.get_allowed_rules(format.get_tag(entry)));
            if !expansion.is_crossing_only {
                let successors =
                    reserve_entries(&mut self.local_entries, local_count + row.transitions.len());
                for &[successor, rule] in row.transitions {
                    let is_fired = has_bit(allowed, rule as usize);
                    successors[local_count] = successor;
                    local_count += usize::from(is_fired);
                    rule_counts[rule as usize] += u64::from(is_fired);
                }
            }
            if let Reduction::Stubborn(sets) = &space.problem.reduction {
                space
                    .split
                    .join_state(core, row.leaf_value, &mut self.state);
                sets.select_rules(&self.state, &mut self.selected_rules);
                allowed = fix_length::<R, _>(&self.selected_rules);
            }
            let words = row.iterate_candidates(rows.core_masks).zip(allowed);
            for (index, (rules, allowed)) in words.enumerate() {
                for rule in iterate_word(rules & allowed).map(|bit| 64 * index + bit) {
                    let candidates = &mut self.candidates[rule];
                    if candidates.is_empty() {
                        self.candidate_rules.push(rule);
                    }
                    candidates.push((format.get_leaf(entry), row.leaf_value));
                }
            }
        }
        self.local_count = local_count;
        expanded
    }

    /// Rules that a reduction skips are still enabled, so every candidate counts here.
    fn detect_deadlocks(
        &mut self,
        space: &Space,
        core: &[u64],
        rows: GroupRows,
        covers: &mut [u8],
        report: &mut Report,
    ) {
        let is_stuttering_allowed = space.problem.deadlock == DeadlockMode::Stuck;
        for row in rows.iterate_rows().filter(|row| !row.prevents_deadlock) {
            space
                .split
                .join_state(core, row.leaf_value, &mut self.state);
            let can_move = row.iterate_rules(rows.core_masks).any(|rule| {
                match space.fire_rule(rule, &self.state, &mut self.successor, covers) {
                    Outcome::Disabled => false,
                    Outcome::Pruned | Outcome::Failed(_) => true,
                    Outcome::Fired => {
                        is_stuttering_allowed || !are_equal(&self.successor, &self.state)
                    }
                }
            });
            let model = &space.problem.model;
            let is_terminal = |index| {
                model.evaluate_property(
                    fleetcheck_model::PropertyKind::Terminal,
                    index,
                    &self.state,
                ) == Ok(true)
            };
            if !can_move && !(0..space.get_description().terminals.len()).any(is_terminal) {
                report.record_violation(Priority::Deadlock, ViolationKind::Deadlock, &self.state);
            }
        }
    }
}

#[inline(always)]
fn reserve_entries(entries: &mut Vec<u32>, length: usize) -> &mut [u32] {
    if entries.len() < length {
        entries.resize(2 * length, 0);
    }
    entries
}

impl Worker {
    /// Expands states, given as cores with their entries.
    pub(super) fn expand_groups<'a>(
        &mut self,
        mut groups: impl Iterator<Item = (&'a [u64], &'a [u32])>,
        expansion: &Expansion,
    ) -> RoundResult {
        specialize_length!(expansion.space.word_count, W in 1 | 2 | 3 | 4 => {
            groups.try_for_each(|(core, entries)| self.expand_group::<W>(core, entries, expansion))
        })
    }

    #[inline(never)]
    fn expand_group<const W: usize>(
        &mut self,
        core: &[u64],
        entries: &[u32],
        expansion: &Expansion,
    ) -> RoundResult {
        let (space, core) = (expansion.space, fix_length::<W, _>(core));
        expansion.destinations.check_abort()?;
        let rules = match expansion.is_crossing_only {
            true => &space.crossing_rules,
            false => space.plan.order.get_all_rules(),
        };
        let leaf_ids = entries.iter().map(|&entry| space.format.get_leaf(entry));
        let statistics = &mut self.statistics;
        let rows = (self.rows).load_rows(
            core,
            leaf_ids,
            rules,
            &mut self.leaves,
            &mut statistics.covers,
        )?;
        self.report.expanded += specialize_length!(rules.len(), R in 1 | 2 => {
            (self.expander).collect_candidates::<R>(core, entries, rows, &mut statistics.rule_counts, expansion)
        });
        if expansion.detects_deadlock {
            (self.expander).detect_deadlocks(
                space,
                core,
                rows,
                &mut statistics.covers,
                &mut self.report,
            );
        }
        while let Some(&rule) = self.expander.candidate_rules.last() {
            if !self.fire_in_core::<W>(rule, core, expansion)? {
                self.fire_in_states::<W>(rule, core, expansion)?;
            }
            self.expander.candidates[rule].clear();
            self.expander.candidate_rules.pop();
        }
        self.flush_other_entries::<W>(expansion)?;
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
            .send_states::<W>(run, &mut self.leaves, expansion.destinations)
    }

    /// Fires a rule once for all its candidates, if it does not touch the leaf. Returns false if
    /// it must be fired in each state instead.
    #[inline(always)]
    fn fire_in_core<const W: usize>(
        &mut self,
        rule: usize,
        core: &[u64],
        expansion: &Expansion,
    ) -> RoundResult<bool> {
        let space = expansion.space;
        if !has_bit(&space.core_rules, rule) {
            return Ok(false);
        }
        match space.fire_rule(
            rule,
            core,
            &mut self.expander.successor,
            &mut self.statistics.covers,
        ) {
            Outcome::Disabled => return Ok(true),
            Outcome::Pruned | Outcome::Failed(_) => return Ok(false),
            Outcome::Fired => self.select_other_core::<W>(expansion)?,
        }
        let (candidates, tag) = (
            &self.expander.candidates[rule],
            space.plan.order.get_tag(rule),
        );
        self.statistics.rule_counts[rule] += candidates.len() as u64;
        for &(leaf, _) in candidates {
            self.expander
                .other_entries
                .push(space.format.create_entry(leaf, tag));
        }
        Ok(true)
    }

    #[inline(always)]
    fn fire_in_states<const W: usize>(
        &mut self,
        rule: usize,
        core: &[u64],
        expansion: &Expansion,
    ) -> RoundResult {
        let space = expansion.space;
        for index in 0..self.expander.candidates[rule].len() {
            let (leaf, value) = self.expander.candidates[rule][index];
            let (state, successor) = (
                &mut self.expander.state,
                &mut self.expander.successor[..core.len()],
            );
            space.split.join_state(core, value, state);
            if self
                .limit_state
                .as_ref()
                .is_some_and(|least| *state > *least)
            {
                continue;
            }
            match space.fire_rule(rule, state, successor, &mut self.statistics.covers) {
                Outcome::Disabled => {}
                Outcome::Pruned => self.statistics.rule_counts[rule] += 1,
                Outcome::Failed(failure) => {
                    if space.get_description().failures[failure as usize].is_limit {
                        self.limit_state = Some(state.clone());
                    }
                    (self.report).record_violation(
                        Priority::StepFailed,
                        ViolationKind::StepFailed(failure),
                        state,
                    );
                }
                Outcome::Fired => {
                    self.statistics.rule_counts[rule] += 1;
                    let tag = space.canonicalize_state(successor, Some(rule));
                    let next_value = space.split.take_leaf(successor);
                    let next = if next_value == value {
                        leaf
                    } else {
                        self.leaves.intern_leaf(next_value)?
                    };
                    let entry = space.format.create_entry(next, tag);
                    if are_equal(core, successor) {
                        let count = self.expander.local_count;
                        reserve_entries(&mut self.expander.local_entries, count + 1)[count] = entry;
                        self.expander.local_count += 1;
                    } else {
                        self.select_other_core::<W>(expansion)?;
                        self.expander.other_entries.push(entry);
                    }
                }
            }
        }
        Ok(())
    }

    /// Makes `other_entries` a run of the core in `successor`.
    #[inline(always)]
    fn select_other_core<const W: usize>(&mut self, expansion: &Expansion) -> RoundResult {
        if !are_equal(
            fix_length::<W, _>(&self.expander.successor),
            &self.expander.other_core,
        ) {
            self.flush_other_entries::<W>(expansion)?;
            std::mem::swap(&mut self.expander.other_core, &mut self.expander.successor);
        }
        Ok(())
    }

    #[inline(always)]
    fn flush_other_entries<const W: usize>(&mut self, expansion: &Expansion) -> RoundResult {
        let (core, entries) = (&self.expander.other_core, &self.expander.other_entries);
        if !entries.is_empty() {
            let run = Run {
                core,
                key: expansion.next_level,
                entries,
            };
            self.router
                .send_states::<W>(run, &mut self.leaves, expansion.destinations)?;
            self.expander.other_entries.clear();
        }
        Ok(())
    }
}
