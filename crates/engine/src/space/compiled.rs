//! What both state spaces need of a problem: its native code for single states.

use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};
use std::time::Duration;

use fleetcheck_model::{
    CancellationToken, Canonicalizer, Description, Expander, MemoryAccount, MemoryTracker,
    PropertyKind,
};
use fleetcheck_sets::{SetSpace, SymbolicModel};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::preparation::SetPreparation;
use crate::search::findings::Priority;
use crate::search::ledger::Ledger;
use crate::search::weight::Weight;
use crate::{EngineError, Problem, Reduction, Strategy, ViolationKind};

pub struct CompiledProblem {
    pub problem: Problem,
    pub canonicalizer: Option<Arc<dyn Canonicalizer>>,
    /// A hash of the run's identity, which covers the build, and of the compiled program. Members,
    /// checkpoints and logged levels with another one are not used.
    pub fingerprint: u64,
    pub stop: CancellationToken,
    /// The threads of this member that a screening occupies, and that the search leaves idle.
    pub screening_thread_count: Arc<AtomicUsize>,
    pub memory: Arc<dyn MemoryTracker>,
    /// The same problem, as the liveness check takes it.
    pub liveness: fleetcheck_liveness::Problem,
    /// At least the orbits that this member's sets have gained in the running round, which no level holds yet.
    pub round_orbit_count: Arc<Mutex<u128>>,
    /// The flat states of this member that are in the digest of the running audit.
    pub audited_count: Arc<AtomicU64>,
    /// The sets of the running search, which the planner samples.
    pub running_sets: Arc<Mutex<Weak<SetSpace>>>,
    /// Built when it is first needed. The error says why the model does not suit sets.
    symbolic_model: Mutex<Option<Result<Arc<SymbolicModel>, String>>>,
    /// Serves [`Problem::set_model`].
    pub preparation: SetPreparation,
}

impl CompiledProblem {
    pub fn new(
        problem: Problem,
        identity: [u8; 32],
        memory: Arc<dyn MemoryTracker>,
    ) -> Result<Self, EngineError> {
        let symmetry = problem.symmetry.as_ref();
        let canonicalizer = symmetry.map(|group| group.create_canonicalizer());
        let stop = CancellationToken::default();
        let canonicalizer = canonicalizer.transpose()?.map(|mut canonicalizer| {
            canonicalizer.set_cancellation_token(stop.clone());
            Arc::<dyn Canonicalizer>::from(canonicalizer)
        });
        Ok(Self {
            liveness: fleetcheck_liveness::Problem {
                model: Arc::clone(&problem.model),
                canonicalizer: canonicalizer.clone(),
                has_fixed_queries: problem.symmetry.as_ref().is_none_or(|group| {
                    (group.get_layout())
                        .fixes_queries(problem.model.get_description().cycle_queries.len())
                }),
                memory: Some(Arc::clone(&memory)),
                stubborn_sets: match &problem.reduction {
                    Reduction::Stubborn(sets) => Some(Arc::clone(sets)),
                    Reduction::None | Reduction::Closure => None,
                },
                stop: stop.clone(),
                planted_fault: problem.hooks.get_liveness_fault(),
            },
            round_orbit_count: Arc::default(),
            audited_count: Arc::default(),
            running_sets: Arc::default(),
            preparation: SetPreparation::default(),
            symbolic_model: Mutex::default(),
            screening_thread_count: Arc::default(),
            canonicalizer,
            fingerprint: compute_fingerprint(&problem, identity),
            problem,
            stop,
            memory,
        })
    }

    /// Returns the same member's view of `problem`, which differs at most in its encoding.
    pub(super) fn replace_problem(&self, problem: Problem) -> Self {
        Self {
            liveness: fleetcheck_liveness::Problem {
                model: Arc::clone(&problem.model),
                ..self.liveness.clone()
            },
            problem,
            canonicalizer: self.canonicalizer.clone(),
            fingerprint: self.fingerprint,
            stop: self.stop.clone(),
            screening_thread_count: Arc::clone(&self.screening_thread_count),
            memory: Arc::clone(&self.memory),
            round_orbit_count: Arc::clone(&self.round_orbit_count),
            audited_count: Arc::clone(&self.audited_count),
            running_sets: Arc::clone(&self.running_sets),
            symbolic_model: Mutex::default(),
            preparation: SetPreparation::default(),
        }
    }

