//! A member's part of a liveness sweep; `search::liveness` describes the algorithm.
//!
//! The unmarked states of an entry send a *query* to each of their successors. The marked part of
//! the successor comes back as a *reply*. Nothing else is kept about an edge.

use fleetcheck_model::PropertyKind;

use super::round::Round;
use super::router::{Destinations, Router};
use super::threads::ThreadState;
use crate::error::RoundResult;
use crate::search::findings::{Candidate, Priority, keep_least};
use crate::search::liveness::{SweepReport, SweepStep};
use crate::search::report::Merge;
use crate::space::SetOperation::{Difference, Intersection, Union};
use crate::space::StateSpace;
use crate::store::OwnedShard;
use crate::store::inbox::Channel;
use crate::{EngineError, ViolationKind};

/// One shard in one phase of a round.
struct Sweep<'a, S: StateSpace> {
    space: &'a S,
    step: SweepStep,
    context: &'a mut S::Context,
    router: &'a mut Router,
    destinations: &'a Destinations<'a, S>,
    table: &'a S::Table,
    marks: &'a mut [S::Set],
    successors: Vec<u64>,
    messages: Vec<u64>,
    report: SweepReport,
}

pub fn run_sweep<S: StateSpace>(round: &mut Round<S>, step: SweepStep) -> RoundResult<SweepReport> {
    let (destinations, mut report) = (round.destinations, SweepReport::default());
    // Replies come first, so that the answers to the queries already include them. Each phase
    // empties the channel that the next one fills.
    for channel in [Some(Channel::Replies), Some(Channel::Queries), None] {
        report.merge(
            round.visit_shards(|state, shard| {
                sweep_shard(state, shard, step, channel, destinations)
            })?,
        );
    }
    Ok(report)
}

/// Consumes the messages of `channel`, or without one visits the step's level.
fn sweep_shard<S: StateSpace>(
    ThreadState {
        context, router, ..
    }: &mut ThreadState<S>,
    shard: &OwnedShard<S>,
    step: SweepStep,
    channel: Option<Channel>,
    destinations: &Destinations<S>,
) -> RoundResult<SweepReport> {
    let (space, mut states) = (destinations.space, shard.states.lock());
    if step.clears_marks && channel == Some(Channel::Replies) {
        states.marks = Vec::new();
    }
    let level = step.level.filter(|_| channel.is_none());
    let mut chunks = level.map_or(Vec::new(), |level| states.history.list_chunks(level));
    let mut read_next = |context: &mut S::Context| -> RoundResult<Option<Vec<u64>>> {
        if let Some(channel) = channel {
            return shard.inbox.lock().pop_buffer(space, context, channel);
        }
        let (Some(chunk), mut entries) = (chunks.pop(), Vec::new()) else {
            return Ok(None);
        };
        chunk.read_entries(space, context, &mut entries)?;
        Ok(Some(entries))
    };
    let Some(mut entries) = read_next(context)? else {
        return Ok(SweepReport::default());
    };
    let (table, marks) = states.load_table(context)?;
    marks.resize(space.get_core_capacity(table), S::Set::default());
    let mut sweep = Sweep {
        space,
        step,
        context,
        router,
        destinations,
        table,
        marks,
        successors: Vec::new(),
        messages: Vec::new(),
        report: SweepReport::default(),
    };
    loop {
        sweep.consume_entries(channel, &mut entries)?;
        match read_next(sweep.context)? {
            Some(next) => entries = next,
            None => break,
        }
    }
    let report = sweep.report;
    states.spill_if_over_budget(context)?;
    Ok(report)
}

