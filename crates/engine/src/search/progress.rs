//! What a search that has not ended has established.

use std::cmp::Ordering;

use super::Search;
use super::cost::describe_execution;
use super::forecast::estimate_remaining_entries;
use super::ledger::Ledger;
use super::position::{WHOLE, select_rows};
use super::step::RoundStep;
use crate::space::CompiledProblem;
use crate::{Coverage, Progress, SearchOrder};

/// The cost of a percentage must not grow with the depth of the search.
const MAX_SAMPLED_LEVEL_COUNT: usize = 64;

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
    search.planning.has_seen_violation || is_concluding || search.ledger.has_violation()
}

/// Returns the percentage of the ledger's entries that precede the `fraction` of `level`.
fn compute_entry_percentage(ledger: &Ledger, level: u32, fraction: u32) -> u8 {
    let (level, level_count) = (level as usize, ledger.levels.len());
    let (mut earlier_count, mut total_count) = (0, 1);
    for index in (0..level_count).step_by(level_count / MAX_SAMPLED_LEVEL_COUNT + 1) {
        let entry_count = ledger.levels.estimate_entry_count(index);
        total_count += entry_count;
        earlier_count += match index.cmp(&level) {
            Ordering::Less => entry_count,
            Ordering::Equal => select_rows(entry_count, 0..fraction).end,
            Ordering::Greater => 0,
        };
    }
    (100 * earlier_count / total_count) as u8
}

fn compute_phase_percentage(search: &Search) -> Option<u8> {
    let ledger = &search.ledger;
    match &search.step {
        // Each member fills in its own.
        RoundStep::Audit => ledger.strategy.plan.is_none().then_some(0),
        RoundStep::Liveness(check) => check.compute_percentage(),
        RoundStep::FindPredecessor {
            level, fractions, ..
        } => {
            let percentage = compute_entry_percentage(ledger, *level, WHOLE - fractions.start);
            let last_percentage = compute_entry_percentage(ledger, ledger.get_level_count() - 1, 0);
            Some(100 - (100 * u32::from(percentage) / u32::from(last_percentage).max(1)) as u8)
        }
        step => (step.get_piece().filter(|step| step.is_replay))
            .map(|step| compute_entry_percentage(ledger, step.level, step.from)),
    }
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
    let partial = &ledger.partial_level;
    firings += partial.findings.statistics.sum_rule_weights();
    let partial_count = select_rows(partial.level.entry_count, 0..partial.fraction).end;
    let explored_weight = [ledger.state_weight, partial.level.state_weight]
        .into_iter()
        .sum();
    Progress {
        phase: search.step.get_phase().into(),
        is_replaying: matches!(
            search.step,
            RoundStep::Inventory | RoundStep::ShareParts { .. } | RoundStep::Seed
        ) || search.step.get_piece().is_some_and(|step| step.is_replay),
        is_safety_complete,
        phase_percentage: compute_phase_percentage(search),
        has_counterexample: has_counterexample(search),
        has_symmetry: compiled.problem.symmetry.is_some(),
        execution: Some(describe_execution(search, compiled).into()),
        has_levels,
        remarks: ledger.statistics.remarks.iter().cloned().collect(),
        depth: ledger.get_level_count().saturating_sub(1),
        state_count: ledger
            .convert_weight(audit.map_or(explored_weight, |audit| audit.state_weight)),
        queued_count: search.pieces.sent_count,
        transition_count: has_statistics(search).then(|| ledger.convert_weight(firings)),
        expanded_entry_count: ledger.entry_count + partial_count,
        // The entries of a round in closure order do not predict its time.
        remaining_entry_count: estimate_remaining_entries(ledger.levels.len(), get_entry_count)
            .filter(|_| has_levels)
            .map(|count| count.saturating_sub(partial_count)),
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
