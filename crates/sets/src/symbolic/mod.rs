//! A model as terms, independent of any plan.

mod commands;
mod cycles;
mod execution;
mod flow;
mod keyed_fields;
mod learned;
mod obstacle;
mod slices;
mod symmetry;

use std::sync::{Arc, OnceLock};

use fleetcheck_model::ir::Program;
use fleetcheck_model::{CancellationToken, Field, PropertyKind, ScalarsetLayout, StateChecksum};

pub use self::commands::RuleTerms;
use self::commands::{ConditionTerms, Translator};
pub use self::cycles::CycleClasses;
pub use self::keyed_fields::{AddedField, KeyedFields};
use self::learned::{Learning, Version};
pub use self::learned::{create_table, list_runs};
pub use self::obstacle::Obstacle;
use self::obstacle::check_field_count;
use self::slices::Slices;
pub use self::slices::list_slices;
pub use self::symmetry::ConjugacyClass;
use crate::term::{TermId, Terms};

/// Operations on terms recurse as deep as terms nest, and as deep as there are layers.
const MAX_TERM_DEPTH: u32 = 8192;
const MAX_FIELD_COUNT: usize = 4096;
/// The greatest code of a field that has cycle classes, and of one that has estimated ones.
const MAX_CLASSIFIED_CODE: u32 = (1 << 20) - 1;
const MAX_ESTIMATED_CODE: u32 = 63;

/// Some of a model's rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RuleSelection {
    All,
    Rule(usize),
    /// The rules of one fairness constraint.
    Fairness(usize),
    /// The [cyclic](CycleClasses) steps of all rules, or of those of one fairness constraint.
    Cyclic(Option<usize>),
}

/// A condition on one state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Predicate {
    /// `AnyInvariantViolated` or `PropertyFailed`, or with `is_expanded` also `RuleFailed`.
    Violation {
        checks_liveness: bool,
        is_expanded: bool,
    },
    AnyInvariantViolated,
    /// The invariant instance is false or fails.
    InvariantViolated(usize),
    /// A cover condition fails, or with `checks_liveness` a liveness instance or a state predicate.
    PropertyFailed {
        checks_liveness: bool,
    },
    RuleFailed,
    /// No rule is enabled, or with `is_stuttering` none changes the state. No rule fails, and no
    /// terminal holds.
    Deadlock {
        is_stuttering: bool,
    },
    /// The property holds without failing.
    Property(PropertyKind, usize),
    /// One of the rules has a successor that differs from the state.
    RuleChangesState(RuleSelection),
    /// A learned rule or property has not been evaluated on a state like this one.
    /// The index selects one of the groups into which that condition is divided.
    Unknown(usize),
    /// The rows of some scalarset are not sorted. That never holds in all states of an orbit.
    RowsUnsorted,
}

/// The rules and properties of a model, in the form that operations on sets need.
pub struct SymbolicModel {
    pub(crate) terms: Arc<Terms>,
    /// The [slices](list_slices) of the state.
    pub(crate) fields: Vec<Field>,
    pub(crate) keyed_fields: Arc<KeyedFields>,
    pub(crate) word_count: usize,
    pub(crate) rules: Vec<RuleTerms>,
    /// Per invariant instance, the conditions under which it is violated.
    invariants: Vec<Vec<TermId>>,
    liveness: Vec<ConditionTerms>,
    terminals: Vec<ConditionTerms>,
    predicates: Vec<ConditionTerms>,
    pub(crate) cover_conditions: Vec<(usize, ConditionTerms)>,
    pub(crate) cover_count: usize,
    fairness_rules: Vec<Vec<usize>>,
    cycle_classes: OnceLock<CycleClasses>,
    /// The classes of the symmetry group, the identity first.
    pub(crate) classes: Vec<ConjugacyClass>,
    row_inversions: Vec<TermId>,
    /// Empty, or [`OrbitCounting::rule_orbits`](fleetcheck_model::OrbitCounting::rule_orbits).
    pub(crate) rule_orbits: Vec<usize>,
    pub(crate) checksum: Arc<StateChecksum>,
    /// Gives the ranks of the states, if they have any.
    rank_checksum: Option<Arc<StateChecksum>>,
    /// If the model is learned.
    pub(crate) version: Option<Version>,
    pub(crate) learning: Option<Learning>,
}

