//! Converts the engine's summary into the result of a run.

use std::time::Duration;

use fleetcheck_engine::{Counterexample, Space, Summary, ViolationKind};
use fleetcheck_frontend::{Doubt, DoubtName, Notation, PrintedText, SetLayout};
use fleetcheck_model::Instance;
use fleetcheck_tla::frontend::REPRESENTATIVE_STEP;
use itertools::Either::{Left, Right};
use itertools::Itertools;

use crate::conclusion::counterexample::Confirmation;
use crate::conclusion::sources::add_sources;
use crate::records::result::{compute_depth, format_digest};
use crate::records::spec::OrbitFacts;
use crate::{
    Adjustments, Binding, Job, JobError, PropertyKind, RuleCoverage, RunResult, UncheckedProperty,
    Verdict, Violation,
};

/// Limits the search for `Print` output in a simulation, where it delays the walks.
const SIMULATION_PRINT_TIMEOUT: Duration = Duration::from_millis(500);

const UNDECIDED_REASON: &str =
    "symmetry reduction cannot decide a failure; the run needs --symmetry off";

impl Job {
    /// Creates the result of a finished search. Replays its counterexample with the interpreter.
    pub fn finish(&self, summary: Summary) -> Result<RunResult, JobError> {
        if let Some(cause) = &self.settings.order_dependency {
            return self.search_sequentially(cause);
        }
        let has_evaluations = summary.counterexample.is_some()
            || self.violating_prefix.is_some()
            || self.model.get_source().has_postcondition();
        let is_on_sets = (summary.execution.as_ref()).is_some_and(|it| it.space == Space::Sets);
        let result = match is_on_sets && self.compiled.set_layout != SetLayout::None {
            true => {
                (self.create_set_job(&self.stop, None)).and_then(|job| job.convert_summary(summary))
            }
            false => self.convert_summary(summary),
        };
        match result {
            _ if has_evaluations && self.stop.is_cancelled() => Err(JobError::Stopped),
            result => result,
        }
    }

