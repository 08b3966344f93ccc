//! Rules and properties that are known only on the states on which they were evaluated.
//!
//! A tree is exact wherever it is known, so what a member has learned never affects a result.

use std::hash::{Hash, Hasher};
use std::ops::{Deref, Range};
use std::sync::Arc;

use crate::CancellationToken;

/// How an evaluation ends early.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Exit {
    /// A predicate is false.
    Refuted,
    /// A failure that a [`DecisionTree::Condition`] catches.
    Error,
    /// Any other failure.
    Fatal,
}

/// The number on which a [`DecisionTree::Switch`] branches.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Selector {
    /// The code of a field.
    Code(u32),
    /// How many of the fields have a code other than 0.
    Occupancy(Range<u32>),
    /// The sum of the weights of the codes of the fields from the given one on. The weights are by field and code.
    Sum(u32, Arc<[Vec<u32>]>),
    /// The [`DecisionTree::Value`] that a tree reaches. An enclosing [`DecisionTree::Assignment`] has it as its nested tree.
    Value(SharedTree),
}

impl Selector {
    /// Returns the fields that it reads without a tree.
    pub fn get_fields(&self) -> Range<u32> {
        match self {
            Self::Code(field) => *field..field + 1,
            Self::Occupancy(fields) => fields.clone(),
            Self::Sum(first, weights) => *first..first + weights.len() as u32,
            Self::Value(_) => 0..0,
        }
    }
}

/// Fields are indexes into [`Description::fields`](crate::Description::fields).
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum DecisionTree {
    Unknown,
    /// A rule has no step, or a predicate holds.
    Empty,
    /// The written fields in ascending order, each with its new code.
    Step(Vec<(u32, u32)>),
    Exit(Exit),
    /// A subtree for each group of values of the selector. The other values are unknown.
    Switch(Selector, Vec<(Vec<u32>, SharedTree)>),
    /// All subtrees are followed in order, until one exits.
    Fork(Vec<SharedTree>),
    /// A test, then the subtrees for when it misses, hits, and exits with [`Exit::Error`]. It
    /// *hits* if it reaches a step without an exit, or exits with [`Exit::Refuted`].
    Condition([SharedTree; 4]),
    /// A nested tree, then the subtrees for when it has no exit, and when it has one. Each step of the former also
    /// makes the [`Self::Writes`] that the nested tree reaches, whose fields differ from its own and from each other's.
    Assignment([SharedTree; 3]),
    /// Like [`Self::Step`], within the nested tree of an [`Self::Assignment`].
    Writes(Vec<(u32, u32)>),
    /// A code for the value of an expression, within the tree of a [`Selector::Value`].
    Value(u32),
}

/// A tree that is compared by its address. A learner gives equal trees one address, also in later exports.
#[derive(Clone, Debug)]
pub struct SharedTree(pub Arc<DecisionTree>);

impl Deref for SharedTree {
    type Target = DecisionTree;

    fn deref(&self) -> &DecisionTree {
        &self.0
    }
}

impl PartialEq for SharedTree {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for SharedTree {}

impl Hash for SharedTree {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        Arc::as_ptr(&self.0).hash(hasher);
    }
}

/// A rule that exits fails.
#[derive(Clone, Default)]
pub struct DecisionTrees {
    pub rules: Vec<SharedTree>,
    pub invariants: Vec<SharedTree>,
    pub predicates: Vec<SharedTree>,
    /// Every reachable state satisfies them. A successor that does not is pruned, and its step
    /// fails unless it satisfies the invariants.
    pub constraints: Vec<SharedTree>,
    /// Their steps are pruned in the same way, also within the constraints.
    pub excluded_rules: Range<usize>,
    /// By field, in ascending order. They include the codes of every state that was learned.
    pub reached_codes: Vec<Vec<u32>>,
}

/// Why the trees cannot be extended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LearningError {
    Stopped,
    /// The trees exceed their size limit.
    TooLarge,
}

pub trait Learner: Send {
    /// Returns the number of codes of each field.
    fn list_code_counts(&self) -> Vec<u32>;

    /// Returns the size of the trees divided by their current limit.
    fn compute_tree_utilization(&self) -> f64;

    /// Makes all trees known on the concatenated `states`. Returns whether a tree or the reached codes have grown.
    fn learn_states(
        &mut self,
        states: &[u64],
        stop: &CancellationToken,
    ) -> Result<bool, LearningError>;

    /// Whether `state` has only reached codes, and `trees` are known on it, as are the checks of the successors
    /// that they give. The trees are numbered in the order of the lists of [`DecisionTrees`].
    fn is_state_known(&mut self, state: &[u64], trees: Range<usize>) -> bool;

    /// Learns descendants of the states that have taught something, which saves later calls.
    fn explore_states(&mut self, stop: &CancellationToken) -> Result<(), LearningError>;

    /// Returns the concatenated states on which a tree has grown, or as many as a later run can use.
    fn list_learned_states(&self) -> Vec<u64> {
        Vec::new()
    }

    /// Extends the trees on concatenated `states` that may be unreachable. That reveals no failure and no remark.
    fn learn_hypothetical_states(&mut self, _states: &[u64], _stop: &CancellationToken) {}

    /// Forgets all trees.
    fn discard_trees(&mut self) {}

    /// Also evaluates the rules on other combinations of the codes that have occurred. That is slow,
    /// but saves later calls. The trees may lose what they knew.
    fn complete_trees(&mut self) {}

    /// If `stop` is cancelled meanwhile, the trees are incomplete, and so are those of every later call.
    fn export_trees(&mut self, stop: &CancellationToken) -> DecisionTrees;
}
