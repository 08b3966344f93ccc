//! What the engine takes: the problem, its tuning, and the resources of a member.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use fleetcheck_model::{CancellationToken, Model, Oracle, StubbornSets, Symmetry, Throttle};
use fleetcheck_sets::SymbolicModel;
use serde::{Deserialize, Serialize};

use crate::{MemoryLease, TestHooks, ViolationKind};

pub use fleetcheck_model::DeadlockMode;

/// The partial-order reduction of a search.
#[derive(Clone)]
pub enum Reduction {
    None,
    /// In closure order, a set is closed under the steps that keep its core before it is expanded.
    Closure,
    Stubborn(Arc<dyn StubbornSets>),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum SearchOrder {
    /// Any order. It gives the verdict and the counts, but no levels.
    #[default]
    Closure,
    /// Breadth-first.
    Levels,
}

/// How a search stores its states.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Space {
    /// State by state.
    Flat,
    /// As cores with sets.
    Sets,
}

/// A model with its oracle, or the reason why there is none.
pub type SetModelResult = Result<(Arc<dyn Model>, Arc<dyn Oracle>), String>;
type CreateSetModel = dyn Fn(&CancellationToken, &Arc<Throttle>) -> SetModelResult + Send + Sync;

/// Creates the model of a search on sets, which has the same rules and states as that of the flat
/// search, in another encoding.
#[derive(Clone)]
pub struct SetModelFactory {
    /// Takes a cancellation token. Its result depends on the problem alone.
    pub create_model: Arc<CreateSetModel>,
    /// The states that the flat search finds first. With 0, it moves to sets without a trial.
    pub min_state_count: u128,
    /// The creation does not begin with a smaller budget, since it would probably not end.
    pub min_budget: Duration,
    /// A trial needs this much free memory, for what it allocates before it can be cancelled.
    pub min_free_bytes: u64,
}

/// What to search. Identical on every member.
#[derive(Clone)]
pub struct Problem {
    pub model: Arc<dyn Model>,
    /// A [`Summary`](crate::Summary) of a search that ended on sets is in the encoding of this model.
    pub set_model: Option<SetModelFactory>,
    pub reduction: Reduction,
    pub symmetry: Option<Arc<dyn Symmetry>>,
    /// Must be `Levels` if `max_depth` is set.
    pub order: SearchOrder,
    pub deadlock: DeadlockMode,
    /// Must be false if `max_depth` is set.
    pub check_liveness: bool,
    /// Check the states through this level, and expand those below it.
    pub max_depth: Option<u32>,
    /// Spread over every member from level 0, instead of starting on one.
    pub full_width: bool,
    pub tuning: Tuning,
    /// Receives a sample of the expanded states.
    pub oracle: Option<Arc<dyn Oracle>>,
    pub hooks: TestHooks,
}

impl Problem {
    /// Whether a violation of `kind` only means that the model needs a wider layout.
    pub(crate) fn is_overflow(&self, kind: ViolationKind) -> bool {
        let failure = self.model.get_description().overflow_failure;
        failure.map(ViolationKind::StepFailed) == Some(kind)
    }

    /// Whether a violation of `kind` is an overflow of the layout or a limit of the compiled code.
    /// The oracle has neither, so it may build a successor of unbounded size instead.
    pub(crate) fn is_capacity_failure(&self, kind: ViolationKind) -> bool {
        let (ViolationKind::StepFailed(id) | ViolationKind::PropertyFailed(id)) = kind else {
            return false;
        };
        self.is_overflow(kind) || self.model.get_description().failures[id as usize].is_limit
    }

    /// Whether the firings from the level of a violation are not counted. Those that overflow the
    /// layout are unknown, so their count would depend on it.
    pub(crate) fn omits_last_firings(&self) -> bool {
        self.model.get_description().overflow_failure.is_some()
    }

    /// Whether a search on sets is possible, as far as that is known without translating the model.
    pub(crate) fn may_use_sets(&self) -> bool {
        !matches!(self.reduction, Reduction::Stubborn(_))
            && (self.model.get_program().is_some()
                || self.model.has_learner()
                || self.set_model.is_some())
    }

    /// Translates the model for a search on sets, or returns why there can be none.
    pub fn create_symbolic_model(&self, stop: &CancellationToken) -> Result<SymbolicModel, String> {
        if matches!(self.reduction, Reduction::Stubborn(_)) {
            return Err("stubborn sets select the rules of single states".to_owned());
        }
        let scalarsets = self.symmetry.as_ref().map(|group| group.get_layout());
        let model = match self.model.get_program() {
            Some(program) => SymbolicModel::new(program, scalarsets, stop),
            None => SymbolicModel::learn_model(&*self.model, self.model.create_learner()?, stop),
        };
        model.map_err(|obstacle| obstacle.to_string())
    }
}

/// Settings that change cost but never a result. Identical on every member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Tuning {
    /// Forces a state space. By default the search selects one; see `journal/design/planner.md`.
    pub space: Option<Space>,
    /// Whether idle members take expansion work from busy ones. `None` decides per level from
    /// the measured cost of a state.
    pub stealing: Option<bool>,
    /// Send batches uncompressed. That saves a few percent of the processor time on loopback and
    /// multiplies the traffic, so it suits only a network faster than LZ4. See
    /// `journal/design/locality.md`.
    pub uncompressed_batches: bool,
    /// Never size shards, batches or samples by measured speeds. A simulation needs this to be
    /// deterministic. See `journal/design/balancing.md`.
    pub ignore_speeds: bool,
    /// Milliseconds between two saves of the shards: by default 5,000 on one machine, after the first
    /// 10,000, and 500 on a cluster. With 0, every round saves what the earlier ones have committed.
    pub checkpoint_interval_ms: Option<u64>,
    /// The excess of entries on one member or shard from which shards split and move.
    pub rebalance_threshold: Option<u64>,
    /// The entries in a level from which a search spreads over all members. By default it takes
    /// more members as its rounds get longer.
    pub widening_threshold: Option<u64>,
}

/// The resources of one member.
#[derive(Clone, Debug)]
pub struct Resources {
    /// At least 1. With 1, all computation happens on the calling thread.
    pub thread_count: usize,
    /// Bound on the memory of the run, in bytes.
    pub memory_limit: u64,
    /// The run's lease for `memory_limit`. Without one, the process is not measured, and only
    /// the memory that the run charges counts against the limit.
    pub memory_lease: Option<Arc<MemoryLease>>,
    /// Bound on the size of the files in `directory`, in bytes. `None` selects half of the space
    /// that is free when the search begins.
    pub disk_limit: Option<u64>,
    /// Directory for this run's segments and spill files; `None` keeps everything in memory.
    pub directory: Option<PathBuf>,
    /// Directory in which the planner remembers plans across runs.
    pub plan_directory: Option<PathBuf>,
    /// Identifies the run, model, options and build. Segments that carry another
    /// identity are ignored.
    pub identity: [u8; 32],
    /// Members with the same name may fail together, so the copies of a shard go to others.
    pub zone: Option<String>,
}

impl Resources {
    /// Returns resources without any directory.
    pub fn new(thread_count: usize, memory_limit: u64) -> Self {
        Self {
            thread_count,
            memory_limit,
            memory_lease: None,
            disk_limit: None,
            directory: None,
            plan_directory: None,
            identity: [0; 32],
            zone: None,
        }
    }
}