    fn convert_summary(&self, mut summary: Summary) -> Result<RunResult, JobError> {
        if let Some(prefix) = &self.violating_prefix {
            summary.counterexample.get_or_insert_with(|| prefix.clone());
            summary.reached_depth_bound = false;
        }
        self.check_summary_shape(&summary)?;
        self.refuse_empty_search(&summary)?;
        let description = self.compiled.model.get_description();
        let rule_count = description.rules.len();
        summary.rule_counts[rule_count - description.repeated_rule_count..].fill(0);
        let mut adjustments = self.spec.adjustments.clone();
        if summary.is_deep && self.model.get_source().has_frozen_variables() {
            let adjustments = Adjustments {
                needs_hidden_values: true,
                ..Adjustments::default()
            };
            let reason = "at this depth, a counter that the VIEW hides may overflow";
            return self.request_restart(adjustments, reason);
        }
        let is_undecided = self.compiled.encoding.may_skip_error(&summary.remarks);
        adjustments.is_symmetry_undecided |= is_undecided;
        let Some(counterexample) = &summary.counterexample else {
            if !summary.unconfirmed_remarks.is_empty() {
                adjustments.needs_flat_space = true;
                let reason = "only a search state by state can confirm a doubt";
                return self.request_restart(adjustments, reason);
            }
            if self.settings.defers_liveness || summary.needs_concrete_states || is_undecided {
                let result = self.create_result(summary, None);
                adjustments.orbit_count = Some(result.states);
                adjustments.orbit_facts = Some(OrbitFacts {
                    level_counts: result.level_counts,
                    rule_coverage: result.rule_coverage,
                    state_digest: result.state_digest,
                    reductions: result.reductions,
                });
                if self.settings.defers_liveness && !self.is_finite_without_view(&adjustments)? {
                    (adjustments.needs_view_graph, adjustments.needs_flat_space) = (true, true);
                }
                let reason = match is_undecided {
                    true => UNDECIDED_REASON,
                    false => "liveness needs a search without any SYMMETRY or VIEW",
                };
                return self.request_restart(adjustments, reason);
            }
            if summary.lacks_fair_behaviour && !self.model.get_outline().has_constraints {
                return Err(JobError::Invalid(format!(
                    "{}: no behaviour satisfies the fairness conditions, so every temporal \
                     property would hold vacuously; a fair action can probably take a step that \
                     the next-state action does not allow",
                    self.spec.file_name
                )));
            }
            let violation = match self.find_missed_cover(&summary.covers_hit) {
                Some(cover) => Some(self.describe_missed_cover(&cover)),
                None => self.check_postcondition(&summary)?,
            };
            return Ok(self.create_result(summary, violation));
        };
        if let Some(hint) = self.widen_layout(counterexample)? {
            match self.compiled.is_for_sets {
                true => {
                    adjustments.set_layout_hint = Some(hint);
                    adjustments.set_state_count = Some(summary.states.count);
                }
                false => adjustments.layout_hint = Some(hint),
            }
            return self.request_restart(adjustments, "a value lies outside the state layout");
        }
        let confirm = || Confirmation::new(self).confirm_in_any_order(counterexample);
        let is_added = |&rule: &u32| rule as usize >= rule_count - description.added_rule_count;
        if matches!(counterexample.kind, ViolationKind::StepFailed(_))
            && counterexample.rules.last().is_some_and(is_added)
            && confirm().is_err()
        {
            adjustments.needs_flat_space = true;
            let reason =
                "only a search state by state can decide a fair action or an ACTION_CONSTRAINT";
            return self.request_restart(adjustments, reason);
        }
        match if is_undecided { None } else { confirm()? } {
            Some(violation)
                if violation
                    .trace
                    .iter()
                    .any(|it| it.rule == REPRESENTATIVE_STEP) =>
            {
                Ok(self.report_view_path(summary, violation))
            }
            Some(violation) => {
                // The earlier search of orbits has skipped this error, so its counts are void.
                let mut job = self.clone();
                if adjustments.is_symmetry_undecided && violation.kind != PropertyKind::Liveness {
                    let adjustments = &mut job.spec.adjustments;
                    (adjustments.orbit_count, adjustments.orbit_facts) = (None, None);
                }
                Ok(job.create_result(summary, Some(violation)))
            }
            None => {
                adjustments.is_symmetry_undecided = true;
                self.request_restart(adjustments, UNDECIDED_REASON)
            }
        }
    }

    /// The trace of `violation` has a step to another state of the same view. It stands for a behaviour only if the
    /// `VIEW` holds, so it is the verdict only if that is assumed.
    fn report_view_path(&self, summary: Summary, mut violation: Violation) -> RunResult {
        let is_assumed = self.spec.options.allow.contains(&DoubtName::View);
        let finding = format!("in the graph of the views, {violation}");
        violation.schedule = None;
        let mut result = self.create_result(summary, is_assumed.then_some(violation));
        result.has_unconfirmed_violation = !is_assumed;
        result.warnings.push(match is_assumed {
            true => format!("the steps `{REPRESENTATIVE_STEP}` of the trace are no steps of the specification, so it has no schedule"),
            false => format!("{finding}; give --allow view for its trace"),
        });
        if !is_assumed {
            // The search has stopped at that path, so it has verified nothing that the first search left in doubt.
            (result
                .doubts
                .iter_mut()
                .filter(|it| it.name == DoubtName::View))
            .for_each(|it| it.property = None);
        }
        result
    }

    /// Returns the hint for a wider layout, if `counterexample` only ends in an overflow.
    pub(crate) fn widen_layout(
        &self,
        counterexample: &Counterexample,
    ) -> Result<Option<String>, JobError> {
        let compiled = &self.compiled;
        let overflow = (compiled.find_failure(counterexample))
            .filter(|&failure| compiled.encoding.is_overflow(failure));
        let widen =
            |failure| (compiled.encoding).widen_layout(failure, &counterexample.states, &self.stop);
        Ok(overflow.map(widen).transpose()?)
    }

