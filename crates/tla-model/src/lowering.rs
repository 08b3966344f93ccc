//! The entry point: from a specification to a model and its encoding.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use fleetcheck_model::ir::Program;
use fleetcheck_model::{
    Description, Failure, FailureId, Field, Instance, Model, Outcome, Property, Rule,
};
use fleetcheck_tla::{DefinitionId, Diagnostic, Result, Specification, State};
use rustc_hash::FxHashSet;

use crate::evaluator::Evaluator;
use crate::fault::{Fallible, Fault};
use crate::lineage::extend_path;
use crate::machine::Machine;
use crate::model::TlaModel;
use crate::planning::{HintFormat, choose_layout};
use crate::program::create_program;
use crate::sampling::{add_derived_values, list_successors, test_predicates};
use crate::symmetry::Canonicalizer;
use crate::system::{System, SystemOptions, compile_system};
use crate::tasks::{TaskRunner, Tasks};
use crate::value::{Value, export_value, import_value};

const MAX_WORD_COUNT: usize = 4096;
const MAX_WIDENING_COUNT: usize = 64;

#[derive(Clone, Debug, Default)]
pub struct LoweringOptions {
    pub checks_liveness: bool,
    pub uses_symmetry: bool,
    /// The last result of [`LoweredSpecification::widen_layout`] in this run, or nothing.
    pub layout_hint: String,
    /// Replaces the adaptive budget for sampling, in evaluated expressions. Tests use it to make
    /// layouts overflow.
    pub sampling_steps: Option<u64>,
    pub stop: Arc<AtomicBool>,
}

/// In the model's description, `Instance::declaration` of an invariant indexes
/// `Specification::invariants`, and that of a cycle query `Specification::temporal_properties`.
pub struct LoweredSpecification {
    /// The same model as IR, if it has such a form. It runs faster, and allows the set search.
    pub program: Option<Program>,
    model: Arc<TlaModel>,
    system: System,
    hint_format: HintFormat,
    layout_hint: String,
}

/// Maps the definitions that enclose a disjunct of the next-state action, outermost first, to the
/// instance that names it in results.
pub type RuleNamer<'a> = &'a dyn Fn(&[DefinitionId]) -> Instance;

