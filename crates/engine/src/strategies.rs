//! Turns a strategy into an executor, and proposes better strategies.

use std::path::PathBuf;
use std::sync::Arc;

use fleetcheck_sets::{Plan, PlanRequest, Planner, PlannerOptions};

use crate::search::Search;
use crate::search::placement::Capacity;
use crate::search::planning::{Proposal, decode_plan};
use crate::space::CompiledProblem;
use crate::space::flat::FlatSpace;
use crate::space::layered::LayeredSpace;
use crate::store::Storage;
use crate::store::checkpoint::SavedShard;
use crate::work::executor::Executor;
use crate::work::member::ShardExecutor;
use crate::{EngineError, Resources, Strategy};

const KEY_HEADROOM: usize = 2;
/// A deeper search has a long counter, for which the analysis of cycles takes up to a second.
const MAX_KEYED_DEPTH: u32 = 400;
/// Each thread of the planner has uncharged memory, so it needs this much of the free memory.
const FREE_BYTES_PER_PLANNER_THREAD: u64 = 64 << 20;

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
        // The cores, their histories and the buffers have the rest. A key has few cores.
        let share = if plan.has_key() { 4 } else { 3 };
        let memory_limit = storage.budget.get_available_bytes() / 6 * share;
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
            let plan = encode_plan(&Plan::create_random(&model, seed));
            return Ok(Some(Proposal {
                score: seed,
                plan,
                ..Proposal::default()
            }));
        }
        let planner = self.planner.get_or_insert_with(|| {
            let options = PlannerOptions {
                seed: member.into(),
                plan_directory: self.plan_directory.clone(),
            };
            Planner::new(Arc::clone(&problem.model), Arc::clone(&model), options)
        });
        let capacities = search.balancer.capacities.iter();
        let thread_counts = capacities.map(|member| member.thread_count as usize);
        let (task, total_thread_count) =
            (search.planning.task, thread_counts.clone().sum::<usize>());
        // A run may get more members after it has planned. Smaller cores leave less garbage.
        let headroom =
            match search.balancer.capacities.len() > 1 || search.planning.shortage_count > 0 {
                true => KEY_HEADROOM,
                false => 1,
            };
        let free_bytes = self.storage.budget.get_free_bytes();
        let max_thread_count = (free_bytes / FREE_BYTES_PER_PLANNER_THREAD).max(1);
        let is_deep = ledger.get_level_count() >= MAX_KEYED_DEPTH;
        let request = PlanRequest {
            incumbent: decode_plan(&ledger.strategy),
            seconds: task.seconds,
            shared_seed: ledger.elapsed_micros ^ search.planning.planning_seconds.to_bits(),
            min_probe_rate: task.min_probe_rate,
            min_trial_rate: task.min_trial_rate,
            // Trials are not charged, so they must fit beside the shards.
            memory_limit: (free_bytes / 4).max(self.storage.budget.get_available_bytes() / 16),
            thread_count: u64::from(self.capacity.thread_count).min(max_thread_count) as usize,
            is_deep,
            key_thread_count: (!is_deep).then_some(total_thread_count * headroom),
            prefix_thread_count: match problem.full_width || search.planning.shortage_count > 0 {
                true => total_thread_count,
                false => thread_counts.max().unwrap_or(1),
            },
        };
        let proposal = planner.propose_plan(&request, &self.compiled.stop.flag);
        self.compiled.check_abort()?;
        Ok(proposal.map(|proposal| Proposal {
            has_key: proposal.plan.has_key(),
            score: (1024.0 * proposal.work_ratio) as u64,
            probe_rate: proposal.probe_rate as u128,
            trial_rate: proposal.trial_rate as u128,
            total_state_count: proposal.total_state_count,
            plan: encode_plan(&proposal.plan),
        }))
    }

    /// Makes the plan of `strategy`, whose exploration has ended, a candidate for later runs.
    pub fn remember_plan(&self, strategy: &Strategy) {
        if let (Some(planner), Some(plan)) = (&self.planner, decode_plan(strategy)) {
            planner.remember_plan(&plan);
        }
    }
}

fn encode_plan(plan: &Plan) -> Vec<u8> {
    postcard::to_stdvec(plan).expect("a plan is serializable")
}
