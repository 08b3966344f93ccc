//! Chooses a plan.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use crate::{Plan, SymbolicModel};

#[derive(Clone, Debug, Default)]
pub struct PlannerOptions {
    /// Members with different seeds try different plans.
    pub seed: u64,
    /// The bytes that trials may use together.
    pub memory_limit: u64,
    /// The threads of all members, among which the cores are divided.
    pub cluster_thread_count: usize,
    /// Where plans are remembered across runs and edits of a model.
    pub plan_directory: Option<PathBuf>,
    pub is_level_order: bool,
}

/// How the running search has done since its plan was adopted.
#[derive(Clone, Debug, Default)]
pub struct Observation {
    /// `None` for the flat search.
    pub plan: Option<Plan>,
    /// Without symmetry reduction.
    pub state_count: u128,
    pub seconds: f64,
}

pub struct Proposal {
    pub plan: Plan,
    /// Greater is better.
    pub score: u64,
}

pub struct Planner {
    model: Arc<SymbolicModel>,
}

impl Planner {
    pub fn new(
        model: Arc<SymbolicModel>,
        _start_states: Vec<Vec<u64>>,
        _options: PlannerOptions,
    ) -> Self {
        Self { model }
    }

    /// Returns a plan if it is worth a restart of the search.
    pub fn propose_plan(
        &mut self,
        current: Observation,
        _thread_count: usize,
        _stop: &Arc<AtomicBool>,
    ) -> Option<Proposal> {
        let fields = Vec::from_iter(0..self.model.fields.len() as u32);
        let layers = Plan::group_fields(&self.model, &fields, 16);
        let plan = Plan {
            core_layer_count: 1.min(layers.len() - 1),
            layers,
        };
        (current.plan.is_none() && current.state_count > 1 << 22)
            .then_some(Proposal { plan, score: 0 })
    }
}
