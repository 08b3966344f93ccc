//! Checks and expands batches of whole states with native code.

use std::sync::Arc;

use fleetcheck_model::{Expander, Expansion, PropertyKind};

use crate::error::RoundResult;
use crate::search::findings::{Findings, Priority};
use crate::space::{CompiledProblem, Visit};
use crate::{DeadlockMode, Reduction, ViolationKind};

pub struct Evaluator {
    compiled: Arc<CompiledProblem>,
    pub expander: Box<dyn Expander>,
    pub expansion: Expansion,
    word_count: usize,
    liveness_conditions: Vec<(PropertyKind, usize)>,
    selected_rules: Vec<u64>,
    /// For each state of the batch, whether a rule prevents its deadlock.
    can_move: Vec<bool>,
    /// Receives the covers of evaluations that are repeated.
    ignored_covers: Vec<u8>,
}

impl Evaluator {
    pub fn new(compiled: &Arc<CompiledProblem>) -> Self {
        let description = compiled.get_description();
        Self {
            compiled: Arc::clone(compiled),
            expander: compiled.create_expander(),
            expansion: Expansion::default(),
            word_count: description.word_count,
            liveness_conditions: compiled.list_liveness_conditions(),
            selected_rules: Vec::new(),
            can_move: Vec::new(),
            ignored_covers: vec![0; description.covers.len()],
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
        if visit.is_checked {
            for state in states.chunks_exact(self.word_count) {
                let (conditions, covers) =
                    (&self.liveness_conditions, &mut findings.statistics.covers);
                if let Some((priority, kind)) = (self.compiled).check_properties(
                    &mut *self.expander,
                    state,
                    conditions,
                    covers,
                )? {
                    findings.record_violation(priority, kind, state);
                }
            }
        }
        if !visit.is_expanded {
            return Ok(&mut []);
        }
        self.fire_rules(states, true, Some(&mut findings.statistics.covers));
        if visit.is_checked {
            self.record_firings(states, findings);
        }
        Ok(self.expansion.get_successors_mut())
    }

    /// Overwrites `expansion`. If `is_reduced`, only the rules of stubborn sets fire.
    pub fn fire_rules(&mut self, states: &[u64], is_reduced: bool, covers: Option<&mut [u8]>) {
        let mut selected = None;
        if let (Reduction::Stubborn(sets), true) = (&self.compiled.problem.reduction, is_reduced) {
            let length = self.compiled.get_description().rules.len().div_ceil(64);
            (self.selected_rules).resize(states.len() / self.word_count * length, 0);
            let rule_sets = self.selected_rules.chunks_exact_mut(length.max(1));
            for (state, rules) in states.chunks_exact(self.word_count).zip(rule_sets) {
                sets.select_rules(state, rules);
            }
            selected = Some(&self.selected_rules[..]);
        }
        let covers = covers.unwrap_or(&mut self.ignored_covers);
        (self.expander).expand_states(states, selected, &mut self.expansion, covers);
    }

    fn record_firings(&mut self, states: &[u64], findings: &mut Findings) {
        let (word_count, expansion) = (self.word_count, &self.expansion);
        let get_state = |source: u32| &states[source as usize * word_count..][..word_count];
        let deadlock = self.compiled.problem.deadlock;
        self.can_move.clear();
        (self.can_move).resize(states.len() / word_count, deadlock == DeadlockMode::Off);
        let successors = expansion.get_successors().chunks_exact(word_count);
        for (transition, successor) in expansion.get_transitions().iter().zip(successors) {
            findings.statistics.rule_weights[transition.rule as usize] += 1;
            let can_move = &mut self.can_move[transition.source as usize];
            *can_move = *can_move
                || deadlock == DeadlockMode::Stuck
                || successor.iter().ne(get_state(transition.source));
        }
        for transition in &expansion.pruned {
            findings.statistics.rule_weights[transition.rule as usize] += 1;
            self.can_move[transition.source as usize] = true;
        }
        for &(transition, failure) in &expansion.failures {
            let kind = ViolationKind::StepFailed(failure);
            findings.record_violation(Priority::StepFailed, kind, get_state(transition.source));
            self.can_move[transition.source as usize] = true;
        }
        for (state, &can_move) in states.chunks_exact(word_count).zip(&self.can_move) {
            if !can_move && !self.compiled.is_terminal(&mut *self.expander, state) {
                findings.record_violation(Priority::Deadlock, ViolationKind::Deadlock, state);
            }
        }
    }
}
