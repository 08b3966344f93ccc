//! The visited set and the queue of a breadth-first search on one thread.

use std::hash::BuildHasher;

use fleetcheck_engine::Counterexample;
use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;

use crate::stepper::Ending;

#[derive(Clone, Copy)]
struct Node {
    /// `None` in a root.
    parent: Option<u32>,
    /// The rule that leads here. In a root, the index of the start state.
    origin: u32,
    depth: u32,
}

/// States are numbered in the order of their insertion, which is also that of their expansion.
#[derive(Default)]
pub struct SearchTree {
    nodes: Vec<Node>,
    /// The concatenated states of `nodes`.
    words: Vec<u64>,
    indexes: HashTable<u32>,
    dequeued_count: usize,
}

impl SearchTree {
    pub fn count_states(&self) -> usize {
        self.nodes.len()
    }

    pub fn get_state(&self, index: usize) -> &[u64] {
        let word_count = self.words.len() / self.nodes.len();
        &self.words[index * word_count..][..word_count]
    }

    /// Returns the number of steps from the root.
    pub fn get_depth(&self, index: usize) -> usize {
        self.nodes[index].depth as usize
    }

    /// Adds `state` as a successor of `parent` by the rule `origin`, or else as the start state `origin`.
    /// Returns its index if it is new.
    pub fn insert_state(
        &mut self,
        state: &[u64],
        parent: Option<usize>,
        origin: u32,
    ) -> Option<usize> {
        let get_state = |&index: &u32| &self.words[index as usize * state.len()..][..state.len()];
        let (index, hash) = (self.nodes.len(), FxBuildHasher.hash_one(state));
        if self
            .indexes
            .find(hash, |it| get_state(it) == state)
            .is_some()
        {
            return None;
        }
        (self.indexes).insert_unique(hash, index as u32, |it| {
            FxBuildHasher.hash_one(get_state(it))
        });
        self.words.extend_from_slice(state);
        self.nodes.push(Node {
            parent: parent.map(|index| index as u32),
            origin,
            depth: parent.map_or(0, |index| self.nodes[index].depth + 1),
        });
        Some(index)
    }

    /// Returns the index of the next state to expand.
    pub fn dequeue_state(&mut self) -> Option<usize> {
        let index = Some(self.dequeued_count).filter(|&index| index < self.nodes.len())?;
        self.dequeued_count += 1;
        Some(index)
    }

    /// Returns the path from a root to the state at `index`, followed by `ending`.
    pub fn create_path(&self, index: usize, ending: Ending) -> Counterexample {
        let get_parent = |&index: &usize| self.nodes[index].parent.map(|it| it as usize);
        let mut indexes = Vec::from_iter(std::iter::successors(Some(index), get_parent));
        indexes.reverse();
        let rules = indexes[1..].iter().map(|&index| self.nodes[index].origin);
        Counterexample {
            kind: ending.kind,
            start_state: self.nodes[indexes[0]].origin,
            rules: rules.chain(ending.rule).collect(),
            states: (indexes.iter().map(|&it| self.get_state(it).to_vec())).collect(),
        }
    }
}
