//! Fires rules and checks states on one thread. No result depends on the order of an expansion.

use std::sync::Arc;

use fleetcheck_engine::{Counterexample, EngineError, ViolationKind};
use fleetcheck_model::{
    CancellationToken, DeadlockMode, Description, Expander, Expansion, FailureId, MemoryAccount,
    Outcome, PropertyKind, Transition,
};

use crate::sequence::WalkBudget;
use crate::{WalkContext, WalkProblem};

/// How a path ends in a violation after its last state.
#[derive(Clone, Copy)]
pub struct Ending {
    pub kind: ViolationKind,
    /// The rule that fails.
    pub rule: Option<u32>,
}

impl From<ViolationKind> for Ending {
    fn from(kind: ViolationKind) -> Self {
        Self { kind, rule: None }
    }
}

impl Ending {
    /// Returns the counterexample that consists of the first `state_count` states of `path`, and this.
    pub fn end_path(self, path: &Counterexample, state_count: usize) -> Counterexample {
        let rules = path.rules[..state_count - 1].iter().copied();
        Counterexample {
            kind: self.kind,
            start_state: path.start_state,
            rules: rules.chain(self.rule).collect(),
            states: path.states[..state_count].to_vec(),
        }
    }
}

pub struct Stepper {
    pub problem: Arc<WalkProblem>,
    pub expander: Box<dyn Expander>,
    pub expansion: Expansion,
    pub covers: Vec<u8>,
    /// Receives the hits of firings that belong to no walk.
    ignored_covers: Vec<u8>,
    /// The states in which every rule was fired.
    pub expansion_count: usize,
    /// The work of the evaluations so far, if [`WalkContext::max_evaluation_work`] bounds each.
    pub total_work: u64,
    /// If given, it bounds each walk.
    pub budget: Option<WalkBudget>,
    stop: CancellationToken,
    max_evaluation_work: Option<u64>,
    /// An evaluation has exceeded `max_evaluation_work`.
    is_aborted: bool,
}

impl Stepper {
    pub fn new(problem: &Arc<WalkProblem>, context: &WalkContext) -> Self {
        let mut expander = problem.model.clone().create_expander();
        expander.ignore_asymmetries();
        expander.set_cancellation_token(context.stop.clone());
        expander.set_memory_account(MemoryAccount::new(&context.memory));
        (context.max_evaluation_work).inspect(|&work| expander.begin_budget(work));
        Self {
            problem: problem.clone(),
            expander,
            expansion: Expansion::default(),
            covers: vec![0; problem.model.get_description().covers.len()],
            ignored_covers: vec![0; problem.model.get_description().covers.len()],
            expansion_count: 0,
            total_work: 0,
            budget: None,
            stop: context.stop.clone(),
            max_evaluation_work: context.max_evaluation_work,
            is_aborted: false,
        }
    }

    pub fn get_description(&self) -> &Description {
        self.problem.model.get_description()
    }

    /// No evaluation since the last call is valid unless this succeeds.
    #[inline]
    pub fn check_stop(&self) -> Result<(), EngineError> {
        match self.is_aborted || self.stop.is_cancelled() {
            true => Err(EngineError::Aborted),
            false => Ok(()),
        }
    }

    /// Follows each evaluation. After one that has exceeded its budget, no other gets any.
    #[inline]
    fn end_evaluation(&mut self) {
        if let (Some(max_work), false) = (self.max_evaluation_work, self.is_aborted) {
            let work = self.expander.count_budget_work();
            self.total_work += work;
            self.is_aborted = work >= max_work;
            (self.expander).begin_budget(if self.is_aborted { 0 } else { max_work });
        }
    }

    /// Precedes each step of a walk, and returns whether its budget allows that.
    #[inline]
    pub fn begin_step(&mut self) -> bool {
        (self.budget.as_mut()).is_none_or(|budget| budget.charge_step(&mut *self.expander))
    }

    /// Returns the first declared invariant that `state` violates, or the failure of a cover.
    #[inline]
    pub fn check_state(&mut self, state: &[u64]) -> Result<(), Ending> {
        let result = match self.expander.check_state(state, &mut self.covers) {
            Ok(true) => Ok(()),
            Err(failure) => Err(ViolationKind::PropertyFailed(failure).into()),
            Ok(false) => {
                let index = (0..self.get_description().invariants.len()).find(|&index| {
                    (self.expander).evaluate_property(PropertyKind::Invariant, index, state)
                        != Ok(true)
                });
                // Only a stop hides the invariant. Otherwise the interpreter refuses the schedule.
                Err(ViolationKind::Invariant(index.unwrap_or_default() as u32).into())
            }
        };
        self.end_evaluation();
        result
    }

    /// Evaluates a condition of a liveness property.
    pub fn test_condition(
        &mut self,
        kind: PropertyKind,
        index: usize,
        state: &[u64],
    ) -> Result<bool, Ending> {
        let result = self.expander.evaluate_property(kind, index, state);
        result.map_err(|failure| ViolationKind::PropertyFailed(failure).into())
    }

