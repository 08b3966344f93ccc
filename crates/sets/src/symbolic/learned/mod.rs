//! A model whose rules are learned during the search.
//!
//! Each *version* is a whole [`SymbolicModel`] that is exact on the states in which
//! [`Predicate::Unknown`](super::Predicate::Unknown) does not hold. All versions share their terms.

mod code_tables;
mod gaps;
mod rules;
mod trees;
mod updates;

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use fleetcheck_model::{
    CancellationToken, Learner, LearningError, Model, Outcome, StateChecksum, convert_to_rank,
};
use itertools::Itertools;
use parking_lot::{Mutex, MutexGuard, RwLock};

pub use self::code_tables::{create_table, list_runs};
use self::rules::{LearnedTerms, TREES_PER_GROUP, VersionCache};
use super::symmetry::convert_class;
use super::{
    ConjugacyClass, CycleClasses, KeyedFields, Obstacle, SymbolicModel, check_field_count,
};
use crate::term::{Position, Shape, TermId, Terms};
use crate::{SetError, SetResult};

/// The first version is learned from at most this many start states.
const MAX_START_STATE_COUNT: usize = 64;
/// Bounds on the nodes and cases that are translated for the first version, and for a later one.
const MAX_FIRST_TRANSLATION_WORK: usize = 1 << 21;
const MAX_TRANSLATION_WORK: usize = 1 << 25;
/// A probe learns only up to this share of the size limit of the trees.
const MAX_PROBE_TREE_UTILIZATION: f64 = 0.75;

/// What distinguishes the versions of a learned model, besides their rules and properties.
pub struct Version {
    pub number: u32,
    pub unknown: Vec<Vec<TermId>>,
    /// Per rule of the version, the rule of the description of which it is an alternative.
    pub rule_indexes: Vec<usize>,
    /// Conditions, each with a rule of the description. In a state on which the version is exact and no rule fails, as many
    /// of a rule's conditions hold as it has steps. They are far simpler than the guards of the alternatives.
    pub step_conditions: Vec<(usize, TermId)>,
    /// Every step of this version, and of the earlier ones, is a step of the model.
    pub is_sound: bool,
    pub has_constraints: bool,
    pub cycle_classes: OnceLock<CycleClasses>,
}

/// Creates the versions after the first, which owns it.
pub struct Learning {
    session: Mutex<Session>,
    latest: RwLock<Option<Arc<SymbolicModel>>>,
    /// Per fairness constraint, the rules of the description.
    fairness_rules: Vec<Vec<usize>>,
}

pub struct Session {
    learner: Box<dyn Learner>,
    cache: VersionCache,
    term_depths: Vec<u32>,
    /// The time of the last translation of the trees.
    pub version_time: Duration,
    has_learned_hints: bool,
}

impl From<LearningError> for SetError {
    fn from(error: LearningError) -> Self {
        match error {
            LearningError::Stopped => Self::Stopped,
            LearningError::TooLarge => Self::LargeDecisionTrees,
        }
    }
}

impl Session {
    pub fn list_learned_states(&self) -> Vec<u64> {
        self.learner.list_learned_states()
    }

    /// A probe meets states that the search may never need, such as those behind a violation, so it must not fill the trees.
    pub fn check_probe_capacity(&self) -> SetResult<()> {
        match self.learner.compute_tree_utilization() <= MAX_PROBE_TREE_UTILIZATION {
            true => Ok(()),
            false => Err(SetError::LargeDecisionTrees),
        }
    }

    pub fn complete_trees(&mut self) {
        self.learner.complete_trees();
    }

    pub fn learn_states(&mut self, states: &[u64], stop: &CancellationToken) -> SetResult<bool> {
        Ok(self.learner.learn_states(states, stop)?)
    }