    /// Returns the cover instance that makes a finished search a violation because it was never hit.
    fn find_missed_cover(&self, instances_hit: &[bool]) -> Option<Instance> {
        // A TLA+ witness is no cover of the lowered model.
        if let (Some(cover), []) = (self.settings.witness, instances_hit) {
            let declaration = &self.model.get_outline().covers[cover];
            return Some(Instance {
                name: declaration.name.clone(),
                line: declaration.location.line,
                ..Instance::default()
            });
        }
        let mut instances =
            (self.compiled.model.get_description().covers.iter()).zip(instances_hit);
        let missed = instances.find(|(instance, is_hit)| match self.settings.witness {
            Some(cover) => instance.declaration as usize == cover,
            None => !**is_hit && !self.settings.has_depth_bound,
        });
        missed.map(|(instance, _)| instance.clone())
    }

    /// A search that `--max-depth` has cut off has no counts to check.
    fn check_postcondition(&self, summary: &Summary) -> Result<Option<Violation>, JobError> {
        let source = self.model.get_source();
        if !source.has_postcondition() || summary.reached_depth_bound {
            return Ok(None);
        }
        let facts = self.spec.adjustments.orbit_facts.as_ref();
        let level_counts = facts.map_or(&summary.level_counts, |it| &it.level_counts);
        let level_counts = level_counts.as_ref().ok_or_else(|| {
            JobError::Internal("the search for a postcondition has no levels".to_owned())
        })?;
        let state_count = (self.spec.adjustments.orbit_count).unwrap_or(summary.states.count);
        Ok(source.check_postcondition(state_count, level_counts.len(), &self.stop)?)
    }

    pub(crate) fn collect_printed_text(
        &self,
        counterexample: Option<&Counterexample>,
    ) -> Option<PrintedText> {
        let options = &self.spec.options;
        let depth_limit = options
            .simulation
            .map(|it| it.max_depth)
            .or(options.max_depth);
        let (max_depth, path, has_failed) = match counterexample {
            Some(it) if !matches!(it.kind, ViolationKind::FairCycle { .. }) => (
                Some(it.rules.len()),
                &it.states[..],
                it.rules.len() == it.states.len(),
            ),
            _ => (depth_limit.map(|it| it as usize), &[][..], false),
        };
        let (encoding, max_depth) = (&self.compiled.encoding, max_depth.unwrap_or(usize::MAX));
        let timeout = (options.simulation).map_or(Duration::MAX, |_| SIMULATION_PRINT_TIMEOUT);
        Some(encoding.collect_printed_text(max_depth, timeout, path, has_failed, &self.stop))
            .filter(|text| *text != PrintedText::default())
    }

    fn describe_missed_cover(&self, cover: &Instance) -> Violation {
        let mut violation = Violation {
            kind: PropertyKind::Cover,
            property: cover.name.clone(),
            parameters: cover
                .parameters
                .iter()
                .cloned()
                .map(Binding::from)
                .collect(),
            line: Some(cover.line),
            ..Violation::default()
        };
        add_sources(&mut violation, &self.spec, self.model.get_outline());
        violation
    }

    pub(crate) fn request_restart(
        &self,
        adjustments: Adjustments,
        reason: &str,
    ) -> Result<RunResult, JobError> {
        if adjustments == self.spec.adjustments {
            return Err(JobError::Internal(format!(
                "a restart would change nothing: {reason}"
            )));
        }
        Ok(RunResult {
            restart: Some(adjustments),
            ..self.create_incomplete(&[], reason)
        })
    }