impl SymbolicModel {
    /// Once `stop` is cancelled, the translation fails with an arbitrary obstacle.
    pub fn new(
        program: &Program,
        scalarsets: Option<&ScalarsetLayout>,
        stop: &CancellationToken,
    ) -> Result<Self, Obstacle> {
        let fields = program.layout.get_fields();
        check_field_count(fields.len())?;
        let slices = Slices::new(&program.layout);
        let terms = Terms::new(slices.positions.clone(), 1);
        if scalarsets.is_some_and(|layout| !layout.multisets.is_empty()) {
            return Err(Obstacle::PermutedMultiset);
        }
        let mut translator = Translator::new(program, &terms, &slices, stop);
        let covers = (program.cover_conditions.iter())
            .map(|(cover, condition)| Ok((*cover, translator.translate_condition(condition)?)));
        let model = Self {
            cover_conditions: covers.collect::<Result<_, Obstacle>>()?,
            rules: translator.translate_rules()?,
            invariants: translator.translate_invariants()?,
            liveness: translator.translate_conditions(&program.liveness)?,
            terminals: translator.translate_conditions(&program.terminals)?,
            predicates: translator.translate_conditions(&program.predicates)?,
            classes: symmetry::list_classes(&terms, &slices, scalarsets)?,
            rule_orbits: Vec::new(),
            row_inversions: scalarsets.map_or(Vec::new(), |layout| {
                symmetry::list_row_inversions(&terms, &slices, layout)
            }),
            fields: slices.fields.clone(),
            keyed_fields: Arc::default(),
            word_count: program.layout.get_word_count(),
            cover_count: program.covers.len(),
            fairness_rules: (program.fairness.iter().map(|entry| entry.rules.clone())).collect(),
            cycle_classes: OnceLock::new(),
            checksum: StateChecksum::new(fields, scalarsets).into(),
            rank_checksum: None,
            terms: terms.into(),
            version: None,
            learning: None,
        };
        model.check_term_depth(&mut Vec::new())?;
        Ok(model)
    }

    /// `depths` are those of the terms that earlier calls have accepted.
    fn check_term_depth(&self, depths: &mut Vec<u32>) -> Result<(), Obstacle> {
        for term in (depths.len() as u32..self.terms.count_terms() as u32).map(TermId) {
            let mut depth = 0;
            self.terms.get_shape(term).visit_operands(|operand| {
                depth = depth.max(depths.get(operand.0 as usize).copied().unwrap_or(0));
            });
            depths.push(
                (depth < MAX_TERM_DEPTH)
                    .then_some(depth + 1)
                    .ok_or(Obstacle::DeepTerm)?,
            );
        }
        Ok(())
    }

    /// Returns the description of `field` of a plan, unless it is one of the model.
    pub(crate) fn find_added_field(&self, field: u32) -> Option<&AddedField> {
        (self.keyed_fields.added).get((field as usize).checked_sub(self.fields.len())?)
    }

    /// Returns the field of the model that `field` of a plan is, or is derived from.
    pub(crate) fn get_origin(&self, field: u32) -> u32 {
        self.find_added_field(field).map_or(field, |it| it.origin)
    }

    /// `field` is one of a plan.
    pub(crate) fn get_width(&self, field: u32) -> u32 {
        (self.find_added_field(field))
            .map_or_else(|| self.fields[field as usize].width, |it| it.width)
    }

    /// Lists the added fields of `grouping` whose origin satisfies `has_parts`.
    pub(crate) fn list_added_fields(
        &self,
        grouping: usize,
        has_parts: impl Fn(u32) -> bool,
    ) -> Vec<u32> {
        let added = (self.fields.len() as u32..).zip(&self.keyed_fields.added);
        let selected = added.filter(|(_, it)| it.grouping == grouping && has_parts(it.origin));
        selected.map(|it| it.0).collect()
    }

    /// Lists the fields that a valid plan has if it has `fields`, and only the grouping of their first added one.
    pub(crate) fn list_required_fields(&self, fields: &[u32]) -> Vec<u32> {
        let added = Vec::from_iter(fields.iter().filter_map(|&it| self.find_added_field(it)));
        let has_parts = |origin| added.iter().any(|it| it.origin == origin);
        let added = self.list_added_fields(added.first().map_or(0, |it| it.grouping), has_parts);
        (0..self.fields.len() as u32).chain(added).collect()
    }

