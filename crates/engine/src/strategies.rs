//! Turns a strategy into an executor.

use std::sync::Arc;

use fleetcheck_model::memory_shares;

use crate::search::placement::Capacity;
use crate::search::planning::decode_plan;
use crate::space::CompiledProblem;
use crate::space::flat::FlatSpace;
use crate::space::layered::LayeredSpace;
use crate::store::Storage;
use crate::work::executor::Executor;
use crate::work::member::ShardExecutor;
use crate::{EngineError, Resources, Strategy};

/// A thread on sets has uncharged memory: its caches, its pages in the allocator, and the copies of the
/// sets that it spills. Where that matters, collecting garbage takes most of the time, on one thread.
const MIN_SET_THREAD_BYTES: u64 = 40 << 20;

pub struct Strategies {
    compiled: Arc<CompiledProblem>,
    capacity: Capacity,
    set_thread_count: u64,
    storage: Storage,
    plan_directory: Option<std::path::PathBuf>,
}

impl Strategies {
    pub fn new(compiled: &Arc<CompiledProblem>, resources: &Resources, storage: &Storage) -> Self {
        Self {
            compiled: Arc::clone(compiled),
            capacity: Capacity {
                thread_count: resources.thread_count as u32,
                memory_limit: resources.memory_limit,
            },
            set_thread_count: match resources.memory_lease {
                Some(_) => (resources.memory_limit / MIN_SET_THREAD_BYTES)
                    .clamp(1, resources.thread_count as u64),
                None => resources.thread_count as u64,
            },
            storage: storage.clone(),
            plan_directory: resources.plan_directory.clone(),
        }
    }

    pub fn create_executor(
        &mut self,
        strategy: &Strategy,
    ) -> Result<Box<dyn Executor>, EngineError> {
        let (storage, capacity) = (&self.storage.clone(), self.capacity);
        storage.budget.set_thread_count(match strategy.plan {
            None => capacity.thread_count.into(),
            Some(_) => self.set_thread_count,
        });
        if strategy.plan.is_none() {
            let space = FlatSpace::new(&self.compiled);
            return Ok(Box::new(ShardExecutor::new(space, storage, capacity)));
        }
        let compiled = self.compiled.select_problem(strategy)?;
        let (model, plan) = (compiled.get_symbolic_model()?)
            .zip(decode_plan(strategy))
            .filter(|(model, plan)| plan.is_valid(model))
            .ok_or_else(|| {
                EngineError::Internal("the agreed plan does not fit the model".into())
            })?;
        if let Some(directory) = &self.plan_directory {
            fleetcheck_sets::learn_remembered_states(directory, &model, &compiled.stop);
        }
        tracing::debug!(?plan, "starting a layered search");
        let share = match plan.has_key() {
            true => memory_shares::SETS_WITH_KEY,
            false => memory_shares::SETS,
        };
        let memory_limit = share.compute_bytes(storage.budget.get_available_bytes());
        let memory_limit =
            (self.compiled.problem.hooks.get_set_memory_limit()).unwrap_or(memory_limit);
        let space = LayeredSpace::new(
            &compiled,
            &model,
            &plan,
            strategy.order,
            (&storage.budget.lease, memory_limit),
            self.set_thread_count as usize,
        );
        Ok(Box::new(ShardExecutor::new(space, storage, capacity)))
    }
}
