//! Settles doubts by bounded searches, after a search that has found no violation.
//!
//! The bounds are counts, so the outcome is the same at any speed and on any cluster. See
//! `journal/design/doubts.md` for their cost.

use fleetcheck_model::QueryKind;
use fleetcheck_simulation::{BoundedSearch, SearchBounds, SearchOutcome, WalkOptions};

use crate::conclusion::counterexample::Confirmation;
use crate::conclusion::simulation::{HIDDEN_VIOLATION_WARNING, select_violation};
use crate::job::create_job;
use crate::{Adjustments, Doubt, DoubtName, Job, JobError, RunResult, Verdict};

/// For a run that is verified if the search stays undecided.
const SMALL_BOUNDS: SearchBounds = SearchBounds {
    state_count: 1 << 13,
    word_count: 1 << 19,
    work: 1 << 22,
};
/// For a run that is incomplete otherwise.
const LARGE_BOUNDS: SearchBounds = SearchBounds {
    state_count: 1 << 18,
    word_count: 1 << 22,
    work: 1 << 27,
};
/// Each widening of the layout compiles the model again.
const MAX_WIDENING_COUNT: u32 = 4;

fn is_about_reduction(doubt: &Doubt) -> bool {
    matches!(doubt.name, DoubtName::Symmetry | DoubtName::View)
}

impl Job {
    /// Removes from the verified `result` the doubts that are unfounded, or gives it the violation that
    /// its `SYMMETRY` or `VIEW` has hidden.
    pub(crate) fn settle_doubts(&self, mut result: RunResult) -> Result<RunResult, JobError> {
        let start_time = std::time::Instant::now();
        if self.compiled.encoding.is_symmetric() || self.model.get_source().has_hidden_variables() {
            result = self.search_without_reductions(result)?;
        }
        // Without a fair behaviour, the search has not checked the properties.
        if !result.bounds.safety_only {
            self.settle_liveness_doubts(&mut result.doubts);
        }
        tracing::debug!(elapsed = ?start_time.elapsed(), "the bounded searches have ended");
        match self.stop.is_cancelled() {
            true => Err(JobError::Stopped),
            false => Ok(result),
        }
    }

    fn create_bounded_search(&self, bounds: SearchBounds, widens_layout: bool) -> BoundedSearch {
        let mut problem = self.create_walk_problem(WalkOptions {
            max_depth: self.spec.options.max_depth.unwrap_or(u32::MAX),
            ..WalkOptions::default()
        });
        std::sync::Arc::make_mut(&mut problem).reports_overflows = widens_layout;
        BoundedSearch::new(&problem, bounds, self.stop.clone())
    }

    /// Each state of the compiled model holds a whole representative after its key, so that model serves.
    fn search_without_reductions(&self, mut result: RunResult) -> Result<RunResult, JobError> {
        let is_needed = (result.doubts.iter()).any(|it| is_about_reduction(it) && !it.is_allowed);
        let bounds = if is_needed {
            LARGE_BOUNDS
        } else {
            SMALL_BOUNDS
        };
        if !is_needed && result.states > bounds.state_count as u128 {
            // The search could not end, and the required walks have looked for a violation.
            return Ok(result);
        }
        let mut remarks = Vec::new();
        let ending = self.search_whole_states(bounds, is_needed, &mut remarks)?;
        // The states that the reduction has merged can have mistakes of their own.
        let doubts = (remarks.iter().filter_map(|it| Doubt::decode_remark(it)))
            .filter(|doubt| !is_about_reduction(doubt));
        result.doubts = (self.spec.options).mark_doubts(doubts.chain(result.doubts));
        match ending {
            (_, SearchOutcome::Complete(state_count)) => {
                result.reductions.unreduced_states = Some(state_count as u64);
                result.doubts.retain(|doubt| !is_about_reduction(doubt));
            }
            // This search reaches a state at every level, and TLC only at the least.
            (job, SearchOutcome::Violation(path))
                if !self.model.get_source().has_level_variable()
                    && let Some(mut violation) =
                        select_violation(Confirmation::new(&job).confirm_in_any_order(&path))? =>
            {
                // The failure of a step precedes the violations of the other states in its level.
                violation.is_shortest = (path.rules.len() == path.states.len()).then_some(false);
                result.verdict = Verdict::Violation;
                result.violation = Some(violation);
                result.printed = job.collect_printed_text(Some(&path));
                result.warnings.push(HIDDEN_VIOLATION_WARNING.to_owned());
                let outline = self.model.get_outline();
                let covers_hit = vec![false; outline.covers.len()];
                (result.properties_checked, result.properties_not_checked) = (self.settings)
                    .classify_properties(outline, &covers_hit, result.violation.as_ref());
            }
            _ => {}
        }
        Ok(result)
    }

    /// Returns the outcome of a bounded search, and the job in whose layout it has ended. Adds its `remarks`.
    fn search_whole_states(
        &self,
        bounds: SearchBounds,
        widens_layout: bool,
        remarks: &mut Vec<String>,
    ) -> Result<(Job, SearchOutcome), JobError> {
        let (mut job, mut widening_count) = (self.clone(), 0);
        loop {
            let widens_layout = widens_layout && widening_count < MAX_WIDENING_COUNT;
            let mut search = job.create_bounded_search(bounds, widens_layout);
            let outcome = search.check_safety();
            remarks.extend(search.take_remarks());
            let hint = match &outcome {
                SearchOutcome::Violation(path) => job.widen_layout(path)?,
                _ => None,
            };
            if hint.is_none() {
                return Ok((job, outcome));
            }
            let spec = self.spec.replace_adjustments(Adjustments {
                layout_hint: hint,
                ..self.spec.adjustments.clone()
            });
            job = match create_job(spec, self.stop.clone()) {
                Err(JobError::Invalid(_)) => return Ok((job, SearchOutcome::Undecided)),
                job => job?,
            };
            widening_count += 1;
        }
    }

    /// Whether the second search for liveness, which has `adjustments`, is known to end. This search has ended.
    pub(crate) fn is_finite_without_view(
        &self,
        adjustments: &Adjustments,
    ) -> Result<bool, JobError> {
        let source = self.model.get_source();
        if !source.has_removable_view() || source.is_finite_without_view() {
            return Ok(true);
        }
        let adjustments = Adjustments {
            needs_flat_space: true,
            ..adjustments.clone()
        };
        let job = create_job(
            self.spec.replace_adjustments(adjustments),
            self.stop.clone(),
        )?;
        let ends = job.violating_prefix.is_some()
            || !matches!(
                job.search_whole_states(LARGE_BOUNDS, true, &mut Vec::new())?
                    .1,
                SearchOutcome::Undecided
            );
        match self.stop.is_cancelled() {
            true => Err(JobError::Stopped),
            false => Ok(ends),
        }
    }

    fn settle_liveness_doubts(&self, doubts: &mut Vec<Doubt>) {
        let queries = &self.compiled.model.get_description().cycle_queries;
        let mut search = None;
        doubts.retain(|doubt| {
            if doubt.name != DoubtName::ConstrainedLiveness {
                return true;
            }
            let bounds = if doubt.is_allowed {
                SMALL_BOUNDS
            } else {
                LARGE_BOUNDS
            };
            let search = search.get_or_insert_with(|| self.create_bounded_search(bounds, false));
            queries.iter().any(|query| {
                query.kind != QueryKind::FairnessWitness
                    && doubt.property.as_ref() == Some(&query.instance.name)
                    && !search.has_all_matches(query)
            })
        });
    }
}
