//! Assembles the model for one layout: its machine, start states and description.

use std::sync::Arc;

use fleetcheck_model::{
    Description, Failure, FailureId, Field, Instance, OrbitCounting, Outcome, Property, Rule,
};
use fleetcheck_tla::{DefinitionId, Diagnostic, Result, Specification};
use rustc_hash::FxHashMap;

use super::key_groups::list_key_groupings;
use super::options::LoweringOptions;
use super::overflow_search::{Findings, find_overflows};
use super::sampling::{add_derived_values, test_predicates};
use crate::code::Code;
use crate::digest::Digest;
use crate::evaluator::Evaluator;
use crate::expansion::machine::Machine;
use crate::expansion::mixed_kinds::KindChecker;
use crate::expansion::model::TlaModel;
use crate::fault::{Fallible, Fault};
use crate::layout::MAX_WORD_COUNT;
use crate::memo::DEFAULT_MISS_WINDOW;
use crate::symmetry::Canonicalizer;
use crate::symmetry::fixed_states::list_permutation_classes;
use crate::system::System;
use crate::tasks::{TaskRunner, Tasks};
use crate::value::Value;

/// An overflow search gives up if it needs more evaluated nodes than this, because its trees rarely hit.
const OVERFLOW_SEARCH_STEPS_PER_EXPANSION: u64 = 64;

/// Maps the definitions that enclose a disjunct of the next-state action, outermost first, to the
/// instance that names it in results.
pub type RuleNamer<'a> = &'a dyn Fn(&[DefinitionId]) -> Instance;

pub struct Assembly {
    machine: Machine,
    digest: Arc<Digest>,
    description: Description,
    start_outcomes: Vec<Outcome>,
    start_states: Vec<u64>,
    /// Concatenated reachable states from which learning begins, if the rules can be learned.
    seeds: Vec<u64>,
}

impl Assembly {
    /// The `initial_states` after the first `declared_count` are images of those.
    pub fn new(
        specification: &Specification,
        system: &System,
        mut evaluator: Evaluator,
        (initial_states, declared_count): (&[Value], usize),
        name_rule: RuleNamer,
        options: &LoweringOptions,
    ) -> Result<Self> {
        evaluator.asymmetries.is_fatal = !system.counted_group.is_trivial();
        let codec = &mut evaluator.reader.inputs.codec;
        let word_count = codec.layout.word_count;
        if word_count > MAX_WORD_COUNT {
            return Err(describe_size_limit());
        }
        let miss_window = options.get_miss_window().unwrap_or(DEFAULT_MISS_WINDOW);
        let canonicalizer = (!system.group.is_trivial()).then(|| {
            let feature = "a SYMMETRY group of this order on states of this size";
            Canonicalizer::new(codec, &system.group)
                .ok_or_else(|| Diagnostic::unsupported(None, feature))
        });
        let mut digest = Digest::new(specification, codec);
        digest.omit_variables(&codec.store, &system.frozen_values);
        let digest = Arc::new(digest);
        let mut description = describe_system(specification, system, &evaluator, name_rule);
        description.start_states = vec![Instance::default(); initial_states.len()];
        description.rank_fields =
            (digest.rank_digest.as_ref()).map(|it| [&it.fields[..], &description.fields].concat());
        description.fields.splice(..0, digest.fields.clone());
        let tasks = Tasks::new(system, evaluator.reader.get_layout());
        let mut runner = TaskRunner::new(evaluator, Arc::new(tasks), miss_window);
        runner.warmup_row_count = options.warmup_row_count;
        let mut machine = Machine::new(runner, canonicalizer.transpose()?);
        let mut start_states = vec![0; initial_states.len() * word_count];
        let encode_state = |(index, output): (usize, &mut [u64])| {
            let properties = if index < declared_count {
                &system.initial_properties[..]
            } else {
                &[]
            };
            let outcome = encode_start_state(
                &mut machine,
                system,
                properties,
                initial_states[index],
                output,
            );
            outcome.unwrap_or_else(|fault| Outcome::Failed(fault as FailureId))
        };
        let start_outcomes = start_states
            .chunks_mut(word_count)
            .enumerate()
            .map(encode_state)
            .collect();
        Ok(Self {
            machine,
            digest,
            description,
            start_outcomes,
            start_states,
            seeds: Vec::new(),
        })
    }

