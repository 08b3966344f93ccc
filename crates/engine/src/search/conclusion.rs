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
    /// The counterexample so far, from the violation backwards.
    trace: Option<(ViolationKind, Vec<Vec<u64>>)>,
}

/// What follows a round of the conclusion.
pub enum Continuation {
    Step(RoundStep),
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
        *self = Self { audit, trace: None };
        if let Some(violation) = ledger.violation.clone() {
            return self.start_trace(ledger.get_level_count() - 1, violation, ledger, compiled);
        }
        if !compiled.problem.check_liveness || ledger.levels.is_empty() {
            return Ok(Continuation::Finished(None));
        }
        let has_orbits = compiled.canonicalizer.is_some() && ledger.strategy.plan.is_none();
        let check = Check::new(self.audit.stored.count, has_orbits);
        continue_liveness(check.into(), &ledger.liveness, compiled)
    }

    fn start_trace(
        &mut self,
        level: u32,
        violation: Candidate,
        ledger: &Ledger,
        compiled: &CompiledProblem,
    ) -> Result<Continuation, EngineError> {
        if compiled.problem.is_overflow(violation.kind) {
            return Ok(Continuation::Finished(Some(Counterexample {
                kind: violation.kind,
                start_state: 0,
                rules: Vec::new(),
                states: vec![violation.state],
            })));
        }
        if ledger.strategy.order == SearchOrder::Closure {
            return Ok(Continuation::NeedsLevels);
        }
        self.trace = Some((violation.kind, Vec::new()));
        self.extend_trace(level, Some(violation.state), compiled)
    }

    /// Adds `state`, which is at `level`, to the trace.
    pub fn extend_trace(
        &mut self,
        level: u32,
        state: Option<Vec<u64>>,
        compiled: &CompiledProblem,
    ) -> Result<Continuation, EngineError> {
        let (Some(target), Some((kind, path))) = (state, &mut self.trace) else {
            let message = format!("no predecessor at level {level}");
            return Err(EngineError::Internal(message));
        };
        path.push(target.clone());
        if let Some(level) = level.checked_sub(1) {
            return Ok(Continuation::Step(RoundStep::FindPredecessor {
                level,
                target,
            }));
        }
        path.reverse();
        let counterexample = build_counterexample(compiled, path, *kind)?;
        Ok(Continuation::Finished(Some(counterexample)))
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
        let has_levels = problem.order == SearchOrder::Levels || ledger.violation.is_some();
        let weights = ledger
            .levels
            .iterate_levels()
            .map(|level| level.state_weight);
        let level_counts = weights.map(|weight| ledger.convert_weight(weight));
        let last_level = ledger.get_level_count().checked_sub(1);
        let state_count = ledger.convert_weight(ledger.state_weight);
        let (rule_counts, covers_hit) = compiled.convert_statistics(ledger);
        let is_safe = counterexample.is_none() && !ledger.levels.is_empty();
        Ok(Summary {
            counterexample,
            level_counts: has_levels.then(|| level_counts.collect()),
            states: CountChecksum {
                count: state_count,
                ..self.audit.concrete
            },
            concrete_state_count: self.audit.concrete.count,
            rule_counts,
            covers_hit,
            remarks: ledger.statistics.remarks.iter().cloned().collect(),
            unconfirmed_remarks: Vec::from_iter(
                &ledger.statistics.learned_remarks - &ledger.statistics.remarks,
            ),
            reached_depth_bound: last_level.is_some() && last_level == problem.max_depth,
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
