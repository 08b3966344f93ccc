//! A deterministic sample of the reachable states.
//!
//! The sample comes from seeded, self-avoiding random walks. The first BFS levels would not do:
//! the rules that dominate a large search are often not enabled until deep into it.

use fleetcheck_model::{Model, Outcome};
use foldhash::{HashMap, HashSet};

use crate::bits::{has_bit, intersects, set_bit};
use crate::checksum::StateHasher;

const MAX_STATE_COUNT: usize = 1 << 13;
/// Bounds firings times state width, for models with many rules or wide states.
const MAX_FIRING_WORDS: usize = 1 << 23;
const MAX_WALK_LENGTH: usize = 512;
/// Sampling stops once it has taken this many steps per state found: few states are left.
const MAX_STEPS_PER_STATE: usize = 6;
/// A failure can be an evaluation limit, which takes long to reach.
const MAX_FAILURE_COUNT: usize = 16;
/// Every rule is tried in one of this many states, to weigh the rules.
const WEIGHING_PERIOD: usize = 8;
const BATCH_SIZE: usize = 64;

pub struct Sample {
    word_count: usize,
    states: Vec<u64>,
    /// For each rule, the number of weighed states in which it fires.
    pub rule_weights: Vec<u32>,
}

impl Sample {
    pub fn collect(model: &dyn Model) -> Self {
        let description = model.get_description();
        let word_count = description.word_count;
        let mut walker = Walker {
            model,
            hasher: StateHasher::new(word_count, false),
            random: fastrand::Rng::with_seed(0),
            seen: HashMap::default(),
            disabled: Vec::new(),
            covers: vec![0; description.covers.len()],
            rules: Vec::from_iter(0..description.rules.len()),
            step_count: 0,
            firing_count: 0,
            failure_count: 0,
            sample: Self {
                word_count,
                states: Vec::new(),
                rule_weights: vec![0; description.rules.len()],
            },
        };
        while walker.has_budget() {
            walker.step_count += 1;
            if let Some(origin) = walker.choose_origin() {
                walker.walk_from(origin);
            }
        }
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
        let mut values = MaskedValues::new(mask);
        self.iterate_states()
            .filter(|state| values.insert_value(state))
            .count()
    }

    /// Counts the values of the masked bits in a search that starts from the sample and expands one
    /// state per value. That finds most of the values that the sample misses. The search stops
    /// soon after `limit` values.
    pub fn explore_values(&self, model: &dyn Model, mask: &[u64], limit: usize) -> usize {
        let description = model.get_description();
        let rules = description.rules.iter().enumerate();
        let writers = rules.filter(|(_, rule)| intersects(&rule.write_mask, mask));
        let writers = Vec::from_iter(writers.map(|(index, _)| index));
        let mut values = MaskedValues::new(mask);
        let seeds = self
            .iterate_states()
            .filter(|state| values.insert_value(state));
        let mut pending = Vec::from_iter(seeds.flatten().copied());
        let (mut successor, mut covers) = (mask.to_vec(), vec![0; description.covers.len()]);
        let mut budget = MAX_FIRING_WORDS;
        while !pending.is_empty() && values.prehashes.len() <= limit {
            let batch =
                pending.split_off(pending.len().saturating_sub(BATCH_SIZE * self.word_count));
            // Rule by rule, so that the indirect calls are predicted.
            for &rule in &writers {
                for state in batch.chunks_exact(self.word_count) {
                    budget = budget.saturating_sub(self.word_count);
                    match model.fire_rule(rule, state, &mut successor, &mut covers) {
                        Outcome::Failed(_) => budget = 0,
                        Outcome::Fired if values.insert_value(&successor) => {
                            pending.extend(&successor)
                        }
                        _ => {}
                    }
                    if budget == 0 {
                        return values.prehashes.len();
                    }
                }
            }
        }
        values.prehashes.len()
    }
}