    /// Returns the problem in the encoding that sets use, unless it has none.
    pub fn get_set_problem(self: &Arc<Self>) -> Result<Option<Arc<Self>>, EngineError> {
        if self.problem.set_model.is_none() {
            return Ok(Some(Arc::clone(self)));
        }
        self.preparation.set_budget(self, Duration::MAX);
        self.preparation.wait_until_idle(self)?;
        let prepared = (self.preparation.get_outcome()).and_then(Result::ok);
        Ok(prepared.map(|prepared| prepared.compiled))
    }

    /// Returns the problem in the encoding that `strategy` uses.
    pub fn select_problem(self: &Arc<Self>, strategy: &Strategy) -> Result<Arc<Self>, EngineError> {
        if strategy.plan.is_none() {
            return Ok(Arc::clone(self));
        }
        self.preparation.require_outcome();
        (self.get_set_problem()?)
            .ok_or_else(|| EngineError::Internal("the agreed plan has no model for sets".into()))
    }

    pub(super) fn set_symbolic_model(&self, model: SymbolicModel) {
        *self.symbolic_model.lock() = Some(Ok(model.into()));
    }

    pub fn get_symbolic_model(&self) -> Result<Option<Arc<SymbolicModel>>, EngineError> {
        let cached = &mut *self.symbolic_model.lock();
        if cached.is_none() {
            let translate = || self.problem.create_symbolic_model(&self.stop);
            let model =
                (self.stop.compute_without_cancellation(translate)).ok_or(EngineError::Aborted)?;
            *cached = Some(model.map(Arc::new));
        }
        Ok(cached.clone().and_then(Result::ok))
    }

    /// Returns why the model cannot run on sets, if that is known. It waits for no translation.
    pub fn find_set_obstacle(&self) -> Option<String> {
        match self.problem.may_use_sets() {
            true if self.problem.set_model.is_some() => self.preparation.get_outcome()?.err(),
            true => self.symbolic_model.try_lock()?.clone()?.err(),
            false => self.problem.create_symbolic_model(&self.stop).err(),
        }
    }

    #[inline]
    pub fn get_description(&self) -> &Description {
        self.problem.model.get_description()
    }

    pub fn create_expander(&self) -> Box<dyn Expander> {
        let mut expander = Arc::clone(&self.problem.model).create_expander();
        expander.set_cancellation_token(self.stop.clone());
        expander.set_memory_account(MemoryAccount::new(&self.memory));
        expander
    }

    #[inline]
    pub fn check_abort(&self) -> Result<(), EngineError> {
        match self.stop.is_cancelled() {
            true => Err(EngineError::Aborted),
            false => Ok(()),
        }
    }

    /// Replaces each of the concatenated `states` by the representative of its orbit.
    #[inline]
    pub fn canonicalize_states(&self, states: &mut [u64]) {
        if let Some(canonicalizer) = &self.canonicalizer {
            let states = states.chunks_exact_mut(self.get_description().word_count);
            states.for_each(|state| canonicalizer.canonicalize_state(state));
        }
    }

    /// Returns the first declared invariant that is false or fails in `state`.
    pub fn find_violated_invariant(
        &self,
        expander: &mut dyn Expander,
        state: &[u64],
    ) -> Option<(Priority, ViolationKind)> {
        let invariants = self.get_description().invariants.iter().enumerate();
        let violated = invariants.filter(|(index, _)| {
            expander.evaluate_property(PropertyKind::Invariant, *index, state) != Ok(true)
        });
        let violations = violated.map(|(index, invariant)| {
            let declaration = invariant.instance.declaration;
            (
                Priority::Property { declaration },
                ViolationKind::Invariant(index as u32),
            )
        });
        violations.min()
    }