    /// Fires `rules` in order until one leaves `state`.
    #[inline]
    pub fn fire_first_rule(
        &mut self,
        state: &[u64],
        rules: &mut dyn Iterator<Item = usize>,
    ) -> Result<(), Ending> {
        (self.expander).fire_first_rule(state, rules, &mut self.expansion, &mut self.covers);
        self.end_evaluation();
        self.find_failure()?;
        match self.problem.deadlock == DeadlockMode::Stuttering
            && self.expander.has_level_variable()
        {
            true => self.check_level_deadlock(state),
            false => Ok(()),
        }
    }

    /// Fails if `state` has steps, and each changes only the level.
    fn check_level_deadlock(&mut self, state: &[u64]) -> Result<(), Ending> {
        let is_stuttering = |expander: &mut dyn Expander, expansion: &Expansion| {
            let mut successors = expansion.get_successors().chunks_exact(state.len());
            successors.len() > 0
                && expansion.pruned.is_empty()
                && expansion.failures.is_empty()
                && successors.all(|successor| expander.changes_only_level(state, successor))
        };
        if is_stuttering(&mut *self.expander, &self.expansion) {
            let mut expansion = Expansion::default();
            (self.expander).expand_states(state, None, &mut expansion, &mut self.ignored_covers);
            if is_stuttering(&mut *self.expander, &expansion) {
                return Err(ViolationKind::Deadlock.into());
            }
        }
        Ok(())
    }

    /// Fires every rule, without recording cover hits.
    pub fn expand_state(&mut self, state: &[u64]) -> Result<(), Ending> {
        self.expansion_count += 1;
        (self.expander).expand_states(state, None, &mut self.expansion, &mut self.ignored_covers);
        self.end_evaluation();
        self.find_failure()
    }

    #[inline]
    fn find_failure(&self) -> Result<(), Ending> {
        match self.expansion.failures.iter().min() {
            None => Ok(()),
            Some(&(transition, failure)) => Err(Ending {
                kind: ViolationKind::StepFailed(failure),
                rule: Some(transition.rule),
            }),
        }
    }

    /// Iterates over the rules and successors of the last firings that differ from `state`.
    #[inline]
    pub fn iterate_steps<'a>(&'a self, state: &[u64]) -> impl Iterator<Item = (u32, &'a [u64])> {
        let rules = (self.expansion.get_transitions().iter()).map(|transition| transition.rule);
        let successors = self.expansion.get_successors().chunks_exact(state.len());
        (rules.zip(successors)).filter(move |(_, successor)| *successor != state)
    }

    /// Lists the result of [`Self::iterate_steps`] in ascending order.
    pub fn list_steps(&self, state: &[u64]) -> Vec<(u32, Vec<u64>)> {
        let steps = self.iterate_steps(state);
        let mut steps = Vec::from_iter(steps.map(|(rule, successor)| (rule, successor.to_vec())));
        steps.sort_unstable();
        steps
    }

    /// Removes all steps of the last firings but the least whose successor violates a property, if
    /// there is one.
    pub fn select_violating_step(&mut self, state: &[u64]) {
        let mut steps = self.list_steps(state).into_iter();
        std::mem::swap(&mut self.covers, &mut self.ignored_covers);
        let violating_step = steps.find(|step| self.check_state(&step.1).is_err());
        std::mem::swap(&mut self.covers, &mut self.ignored_covers);
        if let Some((rule, successor)) = violating_step {
            self.expansion.reset(state.len());
            (self.expansion).record_firing(Transition { source: 0, rule }, |output| {
                output.copy_from_slice(&successor);
                Outcome::Fired
            });
        }
    }

    /// Fails if `state`, in which every rule has just been fired, is a deadlock.
    pub fn check_deadlock(&mut self, state: &[u64]) -> Result<(), Ending> {
        let can_move = match self.problem.deadlock {
            DeadlockMode::Off => true,
            DeadlockMode::Stuck => !self.expansion.get_transitions().is_empty(),
            DeadlockMode::Stuttering => self.iterate_steps(state).next().is_some(),
        };
        let is_allowed = can_move
            || !self.expansion.pruned.is_empty()
            || (0..self.get_description().terminals.len()).any(|index| {
                (self.expander).evaluate_property(PropertyKind::Terminal, index, state) == Ok(true)
            });
        is_allowed
            .then_some(())
            .ok_or(ViolationKind::Deadlock.into())
    }

    /// Returns the run-time failure that ends `counterexample`, if one does.
    pub fn get_failure(&mut self, counterexample: &Counterexample) -> Option<FailureId> {
        match counterexample.kind {
            ViolationKind::StepFailed(id) | ViolationKind::PropertyFailed(id) => Some(id),
            ViolationKind::Invariant(index) => {
                let state = counterexample.states.last()?;
                (self.expander)
                    .evaluate_property(PropertyKind::Invariant, index as usize, state)
                    .err()
            }
            _ => None,
        }
    }
}