    /// Learns `state` unless the trees of [`Predicate::Unknown`](super::Predicate::Unknown) `group` are known on it
    /// by now. Returns whether it has taught something.
    pub fn learn_witness(
        &mut self,
        state: &[u64],
        group: usize,
        stop: &CancellationToken,
    ) -> SetResult<bool> {
        let trees = group * TREES_PER_GROUP..(group + 1) * TREES_PER_GROUP;
        Ok(!self.learner.is_state_known(state, trees) && self.learn_states(state, stop)?)
    }

    pub fn explore_states(&mut self, stop: &CancellationToken) -> SetResult<()> {
        Ok(self.learner.explore_states(stop)?)
    }
}

impl Learning {
    pub fn get_latest_version(&self) -> Option<Arc<SymbolicModel>> {
        self.latest.read().clone()
    }

    pub fn lock_session(&self) -> MutexGuard<'_, Session> {
        self.session.lock()
    }

    /// Publishes a version that has learned the states of `read_states`, unless an earlier call has. Hints come after
    /// `first_version`, because all members must agree on whether a model has one.
    pub fn learn_hints(
        &self,
        first_version: &SymbolicModel,
        stop: &CancellationToken,
        read_states: impl FnOnce() -> Option<Vec<u64>>,
    ) {
        let session = &mut self.lock_session();
        if !std::mem::replace(&mut session.has_learned_hints, true)
            && let Some(states) = read_states()
        {
            session.learner.learn_hypothetical_states(&states, stop);
            session.complete_trees();
            tracing::debug!(
                word_count = states.len(),
                "learned the states of an earlier run"
            );
            let latest = self.get_latest_version();
            if (self.publish_version(session, latest.as_deref().unwrap_or(first_version))).is_err()
            {
                session.learner.discard_trees();
            }
        }
    }

    /// Makes what `session` has learned the version after `previous`.
    pub fn publish_version(
        &self,
        session: &mut Session,
        previous: &SymbolicModel,
    ) -> SetResult<()> {
        // The session outlives a stop, so it must not hold an interrupted export or translation.
        let model = self
            .create_version(
                session,
                previous,
                MAX_TRANSLATION_WORK,
                &CancellationToken::default(),
            )
            .ok_or(SetError::LargeDecisionTrees)?;
        if model.check_term_depth(&mut session.term_depths).is_err() {
            return Err(SetError::LargeDecisionTrees);
        }
        *self.latest.write() = Some(model.into());
        Ok(())
    }

    fn create_version(
        &self,
        session: &mut Session,
        previous: &SymbolicModel,
        max_work: usize,
        stop: &CancellationToken,
    ) -> Option<SymbolicModel> {
        let start = Instant::now();
        let trees = session.learner.export_trees(stop);
        (!stop.is_cancelled()).then_some(())?;
        let learned =
            LearnedTerms::new(&previous.terms, &trees, &mut session.cache, max_work, stop)?;
        let (rule_count, term_count) = (learned.rules.len(), previous.terms.count_terms());
        session.version_time = start.elapsed();
        tracing::debug!(?session.version_time, rule_count, term_count, "learned a version of the model");
        let (rule_indexes, rules): (Vec<_>, Vec<_>) = learned.rules.into_iter().unzip();
        let list_alternatives = |rules: &Vec<usize>| {
            rule_indexes
                .iter()
                .positions(|rule| rules.contains(rule))
                .collect()
        };
        Some(SymbolicModel {
            fairness_rules: self.fairness_rules.iter().map(list_alternatives).collect(),
            version: Some(Version {
                number: previous.get_version_number() + 1,
                unknown: learned.unknown,
                step_conditions: learned.step_conditions,
                is_sound: rules.iter().all(|rule| rule.fails == TermId::FALSE),
                has_constraints: !trees.constraints.is_empty(),
                rule_indexes,
                cycle_classes: OnceLock::new(),
            }),
            rules,
            invariants: learned.invariants,
            predicates: learned.predicates,
            rank_checksum: previous.rank_checksum.clone(),
            classes: previous.classes.clone(),
            keyed_fields: previous.keyed_fields.clone(),
            rule_orbits: previous.rule_orbits.clone(),
            ..create_empty_model(
                previous.terms.clone(),
                previous.fields.clone(),
                previous.word_count,
                previous.checksum.clone(),
            )
        })
    }
}