    /// `states` are reachable, and given as tuples.
    pub fn add_seeds(&mut self, system: &System, states: &[Value]) {
        let states = states
            .iter()
            .flat_map(|&it| encode_tuple(&mut self.machine, system, it));
        self.seeds.extend(states.flatten());
    }

    /// Makes a search on sets count the orbits of [`System::counted_group`], or returns why it cannot.
    pub fn add_orbit_counting(
        &mut self,
        system: &System,
        declared_start_count: usize,
    ) -> std::result::Result<(), String> {
        if system.counted_group.is_trivial() {
            return Ok(());
        }
        let classes = list_permutation_classes(self.machine.get_codec(), &system.counted_group)
            .map_err(|name| format!("the SYMMETRY maps {name} to a value with another encoding"))?;
        let mut orbits = FxHashMap::default();
        let rules = self.description.rules.iter().zip(&system.rules).enumerate();
        let rule_orbits = rules.map(|(index, (described, rule))| {
            *(orbits.entry((&described.instance, &rule.handler_names))).or_insert(index)
        });
        let rule_orbits = rule_orbits.collect();
        self.description.orbit_counting = Some(Arc::new(OrbitCounting {
            classes,
            rule_orbits,
            declared_start_count,
        }));
        Ok(())
    }

    /// Returns whether a start state needs larger overflow areas. Fails if those cannot grow.
    pub fn needs_headroom(&self) -> Result<bool> {
        let overflow = Outcome::Failed(Fault::Overflow as FailureId);
        match self.has_open_layout() && self.start_outcomes.contains(&overflow) {
            true if self.description.word_count == MAX_WORD_COUNT => Err(describe_size_limit()),
            has_overflow => Ok(has_overflow),
        }
    }

    pub fn has_open_layout(&self) -> bool {
        self.machine.runner.evaluator.reader.get_layout().is_open
    }

    /// Whether the fairness actions must be evaluated on some steps, which sets cannot do.
    pub fn has_mixed_kinds_under_fairness(&self) -> bool {
        let runner = &self.machine.runner;
        !runner.tasks.fair_actions.is_empty()
            && KindChecker::default().has_mixed_kinds(&runner.evaluator.reader.inputs.codec)
    }

    /// See [`find_overflows`]. The search begins in the start states and the seeds, and may evaluate
    /// `step_factor` times the usual number of nodes.
    pub fn sample_with_trees(
        mut self,
        max_expansion_count: usize,
        step_factor: u64,
    ) -> Option<Findings> {
        let start_states = self
            .start_states
            .chunks(self.description.word_count)
            .zip(&self.start_outcomes);
        let kept = start_states.filter(|(_, outcome)| **outcome == Outcome::Fired);
        let mut seeds = Vec::from_iter(kept.map(|(state, _)| state.to_vec()));
        let others = std::mem::take(&mut self.seeds);
        seeds.extend(
            others
                .chunks(self.description.word_count)
                .map(<[_]>::to_vec),
        );
        let evaluator = &mut self.machine.runner.evaluator;
        evaluator.step_limit = evaluator.step_count
            + step_factor * OVERFLOW_SEARCH_STEPS_PER_EXPANSION * max_expansion_count as u64;
        find_overflows(
            &mut self
                .into_model(Some("the layout is not final".to_owned()))
                .lock_expander(),
            &seeds,
            max_expansion_count,
        )
    }

    /// The model has a learner unless `learning_obstacle` says why not. A learner needs a closed layout.
    pub fn into_model(mut self, learning_obstacle: Option<String>) -> TlaModel {
        if learning_obstacle.is_none() {
            self.description.key_groupings = list_key_groupings(self.machine.get_codec());
        }
        TlaModel::new(
            self.description,
            self.start_outcomes,
            self.start_states,
            self.machine,
            self.digest,
            learning_obstacle.map_or(Ok(self.seeds), Err),
        )
    }
}

