//! A deterministic sample of the reachable states.
//!
//! The sample comes from seeded, self-avoiding random walks. The first BFS levels would not do:
//! the rules that dominate a large search are often not enabled until deep into it.

use fleetcheck_model::{Model, Outcome};
use foldhash::HashSet;

use crate::checksum::StateHasher;

const MAX_STATE_COUNT: usize = 1 << 13;
/// Bounds the work on models with many rules or wide states.
const MAX_FIRING_WORDS: usize = 1 << 23;
const MAX_WALK_LENGTH: usize = 128;
/// Consecutive walks that find no new state before sampling stops.
const MAX_EMPTY_WALKS: usize = 256;
/// Expensive rules are rare enough that a fixed bound on limit failures keeps sampling quick.
const MAX_FAILURE_COUNT: usize = 16;

pub struct Sample {
    word_count: usize,
    states: Vec<u64>,
    /// For each rule, the number of sampled states in which it fires.
    pub rule_weights: Vec<u32>,
}

impl Sample {
    pub fn collect(model: &dyn Model) -> Self {
        let description = model.get_description();
        let word_count = description.word_count;
        let firing_words = description.rules.len().max(1) * word_count;
        let state_limit = (MAX_FIRING_WORDS / firing_words).clamp(16, MAX_STATE_COUNT);
        let mut walker = Walker {
            model,
            hasher: StateHasher::new(word_count, false),
            random: fastrand::Rng::with_seed(0),
            seen: HashSet::default(),
            covers: vec![0; description.covers.len()],
            failure_count: 0,
            sample: Self {
                word_count,
                states: Vec::new(),
                rule_weights: vec![0; description.rules.len()],
            },
        };
        walker.walk_repeatedly(state_limit);
        walker.sample
    }

    pub fn get_state_count(&self) -> usize {
        self.states.len() / self.word_count
    }

    pub fn iterate_states(&self) -> impl Iterator<Item = &[u64]> {
        self.states.chunks_exact(self.word_count)
    }

    /// Counts the distinct values of the masked bits.
    pub fn count_values(&self, mask: &[u64]) -> usize {
        let hasher = StateHasher::new(self.word_count, false);
        let mut masked = mask.to_vec();
        let mut values = HashSet::default();
        values.reserve(self.get_state_count());
        for state in self.iterate_states() {
            for ((masked, word), mask) in masked.iter_mut().zip(state).zip(mask) {
                *masked = word & mask;
            }
            values.insert(hasher.compute_prehash(&masked));
        }
        values.len()
    }
}

struct Walker<'a> {
    model: &'a dyn Model,
    hasher: StateHasher,
    random: fastrand::Rng,
    seen: HashSet<u128>,
    covers: Vec<u8>,
    failure_count: usize,
    sample: Sample,
}

impl Walker<'_> {
    fn walk_repeatedly(&mut self, state_limit: usize) {
        let mut empty_walk_count = 0;
        while self.seen.len() < state_limit
            && empty_walk_count < MAX_EMPTY_WALKS
            && self.failure_count < MAX_FAILURE_COUNT
        {
            let previous_count = self.seen.len();
            if let Some(origin) = self.choose_origin() {
                self.walk_from(origin);
            }
            let is_empty = self.seen.len() == previous_count;
            empty_walk_count = if is_empty { empty_walk_count + 1 } else { 0 };
        }
    }

    /// Returns a start state or, less often, a sampled state.
    fn choose_origin(&mut self) -> Option<Vec<u64>> {
        let state_count = self.sample.get_state_count() as u32;
        if state_count > 0 && self.random.u32(0..4) == 0 {
            let index = self.random.u32(0..state_count) as usize;
            return self.sample.iterate_states().nth(index).map(<[u64]>::to_vec);
        }
        let start_count = self.model.get_description().start_states.len() as u32;
        let index = self.random.u32(0..start_count.max(1));
        let mut state = vec![0; self.sample.word_count];
        let outcome = (index < start_count).then(|| {
            self.model
                .run_start_state(index as usize, &mut state, &mut self.covers)
        })?;
        self.failure_count += usize::from(matches!(outcome, Outcome::Failed(_)));
        (outcome == Outcome::Fired).then_some(state)
    }

    /// Walks through sampled states at first, and ends once it has left them and finds no new one.
    fn walk_from(&mut self, mut state: Vec<u64>) {
        let mut successor = state.clone();
        let mut chosen = state.clone();
        for _ in 0..MAX_WALK_LENGTH {
            let is_new = self.seen.insert(self.hasher.compute_prehash(&state));
            if is_new {
                self.sample.states.extend(&state);
            }
            // The successor with the greatest priority is uniform among the new ones, if any.
            let mut best_priority = None;
            for rule in 0..self.sample.rule_weights.len() {
                match (self.model).fire_rule(rule, &state, &mut successor, &mut self.covers) {
                    Outcome::Fired => {}
                    Outcome::Failed(_) => return self.failure_count += 1,
                    Outcome::Disabled | Outcome::Pruned => continue,
                }
                self.sample.rule_weights[rule] += u32::from(is_new);
                let is_unseen = !self.seen.contains(&self.hasher.compute_prehash(&successor));
                let priority = Some((is_unseen, self.random.u32(..)));
                if priority > best_priority {
                    best_priority = priority;
                    chosen.copy_from_slice(&successor);
                }
            }
            match best_priority {
                Some((is_unseen, _)) if is_unseen || !is_new => state.copy_from_slice(&chosen),
                _ => return,
            }
        }
    }
}
