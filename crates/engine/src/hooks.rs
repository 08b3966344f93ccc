//! Switches for tests. Without the feature `planted-faults`, none can be set.

use fleetcheck_liveness::PlantedFault;
use fleetcheck_sets::Plan;

/// A behaviour that only a test asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hook {
    /// Maps most entries into one narrow hash range.
    SkewedHash,
    /// Gives each member few shards, so that a test with many saves creates few files.
    FewShards,
    /// Plants a fault: the backup of a member's ranks has half their values.
    HalveBackupRanks,
    /// Plants a fault: a sole owner ranks the origins of a level in descending order.
    ReverseRanks,
    /// Cuts levels into a few pieces, differently in each epoch, and loads a shard one block at a time.
    RandomPieces,
    /// Plants a fault: a level that was closed before its traffic was checked survives its epoch.
    SkipRollback,
    /// Plants a fault: the batches of an aborted round reach the next epoch.
    KeepStaleBatches,
    /// Plants a fault: the insertions of an aborted round count as received in the next epoch.
    KeepCounters,
    /// Plants a fault: a replayed piece adds its states to the ledger.
    CountReplays,
    /// Plants a fault: shards commit a piece before its traffic has been checked.
    CommitEarly,
    /// Plants a fault: a recovery goes on at the ledger's position, whatever the shards lack.
    SkipReplay,
    /// Plants a fault: an epoch discards the open levels.
    DiscardOpenLevels,
    /// Plants a fault: no delta has what an aborted round has inserted.
    ForgetAbortedInserts,
    /// Plants a fault: the blocks of a delta lack some of its entries.
    OmitEncodedEntry,
    /// Plants a fault: a chain advances to a position without the deltas of that position.
    OmitSavedDeltas,
    /// Plants a fault: a merge of several sections does not read the smallest.
    SkipMergedSection,
    /// Plants a fault: the sort of a cold shard's successors does not read the first of them.
    SkipBufferedChunk,
    /// Plants a fault: a restored shard does not compare its candidates with its closed levels.
    IgnoreRestoredLevels,
    /// Plants a fault: the visited set of a restored shard lacks the last block of its closed levels.
    SkipLoadedBlock,
    /// Plants a fault: it lacks the states that were loaded while the member waited for others.
    ForgetLoadedStates,
    /// Plants a fault: a member that reuses a part of its audit skips the shards that it has got since.
    SkipRestoredAudits,
    /// Makes `run_round` leave its chunks in the queue, so that a single-threaded simulator can
    /// interleave thieves with `Engine::take_deferred_chunk`.
    DeferChunks,
    /// Writes each run when it is appended, and synchronizes no file, so that no thread changes the disk.
    WriteSynchronously,
    /// Collects garbage every few tasks.
    CollectGarbage,
    /// Gives the flat space new, random dictionaries before each level.
    RandomCodecs,
    /// Clears the dictionaries of the flat space before and within the pieces of every third level.
    ClearDictionaries,
    /// Samples the flat space whenever it has doubled, and moves it to each new key.
    ChangeKeys,
    /// Makes most levels of a random plan overrun.
    InterruptLevels,
    /// Plants a fault: a garbage collection ignores the visited sets and the histories.
    ForgetRoots,
    /// Plants a fault: strong fairness is treated as weak.
    WeakenFairness,
    /// Plants a fault: a cycle of orbits is taken for a cycle of states.
    FollowOrbits,
    /// Compares a state of every batch with the oracle, whatever that costs.
    SampleEveryBatch,
}

/// Replaces the planner by random plans, which do not depend on the clock. The default is no plan.
#[derive(Clone, Copy, Debug, Default)]
pub struct RandomPlans {
    pub seed: u64,
    /// The levels that a strategy closes before the next plan replaces it.
    pub level_count: u32,
    pub plan_count: u32,
}

#[derive(Clone, Debug, Default)]
pub struct TestHooks {
    #[cfg(feature = "planted-faults")]
    pub enabled: Vec<Hook>,
    #[cfg(feature = "planted-faults")]
    pub random_plans: Option<RandomPlans>,
    /// Replaces each of the random plans.
    #[cfg(feature = "planted-faults")]
    pub fixed_plan: Option<Plan>,
    /// The bytes that sets may use, whatever the memory limit is.
    #[cfg(feature = "planted-faults")]
    pub set_memory_limit: Option<u64>,
    /// The bytes that shards and inboxes may use, whatever the memory limit is.
    #[cfg(feature = "planted-faults")]
    pub spill_threshold: Option<u64>,
}

#[cfg(feature = "planted-faults")]
impl TestHooks {
    pub(crate) fn contains(&self, hook: Hook) -> bool {
        self.enabled.contains(&hook)
    }

    pub(crate) fn get_random_plans(&self) -> Option<RandomPlans> {
        self.random_plans
    }

    pub(crate) fn get_fixed_plan(&self) -> Option<Plan> {
        self.fixed_plan.clone()
    }

    pub(crate) fn get_set_memory_limit(&self) -> Option<u64> {
        self.set_memory_limit
    }

    pub(crate) fn get_spill_threshold(&self) -> Option<u64> {
        self.spill_threshold
    }

    pub(crate) fn get_liveness_fault(&self) -> Option<PlantedFault> {
        let faults = [
            (Hook::WeakenFairness, PlantedFault::WeakenFairness),
            (Hook::FollowOrbits, PlantedFault::FollowOrbits),
        ];
        (faults.into_iter()).find_map(|(hook, fault)| self.contains(hook).then_some(fault))
    }
}

#[cfg(not(feature = "planted-faults"))]
impl TestHooks {
    pub(crate) fn contains(&self, _hook: Hook) -> bool {
        false
    }

    pub(crate) fn get_random_plans(&self) -> Option<RandomPlans> {
        None
    }

    pub(crate) fn get_fixed_plan(&self) -> Option<Plan> {
        None
    }

    pub(crate) fn get_set_memory_limit(&self) -> Option<u64> {
        None
    }

    pub(crate) fn get_spill_threshold(&self) -> Option<u64> {
        None
    }

    pub(crate) fn get_liveness_fault(&self) -> Option<PlantedFault> {
        None
    }
}

#[cfg(feature = "planted-faults")]
pub use crate::breakpoint::{extend_time_slice, is_timer_held};

/// Returns whether a test keeps the timer `_name` from expiring.
#[cfg(not(feature = "planted-faults"))]
pub fn is_timer_held(_name: &str) -> bool {
    false
}

/// Returns whether a test keeps the time slice of `_participant` from ending.
#[cfg(not(feature = "planted-faults"))]
pub fn extend_time_slice(_participant: &dyn crate::Participant) -> bool {
    false
}
