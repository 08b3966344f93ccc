//! Finds a short violation of a temporal property that a finite path can violate, such as
//! `[](P => []Q)`, before the search. The liveness check finds them all, but only once every state
//! is known, which never happens in an unbounded model.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::hash::Hash;
use std::sync::Arc;

use fleetcheck_engine::{Counterexample, ViolationKind};
use fleetcheck_model::{
    CancellationToken, CycleQuery, Expander, Expansion, Model, Outcome, PropertyKind, QueryKind,
    Stage, StateCondition,
};
use xxhash_rust::xxh3::Xxh3Default;

/// Bound on the words of the states that wait for their expansion. Further ones are computed again.
const MAX_QUEUED_WORD_COUNT: usize = 1 << 21;
/// Bound on the words of the states that are expanded again for that. States of 1 KiB stay below it.
const MAX_RECOMPUTED_WORD_COUNT: usize = 1 << 29;
/// Bound on the successors that are generated, counted once per active stage.
const MAX_STEP_COUNT: usize = 1 << 18;

/// A state that a path has reached in a stage of a query.
struct Position {
    hash: u128,
    query: usize,
    stage: usize,
    /// The previous position, unless this is a start state.
    parent: Option<usize>,
    /// The rule that leads here, or the index of the start state.
    origin: u32,
}

struct PrefixSearch<'a> {
    model: &'a dyn Model,
    queries: &'a [CycleQuery],
    stop: &'a CancellationToken,
    expander: Box<dyn Expander>,
    /// In breadth-first order.
    positions: Vec<Position>,
    /// The hash of the state, the query and the stage.
    visited: HashSet<(u128, usize, usize)>,
    remaining_step_count: usize,
    /// The states of the positions from `expanded_count` on, as many as fit `max_queue_length`.
    queue: VecDeque<Vec<u64>>,
    expanded_count: usize,
    max_queue_length: usize,
    recomputed_word_count: usize,
}

/// Why the search ends: with the index of a position that completes a query, or without a result.
type End = Option<usize>;

/// The result depends on `model` alone, unless `stop` is cancelled. Any failure is left to the engine.
pub fn find_violating_prefix(
    model: &Arc<dyn Model>,
    stop: &CancellationToken,
) -> Option<Counterexample> {
    let description = model.get_description();
    let queries = &description.cycle_queries;
    let indexes = Vec::from_iter(
        (0..queries.len()).filter(|&it| queries[it].kind == QueryKind::FinitePrefix),
    );
    indexes.first()?;
    let mut search = PrefixSearch {
        model: &**model,
        queries,
        stop,
        expander: Arc::clone(model).create_expander(),
        positions: Vec::new(),
        visited: HashSet::new(),
        remaining_step_count: MAX_STEP_COUNT,
        queue: VecDeque::new(),
        expanded_count: 0,
        recomputed_word_count: 0,
        max_queue_length: MAX_QUEUED_WORD_COUNT.div_ceil(description.word_count),
    };
    search.expander.set_cancellation_token(stop.clone());
    let last = search.visit_positions(&indexes).err()??;
    let mut indexes = Vec::from_iter(std::iter::successors(Some(last), |&it| {
        search.positions[it].parent
    }));
    indexes.reverse();
    let states = search.recompute_states(&indexes)?;
    let path = Vec::from_iter(indexes.iter().map(|&index| &search.positions[index]));
    Some(Counterexample {
        kind: ViolationKind::FairCycle {
            query: path[0].query as u32,
            loop_start: path.len() as u32 - 1,
        },
        start_state: path[0].origin,
        rules: path[1..].iter().map(|position| position.origin).collect(),
        states,
    })
}

fn hash_state(state: &[u64]) -> u128 {
    let mut hasher = Xxh3Default::new();
    state.hash(&mut hasher);
    hasher.digest128()
}

