//! A thread's task in a liveness sweep; `search::liveness` describes the algorithm.
//!
//! A state that lacks marks sends a *query* to each successor: an entry with tag 0, whose key
//! names the asking state. A successor that has marks sends a *reply*: the same key, with the
//! marks as the tag. Nothing else is kept about an edge.

use std::sync::Arc;

use fleetcheck_model::{Outcome, PropertyKind};

use super::Worker;
use super::router::Destinations;
use crate::bits::{has_bit, iterate_word};
use crate::error::{RoundResult, ensure};
use crate::search::{Priority, SweepStep};
use crate::space::Space;
use crate::store::{GroupTable, History, Marks, OwnedShard, Run, iterate_runs};
use crate::{EngineError, Reduction, ViolationKind};

const LEAF_BITS: u32 = 20;
const GROUP_BITS: u32 = 28;

/// A stored state.
#[derive(Clone, Copy)]
struct Address {
    shard: usize,
    group: u32,
    leaf: u32,
}

impl Address {
    fn to_key(self) -> u64 {
        ((self.shard as u64) << GROUP_BITS | u64::from(self.group)) << LEAF_BITS
            | u64::from(self.leaf)
    }

    fn from_key(key: u64) -> Self {
        Self {
            shard: (key >> (GROUP_BITS + LEAF_BITS)) as usize,
            group: (key >> LEAF_BITS) as u32 % (1 << GROUP_BITS),
            leaf: key as u32 % (1 << LEAF_BITS),
        }
    }
}

/// One shard in one round of a sweep.
struct Sweep<'a> {
    worker: &'a mut Worker,
    space: &'a Space,
    step: &'a SweepStep,
    destinations: &'a Destinations<'a>,
    shard: usize,
    table: &'a GroupTable,
    marks: &'a mut Marks,
    /// The mark of a state that reaches the goal of every property of the batch.
    full_mark: u8,
    sinks: Vec<u32>,
}

impl Worker {
    pub fn sweep_shard(
        &mut self,
        index: usize,
        shard: &OwnedShard,
        step: &SweepStep,
        destinations: &Destinations,
    ) -> RoundResult {
        let space = Arc::clone(&self.space);
        let buffers = destinations.lock_arrivals(shard).take_buffers()?;
        let mut states = shard.states.lock();
        let mut marks = shard.marks.lock();
        let (table, history) = states.load_table()?;
        if step.clears_marks {
            let group_count = table.get_group_count();
            ensure!(
                group_count < 1 << GROUP_BITS,
                "a shard has {group_count} groups"
            );
            *marks = Marks::new(group_count);
        }
        let mut sweep = Sweep {
            worker: self,
            space: &space,
            step,
            destinations,
            shard: index,
            table,
            marks: &mut marks,
            full_mark: u8::MAX >> (8 - step.properties.len()),
            sinks: Vec::new(),
        };
        let runs = || {
            buffers
                .iter()
                .flat_map(|buffer| iterate_runs(buffer, space.word_count))
        };
        let is_query = |run: &Run| space.format.get_tag(run.entries[0]) == 0;
        // Replies come first, so that the answers to the queries already include them.
        sweep.apply_replies(runs().filter(|run| !is_query(run)))?;
        runs()
            .filter(is_query)
            .try_for_each(|query| sweep.answer_query(query))?;
        sweep.visit_levels(history)?;
        Ok(states.relieve_pressure()?)
    }
}

