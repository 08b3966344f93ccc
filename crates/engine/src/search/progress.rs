//! What a search that has not ended has established.

use super::Search;
use super::cost::describe_execution;
use super::forecast::estimate_remaining_entries;
use super::step::RoundStep;
use crate::space::CompiledProblem;
use crate::{Coverage, Progress, SearchOrder};

/// Whether every state has been expanded and audited, and none violates a safety property.
fn is_safety_complete(search: &Search) -> bool {
    let has_audit = matches!(
        search.step,
        RoundStep::Liveness(_) | RoundStep::FindPredecessor { .. }
    );
    has_audit && search.ledger.violation.is_none()
}

/// The layered space may count firings and covers only in the audit.
fn has_statistics(search: &Search) -> bool {
    search.ledger.strategy.plan.is_none() || is_safety_complete(search)
}

fn has_counterexample(search: &Search) -> bool {
    let is_concluding = match &search.step {
        RoundStep::Finished(summary) => summary.counterexample.is_some(),
        step => matches!(step, RoundStep::FindPredecessor { .. }),
    };
    search.planning.has_seen_violation || is_concluding || search.ledger.violation.is_some()
}

/// Returns the figures of the whole search. Those of one member are left at 0.
pub fn describe_progress(search: &Search, compiled: &CompiledProblem) -> Progress {
    let (ledger, is_safety_complete) = (&search.ledger, is_safety_complete(search));
    let audit = (search.conclusion.get_audit_findings()).filter(|_| is_safety_complete);
    let mut firings = ledger.statistics.sum_rule_weights();
    if let Some(audit) = audit {
        firings += audit.statistics.sum_rule_weights();
    }
    let get_entry_count = |level: usize| ledger.levels.estimate_entry_count(level);
    let has_levels = ledger.strategy.order == SearchOrder::Levels;
    Progress {
        phase: search.step.get_phase().into(),
        is_replaying: match search.step {
            RoundStep::Level(step) | RoundStep::Rank { next: step, .. } => step.is_replay,
            RoundStep::Inventory | RoundStep::Seed => true,
            _ => false,
        },
        is_safety_complete,
        audited_percentage: (matches!(search.step, RoundStep::Audit)
            && ledger.strategy.plan.is_none())
        .then_some(0),
        has_counterexample: has_counterexample(search),
        has_symmetry: compiled.problem.symmetry.is_some(),
        execution: Some(describe_execution(search, compiled).into()),
        has_levels,
        remarks: ledger.statistics.remarks.iter().cloned().collect(),
        depth: ledger.get_level_count().saturating_sub(1),
        state_count: ledger
            .convert_weight(audit.map_or(ledger.state_weight, |audit| audit.state_weight)),
        queued_count: search.in_flight.count,
        transition_count: has_statistics(search).then(|| ledger.convert_weight(firings)),
        expanded_entry_count: ledger.entry_count,
        // The entries of a round in closure order do not predict its time.
        remaining_entry_count: estimate_remaining_entries(ledger.levels.len(), get_entry_count)
            .filter(|_| has_levels),
        ..Progress::default()
    }
}

/// Returns the firings and covers of the closed levels, if they have been counted.
pub fn describe_coverage(search: &Search, compiled: &CompiledProblem) -> Option<Coverage> {
    let audit = (search.conclusion.get_audit_findings()).filter(|_| is_safety_complete(search));
    let ledger = has_statistics(search).then_some(&search.ledger)?;
    let ledger = ledger.add_audit_findings(audit).ok()?;
    // The model for sets may divide the rules further.
    (ledger.statistics.rule_weights.len() <= compiled.get_description().rules.len())
        .then_some(())?;
    let (rule_counts, covers_hit) = compiled.convert_statistics(&ledger);
    Some(Coverage {
        rule_counts,
        covers_hit,
    })
}
