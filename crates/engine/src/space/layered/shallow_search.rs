//! A search in level order on one thread, which only tells whether a violation is reachable.

use std::time::{Duration, Instant};

use fleetcheck_model::Outcome;

use super::table::push_entry;
use super::{LayeredContext, LayeredSpace};
use crate::error::RoundResult;
use crate::space::{StateSpace, Visit};

/// The work of an idle machine per second, as a lower bound.
const WORK_PER_SECOND: f64 = 5e5;

impl LayeredSpace {
    /// Gives up after `time`, but not before the work that an idle machine does in that time, so that load
    /// does not reduce its depth. It also gives up when garbage should be collected, which would not keep its sets.
    pub(super) fn search_levels(
        &self,
        context: &mut LayeredContext,
        time: Duration,
    ) -> RoundResult<bool> {
        let deadline = Instant::now() + time;
        let min_work = context.sets.get_work() + (time.as_secs_f64() * WORK_PER_SECOND) as u64;
        let should_stop =
            |work| work >= min_work && Instant::now() >= deadline || self.should_collect_garbage();
        let (model, description) = (
            &self.compiled.problem.model,
            self.compiled.get_description(),
        );
        let (mut state, mut covers) = (
            vec![0; description.word_count],
            vec![0; description.covers.len()],
        );
        let (mut table, mut entries) = (self.create_table(), Vec::new());
        for index in 0..description.start_states.len() {
            if should_stop(context.sets.get_work()) {
                return Ok(false);
            }
            self.compiled.check_abort()?;
            if model.run_start_state(index, &mut state, &mut covers) == Outcome::Fired {
                let entry = self.create_entry(context, &state)?;
                table.insert_entries(&mut context.sets, &entry)?;
            }
        }
        let (sets, visit) = (
            &mut context.sets,
            Visit {
                is_checked: true,
                is_expanded: true,
            },
        );
        loop {
            let level = table.close_level(sets, false)?;
            for (core, set) in self.iterate_entries(&level) {
                if should_stop(sets.get_work()) {
                    return Ok(false);
                } else if !self.select_violations(sets, (core, set), visit)?.is_empty() {
                    return Ok(true);
                }
                self.compiled.check_abort()?;
                entries.clear();
                sets.expand_set(core, set, false, |core, set| {
                    push_entry(&mut entries, core, set)
                })?;
                table.insert_entries(sets, &entries)?;
            }
            if level.is_empty() {
                return Ok(false);
            }
        }
    }
}