impl Sweep<'_> {
    fn apply_replies<'a>(&mut self, replies: impl Iterator<Item = Run<'a>>) -> RoundResult {
        let mut changed_groups = Vec::new();
        for reply in replies {
            self.worker.report.received +=
                reply.compute_tally(self.space.hasher.hash_core(reply.core));
            let Address { group, leaf, .. } = Address::from_key(reply.key);
            if self.add_mark(
                group,
                leaf,
                self.space.format.get_tag(reply.entries[0]) as u8,
            ) {
                changed_groups.push(group);
            }
        }
        if !self.step.is_exact {
            changed_groups.sort_unstable();
            changed_groups.dedup();
            (changed_groups.into_iter()).try_for_each(|group| self.visit_sinks(group, false))?;
        }
        Ok(())
    }

    fn answer_query(&mut self, query: Run) -> RoundResult {
        let hash = self.space.hasher.hash_core(query.core);
        self.worker.report.received += query.compute_tally(hash);
        let group = self.table.find_group(query.core, hash);
        let group =
            group.ok_or_else(|| EngineError::Internal("a successor is not stored".into()))?;
        let mark = self.get_mark(group, self.space.format.get_leaf(query.entries[0]));
        if mark == 0 {
            return Ok(());
        }
        let reply = Run {
            entries: &[self.space.format.create_entry(0, mark.into())],
            ..query
        };
        let location = (Address::from_key(query.key).shard, hash);
        (self.worker.router).send_run(location, reply, &mut self.worker.leaves, self.destinations)
    }

    fn visit_levels(&mut self, history: &History) -> RoundResult {
        let levels = self.step.levels.clone();
        if !self.step.is_exact {
            let mut groups =
                history.count_groups_below(levels.start)..history.count_groups_below(levels.end);
            return groups.try_for_each(|group| self.visit_sinks(group, true));
        }
        let mut frontier = std::mem::take(&mut self.worker.frontier);
        for level in levels {
            history.read_level(level, &mut frontier)?;
            for (group, entries) in frontier.iterate_groups() {
                self.destinations.check_abort()?;
                for &entry in entries {
                    self.visit_state(group, self.space.format.get_leaf(entry))?;
                }
            }
        }
        self.worker.frontier = frontier;
        Ok(())
    }

    #[inline]
    fn get_mark(&self, group: u32, leaf: u32) -> u8 {
        match self.marks.get_group_mark(group) {
            mark if mark == self.full_mark => mark,
            _ => self.marks.get_state_mark(group, leaf),
        }
    }

    /// Returns whether the state gained a mark.
    fn add_mark(&mut self, group: u32, leaf: u32, mark: u8) -> bool {
        if mark & !self.get_mark(group, leaf) == 0 {
            return false;
        }
        self.worker.report.changed_count += 1;
        if self.table.has_one_leaf(group) {
            self.add_group_mark(group, mark);
        } else {
            self.marks.add_state_mark(group, leaf, mark);
        }
        true
    }

    fn add_group_mark(&mut self, group: u32, mark: u8) {
        let previous = self.marks.get_group_mark(group);
        self.marks.add_group_mark(group, mark);
        if !self.step.is_exact && previous != self.full_mark && previous | mark == self.full_mark {
            self.worker.report.resolved_count += self.table.count_leaves(group);
        }
    }

    /// Gives a group the marks that all its sinks have.
    fn visit_sinks(&mut self, group: u32, sends_queries: bool) -> RoundResult {
        if self.marks.get_group_mark(group) == self.full_mark {
            return Ok(());
        }
        self.destinations.check_abort()?;
        let mut sinks = std::mem::take(&mut self.sinks);
        self.worker.find_sinks(self.table, group, &mut sinks)?;
        ensure!(!sinks.is_empty(), "a group has no sink");
        let mut common_mark = self.full_mark;
        for &leaf in &sinks {
            common_mark &= match sends_queries {
                true => self.update_state(group, leaf)?,
                false => self.get_mark(group, leaf),
            };
        }
        self.add_group_mark(group, common_mark);
        if common_mark == self.full_mark {
            sinks
                .iter()
                .for_each(|&leaf| self.marks.remove_state_marks(group, leaf));
        }
        self.sinks = sinks;
        Ok(())
    }

    fn visit_state(&mut self, group: u32, leaf: u32) -> RoundResult {
        let missing = self.full_mark & !self.update_state(group, leaf)?;
        let worker = &mut *self.worker;
        worker.report.resolved_count += u64::from(missing == 0);
        for index in iterate_word(missing.into()).map(|bit| self.step.properties.start + bit) {
            let declaration = self.space.get_description().liveness[index]
                .instance
                .declaration;
            let kind = ViolationKind::Liveness(index as u32);
            (worker.report).record_violation(
                Priority::Property { declaration },
                kind,
                &worker.state,
            );
        }
        Ok(())
    }

    /// Marks a state from its own value and its local successors, and returns its mark. If that
    /// is not full, the state is left in `worker.state` and its other successors are queried.
    ///
    /// Edge-lean reduction plays no part here. Stubborn sets do, because only their successors
    /// are stored.
    fn update_state(&mut self, group: u32, leaf: u32) -> RoundResult<u8> {
        let mut mark = self.get_mark(group, leaf);
        if mark == self.full_mark {
            return Ok(mark);
        }
        let (space, core, worker) = (self.space, self.table.get_core(group), &mut *self.worker);
        space
            .split
            .join_state(core, worker.leaves.get_leaf(leaf).value, &mut worker.state);
        for bit in iterate_word((self.full_mark & !mark).into()) {
            let index = self.step.properties.start + bit;
            let is_goal =
                space
                    .problem
                    .model
                    .evaluate_property(PropertyKind::Liveness, index, &worker.state);
            mark |= u8::from(is_goal == Ok(true)) << bit;
        }
        let (rules, covers) = (
            space.plan.order.get_all_rules(),
            &mut worker.statistics.covers,
        );
        let rows =
            worker
                .rows
                .load_rows(core, [leaf].into_iter(), rules, &mut worker.leaves, covers)?;
        let row = rows.iterate_rows().next().expect("one row was loaded");
        for &[successor, _] in row.transitions {
            mark |= self
                .marks
                .get_state_mark(group, space.format.get_leaf(successor));
        }
        let selected = &mut worker.expander.selected_rules;
        selected.fill(if mark == self.full_mark { 0 } else { u64::MAX });
        if let (Reduction::Stubborn(sets), false) =
            (&space.problem.reduction, mark == self.full_mark)
        {
            sets.select_rules(&worker.state, selected);
        }
        let key = Address {
            shard: self.shard,
            group,
            leaf,
        }
        .to_key();
        for rule in row
            .iterate_rules(rows.core_masks)
            .filter(|&rule| has_bit(selected, rule))
        {
            if space.fire_rule(rule, &worker.state, &mut worker.successor, covers) == Outcome::Fired
            {
                space.canonicalize_state(&mut worker.successor, None);
                let leaf = worker
                    .leaves
                    .intern_leaf(space.split.take_leaf(&mut worker.successor))?;
                let query = Run {
                    core: &worker.successor,
                    key,
                    entries: &[space.format.create_entry(leaf, 0)],
                };
                let location = worker.router.locate_core(query.core, self.destinations);
                worker
                    .router
                    .send_run(location, query, &mut worker.leaves, self.destinations)?;
            }
        }
        self.add_mark(group, leaf, mark);
        Ok(mark)
    }
}