    fn create_result(&self, mut summary: Summary, violation: Option<Violation>) -> RunResult {
        let outline = self.model.get_outline();
        let verdict = match &violation {
            None => Verdict::Verified,
            Some(violation) if violation.kind == PropertyKind::Witness => Verdict::Witness,
            Some(_) => Verdict::Violation,
        };
        let mut covers_hit = self.merge_cover_instances(&summary.covers_hit);
        if let (Verdict::Witness, Some(cover)) = (verdict, self.settings.witness) {
            covers_hit[cover] = true;
        }
        let mut settings = self.settings.clone();
        if summary.lacks_fair_behaviour {
            settings.liveness_off_reason =
                Some("no fair behaviour stays within the constraints".to_owned());
        }
        let (properties_checked, mut properties_not_checked) =
            settings.classify_properties(outline, &covers_hit, violation.as_ref());
        let mut common = self.create_incomplete(&[], "");
        self.add_coverage(&mut common, &summary.rule_counts, &covers_hit);
        common.printed = self.collect_printed_text(summary.counterexample.as_ref());
        if summary.reached_depth_bound {
            let reason = "--max-depth has cut off the search";
            properties_not_checked.extend(self.list_unchecked_postconditions(reason));
        }
        let encoding = &self.compiled.encoding;
        common.add_handler_coverage(
            encoding.list_part_coverage(&summary.rule_counts, &mut summary.remarks),
        );
        let doubts = (summary.remarks.iter()).filter_map(|remark| Doubt::decode_remark(remark));
        common.doubts = (self.spec.options).mark_doubts(doubts.chain(common.doubts));
        summary
            .remarks
            .retain(|remark| Doubt::decode_remark(remark).is_none());
        common.bounds.assumptions.extend(summary.remarks);
        common.bounds.safety_only = settings.is_safety_only();
        common.bounds.reached_max_depth = summary.reached_depth_bound;
        let mut result = RunResult {
            verdict,
            incomplete_reason: None,
            states: self
                .spec
                .adjustments
                .orbit_count
                .unwrap_or(summary.states.count),
            // The engine does not know the orbits of a model that canonicalizes its own states.
            concrete_states: Some(summary.concrete_state_count).filter(|_| {
                self.spec.adjustments.orbit_count.is_some()
                    || !self.compiled.encoding.is_symmetric()
            }),
            transitions: Some(summary.rule_counts.iter().sum()),
            depth: summary.level_counts.as_deref().map(compute_depth),
            level_counts: summary.level_counts,
            state_digest: format_digest(
                self.compiled
                    .encoding
                    .compute_digest(summary.states.checksum),
            ),
            worker_states: summary.member_states,
            stolen_chunks: summary.stolen_chunk_count,
            execution: summary.execution,
            violation,
            properties_checked,
            properties_not_checked,
            ..common
        };
        if self.spec.adjustments.orbit_facts.is_some() {
            scale_counts(&mut result.worker_states, result.states);
        }
        result.apply_orbit_facts(&self.spec.adjustments);
        result
    }

    pub(crate) fn list_unchecked_postconditions(&self, reason: &str) -> Vec<UncheckedProperty> {
        let create_property = |name| UncheckedProperty {
            kind: PropertyKind::Assertion,
            name: format!("the postcondition {name}"),
            is_safety_part: false,
            reason: reason.to_owned(),
        };
        let names = self.model.get_source().list_postconditions();
        names.into_iter().map(create_property).collect()
    }

    /// Returns, for each cover declaration, whether all of its instances are hit.
    pub(crate) fn merge_cover_instances(&self, instances_hit: &[bool]) -> Vec<bool> {
        let mut covers_hit =
            vec![self.spec.config.is_none(); self.model.get_outline().covers.len()];
        for (instance, is_hit) in
            (self.compiled.model.get_description().covers.iter()).zip(instances_hit)
        {
            covers_hit[instance.declaration as usize] &= is_hit;
        }
        covers_hit
    }

