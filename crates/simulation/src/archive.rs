//! The tree of the walks of a batch, and the states in it where a part of the state took a new value.
//!
//! A *counter* is a part that no walk has set to one value twice, such as an epoch or the number of
//! crashes. A path that changes few counters leaves the most of a model's bounds to its continuations.

use fastrand::Rng;
use fleetcheck_engine::{Counterexample, ViolationKind};
use fleetcheck_model::{Description, create_low_mask, iterate_bits};
use rustc_hash::FxHashMap;

/// Beyond this many words of states, further walks are not kept.
const MAX_KEPT_WORDS: usize = 1 << 20;
/// A wider field is a whole word of packed values, so each of its bytes counts as a part.
const MAX_PART_WIDTH: u32 = 32;
/// A part with more values, such as a checksum, no longer prolongs a walk.
const MAX_NOVEL_VALUES: usize = 1024;
const TOURNAMENT_SIZE: usize = 3;
/// The cost of a step that changes a counter. Any other step costs 1.
const COUNTER_STEP_COST: u32 = 16;

#[derive(Clone, Copy)]
pub struct Node {
    /// Meaningless at depth 0.
    pub parent: u32,
    /// The start state at depth 0.
    pub rule: u32,
    pub depth: u32,
    /// Of the path to the node. [`Archive::record_features`] adds that of the last step.
    pub cost: u32,
    pub weight_seed: u32,
    /// Whether its state is known to have no step.
    pub is_terminal: bool,
}

/// One value of one part.
struct Feature {
    /// The cheapest node in which a step set it.
    node: u32,
    cost: u32,
    hit_count: u32,
    last_walk: Option<u32>,
}

struct Part {
    mask: u64,
    /// In order of discovery.
    features: Vec<u32>,
    is_counter: bool,
}

impl Part {
    fn new(mask: u64) -> Self {
        Self {
            mask,
            features: Vec::new(),
            is_counter: true,
        }
    }
}

/// What a step has set.
#[derive(Clone, Copy, Default)]
pub struct Novelty {
    pub has_new_value: bool,
    pub has_changed_counter: bool,
}

pub struct Archive {
    word_count: usize,
    nodes: Vec<Node>,
    states: Vec<u64>,
    /// The nodes from this index on belong to the current walk, and no feature refers to them.
    kept_count: usize,
    walk_index: u32,
    /// Per bit of a state, its part.
    part_indexes: Vec<u32>,
    parts: Vec<Part>,
    changed_parts: Vec<u32>,
    features: Vec<Feature>,
    feature_indexes: FxHashMap<(u32, u32), u32>,
}

impl Archive {
    pub fn new(description: &Description) -> Self {
        let bit_count = 64 * description.word_count;
        let mut part_indexes = Vec::from_iter((0..bit_count as u32).map(|bit| bit / 8));
        let bytes = (0..bit_count / 8).map(|byte| Part::new(0xff << (byte % 8 * 8)));
        let mut parts = Vec::from_iter(bytes);
        for field in (description.fields.iter()).filter(|field| field.width <= MAX_PART_WIDTH) {
            for bit in iterate_bits(field.get_mask()) {
                part_indexes[64 * field.word + bit] = parts.len() as u32;
            }
            parts.push(Part::new(create_low_mask(field.width) << field.shift));
        }
        Self {
            word_count: description.word_count,
            nodes: Vec::new(),
            states: Vec::new(),
            kept_count: 0,
            walk_index: 0,
            part_indexes,
            parts,
            changed_parts: Vec::new(),
            features: Vec::new(),
            feature_indexes: FxHashMap::default(),
        }
    }

    #[inline]
    pub fn get_node(&self, index: u32) -> Node {
        self.nodes[index as usize]
    }

    #[inline]
    pub fn get_state(&self, index: u32) -> &[u64] {
        &self.states[index as usize * self.word_count..][..self.word_count]
    }

    #[inline]
    pub fn push_node(&mut self, node: Node, state: &[u64]) -> u32 {
        self.nodes.push(node);
        self.states.extend_from_slice(state);
        self.nodes.len() as u32 - 1
    }

    pub fn mark_terminal(&mut self, index: u32) {
        self.nodes[index as usize].is_terminal = true;
    }

