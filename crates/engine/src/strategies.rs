//! Turns a strategy into an executor, and proposes better strategies.

use std::path::PathBuf;
use std::sync::Arc;

use fleetcheck_sets::{Observation, Plan, Planner, PlannerOptions};

use crate::search::Search;
use crate::search::placement::Capacity;
use crate::search::planning::{Proposal, select_order};
use crate::space::CompiledProblem;
use crate::space::flat::FlatSpace;
use crate::space::layered::LayeredSpace;
use crate::store::Storage;
use crate::store::checkpoint::SavedShard;
use crate::work::executor::Executor;
use crate::work::member::ShardExecutor;
use crate::{EngineError, Resources, SearchOrder, Space, Strategy};

pub struct Strategies {
    compiled: Arc<CompiledProblem>,
    capacity: Capacity,
    storage: Storage,
    plan_directory: Option<PathBuf>,
    planner: Option<Planner>,
}

impl Strategies {
    pub fn new(compiled: &Arc<CompiledProblem>, resources: &Resources, storage: &Storage) -> Self {
        Self {
            compiled: Arc::clone(compiled),
            capacity: Capacity {
                thread_count: resources.thread_count as u32,
                memory_limit: resources.memory_limit,
            },
            storage: storage.clone(),
            plan_directory: resources.plan_directory.clone(),
            planner: None,
        }
    }

    /// On success, the executor takes over `saved_shards`.
    pub fn create_executor(
        &mut self,
        strategy: &Strategy,
        saved_shards: &mut Vec<SavedShard>,
    ) -> Result<Box<dyn Executor>, EngineError> {
        let (storage, capacity) = (&self.storage.clone(), self.capacity);
        if strategy.plan.is_none() {
            let (space, saved_shards) =
                (FlatSpace::new(&self.compiled), std::mem::take(saved_shards));
            return Ok(Box::new(ShardExecutor::new(
                space,
                strategy,
                storage,
                capacity,
                saved_shards,
            )));
        }
        let (model, plan) = (self.compiled.get_symbolic_model()?)
            .zip(decode_plan(strategy))
            .filter(|(model, plan)| plan.is_valid(model))
            .ok_or_else(|| {
                EngineError::Internal("the agreed plan does not fit the model".into())
            })?;
        tracing::debug!(?plan, "starting a layered search");
        // The cores, their histories and the buffers have the rest.
        let memory_limit = storage.budget.get_available_bytes() / 2;
        let memory_limit =
            (self.compiled.problem.hooks.get_set_memory_limit()).unwrap_or(memory_limit);
        let space = LayeredSpace::new(&self.compiled, &model, &plan, strategy.order, memory_limit);
        let saved_shards = std::mem::take(saved_shards);
        Ok(Box::new(ShardExecutor::new(
            space,
            strategy,
            storage,
            capacity,
            saved_shards,
        )))
    }

    pub fn propose_plan(
        &mut self,
        search: &Search,
        member: u32,
    ) -> Result<Option<Proposal>, EngineError> {
        let Some(model) = self.compiled.get_symbolic_model()? else {
            return Ok(None);
        };
        let (ledger, problem) = (&search.ledger, &self.compiled.problem);
        if let Some(plans) = problem.hooks.get_random_plans() {
            let seed = fastrand::Rng::with_seed(
                plans.seed ^ u64::from(member) << 32 ^ u64::from(ledger.strategy.sequence),
            )
            .u64(..);
            return Ok(Some(encode_proposal(
                seed,
                Some(Plan::create_random(&model, seed)),
            )));
        }
        let planner = self.planner.get_or_insert_with(|| {
            let capacities = search.balancer.capacities.iter();
            let options = PlannerOptions {
                seed: member.into(),
                memory_limit: self.storage.budget.get_available_bytes() / 4,
                cluster_thread_count: capacities.map(|member| member.thread_count as usize).sum(),
                plan_directory: self.plan_directory.clone(),
                is_forced: problem.tuning.space == Some(Space::Sets),
                is_level_order: select_order(&ledger.strategy, problem) == SearchOrder::Levels,
            };
            Planner::new(Arc::clone(&problem.model), Arc::clone(&model), options)
        });
        let plan = ledger.strategy.plan.as_ref();
        let observation = Observation {
            plan: decode_plan(&ledger.strategy),
            // Few orbits of the flat space are smaller than the group.
            state_count: (ledger.total.count)
                .saturating_mul(plan.map_or(model.get_group_order(), |_| 1)),
            seconds: ledger.elapsed_micros as f64 / 1e6,
            is_growing: (ledger.levels.last())
                .is_some_and(|last| last.tally.count > ledger.total.count / 5),
        };
        let thread_count = self.capacity.thread_count as usize;
        let proposal = planner.propose_plan(observation, thread_count, &self.compiled.stop.flag);
        self.compiled.check_abort()?;
        Ok(proposal.map(|proposal| encode_proposal(proposal.score, proposal.plan)))
    }

    /// Makes the plan of `strategy`, whose exploration has ended, a candidate for later runs.
    pub fn remember_plan(&self, strategy: &Strategy) {
        if let (Some(planner), Some(plan)) = (&self.planner, decode_plan(strategy)) {
            planner.remember_plan(&plan);
        }
    }
}

fn decode_plan(strategy: &Strategy) -> Option<Plan> {
    postcard::from_bytes(strategy.plan.as_ref()?).ok()
}

fn encode_proposal(score: u64, plan: Option<Plan>) -> Proposal {
    let plan = plan.map(|plan| postcard::to_stdvec(&plan).expect("a plan is serializable"));
    Proposal { score, plan }
}
