//! The rounds after the exploration: liveness, the walk back from a violation, and the summary.

use fleetcheck_liveness::{Check, Progress, Violation};
use serde::{Deserialize, Serialize};

use super::counterexample::build_counterexample;
use super::findings::{Candidate, Findings};
use super::ledger::Ledger;
use super::report::AuditReport;
use super::step::RoundStep;
use crate::space::CompiledProblem;
use crate::{CountChecksum, Counterexample, EngineError, SearchOrder, Summary, ViolationKind};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Conclusion {
    audit: AuditReport,
}

/// What follows a round of the conclusion.
pub enum Continuation {
    Step(RoundStep),
    /// The trace needs a predecessor of this state in this level.
    NeedsPredecessor(u32, Vec<u64>),
    /// There is a violation, but only a search in level order can give its schedule.
    NeedsLevels,
    Finished(Option<Counterexample>),
}

impl Conclusion {
    pub fn start(
        &mut self,
        audit: AuditReport,
        ledger: &Ledger,
        compiled: &CompiledProblem,
    ) -> Result<Continuation, EngineError> {
        ledger.check_audit(audit.stored)?;
        *self = Self { audit };
        if let Some(violation) = ledger.violation.as_ref() {
            return continue_trace(violation, ledger, compiled);
        }
        if !compiled.problem.check_liveness || ledger.levels.is_empty() {
            return Ok(Continuation::Finished(None));
        }
        let (state_count, is_flat) = (self.audit.stored.count, ledger.strategy.plan.is_none());
        let check = Check::new(state_count, is_flat, &ledger.liveness, &compiled.liveness);
        continue_liveness(check.into(), &ledger.liveness, compiled)
    }

    /// Returns what the space counted only in the last audit.
    pub fn get_audit_findings(&self) -> Option<&Findings> {
        self.audit.findings.as_ref()
    }

    pub fn create_summary(
        &self,
        counterexample: Option<Counterexample>,
        ledger: &Ledger,
        member_count: usize,
        compiled: &CompiledProblem,
    ) -> Result<Summary, EngineError> {
        let problem = &compiled.problem;
        let ledger = &ledger.add_audit_findings(self.audit.findings.as_ref())?;
        let has_levels = problem.order == SearchOrder::Levels
            || ledger.violation.is_some() && !ledger.has_partial_orbits();
        let weights = ledger
            .levels
            .iterate_levels()
            .map(|level| level.state_weight);
        let level_counts = weights.map(|weight| ledger.convert_weight(weight));
        let last_level = ledger.get_level_count().checked_sub(1);
        let state_count = ledger.convert_weight(ledger.state_weight);
        let (rule_counts, covers_hit) = compiled.convert_statistics(ledger);
        let concrete: CountChecksum = [self.audit.concrete, ledger.concrete].into_iter().sum();
        let is_safe = counterexample.is_none() && !ledger.levels.is_empty();
        Ok(Summary {
            counterexample,
            level_counts: has_levels.then(|| level_counts.collect()),
            states: CountChecksum {
                count: state_count,
                ..concrete
            },
            concrete_state_count: concrete.count,
            rule_counts,
            covers_hit,
            remarks: ledger.statistics.remarks.iter().cloned().collect(),
            unconfirmed_remarks: Vec::from_iter(
                &ledger.statistics.learned_remarks - &ledger.statistics.remarks,
            ),
            reached_depth_bound: last_level.is_some() && last_level == problem.max_depth,
            is_deep: ledger.get_level_count() > Summary::DEEP_LEVEL_COUNT,
            needs_concrete_states: problem.check_liveness
                && is_safe
                && !ledger.liveness.is_finished(&compiled.liveness),
            lacks_fair_behaviour: ledger.liveness.lacks_fair_behaviour(&compiled.liveness),
            member_states: self.apportion_states(ledger, member_count),
            stolen_chunk_count: 0,
            execution: None,
        })
    }

    /// Divides the orbits among the members by what they store.
    fn apportion_states(&self, ledger: &Ledger, member_count: usize) -> Vec<u128> {
        let mut counts = vec![0; member_count];
        for &(member, count) in &self.audit.member_states {
            counts[member as usize] = ledger.scale_stored_count(count);
        }
        let state_count = ledger.convert_weight(ledger.state_weight);
        let error = state_count.wrapping_sub(counts.iter().sum());
        if let Some(greatest) = counts.iter_mut().max() {
            *greatest = greatest.wrapping_add(error);
        }
        counts
    }
}

/// Extends the ledger's trace of `violation`, unless it has reached a start state.
pub fn continue_trace(
    violation: &Candidate,
    ledger: &Ledger,
    compiled: &CompiledProblem,
) -> Result<Continuation, EngineError> {
    if compiled.problem.is_overflow(violation.kind) {
        return Ok(Continuation::Finished(Some(Counterexample {
            kind: violation.kind,
            start_state: 0,
            rules: Vec::new(),
            states: vec![violation.state.clone()],
        })));
    }
    if ledger.strategy.order == SearchOrder::Closure {
        return Ok(Continuation::NeedsLevels);
    }
    let states = &ledger.trace.states;
    if let Some(level) = ledger
        .get_level_count()
        .checked_sub(states.len() as u32 + 2)
    {
        let target = states.last().unwrap_or(&violation.state);
        return Ok(Continuation::NeedsPredecessor(level, target.clone()));
    }
    let path = Vec::from_iter(states.iter().rev().chain([&violation.state]).cloned());
    let counterexample = build_counterexample(compiled, &path, violation.kind)?;
    Ok(Continuation::Finished(Some(counterexample)))
}

/// Runs the operation of `check`, unless `progress` has decided every property.
pub fn continue_liveness(
    check: Box<Check>,
    progress: &Progress,
    compiled: &CompiledProblem,
) -> Result<Continuation, EngineError> {
    if !check.is_finished(progress, &compiled.liveness) {
        return Ok(Continuation::Step(RoundStep::Liveness(check)));
    }
    let counterexample = progress
        .violation
        .as_ref()
        .map(|Violation { kind, states }| {
            let kind = match *kind {
                fleetcheck_liveness::ViolationKind::Unreachable(index) => {
                    ViolationKind::Liveness(index as u32)
                }
                fleetcheck_liveness::ViolationKind::StepPredicateFailed(failure) => {
                    ViolationKind::PropertyFailed(failure)
                }
                fleetcheck_liveness::ViolationKind::FairCycle { query, loop_start } => {
                    ViolationKind::FairCycle {
                        query: query as u32,
                        loop_start: loop_start as u32,
                    }
                }
            };
            build_counterexample(compiled, states, kind)
        });
    Ok(Continuation::Finished(counterexample.transpose()?))
}
