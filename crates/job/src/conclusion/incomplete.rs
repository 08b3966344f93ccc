//! The result of a run that was stopped: what holds so far, and what is still open.

use std::borrow::Cow;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use fleetcheck_engine::{
    Coverage, LedgerEntry, Progress, SearchOrder, find_furthest_levels, measure_anonymous_bytes,
};
use fleetcheck_frontend::Doubt;
use fleetcheck_model::CancellationToken;
use itertools::Itertools;

use crate::compilation::language::LoadedModel;
use crate::compilation::settings::Settings;
use crate::job::{describe_model, parse_spec};
use crate::{Job, PropertyKind, RunResult, RunSpec, UncheckedProperty};

const MAX_PARSING_BYTES: u64 = 32 << 20;
const PARSING_TIMEOUT: Duration = Duration::from_secs(2);
const LIMIT_POLL_INTERVAL: Duration = Duration::from_millis(2);

impl Job {
    /// Creates the result of a search in this process that stopped at `progress`.
    pub fn describe_stopped_search(
        &self,
        levels: &[LedgerEntry],
        progress: &Progress,
        coverage: Option<Coverage>,
        reason: String,
    ) -> RunResult {
        let mut result = self.create_incomplete(&append_tail(levels, Some(progress)), reason);
        result.states = RunResult::count_found_states(&self.spec, levels, Some(progress));
        // The ledger of a resumed search is published only after its first round.
        let is_current = result.states == progress.state_count;
        if let Some(coverage) = coverage.filter(|_| is_current && progress.state_count > 0) {
            let covers_hit = self.merge_cover_instances(&coverage.covers_hit);
            self.add_coverage(&mut result, &coverage.rule_counts, &covers_hit);
        }
        add_progress(&mut result, &self.model, &self.settings, progress);
        result.apply_orbit_facts(&self.spec.adjustments);
        result
    }
}

impl RunResult {
    /// Returns the `states` of an incomplete result. A search that starts again keeps the
    /// count of its logged `levels` until `progress` exceeds it.
    pub fn count_found_states(
        spec: &RunSpec,
        levels: &[LedgerEntry],
        progress: Option<&Progress>,
    ) -> u128 {
        let levels = append_tail(levels, progress);
        let logged_count = find_furthest_levels(&levels)
            .iter()
            .map(|it| it.count)
            .sum();
        // In level order, the count is the sum of `level_counts`.
        let progress = progress.filter(|_| spec.options.select_order() != SearchOrder::Levels);
        let live_count = progress.map_or(0, |it| it.state_count);
        (spec.adjustments.orbit_count).unwrap_or(live_count.max(logged_count))
    }

    /// Creates the result of a search in other processes that has reached `progress`. It parses the
    /// model, and has only the fields of [`Self::create_incomplete`] if that fails. A violation of
    /// random walks is the verdict only if `has_ended`, since a run that continues may replace it.
    pub fn describe_remote_search(
        spec: &RunSpec,
        levels: &[LedgerEntry],
        progress: Option<&Progress>,
        reason: &str,
        has_ended: bool,
    ) -> Self {
        let mut result = Self::create_incomplete(spec, &append_tail(levels, progress), reason);
        result.states = Self::count_found_states(spec, levels, progress);
        if let Some((model, settings)) = parse_within_limits(spec) {
            let unknown = Progress::default();
            let progress = progress.unwrap_or(&unknown);
            describe_model(&mut result, spec, &model, &settings);
            result.reductions.symmetry = progress.has_symmetry;
            add_progress(&mut result, &model, &settings, progress);
            result.apply_orbit_facts(&spec.adjustments);
        }
        let early_violation = spec.adjustments.early_violation.as_ref();
        let walks = progress.and_then(|it| RunResult::from_walk_progress(it.walks.as_ref()?));
        // The violation of the progress may have been shrunk since.
        let walks = match early_violation {
            Some(earlier) if walks.as_ref().is_none_or(|it| it.violation.is_none()) => {
                Some(earlier.to_result())
            }
            _ => walks,
        };
        let has_violation = walks.as_ref().is_some_and(|it| it.violation.is_some());
        result.has_unconfirmed_violation |= has_violation;
        result.adopt_walks(walks.filter(|_| has_ended || !has_violation))
    }
}

/// Returns `levels`, followed by the closed levels that only `progress` has.
fn append_tail<'a>(
    levels: &'a [LedgerEntry],
    progress: Option<&Progress>,
) -> Cow<'a, [LedgerEntry]> {
    let completed = progress.and_then(|it| it.ledger_tail.as_ref()?.complete_entries(levels));
    completed.map_or(Cow::Borrowed(levels), Cow::Owned)
}

/// Parses `spec` in a process that has no budget for the run. A constant that is not evaluated within
/// the limits is described by its source text.
fn parse_within_limits(spec: &RunSpec) -> Option<(LoadedModel, Settings)> {
    let (stop, start_time) = (CancellationToken::default(), Instant::now());
    let (token, memory_limit) = (stop.clone(), measure_anonymous_bytes() + MAX_PARSING_BYTES);
    let (_sender, receiver) = mpsc::channel::<()>();
    let watch_limits = move || {
        while receiver.recv_timeout(LIMIT_POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            if start_time.elapsed() > PARSING_TIMEOUT || measure_anonymous_bytes() > memory_limit {
                return token.cancel();
            }
        }
    };
    std::thread::Builder::new().spawn(watch_limits).ok()?;
    parse_spec(spec, &stop).ok()
}

/// Adds the counts of `progress`, and divides the properties into those that it proves and the rest.
fn add_progress(
    result: &mut RunResult,
    model: &LoadedModel,
    settings: &Settings,
    progress: &Progress,
) {
    let has_states = progress.state_count > 0;
    result.transitions =
        (progress.transition_count).filter(|_| has_states && result.states == progress.state_count);
    result.execution = progress.execution.as_deref().cloned();
    (result.doubts).extend(
        progress
            .remarks
            .iter()
            .filter_map(|it| Doubt::decode_remark(it)),
    );
    result.doubts.sort();
    result.doubts.dedup();
    result.has_unconfirmed_violation = progress.has_counterexample;
    let open_reason =
        match has_states && !progress.has_counterexample && result.states <= progress.state_count {
            true => "no violation in the states found so far",
            false => "the run did not finish",
        };
    let outline = model.get_outline();
    let is_hit = |name: &String| result.covers_hit.contains(name);
    let covers_hit = (outline.covers.iter().map(|cover| is_hit(&cover.name))).collect_vec();
    let (selected, mut unchecked) = settings.classify_properties(outline, &covers_hit, None);
    for property in selected {
        let reason = match property.kind {
            PropertyKind::Cover if is_hit(&property.name) => None,
            PropertyKind::Cover | PropertyKind::Liveness => Some("the run did not finish"),
            _ => (!progress.is_safety_complete).then_some(open_reason),
        };
        match reason {
            None => result.properties_checked.push(property),
            Some(reason) => unchecked.push(UncheckedProperty::new(property, reason)),
        }
    }
    result.properties_not_checked = unchecked;
}