    /// Lists the conditions of liveness properties, which must not fail in any state.
    pub fn list_liveness_conditions(&self) -> Vec<(PropertyKind, usize)> {
        let description = self.get_description();
        let lists = [
            (PropertyKind::Liveness, description.liveness.len()),
            (PropertyKind::Predicate, description.predicates.len()),
        ];
        let checked = lists.into_iter().filter(|_| self.problem.check_liveness);
        let conditions =
            checked.flat_map(|(kind, count)| (0..count).map(move |index| (kind, index)));
        conditions.collect()
    }

    /// Evaluates the invariants, the covers and `liveness_conditions` in `state`, and returns the
    /// violation with the highest priority.
    #[inline]
    pub fn check_properties(
        &self,
        expander: &mut dyn Expander,
        state: &[u64],
        liveness_conditions: &[(PropertyKind, usize)],
        covers: &mut [u8],
    ) -> Result<Option<(Priority, ViolationKind)>, EngineError> {
        let result = expander.check_state(state, covers);
        if result == Ok(false) {
            let message = "the fused checks and the invariants disagree";
            let violation = self.find_violated_invariant(expander, state);
            self.check_abort()?;
            return violation
                .map(Some)
                .ok_or(EngineError::Internal(message.into()));
        }
        let failure = result.err().or_else(|| {
            let mut conditions = liveness_conditions.iter();
            conditions
                .find_map(|&(kind, index)| expander.evaluate_property(kind, index, state).err())
        });
        Ok(failure.map(|failure| {
            (
                Priority::PropertyFailed,
                ViolationKind::PropertyFailed(failure),
            )
        }))
    }

    /// Whether the model declares `state` to be an intended end.
    pub fn is_terminal(&self, expander: &mut dyn Expander, state: &[u64]) -> bool {
        (0..self.get_description().terminals.len()).any(|index| {
            expander.evaluate_property(PropertyKind::Terminal, index, state) == Ok(true)
        })
    }

    /// Returns the firings of each rule, and whether each cover was hit. Under symmetry the spaces
    /// agree only on orbits of instances.
    pub fn convert_statistics(&self, ledger: &Ledger) -> (Vec<u128>, Vec<bool>) {
        let (description, statistics) = (self.get_description(), &ledger.statistics);
        let symmetry = self.problem.symmetry.as_ref();
        let mut weights = vec![Weight::default(); description.rules.len()];
        for (rule, &weight) in statistics.rule_weights.iter().enumerate() {
            weights[symmetry.map_or(rule, |group| group.get_rule_orbit(rule))] += weight;
        }
        let rule_counts = weights.iter().map(|&weight| ledger.convert_weight(weight));
        let mut covers_hit = Vec::from_iter(statistics.covers.iter().map(|&hit| hit != 0));
        covers_hit.resize(description.covers.len(), false);
        if let Some(group) = symmetry {
            group.get_layout().close_covers(&mut covers_hit);
        }
        (rule_counts.collect(), covers_hit)
    }
}

fn compute_fingerprint(problem: &Problem, identity: [u8; 32]) -> u64 {
    let description = problem.model.get_description();
    let fields = description.fields.iter();
    let fields = Vec::from_iter(fields.map(|field| (field.word, field.shift, field.width)));
    let rules = Vec::from_iter(description.rules.iter().map(|rule| &rule.instance));
    let reduction: u8 = match problem.reduction {
        Reduction::None => 0,
        Reduction::Closure => 1,
        Reduction::Stubborn(_) => 2,
    };
    let input = (
        (identity, fields, rules, &description.start_states),
        (&description.covers, &description.failures),
        (description.invariants.len(), description.terminals.len()),
        (
            reduction,
            problem.order,
            problem.deadlock,
            problem.max_depth,
        ),
        (problem.check_liveness, problem.symmetry.is_some()),
    );
    xxh3_64(&postcard::to_stdvec(&input).expect("a description is serializable"))
}
