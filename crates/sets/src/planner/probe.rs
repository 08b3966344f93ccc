//! A *probe*: the beginning of the search of the whole model, on one thread and on sets of its own.
//!
//! It shows how fast a plan finds the model's states, while the running search keeps its work. What
//! it has found is also the partial diagram on which a key is chosen.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use super::diagram::Diagram;
use super::key::{KeyStep, rank_fields};
use crate::operations::Tables;
use crate::operations::action::create_set;
use crate::operations::algebra::unite_sets;
use crate::operations::cores::{join_cores, read_labels};
use crate::{SetContext, SetId, SetResult, SetSpace};

/// A closure is cut short after this much work, and goes on after the other cores.
const MAX_CLOSURE_WORK: u64 = 200_000;
/// In a cut closure the upper layers hardly vary, which misleads sifting. So a dive cuts only this many.
const MIN_DIVE_CLOSURE_COUNT: u64 = 3;
/// A visit of a core that takes this many times the work of its closure ends the probe.
const MAX_VISIT_FACTOR: u64 = 5;
/// The work of a visit besides its operations on sets.
const VISIT_WORK: u64 = 40;
/// The rate of a model that suits sets grows by more than this when the work of its probe doubles.
const MIN_RATE_GROWTH: f64 = 1.2;

#[derive(Default)]
struct Core {
    visited: SetId,
    /// Not empty while the core is queued.
    arrivals: SetId,
}

pub struct Probe {
    context: SetContext,
    cores: FxHashMap<Vec<u64>, Core>,
    queue: VecDeque<Vec<u64>>,
    visit_count: u64,
    has_failed: bool,
    pub state_count: u128,
    elapsed: Duration,
}

impl Probe {
    pub fn new(space: SetSpace, core_mask: &[u64], start_states: &[Vec<u64>]) -> Self {
        let mut probe = Self {
            context: Arc::new(space).create_context(),
            cores: FxHashMap::default(),
            queue: VecDeque::new(),
            visit_count: 0,
            has_failed: false,
            state_count: 0,
            elapsed: Duration::ZERO,
        };
        let result = start_states.iter().try_for_each(|state| {
            let set = probe.context.create_singleton(state)?;
            let core = state.iter().zip(core_mask).map(|(word, mask)| word & mask);
            probe.add_arrivals(core.collect(), set)
        });
        probe.has_failed = result.is_err();
        probe
    }

    /// Searches until the probe has done `work` in all, is complete, or reaches a limit.
    pub fn search_states(&mut self, work: u64) {
        self.visit_cores(work, MAX_CLOSURE_WORK, |_| 0);
    }

    /// The same, but it prefers a core that the last one has queued, and so reaches late states early.
    pub fn dive_through_cores(&mut self, work: u64, random: &mut fastrand::Rng) {
        let mut old_length = 0;
        self.visit_cores(
            work,
            MAX_CLOSURE_WORK.max(work / MIN_DIVE_CLOSURE_COUNT),
            |length| {
                let start = if length > old_length { old_length } else { 0 };
                old_length = length - 1;
                random.usize(start..length)
            },
        );
    }

    /// `select_index` gets the length of the queue, and returns the index of the next core.
    fn visit_cores(
        &mut self,
        work: u64,
        max_closure_work: u64,
        mut select_index: impl FnMut(usize) -> usize,
    ) {
        let start = Instant::now();
        while !self.has_failed
            && self.get_work() < work
            && !self.queue.is_empty()
            && let Some(core) = self.queue.remove(select_index(self.queue.len()))
        {
            self.visit_count += 1;
            self.context
                .limit_work(Some(MAX_VISIT_FACTOR * max_closure_work));
            self.has_failed = self.visit_core(core, max_closure_work).is_err();
        }
        self.context.limit_work(None);
        // Most of the learning comes early, and the search does not repeat it.
        self.elapsed += start
            .elapsed()
            .saturating_sub(self.context.take_learning_time());
    }

    /// Doubles its work, up to `max_work`, while its rate is below `min_rate` and rises quickly.
    pub fn extend_search(&mut self, min_rate: f64, max_work: u64) {
        let mut previous_rate = 0.0;
        while (MIN_RATE_GROWTH * previous_rate..min_rate).contains(&self.get_rate())
            && 2 * self.get_work() <= max_work
            && !self.has_failed
            && !self.is_complete()
        {
            previous_rate = self.get_rate();
            self.search_states(2 * self.get_work());
        }
    }

    fn get_work(&self) -> u64 {
        self.context.get_work() + VISIT_WORK * self.visit_count
    }

    pub fn is_complete(&self) -> bool {
        !self.has_failed && self.queue.is_empty()
    }

    /// Returns the states per second.
    pub fn get_rate(&self) -> f64 {
        self.state_count as f64 / self.elapsed.as_secs_f64().max(1e-6)
    }

    fn add_arrivals(&mut self, core: Vec<u64>, set: SetId) -> SetResult<()> {
        let entry = self.cores.entry(core.clone()).or_default();
        self.queue.extend(entry.arrivals.is_empty().then_some(core));
        entry.arrivals = self.context.unite(entry.arrivals, set)?;
        Ok(())
    }

    fn visit_core(&mut self, core: Vec<u64>, max_closure_work: u64) -> SetResult<()> {
        let (context, entry) = (
            &mut self.context,
            self.cores.entry(core.clone()).or_default(),
        );
        let union = context.unite(entry.visited, std::mem::take(&mut entry.arrivals))?;
        let (closed, is_closed) = context.close_set_partly(&core, union, max_closure_work)?;
        let new = context.subtract(closed, std::mem::replace(&mut entry.visited, closed))?;
        self.state_count = self.state_count.saturating_add(context.count_states(new)?);
        let mut successors = Vec::new();
        context.expand_set(&core, new, true, |core, set| {
            successors.push((core.to_vec(), set))
        })?;
        successors.extend((!is_closed).then_some((core, closed)));
        (successors.into_iter()).try_for_each(|(core, set)| self.add_arrivals(core, set))
    }

    /// Returns [the steps of a key](rank_fields) for the states that the probe has found, together with `states`.
    pub fn rank_key_fields(&mut self, states: &[&[u64]], min_share: f64) -> Vec<KeyStep> {
        let steps =
            self.inspect_states(states, |tables, root| rank_fields(tables, root, min_share));
        steps.unwrap_or_default()
    }

    /// Returns the states that the probe has found, if there are any.
    pub fn copy_diagram(&mut self) -> Option<Diagram> {
        self.inspect_states(&[], Diagram::new)
    }

    /// Calls `inspect` with the set of all found states and of `states`, which begins at the top layer.
    fn inspect_states<T>(
        &mut self,
        states: &[&[u64]],
        inspect: impl FnOnce(&Tables, SetId) -> T,
    ) -> Option<T> {
        let result = self.context.run_operation(|scope, _| {
            // These include the closure of a visit that has reached a limit.
            let closures = scope.tables.memos.list_closure_histories().into_iter();
            let mut entries =
                BTreeMap::from_iter(closures.map(|(core, sets)| (core, sets[sets.len() - 1])));
            for (core, entry) in &self.cores {
                entries
                    .entry(read_labels(scope, core))
                    .or_insert(entry.visited);
            }
            let entries = Vec::from_iter(entries);
            let found = join_cores(scope, &entries, 0)?;
            let added = create_set(scope, states, 0)?;
            let root = unite_sets(scope, found, added)?;
            Ok((!root.is_empty()).then(|| inspect(scope.tables, root)))
        });
        result.ok()?
    }
}
