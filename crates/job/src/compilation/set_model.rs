//! The separate model for a search on sets, which is lowered only when the engine asks for it.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use fleetcheck_engine::SetModelFactory;
use fleetcheck_frontend::SetLayout;
use fleetcheck_model::{CancellationToken, Throttle};

use crate::compilation::compile::{Compiled, compile_model};
use crate::{Job, JobError};

/// The states that a flat search finds before it tries sets, by [`SetLayout`].
const MIN_SAMPLED_STATE_COUNT: u128 = 20_000;
const MIN_UNSAMPLED_STATE_COUNT: u128 = 100_000;
/// The latter layout needs a long overflow search, and its rules many versions.
const MIN_UNSAMPLED_BUDGET_MILLIS: u64 = 650;
/// The prediction of unsampled values cannot be interrupted.
const MIN_UNSAMPLED_FREE_BYTES: u64 = 32 << 20;
/// The preparation of a symmetric model can allocate most of this before it notices a cancellation.
const MIN_SYMMETRIC_FREE_BYTES: u64 = 128 << 20;
/// If sets overflow with at least this many states, the next search moves to them at once. Otherwise
/// it first finds this multiple of their states.
const LARGE_STATE_COUNT: u128 = 1 << 20;
const RETRY_FACTOR: u128 = 4;

/// The model with the cancellation token of its lowering, which makes it unusable once it is set.
#[derive(Default)]
pub(crate) struct SetModelCache(Mutex<Option<(Arc<Compiled>, CancellationToken)>>);

impl SetModelCache {
    fn lock_entry(&self) -> MutexGuard<'_, Option<(Arc<Compiled>, CancellationToken)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Job {
    pub(crate) fn create_set_model_factory(&self) -> Option<SetModelFactory> {
        let adjustments = &self.spec.adjustments;
        let is_usable = self.compiled.set_layout != SetLayout::None
            && self.spec.get_forced_space().is_none()
            && self.violating_prefix.is_none();
        let job = is_usable.then(|| self.clone())?;
        Some(SetModelFactory {
            create_model: Arc::new(move |stop, throttle| {
                let job = job.create_set_job(stop, Some(throttle));
                let job = job.map_err(|error| error.to_string())?;
                Ok((job.compiled.model.clone(), job.create_oracle()))
            }),
            min_budget: match self.compiled.set_layout {
                SetLayout::Sampled => Duration::ZERO,
                _ => Duration::from_millis(MIN_UNSAMPLED_BUDGET_MILLIS),
            },
            min_free_bytes: match self.compiled.set_layout {
                _ if self.compiled.encoding.is_symmetric() => MIN_SYMMETRIC_FREE_BYTES,
                SetLayout::Sampled => 0,
                _ => MIN_UNSAMPLED_FREE_BYTES,
            },
            min_state_count: match (adjustments.set_state_count, self.compiled.set_layout) {
                (Some(LARGE_STATE_COUNT..), _) => 0,
                (Some(count), _) => RETRY_FACTOR * count.max(MIN_UNSAMPLED_STATE_COUNT),
                (None, SetLayout::Sampled) => MIN_SAMPLED_STATE_COUNT,
                (None, _) => MIN_UNSAMPLED_STATE_COUNT,
            },
        })
    }

    /// Returns this job in the layout for sets.
    pub(crate) fn create_set_job(
        &self,
        stop: &CancellationToken,
        throttle: Option<&Arc<Throttle>>,
    ) -> Result<Self, JobError> {
        let entry = self.set_model.lock_entry().clone();
        let compiled = match entry.filter(|(_, stop)| !stop.is_cancelled()) {
            Some((compiled, _)) => compiled,
            None => {
                let unlimited = Arc::<Throttle>::default();
                unlimited.set_budget(Duration::MAX);
                let (source, throttle) = (self.model.get_source(), throttle.or(Some(&unlimited)));
                let compiled = compile_model(source, &self.settings, &self.spec, throttle, stop)?;
                let compiled = Arc::new(compiled);
                *self.set_model.lock_entry() = Some((compiled.clone(), stop.clone()));
                compiled
            }
        };
        Ok(Self {
            compiled,
            ..self.clone()
        })
    }
}
