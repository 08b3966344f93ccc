//! Divides the time of a check between its search and [`RunSpec::create_final_walks`].

use std::time::{Duration, Instant};

use anyhow::Result;
use fleetcheck_engine::has_endless_walks;
use fleetcheck_job::{RunResult, RunSpec, WALK_START_DELAY, WALK_TIME_SHARE};

use super::stop::{StopCondition, StopReason};
use crate::console::print_stderr;

const MIN_DURATION: Duration = Duration::from_secs(1);
/// Bounds the walks of a check that a user may have asked to stop.
const MAX_INTERRUPTED_DURATION: Duration = Duration::from_secs(2);
/// Bounds the time that loading the model adds to the duration of the walks.
const MAX_LOAD_DURATION: Duration = Duration::from_secs(30);

pub struct FinalWalks<'a> {
    spec: Option<RunSpec>,
    start_time: Instant,
    stop: &'a StopCondition,
    /// Leaves the walks their share of the time before the deadline.
    pub search_stop: StopCondition,
}

impl<'a> FinalWalks<'a> {
    pub fn new(spec: &RunSpec, stop: &'a StopCondition) -> Self {
        let spec = spec.create_final_walks();
        let search_timeout = (stop.get_remaining_time())
            .map(|time| time.mul_f64(1.0 - WALK_TIME_SHARE))
            .filter(|&timeout| spec.is_some() && timeout >= WALK_START_DELAY);
        Self {
            spec,
            start_time: Instant::now(),
            stop,
            search_stop: search_timeout.map_or_else(|| stop.clone(), |it| stop.replace_timeout(it)),
        }
    }

    /// Calls `simulate` if `result` is that of an unfinished search, and returns its result, with the
    /// states of the search, if that is a violation. One that it has not confirmed in time is recorded in `result`.
    /// `may_be_cancelled` is set if another client can have ended the search.
    pub fn find_violation(
        &self,
        result: &mut RunResult,
        may_be_cancelled: bool,
        simulate: impl FnOnce(RunSpec, &StopCondition) -> Result<RunResult>,
    ) -> Option<RunResult> {
        let (spec, elapsed) = (self.spec.clone()?, self.start_time.elapsed());
        if result.is_conclusive()
            || result.states == 0
            || elapsed < WALK_START_DELAY
            || self.search_stop.will_resume()
        {
            return None;
        }
        let mut duration = (elapsed.mul_f64(WALK_TIME_SHARE / (1.0 - WALK_TIME_SHARE)))
            .min(self.stop.get_remaining_time().unwrap_or(Duration::MAX));
        let reason = self.search_stop.get_reason();
        if reason.map_or(may_be_cancelled, |it| it == StopReason::Interrupt) {
            duration = duration.min(MAX_INTERRUPTED_DURATION);
        }
        let duration = duration.max(MIN_DURATION);
        let run_walks = || -> Result<_> {
            let stop = match has_endless_walks() {
                true => StopCondition::new(None)?,
                false => StopCondition::new(Some(duration + elapsed.min(MAX_LOAD_DURATION)))?
                    .add_execution_timeout(duration),
            };
            if spec.has_level_variable(&stop.get_flag())? {
                return Ok(None);
            }
            print_stderr(&format!(
                "The search has not finished. Taking random walks for {:.0} s",
                duration.as_secs_f64()
            ));
            simulate(spec, &stop).map(Some)
        };
        // The search reports the error too, if it gets that far.
        let walks = run_walks()
            .inspect_err(|error| print_stderr(&format!("The random walks have ended: {error:#}")));
        let walks = walks.ok()??;
        result.has_unconfirmed_violation |= walks.has_unconfirmed_violation;
        walks.violation.is_some().then_some(RunResult {
            states: result.states,
            ..walks
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_duration_of_the_walks_excludes_the_load_time() {
        let model = "var x: boolean; startstate x := true; end; rule x := !x; end;";
        let spec = RunSpec::new("model.m", model);
        let stop = StopCondition::new(None).unwrap();
        let final_walks = FinalWalks {
            spec: Some(spec.clone()),
            start_time: Instant::now() - MAX_LOAD_DURATION,
            ..FinalWalks::new(&spec, &stop)
        };
        let mut result = RunResult::create_incomplete(&spec, &[], "cancelled");
        result.states = 1;
        let mut reasons = Vec::new();
        final_walks.find_violation(&mut result, true, |spec, stop| {
            std::thread::sleep(MAX_INTERRUPTED_DURATION);
            reasons.push(stop.get_reason());
            stop.record_execution_time(MAX_INTERRUPTED_DURATION);
            reasons.push(stop.get_reason());
            Ok(RunResult::create_incomplete(&spec, &[], "no violation"))
        });
        assert_eq!(reasons, [None, Some(StopReason::Deadline)]);
    }
}