fn create_empty_model(
    terms: Arc<Terms>,
    fields: Vec<fleetcheck_model::Field>,
    word_count: usize,
    checksum: Arc<StateChecksum>,
) -> SymbolicModel {
    SymbolicModel {
        terms,
        fields,
        word_count,
        keyed_fields: Arc::default(),
        rank_checksum: None,
        checksum,
        rules: Vec::new(),
        invariants: Vec::new(),
        liveness: Vec::new(),
        terminals: Vec::new(),
        predicates: Vec::new(),
        cover_conditions: Vec::new(),
        cover_count: 0,
        row_inversions: Vec::new(),
        rule_orbits: Vec::new(),
        fairness_rules: Vec::new(),
        cycle_classes: OnceLock::new(),
        classes: vec![ConjugacyClass {
            size: 1,
            is_fixed: TermId::TRUE,
        }],
        version: None,
        learning: None,
    }
}

impl SymbolicModel {
    /// Returns the first version of `model`, which depends on the model alone.
    pub fn learn_model(
        model: &dyn Model,
        mut learner: Box<dyn Learner>,
        stop: &CancellationToken,
    ) -> Result<Self, Obstacle> {
        let description = model.get_description();
        let fields = description.fields.clone();
        check_field_count(fields.len())?;
        let start_count = description.start_states.len();
        let indexes = (0..start_count).step_by(start_count.div_ceil(MAX_START_STATE_COUNT).max(1));
        let start_states = indexes.filter_map(|index| {
            let mut state = vec![0; description.word_count];
            (model.run_start_state(index, &mut state, &mut []) == Outcome::Fired).then_some(state)
        });
        let start_states = start_states.concat();
        learner.learn_states(&start_states, stop)?;
        learner.explore_states(stop)?;
        learner.complete_trees();
        learner.learn_states(&start_states, stop)?;
        let code_counts = learner.list_code_counts();
        let keyed_fields = KeyedFields::new(&description.key_groupings, &fields, &code_counts);
        let positions = code_counts.into_iter().map(|count| Position {
            max_code: count - 1,
            ..Position::default()
        });
        let terms = Terms::new(positions.collect(), 1).into();
        let create_checksum = |fields| Arc::new(StateChecksum::new(fields, None));
        let checksum = create_checksum(&description.fields);
        let rank_checksum = description.rank_fields.as_deref().map(create_checksum);
        let mut empty = SymbolicModel {
            keyed_fields: keyed_fields.into(),
            rank_checksum: rank_checksum.or_else(|| Some(checksum.clone())),
            ..create_empty_model(terms, fields, description.word_count, checksum)
        };
        if let Some(counting) = &description.orbit_counting {
            let classes = counting.classes.iter();
            (empty.classes).extend(classes.map(|it| convert_class(&empty.terms, it)));
            empty.rule_orbits.clone_from(&counting.rule_orbits);
        }
        let learning = Learning {
            session: Mutex::new(Session {
                learner,
                cache: VersionCache::default(),
                term_depths: Vec::new(),
                version_time: Duration::ZERO,
                has_learned_hints: false,
            }),
            latest: RwLock::default(),
            fairness_rules: description
                .fairness
                .iter()
                .map(|it| it.rules.clone())
                .collect(),
        };
        let mut first = learning
            .create_version(
                &mut learning.lock_session(),
                &empty,
                MAX_FIRST_TRANSLATION_WORK,
                stop,
            )
            .ok_or_else(|| match stop.is_cancelled() {
                true => Obstacle::Stopped,
                false => Obstacle::LargeDecisionTrees,
            })?;
        first.check_term_depth(&mut learning.lock_session().term_depths)?;
        first.learning = Some(learning);
        Ok(first)
    }