pub fn describe_size_limit() -> Box<Diagnostic> {
    let feature = format!("a state of more than {} bytes", MAX_WORD_COUNT * 8);
    Diagnostic::unsupported(None, feature)
}

pub fn describe_fault(fault: Fault, system: &System) -> Box<Diagnostic> {
    match (fault, system.unsupported.first()) {
        (Fault::Unsupported, Some(first)) => Box::new(first.clone()),
        (Fault::Evaluation, _) => {
            Diagnostic::invalid(None, "the initial predicate cannot be evaluated")
        }
        _ => Diagnostic::create(
            fleetcheck_tla::ErrorKind::Unsupported,
            None,
            fault.format_message(),
        ),
    }
}

fn encode_start_state(
    machine: &mut Machine,
    system: &System,
    initial_properties: &[Code],
    state: Value,
    output: &mut [u64],
) -> Fallible<Outcome> {
    let evaluator = &mut machine.runner.evaluator;
    let is_kept = test_predicates(evaluator, &system.constraints, state)?;
    if !is_kept && !test_predicates(evaluator, &system.invariants, state)?
        || !test_predicates(evaluator, initial_properties, state)?
    {
        return Err(Fault::Refuted);
    }
    if !is_kept {
        return Ok(Outcome::Pruned);
    }
    test_predicates(evaluator, &system.view_checks, state)?;
    output.copy_from_slice(&encode_tuple(machine, system, state)?);
    Ok(Outcome::Fired)
}

pub fn encode_tuple(machine: &mut Machine, system: &System, state: Value) -> Fallible<Vec<u64>> {
    let values = add_derived_values(&mut machine.runner.evaluator, system, state)?;
    let values = machine.get_codec().store.get_items(values).to_vec();
    machine.encode_state(&values)
}

fn describe_system(
    specification: &Specification,
    system: &System,
    evaluator: &Evaluator,
    name_rule: RuleNamer,
) -> Description {
    let layout = evaluator.reader.get_layout();
    let full_mask = vec![u64::MAX; layout.word_count];
    let create_field = |word| Field {
        name: format!("overflow[{word}]"),
        word,
        shift: 0,
        width: 64,
        code_exponents: Some(Arc::default()),
    };
    let create_rule = |rule: &crate::code::Rule| Rule {
        instance: name_rule(&rule.definitions),
        read_mask: full_mask.clone().into(),
        write_mask: full_mask.clone().into(),
    };
    let create_property = |(declaration, name): (u32, &str)| Property {
        instance: Instance {
            name: name.to_owned(),
            declaration,
            ..Instance::default()
        },
        read_mask: full_mask.clone(),
    };
    let create_failure = |&fault: &Fault| Failure {
        message: match fault {
            Fault::Unsupported => describe_fault(fault, system).message,
            _ => fault.format_message(),
        },
        line: 1,
        is_limit: fault.is_limit(),
    };
    let invariant_names = specification
        .invariants
        .iter()
        .map(|invariant| invariant.name.as_str());
    Description {
        word_count: layout.word_count,
        fields: layout.segments[0]
            .overflow_words
            .clone()
            .map(create_field)
            .collect(),
        rules: system.rules.iter().map(create_rule).collect(),
        added_rule_count: system.rules.len() - system.excluded_rules.start,
        repeated_rule_count: system.fair_rule_locations.len(),
        invariants: (0..).zip(invariant_names).map(create_property).collect(),
        predicates: vec![create_property((0, "")); system.temporal.state_predicates.len()],
        step_predicate_count: system.temporal.step_predicates.len(),
        key_word_count: Some(layout.count_key_words()).filter(|&count| count < layout.word_count),
        fairness: system.temporal.fairness.clone(),
        cycle_queries: system.temporal.queries.clone(),
        failures: Fault::OUTCOMES.iter().map(create_failure).collect(),
        overflow_failure: Some(Fault::Overflow as FailureId),
        ..Description::default()
    }
}