/// A set of the values of some bits of states. A hash collision only lowers an estimate.
struct MaskedValues<'a> {
    mask: &'a [u64],
    masked: Vec<u64>,
    hasher: StateHasher,
    prehashes: HashSet<u64>,
}

impl<'a> MaskedValues<'a> {
    fn new(mask: &'a [u64]) -> Self {
        Self {
            mask,
            masked: mask.to_vec(),
            hasher: StateHasher::new(mask.len(), false),
            prehashes: HashSet::default(),
        }
    }

    fn insert_value(&mut self, state: &[u64]) -> bool {
        for ((masked, word), mask) in self.masked.iter_mut().zip(state).zip(self.mask) {
            *masked = word & mask;
        }
        self.prehashes
            .insert((self.hasher.compute_prehash(&self.masked) >> 64) as u64)
    }
}

struct Walker<'a> {
    model: &'a dyn Model,
    hasher: StateHasher,
    random: fastrand::Rng,
    /// The index of each sampled state, by its prehash.
    seen: HashMap<u128, usize>,
    /// One bit for each sampled state and rule: the rule is known to yield no successor there.
    /// Most steps revisit a state.
    disabled: Vec<u64>,
    covers: Vec<u8>,
    /// The rules in the order in which they were last tried.
    rules: Vec<usize>,
    step_count: usize,
    firing_count: usize,
    failure_count: usize,
    sample: Sample,
}

impl Walker<'_> {
    fn has_budget(&self) -> bool {
        self.seen.len() < MAX_STATE_COUNT
            && self.step_count < MAX_STEPS_PER_STATE * (self.seen.len() + 4)
            && self.firing_count * self.sample.word_count < MAX_FIRING_WORDS
            && self.failure_count < MAX_FAILURE_COUNT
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
        let mut next = state.clone();
        for _ in 0..MAX_WALK_LENGTH {
            self.step_count += 1;
            let (prehash, state_count) = (self.hasher.compute_prehash(&state), self.seen.len());
            let state_index = *self.seen.entry(prehash).or_insert(state_count);
            let is_new = state_index == state_count;
            if is_new {
                let bit_count = self.seen.len() * self.rules.len();
                self.disabled.resize(bit_count.div_ceil(64), 0);
                self.sample.states.extend(&state);
            }
            let is_weighed = is_new && self.seen.len() % WEIGHING_PERIOD == 1;
            match self.choose_successor(&state, state_index, &mut next, is_weighed) {
                Some(is_unseen) if (is_unseen || !is_new) && self.has_budget() => {}
                _ => return,
            }
            std::mem::swap(&mut state, &mut next);
        }
    }

    /// Writes a random successor to `chosen`, an unseen one if possible. Returns whether it is
    /// unseen, or `None` if there is no successor.
    fn choose_successor(
        &mut self,
        state: &[u64],
        state_index: usize,
        chosen: &mut [u64],
        is_weighed: bool,
    ) -> Option<bool> {
        let mut successor = state.to_vec();
        let mut best = None;
        for index in 0..self.rules.len() {
            if best == Some(true) && !is_weighed {
                break;
            }
            let other = self.random.u32(index as u32..self.rules.len() as u32);
            self.rules.swap(index, other as usize);
            self.firing_count += 1;
            let bit = state_index * self.rules.len() + self.rules[index];
            if has_bit(&self.disabled, bit) {
                continue;
            }
            match (self.model).fire_rule(self.rules[index], state, &mut successor, &mut self.covers)
            {
                Outcome::Fired => {}
                Outcome::Disabled | Outcome::Pruned => {
                    set_bit(&mut self.disabled, bit);
                    continue;
                }
                Outcome::Failed(_) => {
                    self.failure_count += 1;
                    return None;
                }
            }
            self.sample.rule_weights[self.rules[index]] += u32::from(is_weighed);
            let is_unseen = Some(
                !self
                    .seen
                    .contains_key(&self.hasher.compute_prehash(&successor)),
            );
            if is_unseen > best {
                best = is_unseen;
                chosen.copy_from_slice(&successor);
            }
        }
        best
    }
}
