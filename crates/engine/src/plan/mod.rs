//! The split of the state and the rule order.
//!
//! A plan depends on the model and on whether symmetry is used, and on nothing else. Every member
//! derives the same plan, and it stays fixed for the whole run.

mod leaf;
mod order;
mod sample;

use std::sync::Arc;

use fleetcheck_model::Canonicalizer;
use xxhash_rust::xxh3::xxh3_64;

pub use order::RuleOrder;

use crate::{EngineError, Problem};

pub struct Plan {
    /// The leaf mask of each *generation*. A search moves to the next, narrower one if the leaf
    /// dictionary overflows. The last is empty.
    pub leaf_masks: Vec<Vec<u64>>,
    pub order: RuleOrder,
    /// Built for generation 0 and used in all, so that representatives never change.
    pub canonicalizer: Option<Box<dyn Canonicalizer>>,
    /// A hash of the plan. Mixing two plans can lose states without unbalancing the ledger, so
    /// members and checkpoints must agree on it.
    pub fingerprint: u64,
}

impl Plan {
    pub fn derive(problem: &Problem, thread_count: usize) -> Result<Arc<Self>, EngineError> {
        let leaf_masks = leaf::choose_leaf_masks(problem, thread_count);
        let fields = problem.model.get_description().fields.iter();
        let leaf = fields.filter(|field| field.get_code(&leaf_masks[0]) != 0);
        tracing::debug!(leaf = ?Vec::from_iter(leaf.map(|field| &field.name)), "chose the leaf");
        let canonicalizer = problem.symmetry.as_ref();
        let canonicalizer = canonicalizer.map(|group| group.create_canonicalizer(&leaf_masks[0]));
        let order = RuleOrder::new(problem, &leaf_masks[0]);
        let fixed_mask = (problem.symmetry.as_ref()).map(|group| group.get_fixed_mask());
        let encoding = postcard::to_stdvec(&(&leaf_masks, &order, fixed_mask));
        Ok(Arc::new(Self {
            fingerprint: xxh3_64(&encoding.expect("a plan is serializable")),
            order,
            canonicalizer: canonicalizer.transpose()?,
            leaf_masks,
        }))
    }
}
