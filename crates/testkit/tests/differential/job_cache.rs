//! Shares native code between the runs on one model.
//!
//! Compiling a generated model takes several times as long as searching it, so the options that
//! only the engine reads are applied to the `Problem` of a shared job.

use std::collections::HashMap;

use fleetcheck_engine::{DeadlockMode, Problem, Reduction, TestHooks};
use fleetcheck_job::{Job, JobError, PartialOrderReduction, RunOptions, RunResult};
use fleetcheck_murphi::TypedModel;

use fleetcheck_testkit::product::{create_plain_options, prepare_job, search_problem};

pub struct JobCache<'m> {
    model: &'m TypedModel,
    /// By whether symmetry is on and whether liveness is checked.
    jobs: HashMap<(bool, bool), Job>,
}

impl<'m> JobCache<'m> {
    pub fn new(model: &'m TypedModel) -> Self {
        Self {
            model,
            jobs: HashMap::new(),
        }
    }

    /// Like `run_product`, but the result states the shared job's options instead of `options`.
    pub fn run_product(
        &mut self,
        options: &RunOptions,
        hooks: TestHooks,
    ) -> Result<RunResult, JobError> {
        let symmetry = options.symmetry == Some(true);
        let check_liveness = !self.model.liveness.is_empty()
            && !options.skip_liveness
            && options.max_depth.is_none();
        let job = self
            .jobs
            .entry((symmetry, check_liveness))
            .or_insert_with(|| {
                let shared_options = RunOptions {
                    por: if symmetry {
                        PartialOrderReduction::None
                    } else {
                        PartialOrderReduction::Stubborn
                    },
                    symmetry: Some(symmetry),
                    // A stuck state also replays as a stuttering deadlock.
                    deadlock: Some(DeadlockMode::Stuttering),
                    skip_liveness: !check_liveness,
                    ..create_plain_options()
                };
                prepare_job(&self.model.source, &shared_options).unwrap()
            });
        let shared = job.get_problem();
        let problem = Problem {
            order: options.select_order(),
            hooks,
            reduction: match options.por {
                PartialOrderReduction::None => Reduction::None,
                PartialOrderReduction::Closure | PartialOrderReduction::EdgeLean => {
                    Reduction::Closure
                }
                PartialOrderReduction::Stubborn => shared.reduction,
            },
            deadlock: options.deadlock.unwrap(),
            max_depth: options.max_depth,
            tuning: options.tuning.clone(),
            ..shared
        };
        job.finish(search_problem(problem, options.thread_count.unwrap()))
    }
}
