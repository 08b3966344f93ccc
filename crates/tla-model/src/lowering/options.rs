//! The options of a lowering, and the samples that the lowerings of one run share.

use std::sync::{Arc, Mutex, PoisonError};

use fleetcheck_model::{CancellationToken, Throttle};

use super::layout_samples::LayoutSamples;
use crate::system::SystemOptions;

/// Passes the samples of a flat layout to the lowering for sets, which would draw the same ones.
/// All lowerings that share it must have the same specification.
#[derive(Default)]
pub struct SampleCache(Mutex<Option<(SystemOptions, LayoutSamples)>>);

impl SampleCache {
    pub(crate) fn replace_entry(
        &self,
        entry: Option<(SystemOptions, LayoutSamples)>,
    ) -> Option<(SystemOptions, LayoutSamples)> {
        std::mem::replace(
            &mut self.0.lock().unwrap_or_else(PoisonError::into_inner),
            entry,
        )
    }
}

#[derive(Clone, Default)]
pub struct LoweringOptions {
    pub checks_liveness: bool,
    pub uses_symmetry: bool,
    /// The model has all states of an orbit, and rules instead of predicates on steps.
    pub is_for_sets: bool,
    /// The last result of [`super::LoweredSpecification::widen_layout`] in this run, or nothing.
    pub layout_hint: String,
    /// No state at this depth is expanded, so the layout need not suit deeper ones.
    pub max_depth: Option<u32>,
    /// A deadlock does not end the search, whatever the configuration says, so the layout must suit the states beyond it.
    pub ignores_deadlocks: bool,
    /// Replaces the adaptive budget for sampling, in evaluated expressions. Tests use it to make
    /// layouts overflow.
    #[cfg(feature = "planted-faults")]
    pub sampling_steps: Option<u64>,
    /// Replaces the number of misses after which a decision tree changes how it is recorded. Tests
    /// use it to reach every mode.
    #[cfg(feature = "planted-faults")]
    pub miss_window: Option<u64>,
    /// The threads together follow the decision trees for at most this many rows before they fill transition
    /// tables, which a shorter search does not repay.
    pub warmup_row_count: u64,
    /// No search on sets follows, so the layout need not be closed.
    pub skips_overflow_search: bool,
    pub sample_cache: Arc<SampleCache>,
    /// Paces the overflow search.
    pub throttle: Option<Arc<Throttle>>,
    pub stop: CancellationToken,
}

impl LoweringOptions {
    pub(crate) fn get_sampling_steps(&self) -> Option<u64> {
        cfg_select! {
            feature = "planted-faults" => self.sampling_steps,
            _ => None,
        }
    }

    pub(crate) fn get_miss_window(&self) -> Option<u64> {
        cfg_select! {
            feature = "planted-faults" => self.miss_window,
            _ => None,
        }
    }
}