impl<S: StateSpace> Sweep<'_, S> {
    fn consume_entries(&mut self, channel: Option<Channel>, entries: &mut [u64]) -> RoundResult {
        let entry_length = self.space.get_entry_length();
        let entry_count = channel.map_or(1, Channel::get_entry_count);
        for message in entries.chunks_exact_mut(entry_count * entry_length) {
            self.space.get_compiled().check_abort()?;
            self.router.received.count += u64::from(channel.is_some());
            let (first, second) = message.split_at_mut(entry_length);
            match channel {
                Some(Channel::Replies) => self.apply_reply(first, second)?,
                Some(_) => self.answer_query(first, second)?,
                None => self.visit_entry(first)?,
            }
        }
        let channel = channel.map_or(Channel::Queries, |_| Channel::Replies);
        (self.router).send_messages(
            channel,
            &self.messages,
            false,
            self.context,
            self.destinations,
        )?;
        self.messages.clear();
        Ok(())
    }

    fn find_core(&mut self, entry: &[u64]) -> RoundResult<(usize, S::Set)> {
        let core = self.space.find_core(self.context, self.table, entry);
        Ok(core.ok_or_else(|| EngineError::Internal("a successor is not stored".into()))?)
    }

    /// Reduces `entry` to its unmarked states. Returns false if it has none.
    fn remove_marked_states(&mut self, entry: &mut [u64], index: usize) -> RoundResult<bool> {
        let set = self.space.get_set(entry);
        let set = (self.space).combine_sets(self.context, Difference, set, self.marks[index])?;
        if set != S::Set::default() {
            self.space.replace_set(entry, set);
        }
        Ok(set != S::Set::default())
    }

    /// Marks the unmarked states `set` of the entry's core, and those that reach them inside it.
    fn mark_states(
        &mut self,
        entry: &[u64],
        (index, visited): (usize, S::Set),
        set: S::Set,
    ) -> RoundResult {
        if set == S::Set::default() {
            return Ok(());
        }
        let (space, previous) = (self.space, self.marks[index]);
        let marked = space.combine_sets(self.context, Union, previous, set)?;
        self.marks[index] = space.close_backward(self.context, entry, visited, marked)?;
        self.report.marked_count += space.count_states(self.context, self.marks[index])?
            - space.count_states(self.context, previous)?;
        Ok(())
    }

    fn apply_reply(&mut self, source: &mut [u64], target: &[u64]) -> RoundResult {
        let core = self.find_core(source)?;
        if !self.remove_marked_states(source, core.0)? {
            return Ok(());
        }
        let set = self
            .space
            .select_predecessors(self.context, source, target)?;
        self.mark_states(source, core, set)
    }

    fn answer_query(&mut self, target: &mut [u64], source: &[u64]) -> RoundResult {
        let (index, set) = (self.find_core(target)?.0, self.space.get_set(target));
        let set = (self.space).combine_sets(self.context, Intersection, set, self.marks[index])?;
        if set != S::Set::default() {
            self.space.replace_set(target, set);
            self.messages.extend(source.iter().chain(&*target));
        }
        Ok(())
    }

    fn visit_entry(&mut self, entry: &mut [u64]) -> RoundResult {
        let (space, core, property) = (self.space, self.find_core(entry)?, self.step.property);
        if !self.remove_marked_states(entry, core.0)? {
            return Ok(());
        }
        if self.step.is_final {
            let instance = &space.get_compiled().get_description().liveness[property].instance;
            let candidate = Candidate {
                priority: Priority::Property {
                    declaration: instance.declaration,
                },
                state: space.find_least_state(self.context, entry)?,
                kind: ViolationKind::Liveness(property as u32),
            };
            keep_least(&mut self.report.unmarked, Some(candidate));
            return Ok(());
        }
        let goals = space.select_states(self.context, entry, (PropertyKind::Liveness, property))?;
        self.mark_states(entry, core, goals)?;
        if self.remove_marked_states(entry, core.0)? {
            self.successors.clear();
            space.list_successors(self.context, entry, &mut self.successors)?;
            for successor in self.successors.chunks_exact(entry.len()) {
                self.messages.extend(successor.iter().chain(&*entry));
            }
        }
        Ok(())
    }
}