    /// `rule_counts` are by instance, and `covers_hit` by declaration.
    pub(crate) fn add_coverage(
        &self,
        result: &mut RunResult,
        rule_counts: &[u128],
        covers_hit: &[bool],
    ) {
        result.rule_coverage = self.sum_rule_counts(rule_counts);
        let unfired_rules = result.rule_coverage.iter().filter(|rule| rule.fired == 0);
        result.rules_never_fired = unfired_rules.map(|rule| rule.name.clone()).collect();
        (result.covers_hit, result.covers_never_hit) =
            (self.model.get_outline().covers.iter().zip(covers_hit))
                .map(|(cover, &is_hit)| (cover.name.clone(), is_hit))
                .partition_map(|(name, is_hit)| if is_hit { Left(name) } else { Right(name) });
    }

    /// Refuses a summary whose lists do not fit the model; a short one could hide a missed cover.
    fn check_summary_shape(&self, summary: &Summary) -> Result<(), JobError> {
        let rule_count = self.compiled.model.get_description().rules.len();
        let expected = (
            rule_count,
            self.compiled.model.get_description().covers.len(),
            summary.states.count,
        );
        let level_total = (summary.level_counts.as_ref())
            .map_or(summary.states.count, |counts| counts.iter().sum());
        let actual = (
            summary.rule_counts.len(),
            summary.covers_hit.len(),
            level_total,
        );
        if actual == expected {
            return Ok(());
        }
        Err(JobError::Internal(format!(
            "the summary has (rules, covers, states) = {actual:?}, expected {expected:?}"
        )))
    }

    /// Refuses a model whose start states are all discarded, in which every invariant would hold.
    pub(crate) fn refuse_empty_search(&self, summary: &Summary) -> Result<(), JobError> {
        let outline = self.model.get_outline();
        let cause = match outline.notation {
            Notation::Murphi => "`assume` discards every start state",
            // The configuration only checks assumptions.
            Notation::Tla if outline.rules.is_empty() => return Ok(()),
            Notation::Tla => "no state satisfies the initial predicate and the constraints",
        };
        match outline.start_states.first() {
            Some(start_state) if summary.states.count == 0 && summary.counterexample.is_none() => {
                Err(JobError::Invalid(format!(
                    "{}:{}: {cause}, so the model has no state to check",
                    start_state
                        .location
                        .file
                        .as_ref()
                        .unwrap_or(&self.spec.file_name),
                    start_state.location.line
                )))
            }
            _ => Ok(()),
        }
    }

    /// Sums the firings of rule instances by declaration.
    fn sum_rule_counts(&self, instance_counts: &[u128]) -> Vec<RuleCoverage> {
        let mut coverage = (self.model.get_outline().rules.iter())
            .map(|rule| RuleCoverage {
                name: rule.name.clone(),
                line: rule.location.line,
                fired: 0,
            })
            .collect_vec();
        let instances = &self.compiled.model.get_description().rules;
        if !self.compiled.encoding.has_source_instances() {
            // A lowered rule may stand for several declarations, so it is reported by its own name.
            let declarations = instances
                .iter()
                .map(|rule| (&rule.instance.name, rule.instance.line));
            let counts = declarations
                .clone()
                .zip(instance_counts.iter().copied())
                .into_grouping_map()
                .sum();
            let create_coverage = |(name, line): (&String, u32)| RuleCoverage {
                name: name.clone(),
                line,
                fired: counts[&(name, line)],
            };
            return declarations.unique().map(create_coverage).collect();
        }
        for (rule, count) in instances.iter().zip(instance_counts) {
            coverage[rule.instance.declaration as usize].fired += count;
        }
        coverage
    }
}

/// Scales `counts`, whose sum is positive and at least `total`, down to that sum.
fn scale_counts(counts: &mut [u128], total: u128) {
    let factor = total as f64 / counts.iter().sum::<u128>() as f64;
    (counts.iter_mut()).for_each(|count| *count = (*count as f64 * factor) as u128);
    let error = total.wrapping_sub(counts.iter().sum());
    if let Some(greatest) = counts.iter_mut().max() {
        *greatest = greatest.wrapping_add(error);
    }
}