    /// Lists the names of all fields that a plan can have.
    pub(crate) fn list_field_names(&self) -> Vec<&str> {
        let added = self.keyed_fields.added.iter().map(|it| &*it.name);
        (self.fields.iter().map(|it| &*it.name).chain(added)).collect()
    }

    /// Returns the number of permutations in the symmetry group; 1 without symmetry.
    pub fn get_group_order(&self) -> u128 {
        self.classes.iter().map(|class| class.size).sum()
    }

    /// The result depends only on the program.
    pub fn get_cycle_classes(&self) -> &CycleClasses {
        // A later version of a learned model may close any cycle.
        let max_code = if self.version.is_some() {
            0
        } else {
            MAX_CLASSIFIED_CODE
        };
        self.cycle_classes
            .get_or_init(|| CycleClasses::new(self, max_code))
    }

    /// The same for a heuristic: the classes of a learned model are those of its known steps.
    pub(crate) fn estimate_cycle_classes(&self) -> &CycleClasses {
        let Some(version) = &self.version else {
            return self.get_cycle_classes();
        };
        (version.cycle_classes).get_or_init(|| CycleClasses::new(self, MAX_ESTIMATED_CODE))
    }

    pub(crate) fn select_rules(&self, selection: RuleSelection) -> Vec<&RuleTerms> {
        match selection {
            RuleSelection::All => self.rules.iter().collect(),
            RuleSelection::Cyclic(None) => self.get_cycle_classes().rules.iter().collect(),
            RuleSelection::Cyclic(Some(index)) => (self.fairness_rules[index].iter())
                .map(|&rule| &self.get_cycle_classes().rules[rule])
                .collect(),
            RuleSelection::Rule(rule) => vec![&self.rules[rule]],
            RuleSelection::Fairness(index) => (self.fairness_rules[index]
                .iter()
                .map(|&rule| &self.rules[rule]))
            .collect(),
        }
    }

    /// Returns terms of which one holds exactly where `predicate` does, or, if
    /// [`Predicate::is_negative`], exactly where it does not.
    pub(crate) fn list_disjuncts(&self, predicate: Predicate) -> Vec<TermId> {
        match predicate {
            Predicate::Violation {
                checks_liveness,
                is_expanded,
            } => {
                let parts = [
                    Predicate::AnyInvariantViolated,
                    Predicate::PropertyFailed { checks_liveness },
                ];
                let parts = parts
                    .into_iter()
                    .chain(is_expanded.then_some(Predicate::RuleFailed));
                parts.flat_map(|part| self.list_disjuncts(part)).collect()
            }
            Predicate::RowsUnsorted => self.row_inversions.clone(),
            Predicate::AnyInvariantViolated => self.invariants.concat(),
            Predicate::InvariantViolated(index)
            | Predicate::Property(PropertyKind::Invariant, index) => self.invariants[index].clone(),
            Predicate::PropertyFailed { checks_liveness } => {
                let temporal = self.liveness.iter().chain(&self.predicates);
                let covers = self.cover_conditions.iter().map(|cover| &cover.1);
                let conditions = covers.chain(temporal.filter(|_| checks_liveness));
                conditions.map(|condition| condition.fails).collect()
            }
            Predicate::Unknown(group) => self
                .version
                .as_ref()
                .map_or(Vec::new(), |it| it.unknown[group].clone()),
            Predicate::RuleFailed => self.rules.iter().map(|rule| rule.fails).collect(),
            Predicate::Deadlock { is_stuttering } => {
                let steps = self.rules.iter().flat_map(|rule| match is_stuttering {
                    true => [rule.changes_state, rule.is_pruned, rule.fails],
                    false => [rule.is_transition, TermId::FALSE, rule.fails],
                });
                (steps.chain(self.terminals.iter().map(|terminal| terminal.holds))).collect()
            }
            Predicate::Property(PropertyKind::Liveness, index) => vec![self.liveness[index].holds],
            Predicate::Property(PropertyKind::Terminal, index) => vec![self.terminals[index].holds],
            Predicate::Property(PropertyKind::Predicate, index) => {
                vec![self.predicates[index].holds]
            }
            Predicate::RuleChangesState(selection) => (self
                .select_rules(selection)
                .iter()
                .map(|rule| rule.changes_state))
            .collect(),
        }
    }
}

impl Predicate {
    pub(crate) fn is_negative(self) -> bool {
        matches!(
            self,
            Self::Deadlock { .. } | Self::Property(PropertyKind::Invariant, _)
        )
    }
}
