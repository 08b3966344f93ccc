//! Walks in a fixed order, each with a bounded cost. Their findings and their costs depend only on the
//! problem and on the memory limit of the context.

use std::sync::Arc;

use fleetcheck_engine::EngineError;

use crate::{Finding, WalkContext, WalkProblem, WalkStatistics, Walker};

/// The budget of one walk, in evaluated nodes and enumerated elements. After half of it, the walk takes
/// no further step.
const MAX_WALK_WORK: u64 = 1 << 21;
/// This much work costs as much as one step.
const WORK_PER_STEP: u64 = 1 << 10;

pub struct WalkSequence {
    walker: Walker,
    batch_count: u64,
    cost: u64,
}

impl WalkSequence {
    pub fn new(problem: &Arc<WalkProblem>, context: &WalkContext) -> Self {
        let mut walker = Walker::new(problem, context);
        walker.stepper.work_limit = Some(MAX_WALK_WORK / 2);
        Self {
            walker,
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
        walker.stepper.expander.begin_budget(MAX_WALK_WORK);
        let ended_batch = walker.continue_batch()?;
        let work = walker.stepper.expander.count_budget_work();
        let batch = (ended_batch.as_ref().or(walker.batch.as_ref()))
            .expect("a batch has either ended or continues");
        self.cost += 1 + batch.statistics.count_steps() - earlier_step_count + work / WORK_PER_STEP;
        if work >= MAX_WALK_WORK {
            // The last evaluation is invalid, and the archive may hold its result.
            walker.batch = None;
            return Ok(None);
        }
        Ok(ended_batch.and_then(|batch| Some((batch.statistics, batch.finding?))))
    }
}