fn describe_fault(fault: Fault, system: &System) -> Box<Diagnostic> {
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

/// The result is a function of `specification` and `options` alone.
pub fn lower_specification(
    specification: &Specification,
    options: &LoweringOptions,
    name_rule: RuleNamer,
) -> Result<LoweredSpecification> {
    let empty_behavior = create_empty_behavior();
    let behavior = specification.behavior.as_ref().unwrap_or(&empty_behavior);
    let system_options = SystemOptions {
        checks_liveness: options.checks_liveness,
        uses_symmetry: options.uses_symmetry,
    };
    let (system, mut evaluator) =
        compile_system(specification, behavior, system_options, &options.stop)?;
    let hint_format = HintFormat::new(evaluator.get_store(), &specification.symbols);
    let witnesses = (hint_format.parse_states(evaluator.get_store(), &options.layout_hint))
        .ok_or_else(|| Diagnostic::invalid(None, "the layout hint is malformed"))?;
    let describe_fault = |fault| describe_fault(fault, &system);
    let mut initial_states = list_successors(&mut evaluator, &system.init.clone().into(), None)
        .map_err(describe_fault)?;
    let mut known_states = FxHashSet::default();
    initial_states.retain(|&state| known_states.insert(state));
    let (mut evaluator, is_exhaustive) = choose_layout(
        specification,
        &system,
        evaluator,
        &initial_states,
        &witnesses,
        options.sampling_steps,
    )
    .map_err(describe_fault)?;
    let codec = &mut evaluator.reader.inputs.codec;
    let word_count = codec.layout.word_count;
    if word_count > MAX_WORD_COUNT || witnesses.len() > MAX_WIDENING_COUNT {
        let feature = format!(
            "a state space whose states keep growing, or exceed {} bytes,",
            MAX_WORD_COUNT * 8
        );
        return Err(Diagnostic::unsupported(None, feature));
    }
    let canonicalizer = (!system.group.is_trivial()).then(|| {
        Canonicalizer::new(codec, &system.group).ok_or_else(|| {
            Diagnostic::unsupported(
                None,
                "a SYMMETRY group of this order on states of this size",
            )
        })
    });
    let runner = TaskRunner::new(evaluator, Arc::new(Tasks::new(&system)));
    let mut machine = Machine::new(runner, canonicalizer.transpose()?);
    let mut start_states = vec![0; initial_states.len() * word_count];
    let start_outcomes: Vec<_> = (initial_states
        .iter()
        .zip(start_states.chunks_mut(word_count)))
    .map(|(&state, output)| {
        encode_start_state(&mut machine, &system, state, output)
            .unwrap_or_else(|fault| Outcome::Failed(fault as FailureId))
    })
    .collect();
    if let Some(words) = machine.get_codec().layout.lineage_words.clone() {
        for (index, state) in start_states.chunks_mut(word_count).enumerate() {
            if start_outcomes[index] == Outcome::Fired {
                extend_path(&mut state[words.clone()], index, initial_states.len());
            }
        }
    }
    let mut description =
        describe_system(specification, &system, &machine.runner.evaluator, name_rule);
    description.start_states = vec![Instance::default(); initial_states.len()];
    let program = ((!is_exhaustive || options.sampling_steps.is_some())
        && start_outcomes
            .iter()
            .all(|&outcome| outcome == Outcome::Fired))
    .then(|| create_program(&machine.runner, &system, &description, &start_states))
    .flatten();
    Ok(LoweredSpecification {
        program,
        model: Arc::new(TlaModel::new(
            description,
            start_outcomes,
            start_states,
            machine,
        )),
        system,
        hint_format,
        layout_hint: options.layout_hint.clone(),
    })
}

/// A configuration that only checks assumptions has no states.
fn create_empty_behavior() -> fleetcheck_tla::Behavior {
    let kind = fleetcheck_tla::ExprKind::Constant(fleetcheck_tla::Value::Bool(false));
    let next = fleetcheck_tla::Expr::new(kind, fleetcheck_tla::Span::default());
    fleetcheck_tla::Behavior {
        init: next.clone(),
        next,
        fairness: Vec::new(),
        temporal_assumptions: Vec::new(),
    }
}

fn encode_start_state(
    machine: &mut Machine,
    system: &System,
    state: Value,
    output: &mut [u64],
) -> Fallible<Outcome> {
    let evaluator = &mut machine.runner.evaluator;
    let is_kept = test_predicates(evaluator, &system.constraints, state)?;
    if !is_kept && !test_predicates(evaluator, &system.invariants, state)?
        || !test_predicates(evaluator, &system.initial_properties, state)?
    {
        return Err(Fault::Refuted);
    }
    if !is_kept {
        return Ok(Outcome::Pruned);
    }
    output.copy_from_slice(&encode_tuple(machine, system, state)?);
    Ok(Outcome::Fired)
}

fn encode_tuple(machine: &mut Machine, system: &System, state: Value) -> Fallible<Vec<u64>> {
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
        name: format!("word {word}"),
        word,
        shift: 0,
        width: 64,
    };
    let create_rule = |rule: &crate::system::Rule| Rule {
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
        fields: (0..layout.word_count).map(create_field).collect(),
        rules: system.rules.iter().map(create_rule).collect(),
        invariants: (0..).zip(invariant_names).map(create_property).collect(),
        predicates: vec![create_property((0, "")); system.temporal.state_predicates.len()],
        step_predicate_count: system.temporal.step_predicates.len(),
        key_word_count: layout.lineage_words.as_ref().map(|words| words.start),
        fairness: system.temporal.fairness.clone(),
        cycle_queries: system.temporal.queries.clone(),
        failures: Fault::OUTCOMES.iter().map(create_failure).collect(),
        ..Description::default()
    }
}

impl LoweredSpecification {
    pub fn get_model(&self) -> Arc<dyn Model> {
        self.model.clone()
    }

    pub fn decode_state(&self, state: &[u64]) -> State {
        let mut expander = self.model.lock_expander();
        let machine = expander.get_machine();
        let values = machine.decode_state(state);
        values
            .into_iter()
            .map(|value| export_value(&machine.get_codec().store, value))
            .collect()
    }

    /// Returns the encoding of `state`, if that fits the layout. It is canonical under a symmetry, but
    /// for the words after `Description::key_word_count`, which omit how the search reached it.
    pub fn encode_state(&self, state: &[fleetcheck_tla::Value]) -> Option<Vec<u64>> {
        let mut expander = self.model.lock_expander();
        let machine = expander.get_machine();
        let state = import_value(
            &mut machine.get_codec().store,
            &fleetcheck_tla::Value::Tuple(state.into()),
        );
        encode_tuple(machine, &self.system, state).ok()
    }

    /// Whether `failure` only means that a value lies outside the layout.
    pub fn is_overflow(&self, failure: FailureId) -> bool {
        failure == Fault::Overflow as FailureId
    }

    /// Returns the hint for a layout that also holds the successors of `state`.
    pub fn widen_layout(&self, state: &[u64]) -> String {
        let mut expander = self.model.lock_expander();
        let machine = expander.get_machine();
        let values = machine.decode_state(state);
        let store = &mut machine.get_codec().store;
        store.stack.extend(values);
        let state = store.finish_sequence(0);
        self.layout_hint.clone() + &self.hint_format.format_state(store, state)
    }
}
