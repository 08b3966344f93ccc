//! The two representations of the states of a node, behind one trait.

mod column;
mod flat;
mod layered;

use fleetcheck_model::{FailureId, PropertyKind, StepClass};

pub use column::{BitColumn, Column};
pub use flat::FlatNodes;
pub use layered::LayeredNodes;

use crate::evaluator::PredicateEvaluator;
use crate::operation::Steps;
use crate::{Problem, Result};

/// The fixpoints that follow an edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Usage {
    /// Those over all steps.
    General = 1,
    /// Those over cyclic steps.
    Cyclic = 2,
    Both = 3,
}

/// A way to represent sets of states. A *core* is a whole state in which the bits that a set
/// determines are 0. An edge has a *label*, whose meaning belongs to the space.
pub trait NodeSpace: Send + Sync {
    /// The caches and buffers of one thread.
    type Context: Send;
    /// A set of the states with one core. The default is the empty set.
    type Set: Copy + Default + Eq + Send + Sync;
    type Column: Column<Self::Set>;

    /// Whether a core is a whole state. Then no step keeps the core, a visit of a node is cheap,
    /// and the label of an edge tells all about its step.
    const IS_FLAT: bool;

    fn get_problem(&self) -> &Problem;
    fn create_context(&self) -> Self::Context;

    /// Replaces the concrete `state` by the core of its node, and returns its set.
    fn split_state(&self, context: &mut Self::Context, state: &mut [u64]) -> Result<Self::Set>;

    fn unite_sets(
        &self,
        context: &mut Self::Context,
        left: Self::Set,
        right: Self::Set,
    ) -> Result<Self::Set>;
    fn subtract_sets(
        &self,
        context: &mut Self::Context,
        left: Self::Set,
        right: Self::Set,
    ) -> Result<Self::Set>;
    fn intersect_sets(
        &self,
        context: &mut Self::Context,
        left: Self::Set,
        right: Self::Set,
    ) -> Result<Self::Set>;
    fn count_states(&self, context: &mut Self::Context, set: Self::Set) -> Result<u128>;
    /// See [`fleetcheck_sets::SetContext::select_sorted_states`].
    fn select_sorted_states(
        &self,
        _: &mut Self::Context,
        _core: &[u64],
        set: Self::Set,
    ) -> Result<Self::Set> {
        Ok(set)
    }

    /// Merges the least state of the non-empty `set` into `least`: with `is_symmetric`, a representative.
    fn find_least_state(
        &self,
        context: &mut Self::Context,
        core: &[u64],
        set: Self::Set,
        is_symmetric: bool,
        least: &mut crate::LeastState,
    ) -> Result;

    /// Calls `emit` with the index of the source in `cores` and `sets`, the target core, the label
    /// and the usage of each step that changes a core, in any order.
    fn list_edges(
        &self,
        context: &mut Self::Context,
        cores: &[u64],
        sets: &[Self::Set],
        emit: impl FnMut(usize, &[u64], u32, Usage),
    ) -> Result;
    /// Calls `emit` with the successors of the states of `cores` and `sets`.
    fn expand_states(
        &self,
        context: &mut Self::Context,
        cores: &[u64],
        sets: &[Self::Set],
        steps: &Steps,
        emit: impl FnMut(&[u64], Self::Set),
    ) -> Result;
    /// Returns the states of `set` that have `successor`, which is the state of a node.
    fn select_predecessors(
        &self,
        context: &mut Self::Context,
        core: &[u64],
        set: Self::Set,
        steps: &Steps,
        successor: &[u64],
    ) -> Result<Self::Set>;

    fn select_property(
        &self,
        context: &mut Self::Context,
        core: &[u64],
        set: Self::Set,
        property: (PropertyKind, usize),
    ) -> Result<Self::Set>;
    /// Returns the states of `set` that enable a rule of a fairness constraint. `labels` are those of the
    /// node's edges.
    fn select_enabled(
        &self,
        context: &mut Self::Context,
        core: &[u64],
        set: Self::Set,
        fairness: usize,
        labels: impl Iterator<Item = u32>,
    ) -> Result<Self::Set>;
    /// Returns the states of `sources` that the edge with `label` takes into `targets`.
    fn select_sources(
        &self,
        context: &mut Self::Context,
        label: u32,
        steps: &Steps,
        sources: Self::Set,
        targets: Self::Set,
    ) -> Result<Self::Set>;
    /// Returns the states of `source` that a step of all given classes takes into `target`.
    /// Each is a core and a set. `label` is that of an edge between them, or `None` for one core.
    fn select_class_sources(
        &self,
        context: &mut Self::Context,
        label: Option<u32>,
        filter: (&Steps, &[StepClass]),
        source: (&[u64], Self::Set),
        target: (&[u64], Self::Set),
    ) -> Result<Self::Set>;
    /// Returns the states of `open` that reach no other state of `region` by steps that keep `core`.
    fn close_backward(
        &self,
        context: &mut Self::Context,
        core: &[u64],
        steps: &Steps,
        region: Self::Set,
        open: Self::Set,
    ) -> Result<Self::Set>;

    /// Returns a form of `sets` that any member can decode.
    fn encode_sets(&self, context: &mut Self::Context, sets: &[Self::Set]) -> Result<Vec<u8>>;
    /// Malformed bytes are an error.
    fn decode_sets(&self, context: &mut Self::Context, bytes: &[u8]) -> Result<Vec<Self::Set>>;

    /// Returns `whole` without its `subset`. The space may remember the inverse.
    #[inline]
    fn remove_subset(
        &self,
        context: &mut Self::Context,
        whole: Self::Set,
        subset: Self::Set,
    ) -> Result<Self::Set> {
        self.subtract_sets(context, whole, subset)
    }

    /// Tells by label whether its steps are among `steps` and belong to all `classes`. Only the flat space can.
    fn test_labels(&self, _steps: &Steps, _classes: &[StepClass]) -> Vec<bool> {
        Vec::new()
    }

    /// Returns the evaluator of single states, which only the flat space has.
    fn get_evaluator(_context: &mut Self::Context) -> Option<&mut PredicateEvaluator> {
        None
    }

    /// Returns the least failure of a step predicate that `context` has met.
    fn get_failure(&self, _context: &Self::Context) -> Option<FailureId> {
        None
    }

    /// Returns the highest layer that each fairness constraint reads.
    fn list_fairness_depths(&self) -> Vec<usize> {
        Vec::new()
    }

    /// Returns the work of `context` since it was created, or since the last garbage collection.
    fn get_work(&self, _context: &Self::Context) -> u64 {
        0
    }
}
