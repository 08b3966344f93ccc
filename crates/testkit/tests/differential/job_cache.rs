//! Shares native code between the runs on one model.
//!
//! Compiling a generated model takes several times as long as searching it, so the options that
//! only the engine reads are applied to the `Problem` of a shared job.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use fleetcheck_engine::{DeadlockMode, Problem, Reduction};
use fleetcheck_job::{Job, JobError, PartialOrderReduction, RunOptions, RunResult};
use fleetcheck_model::{
    CompileError, Description, FailureId, Filters, Model, Outcome, Part, PropertyKind,
};
use fleetcheck_murphi::TypedModel;

use fleetcheck_testkit::product::{create_plain_options, prepare_job, search_problem};

pub struct JobCache<'m> {
    model: &'m TypedModel,
    /// By whether symmetry is on and whether liveness is checked.
    jobs: HashMap<(bool, bool), (Job, Arc<CachingModel>)>,
}

impl<'m> JobCache<'m> {
    pub fn new(model: &'m TypedModel) -> Self {
        Self {
            model,
            jobs: HashMap::new(),
        }
    }

    /// Like `run_product`, but the result states the shared job's options instead of `options`.
    pub fn run_product(&mut self, options: &RunOptions) -> Result<RunResult, JobError> {
        let symmetry = options.symmetry == Some(true);
        let check_liveness = !self.model.liveness.is_empty()
            && !options.skip_liveness
            && options.max_depth.is_none();
        let (job, model) = self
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
                let job = prepare_job(&self.model.source, &shared_options).unwrap();
                let model = CachingModel {
                    model: job.get_problem().model,
                    filters: Mutex::default(),
                };
                (job, Arc::new(model))
            });
        let shared = job.get_problem();
        let problem = Problem {
            model: model.clone(),
            reduction: match options.por {
                PartialOrderReduction::None => Reduction::None,
                PartialOrderReduction::EdgeLean => Reduction::EdgeLean,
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

/// Compiles the filters of each leaf mask once.
struct CachingModel {
    model: Arc<dyn Model>,
    filters: Mutex<HashMap<Vec<u64>, SharedFilters>>,
}

#[derive(Clone)]
struct SharedFilters(Arc<dyn Filters>);

impl Model for CachingModel {
    fn get_description(&self) -> &Description {
        self.model.get_description()
    }

    fn run_start_state(&self, index: usize, state: &mut [u64], covers: &mut [u8]) -> Outcome {
        self.model.run_start_state(index, state, covers)
    }

    fn fire_rule(
        &self,
        rule: usize,
        state: &[u64],
        successor: &mut [u64],
        covers: &mut [u8],
    ) -> Outcome {
        self.model.fire_rule(rule, state, successor, covers)
    }

    fn create_expander(self: Arc<Self>) -> Box<dyn fleetcheck_model::Expander> {
        self.model.clone().create_expander()
    }

    fn evaluate_property(
        &self,
        kind: PropertyKind,
        index: usize,
        state: &[u64],
    ) -> Result<bool, FailureId> {
        self.model.evaluate_property(kind, index, state)
    }

    fn create_filters(&self, leaf_mask: &[u64]) -> Result<Box<dyn Filters>, CompileError> {
        let mut filters = self.filters.lock().unwrap();
        let compile = || SharedFilters(self.model.create_filters(leaf_mask).unwrap().into());
        Ok(Box::new(
            filters
                .entry(leaf_mask.to_vec())
                .or_insert_with(compile)
                .clone(),
        ))
    }
}

impl Filters for SharedFilters {
    fn filter_rules(&self, part: Part, state: &[u64], possible: &mut [u64], failing: &mut [u64]) {
        self.0.filter_rules(part, state, possible, failing);
    }

    fn check_state(&self, part: Part, state: &[u64], covers: &mut [u8]) -> Result<bool, FailureId> {
        self.0.check_state(part, state, covers)
    }

    fn get_mixed_read_mask(&self) -> &[u64] {
        self.0.get_mixed_read_mask()
    }
}