    /// See [`Expander::compute_rank`](fleetcheck_model::Expander::compute_rank).
    pub(crate) fn compute_rank(&self, state: &[u64]) -> i64 {
        (self.rank_checksum.as_ref()).map_or(0, |it| convert_to_rank(it.compute_exponent(state)))
    }

    /// Returns the latest version of a learned model, which learns nothing itself, or else this one.
    pub(crate) fn get_latest_version(self: &Arc<Self>) -> Arc<Self> {
        let latest = self
            .learning
            .as_ref()
            .and_then(Learning::get_latest_version);
        latest.unwrap_or_else(|| Arc::clone(self))
    }

    pub(crate) fn get_version_number(&self) -> u32 {
        self.version.as_ref().map_or(0, |version| version.number)
    }

    /// Returns the disjuncts of each [`Predicate::Unknown`](super::Predicate::Unknown).
    pub(crate) fn get_unknown_groups(&self) -> &[Vec<TermId>] {
        self.version.as_ref().map_or(&[], |it| &it.unknown)
    }

    /// Returns conditions that count the steps of a state, each with a rule of the description. Unless a rule
    /// `may_fail` in that state, they can be simpler.
    pub(crate) fn list_step_conditions(&self, may_fail: bool) -> Vec<(usize, TermId)> {
        let rules = (0..).map(|rule| self.get_described_rule(rule));
        let rules = self.rules.iter().zip(rules);
        match &self.version {
            _ if may_fail => Vec::from_iter(rules.map(|(it, rule)| (rule, it.is_transition))),
            Some(version) => version.step_conditions.clone(),
            None => Vec::from_iter(rules.map(|(it, rule)| (rule, it.is_enabled))),
        }
    }

    /// Returns the index in the description of `self.rules[rule]`.
    pub(crate) fn get_described_rule(&self, rule: usize) -> usize {
        self.version
            .as_ref()
            .map_or(rule, |version| version.rule_indexes[rule])
    }

    /// Like [`Model::fire_rule`] of `native`, for `self.rules[rule]`. Returns whether it fired.
    pub(crate) fn fire_rule(
        &self,
        native: &dyn Model,
        rule: usize,
        (state, successor): (&[u64], &mut [u64]),
        covers: &mut [u8],
    ) -> bool {
        if self.version.is_none() {
            return native.fire_rule(rule, state, successor, covers) == Outcome::Fired;
        }
        let rule = &self.rules[rule];
        if self.evaluate_term(rule.fires, state) == 0 {
            return false;
        }
        successor.copy_from_slice(state);
        for &(field, value) in &rule.writes {
            let field = &self.fields[field as usize];
            let change = field.get_code(state) ^ self.evaluate_term(value, state) as u64;
            successor[field.word] ^= change << field.shift;
        }
        true
    }

    fn evaluate_term(&self, term: TermId, state: &[u64]) -> i64 {
        let evaluate = |term| self.evaluate_term(term, state);
        match self.terms.get_shape(term) {
            Shape::Constant(value) => value,
            Shape::Field(field) => self.fields[field as usize].get_code(state) as i64,
            Shape::Binary(operator, left, right) => operator
                .evaluate(evaluate(left), evaluate(right))
                .unwrap_or(0),
            Shape::Not(operand) => (evaluate(operand) == 0).into(),
            Shape::And(left, right) => (evaluate(left) != 0 && evaluate(right) != 0).into(),
            Shape::Or(left, right) => (evaluate(left) != 0 || evaluate(right) != 0).into(),
            Shape::Select(test, then, other) => {
                evaluate(if evaluate(test) != 0 { then } else { other })
            }
            shape => unreachable!("{shape:?} is an action"),
        }
    }
}