impl PrefixSearch<'_> {
    /// Returns the states of the positions at the ascending `indexes`, unless the run is stopped. Expands
    /// each of their ancestors once.
    fn recompute_states(&mut self, indexes: &[usize]) -> Option<Vec<Vec<u64>>> {
        // By each of those positions and their ancestors, its children among them.
        let mut children = BTreeMap::from_iter(indexes.iter().map(|&it| (it, Vec::new())));
        let mut end = usize::MAX;
        while let Some((&index, _)) = children.range(..end).next_back() {
            if let Some(parent) = self.positions[index].parent {
                children.entry(parent).or_default().push(index);
            }
            end = index;
        }
        let description = self.model.get_description();
        let (mut covers, mut expansion) = (vec![0; description.covers.len()], Expansion::default());
        let (mut pending_states, mut states) = (HashMap::new(), Vec::new());
        for (index, children) in children {
            let state = match self.positions[index].parent {
                Some(_) => pending_states.remove(&index)?,
                None => {
                    let mut state = vec![0; description.word_count];
                    let start_state = self.positions[index].origin as usize;
                    (self.model).run_start_state(start_state, &mut state, &mut covers);
                    state
                }
            };
            if !children.is_empty() {
                self.recomputed_word_count += state.len();
                (self.expander).expand_states(&state, None, &mut expansion, &mut covers);
                (!self.stop.is_cancelled()).then_some(())?;
                let successors = expansion.get_successors().chunks(description.word_count);
                let successors: HashMap<_, _> = successors.map(|it| (hash_state(it), it)).collect();
                for child in children {
                    let successor = successors.get(&self.positions[child].hash)?;
                    pending_states.insert(child, successor.to_vec());
                }
            }
            states.extend(indexes.binary_search(&index).is_ok().then_some(state));
        }
        Some(states)
    }

    /// Returns the state of the first position that is not expanded, unless there is none or the search must end.
    fn take_next_state(&mut self) -> Option<Vec<u64>> {
        if self.queue.is_empty() && self.recomputed_word_count <= MAX_RECOMPUTED_WORD_COUNT {
            let indexes = (self.expanded_count..self.positions.len()).take(self.max_queue_length);
            self.queue = self.recompute_states(&Vec::from_iter(indexes))?.into();
        }
        self.expanded_count += 1;
        self.queue.pop_front()
    }

    fn visit_positions(&mut self, queries: &[usize]) -> Result<(), End> {
        let (model, description) = (self.model, self.model.get_description());
        let (mut state, mut covers) = (
            vec![0; description.word_count],
            vec![0; description.covers.len()],
        );
        for (index, &query) in itertools::iproduct!(0..description.start_states.len(), queries) {
            if model.run_start_state(index, &mut state, &mut covers) == Outcome::Fired {
                self.enter_stage(&state, (query, 0), None, index as u32)?;
            }
        }
        let (mut expansion, mut labels) = (
            Expansion::default(),
            vec![0; description.step_predicate_count.div_ceil(64)],
        );
        for index in 0.. {
            let state = self.take_next_state().ok_or(None)?;
            let Position { query, stage, .. } = self.positions[index];
            // A finite prefix has no invariants.
            let (required, next_stage) = match &self.queries[query].stages[stage] {
                Stage::Step { required, .. } => (&required[..], stage + 1),
                _ => (&[][..], stage),
            };
            (self.expander).expand_states(&state, None, &mut expansion, &mut covers);
            if !expansion.failures.is_empty() || self.stop.is_cancelled() {
                return Err(None);
            }
            let steps = expansion
                .get_transitions()
                .iter()
                .zip(expansion.get_successors().chunks(state.len()));
            for (transition, successor) in steps.filter(|step| *step.1 != *state) {
                if !required.is_empty() {
                    (self.expander.label_step(&state, successor, &mut labels)).map_err(|_| None)?;
                }
                if required
                    .iter()
                    .all(|bit| labels[bit / 64] >> (bit % 64) & 1 == 1)
                {
                    self.enter_stage(successor, (query, next_stage), Some(index), transition.rule)?;
                }
            }
        }
        Ok(())
    }

    /// Adds the positions of `state` in `first_stage`, and in the later ones that need no step.
    fn enter_stage(
        &mut self,
        state: &[u64],
        (query, first_stage): (usize, usize),
        parent: Option<usize>,
        origin: u32,
    ) -> Result<(), End> {
        self.remaining_step_count = self.remaining_step_count.checked_sub(1).ok_or(None)?;
        let hash = hash_state(state);
        for stage in first_stage.. {
            let pattern = self.queries[query].stages.get(stage);
            if let Some(Stage::Test(condition)) = pattern {
                let holds = condition.evaluate(&mut |atom| match *atom {
                    StateCondition::Predicate(index) => {
                        (self
                            .expander
                            .evaluate_property(PropertyKind::Predicate, index, state))
                        .map_err(|_| None)
                    }
                    _ => Err(None),
                });
                if holds? {
                    continue;
                }
                break;
            }
            if !self.visited.insert((hash, query, stage)) {
                break;
            }
            let is_contiguous = self.expanded_count + self.queue.len() == self.positions.len();
            if is_contiguous && self.queue.len() < self.max_queue_length {
                self.queue.push_back(state.to_vec());
            }
            self.positions.push(Position {
                hash,
                query,
                stage,
                parent,
                origin,
            });
            match pattern {
                None => return Err(Some(self.positions.len() - 1)),
                Some(Stage::Repeat(_)) => {}
                Some(_) => break,
            }
        }
        Ok(())
    }
}