    /// Records the values that the step to the last node has set.
    #[inline]
    pub fn record_features(&mut self) -> Novelty {
        let index = self.nodes.len() - 1;
        let (node, mut novelty) = (self.nodes[index], Novelty::default());
        let has_capacity = self.kept_count * self.word_count < MAX_KEPT_WORDS;
        for word in 0..self.word_count {
            let value = self.states[index * self.word_count + word];
            let mut changes = value ^ self.states[node.parent as usize * self.word_count + word];
            while changes != 0 {
                let part_index = self.part_indexes[64 * word + changes.trailing_zeros() as usize];
                let part = &mut self.parts[part_index as usize];
                changes &= !part.mask;
                let key = (
                    part_index,
                    ((value & part.mask) >> part.mask.trailing_zeros()) as u32,
                );
                let feature = match self.feature_indexes.get(&key) {
                    Some(&feature) => &mut self.features[feature as usize],
                    None if has_capacity => {
                        self.changed_parts
                            .extend(part.features.is_empty().then_some(part_index));
                        part.features.push(self.features.len() as u32);
                        self.feature_indexes.insert(key, self.features.len() as u32);
                        novelty.has_new_value |= part.features.len() <= MAX_NOVEL_VALUES;
                        self.features.push_mut(Feature {
                            node: 0,
                            cost: u32::MAX,
                            hit_count: 0,
                            last_walk: None,
                        })
                    }
                    None => continue,
                };
                feature.hit_count = feature.hit_count.saturating_add(1);
                part.is_counter &=
                    feature.last_walk.replace(self.walk_index) != Some(self.walk_index);
                novelty.has_changed_counter |= part.is_counter;
                if node.cost < feature.cost && has_capacity {
                    (feature.node, feature.cost) = (index as u32, node.cost);
                    self.kept_count = index + 1;
                }
            }
        }
        let step_cost = if novelty.has_changed_counter {
            COUNTER_STEP_COST
        } else {
            1
        };
        self.nodes[index].cost = node.cost.saturating_add(step_cost).min(u32::MAX - 1);
        novelty
    }

    /// Removes the nodes of the last walk that no feature needs.
    pub fn end_walk(&mut self) {
        self.walk_index += 1;
        self.nodes.truncate(self.kept_count);
        self.states.truncate(self.kept_count * self.word_count);
        // Otherwise every thread would keep the memory of its longest walk.
        self.states
            .shrink_to(2 * self.states.len().max(MAX_KEPT_WORDS));
    }

    /// Returns a node at or shortly before the newest value of some part, or a rare one.
    pub fn select_node(&mut self, random: &mut Rng) -> Option<u32> {
        let features = &self.parts[*random.choice(&self.changed_parts)? as usize].features;
        let feature = match random.bool() {
            true => features.last(),
            false => (0..TOURNAMENT_SIZE)
                .flat_map(|_| random.choice(features))
                .min_by_key(|&&feature| self.features[feature as usize].hit_count),
        };
        let feature = *feature? as usize;
        let feature = &mut self.features[feature];
        feature.hit_count = feature.hit_count.saturating_add(1);
        let mut index = feature.node;
        let Node {
            depth, is_terminal, ..
        } = self.get_node(index);
        let distance = random.u32(..=depth) >> random.u32(..16);
        for _ in 0..distance.max(is_terminal.into()) {
            index = self.nodes[index as usize].parent;
        }
        Some(index)
    }

    /// Selects a step on the path to node `index`, with a probability that is proportional to its
    /// cost. Returns the node before it, and appends the rules after it to `rules`, last first.
    pub fn split_path(&self, mut index: u32, rules: &mut Vec<u32>, random: &mut Rng) -> u32 {
        let offset = random.u32(..self.get_node(index).cost.max(1));
        while self.get_node(index).cost > offset {
            rules.push(self.get_node(index).rule);
            index = self.get_node(index).parent;
        }
        rules.pop();
        index
    }

    /// Returns the path to node `index`. Its `kind` has no meaning yet.
    pub fn create_path(&self, index: u32) -> Counterexample {
        let find_parent = |&index: &u32| {
            let node = self.get_node(index);
            (node.depth > 0).then_some(node.parent)
        };
        let mut indexes = Vec::from_iter(std::iter::successors(Some(index), find_parent));
        indexes.reverse();
        let mut rules = indexes.iter().map(|&index| self.get_node(index).rule);
        Counterexample {
            kind: ViolationKind::Deadlock,
            start_state: rules.next().expect("a path has a node"),
            rules: rules.collect(),
            states: Vec::from_iter(indexes.iter().map(|&index| self.get_state(index).to_vec())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_end_of_a_long_walk_releases_its_memory() {
        let mut archive = Archive::new(&Description::default());
        archive.states.resize(8 * MAX_KEPT_WORDS, 0);
        archive.end_walk();
        assert!(archive.states.capacity() <= 2 * MAX_KEPT_WORDS);
    }
}
