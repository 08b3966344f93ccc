//! The walks that follow an unfinished search under a `VIEW` or `SYMMETRY`.
//!
//! They ignore the declaration, so they can find a violation that the search cannot. Beside the search,
//! its speed would decide the verdict.

use fleetcheck_frontend::StopFlag;
use fleetcheck_simulation::{DEFAULT_MAX_DEPTH, WalkOptions};

use crate::background_walks::MIN_MEMORY_LIMIT;
use crate::job::parse_spec;
use crate::stop::run_until_stopped;
use crate::{JobError, RunSpec};

impl RunSpec {
    /// Returns the simulation that follows this check if its search does not finish.
    pub fn create_final_walks(&self) -> Option<Self> {
        let (options, config) = (&self.options, self.config.as_ref()?);
        let walks = WalkOptions {
            max_depth: DEFAULT_MAX_DEPTH.min(options.max_depth.unwrap_or(u32::MAX)),
            ..WalkOptions::default()
        };
        (options.simulation.is_none()
            && options.witness.is_none()
            && (options.memory_limit).is_none_or(|limit| limit >= MIN_MEMORY_LIMIT)
            && fleetcheck_tla::declares_equivalence(&config.text, options.symmetry != Some(false)))
        .then(|| self.create_simulation(walks))
    }

    /// Whether the model uses `TLCGet("level")`, which has another value in a walk than in the search.
    pub fn has_level_variable(&self, stop: &StopFlag) -> Result<bool, JobError> {
        let (spec, flag) = (self.clone(), stop.clone());
        run_until_stopped(stop, move || {
            let (model, _) = parse_spec(&spec, &flag)?;
            Ok(model.get_source().has_level_variable())
        })
    }
}
