//! What makes the state space of a run grow.

use fleetcheck_frontend::{Profile, create_profile};
use fleetcheck_model::CancellationToken;

use crate::replay::{get_confirmation_limit, load_valid_model};
use crate::{JobError, RunSpec};

impl RunSpec {
    /// Searches at most `max_state_count` states in the interpreter, on a thread with [`crate::MODEL_STACK_BYTES`].
    pub fn create_profile(
        &self,
        max_state_count: usize,
        max_value_count: Option<usize>,
        stop: &CancellationToken,
    ) -> Result<Profile, JobError> {
        let model = load_valid_model(self, stop)?;
        let source = model.get_source();
        let max_state_count = max_state_count.min(get_confirmation_limit(source));
        let mut profile = create_profile(
            model.get_oracle(),
            model.get_outline(),
            max_state_count,
            max_value_count,
        );
        // The values that a view hides may grow.
        if source.has_view() || source.has_frozen_variables() {
            profile.growths.clear();
        }
        Ok(profile)
    }
}
