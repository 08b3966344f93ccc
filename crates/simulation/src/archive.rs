//! The tree of the walks of a batch, and the states in it where a part of the state took a new value.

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

#[derive(Clone, Copy)]
pub struct Node {
    /// Meaningless at depth 0.
    pub parent: u32,
    /// The start state at depth 0.
    pub rule: u32,
    pub depth: u32,
    pub weight_seed: u32,
}

/// One value of one part.
struct Feature {
    /// The shallowest node in which a step set it.
    node: u32,
    depth: u32,
    hit_count: u32,
}

pub struct Archive {
    word_count: usize,
    nodes: Vec<Node>,
    states: Vec<u64>,
    /// The nodes from this index on belong to the current walk, and no feature refers to them.
    kept_count: usize,
    /// Per bit of a state, its part; and per part, its mask and its features in order of discovery.
    part_indexes: Vec<u32>,
    parts: Vec<(u64, Vec<u32>)>,
    changed_parts: Vec<u32>,
    features: Vec<Feature>,
    feature_indexes: FxHashMap<(u32, u32), u32>,
}

impl Archive {
    pub fn new(description: &Description) -> Self {
        let bit_count = 64 * description.word_count;
        let mut part_indexes = Vec::from_iter((0..bit_count as u32).map(|bit| bit / 8));
        let bytes = (0..bit_count / 8).map(|byte| (0xff << (byte % 8 * 8), Vec::new()));
        let mut parts = Vec::from_iter(bytes);
        for field in (description.fields.iter()).filter(|field| field.width <= MAX_PART_WIDTH) {
            for bit in iterate_bits(field.get_mask()) {
                part_indexes[64 * field.word + bit] = parts.len() as u32;
            }
            parts.push((create_low_mask(field.width) << field.shift, Vec::new()));
        }
        Self {
            word_count: description.word_count,
            nodes: Vec::new(),
            states: Vec::new(),
            kept_count: 0,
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

    /// Records the values that the step to the last node has set. Returns whether one is new.
    #[inline]
    pub fn record_features(&mut self) -> bool {
        let index = self.nodes.len() - 1;
        let (node, mut is_new) = (self.nodes[index], false);
        let has_room = self.kept_count * self.word_count < MAX_KEPT_WORDS;
        for word in 0..self.word_count {
            let value = self.states[index * self.word_count + word];
            let mut changes = value ^ self.states[node.parent as usize * self.word_count + word];
            while changes != 0 {
                let part = self.part_indexes[64 * word + changes.trailing_zeros() as usize];
                let (mask, part_features) = &mut self.parts[part as usize];
                changes &= !*mask;
                let key = (part, ((value & *mask) >> mask.trailing_zeros()) as u32);
                let feature = match self.feature_indexes.get(&key) {
                    Some(&feature) => &mut self.features[feature as usize],
                    None if has_room => {
                        self.changed_parts
                            .extend(part_features.is_empty().then_some(part));
                        part_features.push(self.features.len() as u32);
                        self.feature_indexes.insert(key, self.features.len() as u32);
                        is_new |= part_features.len() <= MAX_NOVEL_VALUES;
                        self.features.push_mut(Feature {
                            node: 0,
                            depth: u32::MAX,
                            hit_count: 0,
                        })
                    }
                    None => continue,
                };
                feature.hit_count = feature.hit_count.saturating_add(1);
                if node.depth < feature.depth && has_room {
                    (feature.node, feature.depth) = (index as u32, node.depth);
                    self.kept_count = index + 1;
                }
            }
        }
        is_new
    }

    /// Removes the nodes of the last walk that no feature needs.
    pub fn end_walk(&mut self) {
        self.nodes.truncate(self.kept_count);
        self.states.truncate(self.kept_count * self.word_count);
    }

    /// Returns a node at or shortly before the newest value of some part, or a rare one.
    pub fn select_node(&mut self, random: &mut Rng) -> Option<u32> {
        let features = &self.parts[*random.choice(&self.changed_parts)? as usize].1;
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
        for _ in 0..random.u32(..=feature.depth) >> random.u32(..16) {
            index = self.nodes[index as usize].parent;
        }
        Some(index)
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
