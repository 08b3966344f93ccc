//! The split of the state and the rule order.
//!
//! A plan depends on the model and on whether symmetry is used, and on nothing else. Every member
//! derives the same plan, and it stays fixed for the whole run.

mod leaf;
mod order;
mod sample;

use std::sync::Arc;

use fleetcheck_model::Canonicalizer;

pub use order::RuleOrder;

use crate::{EngineError, Problem};

pub struct Plan {
    /// The leaf mask of each *generation*. A search moves to the next, narrower one if the leaf
    /// dictionary overflows. The last is empty.
    pub leaf_masks: Vec<Vec<u64>>,
    pub order: RuleOrder,
    /// Built for generation 0 and used in all, so that representatives never change.
    pub canonicalizer: Option<Box<dyn Canonicalizer>>,
}

impl Plan {
    pub fn derive(problem: &Problem, thread_count: usize) -> Result<Arc<Self>, EngineError> {
        let leaf_masks = leaf::choose_leaf_masks(problem, thread_count);
        let fields = problem.model.get_description().fields.iter();
        let leaf = fields.filter(|field| leaf_masks[0][field.word] & field.get_mask() != 0);
        tracing::debug!(leaf = ?Vec::from_iter(leaf.map(|field| &field.name)), "chose the leaf");
        let canonicalizer = problem.symmetry.as_ref();
        let canonicalizer = canonicalizer.map(|group| group.create_canonicalizer(&leaf_masks[0]));
        Ok(Arc::new(Self {
            order: RuleOrder::new(problem, &leaf_masks[0]),
            canonicalizer: canonicalizer.transpose()?,
            leaf_masks,
        }))
    }
}
