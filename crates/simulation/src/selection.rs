//! The random order in which a walk tries the rules of a state.
//!
//! An *action* is the instances of one rule. A step takes an enabled action with a probability that
//! is proportional to its weight, and then one of its enabled instances. Most walks *prefer* some
//! values of the parameters, because many defects need several steps on one key or process.

use std::hash::BuildHasher;

use fastrand::Rng;
use fleetcheck_model::Description;
use rustc_hash::{FxBuildHasher, FxHashMap};

/// The least weight that is assigned, which leaves room for [`RuleSelector::halve_weight`].
const MIN_ASSIGNED_WEIGHT: u64 = 256;
/// A walk with preferences takes the best of several random instances, which it draws from these bits
/// of two random words.
const DRAW_SHIFTS: [u32; 3] = [0, DRAW_BITS, 2 * DRAW_BITS];
const DRAW_BITS: u32 = 21;

struct Action {
    /// Its instances are in `RuleSelector::rules` from this index on.
    start: u32,
    instance_count: u32,
    /// The first so many of them have not been tried in the current state.
    open_count: u32,
    weight: u64,
    /// Whether `RuleSelector::ranks` is current for its instances.
    has_ranks: bool,
}

pub struct RuleSelector {
    actions: Vec<Action>,
    /// By rule instance.
    action_indexes: Vec<u32>,
    rules: Vec<u32>,
    /// The actions with instances to try, and the sum of their weights.
    open_actions: Vec<u32>,
    open_weight: u64,
    current_action: Option<usize>,
    /// By rule instance, a hash of each parameter with its value.
    parameter_hashes: Vec<Vec<u64>>,
    /// Ranks the parameter hashes. With `None`, all instances are equally likely.
    preference_seed: Option<u64>,
    /// By rule instance, under `preference_seed`.
    ranks: Vec<u32>,
    /// All instances, in the order of `actions`.
    instances: Vec<u32>,
    pub random: Rng,
}

/// Returns the index of each rule instance's action.
pub fn list_actions(description: &Description) -> Vec<u32> {
    let mut indexes = FxHashMap::default();
    let actions = description.rules.iter().map(|rule| {
        let (instance, next_index) = (&rule.instance, indexes.len() as u32);
        *(indexes.entry((&instance.name, instance.line))).or_insert(next_index)
    });
    actions.collect()
}

impl RuleSelector {
    pub fn new(description: &Description, random: Rng) -> Self {
        let action_indexes = list_actions(description);
        let mut rules = Vec::from_iter(0..action_indexes.len() as u32);
        rules.sort_by_key(|&rule| action_indexes[rule as usize]);
        let is_same_action =
            |&a: &u32, &b: &u32| action_indexes[a as usize] == action_indexes[b as usize];
        let mut parameter_hashes = vec![Vec::new(); rules.len()];
        for instances in rules.chunk_by(is_same_action) {
            for (position, &rule) in instances.iter().enumerate() {
                // TLA+ instances have no named parameters. Actions with equal numbers of instances
                // mostly range over one set.
                parameter_hashes[rule as usize] =
                    match &description.rules[rule as usize].instance.parameters[..] {
                        [] => vec![FxBuildHasher.hash_one((instances.len(), position))],
                        parameters => {
                            Vec::from_iter(parameters.iter().map(|it| FxBuildHasher.hash_one(it)))
                        }
                    };
            }
        }
        let mut end = 0;
        let actions = rules.chunk_by(is_same_action).map(|instances| {
            let start = end;
            end += instances.len() as u32;
            Action {
                start,
                instance_count: instances.len() as u32,
                open_count: 0,
                weight: 1,
                has_ranks: false,
            }
        });
        Self {
            actions: actions.collect(),
            action_indexes,
            ranks: vec![0; rules.len()],
            instances: rules.clone(),
            rules,
            open_actions: Vec::new(),
            open_weight: 0,
            current_action: None,
            parameter_hashes,
            preference_seed: None,
            random,
        }
    }

