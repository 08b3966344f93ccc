//! Walks in a fixed order, each with a bounded cost. Their findings and their costs depend only on the
//! problem and on the memory limit of the context.

use std::sync::Arc;

use fleetcheck_engine::EngineError;
use fleetcheck_model::Expander;

use crate::{Finding, WalkContext, WalkProblem, WalkStatistics, Walker};

/// The budget of one step, in evaluated nodes and enumerated elements. It bounds the memory of an evaluation.
const MAX_STEP_WORK: u64 = 1 << 18;
/// After this much work, a walk takes no further step.
const MAX_WALK_WORK: u64 = 1 << 20;
/// This much work costs as much as one step.
const WORK_PER_STEP: u64 = 1 << 10;

/// The work of the current walk.
#[derive(Default)]
pub(crate) struct WalkBudget {
    work: u64,
    /// A step has exceeded [`MAX_STEP_WORK`], so its result is invalid.
    is_exceeded: bool,
}

impl WalkBudget {
    /// Adds the work since the last call, and returns whether the walk may take another step.
    pub fn charge_step(&mut self, expander: &mut dyn Expander) -> bool {
        let work = expander.count_budget_work();
        self.work += work;
        self.is_exceeded |= work >= MAX_STEP_WORK;
        expander.begin_budget(MAX_STEP_WORK);
        !self.is_exceeded && self.work < MAX_WALK_WORK
    }
}

pub struct WalkSequence {
    walker: Walker,
    batch_count: u64,
    cost: u64,
}

impl WalkSequence {
    pub fn new(problem: &Arc<WalkProblem>, context: &WalkContext) -> Self {
        Self {
            walker: Walker::new(problem, context),
            batch_count: 0,
            cost: 0,
        }
    }

    /// Returns the cost of all walks so far, in steps. Every walk raises it.
    pub fn get_cost(&self) -> u64 {
        self.cost
    }

    /// Runs the next walk. Returns its finding, with the walks of its batch.
    pub fn run_walk(&mut self) -> Result<Option<(WalkStatistics, Finding)>, EngineError> {
        let walker = &mut self.walker;
        if walker.batch.is_none() {
            walker.begin_batch(self.batch_count);
            self.batch_count += 1;
        }
        let earlier_step_count =
            (walker.batch.as_ref()).map_or(0, |it| it.statistics.count_steps());
        walker.stepper.budget = Some(WalkBudget::default());
        walker.stepper.begin_step();
        let ended_batch = walker.continue_batch()?;
        walker.stepper.begin_step();
        let WalkBudget { work, is_exceeded } = walker.stepper.budget.take().unwrap_or_default();
        let batch = (ended_batch.as_ref().or(walker.batch.as_ref()))
            .expect("a batch has either ended or continues");
        self.cost += 1 + batch.statistics.count_steps() - earlier_step_count + work / WORK_PER_STEP;
        if is_exceeded {
            // The last evaluation is invalid, and the archive may hold its result.
            walker.batch = None;
            return Ok(None);
        }
        Ok(ended_batch.and_then(|batch| Some((batch.statistics, batch.finding?))))
    }
}
