//! Checks and expands batches of whole states with native code.

use std::sync::Arc;

use fleetcheck_flat::specialize_constant;
use fleetcheck_model::{BatchExpander, Expander, Expansion, Firing, PropertyKind};

use crate::error::RoundResult;
use crate::search::findings::{Findings, Priority};
use crate::space::{CompiledProblem, Visit};
use crate::{DeadlockMode, Reduction, ViolationKind};

/// What the entries of a batch hold beside their states.
#[derive(Clone, Copy)]
pub enum Annotations<'a> {
    None,
    /// For edge-lean reduction.
    Tags(&'a [u32]),
    /// See [`Expander::expand_numbered_states`].
    Numbers(&'a [u64]),
}

pub struct BatchEvaluator {
    compiled: Arc<CompiledProblem>,
    pub batch: BatchExpander,
    firing: Firing,
    word_count: usize,
    liveness_conditions: Vec<(PropertyKind, usize)>,
    /// For each state of the batch, whether a rule prevents its deadlock.
    can_move: Vec<bool>,
    stuck_states: [Vec<u64>; 2],
    deadlock_expansion: Expansion,
}

impl BatchEvaluator {
    pub fn new(compiled: &Arc<CompiledProblem>, firing: Firing) -> Self {
        let stubborn_sets = match &compiled.problem.reduction {
            Reduction::Stubborn(sets) => Some(Arc::clone(sets)),
            _ => None,
        };
        let (description, expander) = (compiled.get_description(), compiled.create_expander());
        Self {
            compiled: Arc::clone(compiled),
            batch: BatchExpander::new(expander, description, stubborn_sets),
            firing,
            word_count: description.word_count,
            liveness_conditions: compiled.list_liveness_conditions(),
            can_move: Vec::new(),
            stuck_states: Default::default(),
            deadlock_expansion: Expansion::default(),
        }
    }

    /// Adds the firings, covers and violations of `states` to `findings`. Returns the concrete
    /// successors.
    pub fn visit_states(
        &mut self,
        states: &[u64],
        visit: Visit,
        findings: &mut Findings,
    ) -> RoundResult<&mut [u64]> {
        self.visit_annotated_states(states, Annotations::None, visit, findings)?;
        Ok(self.batch.expansion.get_successors_mut())
    }

    /// Like `visit_states`, for states with `annotations`. Overwrites `expansion`.
    pub fn visit_annotated_states(
        &mut self,
        states: &[u64],
        annotations: Annotations,
        visit: Visit,
        findings: &mut Findings,
    ) -> RoundResult {
        if visit.is_checked && !self.batch.expander.check_batch(states) {
            for state in states.chunks_exact(self.word_count) {
                self.compiled.check_abort()?;
                let (conditions, covers) =
                    (&self.liveness_conditions, &mut findings.statistics.covers);
                if let Some((priority, kind)) = (self.compiled).check_properties(
                    &mut *self.batch.expander,
                    state,
                    conditions,
                    covers,
                )? {
                    findings.record_violation(priority, kind, state, &mut *self.batch.expander);
                }
            }
        }
        let covers = &mut findings.statistics.covers;
        match annotations {
            _ if !visit.is_expanded => self.batch.expansion.reset(self.word_count),
            Annotations::Tags(tags) => (self.batch.expander).expand_tagged_states(
                states,
                tags,
                &mut self.batch.expansion,
                covers,
            ),
            Annotations::Numbers(numbers) => {
                let expansion = &mut self.batch.expansion;
                (self.batch.expander).expand_numbered_states(states, numbers, expansion, covers);
                let max_count = expansion
                    .successor_counts
                    .iter()
                    .max()
                    .map_or(0, |&it| it.into());
                findings.max_successor_count = findings.max_successor_count.max(max_count);
            }
            Annotations::None => self.batch.fire_rules(states, self.firing, Some(covers)),
        }
        if visit.is_checked && visit.is_expanded {
            self.record_firings(states, findings);
            self.find_deadlocks(states, findings);
        }
        if visit.is_checked {
            (findings.statistics.remarks).extend(self.batch.expander.take_remarks());
        }
        // A stop leaves the expansion incomplete.
        self.compiled.check_abort()?;
        if let (Some(violation), Some(oracle)) =
            (&findings.violation, &self.compiled.problem.oracle)
            && !self.compiled.problem.is_capacity_failure(violation.kind)
        {
            oracle.report_violation(&violation.state);
        }
        Ok(())
    }

    fn record_firings(&mut self, states: &[u64], findings: &mut Findings) {
        let (expansion, weights) = (&self.batch.expansion, &mut findings.statistics.rule_weights);
        for transitions in expansion
            .get_transitions()
            .chunk_by(|left, right| left.rule == right.rule)
        {
            weights[transitions[0].rule as usize] += transitions.len() as u128;
        }
        (expansion.pruned.iter()).for_each(|transition| weights[transition.rule as usize] += 1);
        (expansion.skipped_counts.iter())
            .for_each(|&(rule, count)| weights[rule] += u128::from(count));
        for &(transition, failure) in &expansion.failures {
            let state = &states[transition.source as usize * self.word_count..][..self.word_count];
            findings.record_violation(
                Priority::StepFailed,
                ViolationKind::StepFailed(failure),
                state,
                &mut *self.batch.expander,
            );
        }
    }

    fn find_deadlocks(&mut self, states: &[u64], findings: &mut Findings) {
        let (mode, word_count) = (self.compiled.problem.deadlock, self.word_count);
        if mode == DeadlockMode::Off {
            return;
        }
        let [stuck, candidates] = &mut self.stuck_states;
        select_stuck_states(
            states,
            word_count,
            &self.batch.expansion,
            mode,
            &mut self.can_move,
            stuck,
        );
        if !self.batch.expansion.skipped_counts.is_empty() && !stuck.is_empty() {
            // A skipped rule may move them.
            std::mem::swap(stuck, candidates);
            let expansion = &mut self.deadlock_expansion;
            (self.batch.expander).expand_states(
                candidates,
                None,
                expansion,
                &mut self.batch.ignored_covers,
            );
            select_stuck_states(
                candidates,
                word_count,
                expansion,
                mode,
                &mut self.can_move,
                stuck,
            );
        }
        if mode == DeadlockMode::Stuttering && self.batch.expander.has_level_variable() {
            let expansion = &mut self.deadlock_expansion;
            (self.batch.expander).expand_states(
                states,
                None,
                expansion,
                &mut self.batch.ignored_covers,
            );
            restore_levels(&mut *self.batch.expander, states, word_count, expansion);
            select_stuck_states(
                states,
                word_count,
                expansion,
                mode,
                &mut self.can_move,
                stuck,
            );
        }
        for state in stuck.chunks_exact(word_count) {
            if !self.compiled.is_terminal(&mut *self.batch.expander, state) {
                findings.record_violation(
                    Priority::Deadlock,
                    ViolationKind::Deadlock,
                    state,
                    &mut *self.batch.expander,
                );
            }
        }
    }
}

/// Overwrites `stuck` with the states in which no firing of `expansion` prevents a deadlock.
fn select_stuck_states(
    states: &[u64],
    word_count: usize,
    expansion: &Expansion,
    mode: DeadlockMode,
    can_move: &mut Vec<bool>,
    stuck: &mut Vec<u64>,
) {
    can_move.clear();
    can_move.resize(states.len() / word_count, false);
    specialize_constant!(word_count, LENGTH in 1 | 2 | 3 | 4 => {
        let (length, can_move) = (if LENGTH == 0 { word_count } else { LENGTH }, &mut can_move[..]);
        let successors = expansion.get_successors().chunks_exact(length);
        for (transition, successor) in expansion.get_transitions().iter().zip(successors) {
            let source = transition.source as usize;
            // For a few words a mispredicted branch costs more than the comparison.
            if LENGTH != 0 || !can_move[source] {
                let state = &states[source * length..][..length];
                can_move[source] |= (mode == DeadlockMode::Stuck) | (state != successor);
            }
        }
    });
    let failures = expansion.failures.iter().map(|(transition, _)| transition);
    (expansion.pruned.iter().chain(failures))
        .for_each(|transition| can_move[transition.source as usize] = true);
    (expansion.moving_sources.iter()).for_each(|&source| can_move[source as usize] = true);
    stuck.clear();
    for (state, _) in
        (states.chunks_exact(word_count).zip(can_move)).filter(|(_, can_move)| !**can_move)
    {
        stuck.extend(state);
    }
}

/// Replaces the successors in `expansion` that differ from their state only in the level by that state,
/// until the state has another successor.
fn restore_levels(
    expander: &mut dyn Expander,
    states: &[u64],
    word_count: usize,
    expansion: &mut Expansion,
) {
    let mut can_move = vec![false; states.len() / word_count];
    for index in 0..expansion.get_transitions().len() {
        let source = expansion.get_transitions()[index].source as usize;
        let state = &states[source * word_count..][..word_count];
        let successor = &mut expansion.get_successors_mut()[index * word_count..][..word_count];
        can_move[source] = can_move[source] || !expander.changes_only_level(state, successor);
        if !can_move[source] {
            successor.copy_from_slice(state);
        }
    }
}