    /// Sets the weights and preferences as a function of `seed`. Some seeds give equal weights, and
    /// others make actions such as a crash so rare that a walk gets far without them.
    pub fn assign_weights(&mut self, seed: u32) {
        let mut random = Rng::with_seed(seed.into());
        let spread = [0, 2, 4, 4][random.usize(..4)];
        for action in &mut self.actions {
            action.has_ranks = false;
            action.weight = MIN_ASSIGNED_WEIGHT << (spread * random.u32(..3));
        }
        self.preference_seed = (random.u32(..4) > 0).then(|| random.u64(..));
    }

    /// Makes the action of `rule` rarer, until the next [`Self::assign_weights`].
    pub fn halve_weight(&mut self, rule: u32) {
        let action = &mut self.actions[self.action_indexes[rule as usize] as usize];
        action.weight = action.weight.div_ceil(2);
    }

    /// Begins a state in which only `candidates` may be enabled, or any rule if that is `None`. A
    /// model has candidates in all of its states or in none.
    #[inline]
    pub fn begin_state(&mut self, candidates: Option<&[u32]>) {
        (self.current_action, self.open_weight) = (None, 0);
        self.open_actions.clear();
        for action in &mut self.actions {
            action.open_count = candidates.map_or(action.instance_count, |_| 0);
        }
        for &rule in candidates.unwrap_or_default() {
            let action = &mut self.actions[self.action_indexes[rule as usize] as usize];
            self.rules[(action.start + action.open_count) as usize] = rule;
            action.open_count += 1;
        }
        for (action, index) in self.actions.iter().zip(0..) {
            if action.open_count > 0 {
                self.open_actions.push(index);
                self.open_weight += action.weight;
            }
        }
    }

    fn take_action(&mut self) -> Option<usize> {
        let mut offset = (self.open_weight > 0).then(|| self.random.u64(..self.open_weight))?;
        let position = self.open_actions.iter().position(|&index| {
            let weight = self.actions[index as usize].weight;
            let is_selected = offset < weight;
            offset = offset.wrapping_sub(weight);
            is_selected
        })?;
        let index = self.open_actions.swap_remove(position) as usize;
        let action = &mut self.actions[index];
        self.open_weight -= action.weight;
        if let Some(seed) = self.preference_seed
            && !std::mem::replace(&mut action.has_ranks, true)
        {
            for &rule in &self.instances[action.start as usize..][..action.instance_count as usize]
            {
                self.ranks[rule as usize] =
                    rank_parameters(&self.parameter_hashes[rule as usize], seed);
            }
        }
        Some(index)
    }
}

fn rank_parameters(hashes: &[u64], seed: u64) -> u32 {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    let get_rank = |hash: &u64| ((hash ^ seed).wrapping_mul(GOLDEN_RATIO) >> 48) as u32;
    hashes.iter().map(get_rank).sum()
}

impl Iterator for RuleSelector {
    type Item = usize;

    #[inline]
    fn next(&mut self) -> Option<usize> {
        let index = match self.current_action {
            Some(index) if self.actions[index].open_count > 0 => index,
            _ => self.take_action()?,
        };
        self.current_action = Some(index);
        let action = &mut self.actions[index];
        let rules = &mut self.rules[action.start as usize..][..action.open_count as usize];
        action.open_count -= 1;
        let last = action.open_count as usize;
        if last > 0 {
            let index = match self.preference_seed {
                None => ((u64::from(self.random.u32(..)) * rules.len() as u64) >> 32) as usize,
                Some(_) => {
                    let mut best = 0;
                    for word in [self.random.u64(..), self.random.u64(..)] {
                        for shift in DRAW_SHIFTS {
                            let index = ((word >> shift) % (1 << DRAW_BITS) * rules.len() as u64)
                                >> DRAW_BITS;
                            best = best.max(
                                u64::from(self.ranks[rules[index as usize] as usize]) << 32 | index,
                            );
                        }
                    }
                    best as u32 as usize
                }
            };
            rules.swap(index, last);
        }
        Some(rules[last] as usize)
    }
}
