//! The entry point: from a specification to a model and its encoding.

mod assembly;
mod key_groups;
mod layout_samples;
mod options;
mod overflow_search;
mod sampling;

use std::sync::Arc;

use fleetcheck_model::{CancellationToken, Expander, Expansion, FailureId, Model};
use fleetcheck_tla::{Diagnostic, Result, Specification, State};
use rustc_hash::FxHashSet;

use crate::expansion::model::TlaModel;
use crate::fault::Fault;
use crate::layout::MAX_WORD_COUNT;
use crate::system::{System, SystemOptions, compile_system};
use crate::value::functions::permute_value;
use crate::value::{MAX_COUNTED_ORDER, export_value, import_value};
pub use assembly::RuleNamer;
use assembly::{Assembly, describe_fault, describe_size_limit, encode_tuple};
use layout_samples::{HintFormat, LayoutSamples, describe_asymmetry};
pub use options::{LoweringOptions, SampleCache};
use sampling::{Sampler, list_successors};

const MAX_WIDENING_COUNT: usize = 64;
/// The hint after a state has exceeded overflow areas that cannot grow.
const SIZE_LIMIT_HINT: &str = "size limit";
/// Begins the hint after a search on sets has met a tie. The rest describes that.
const TIE_HINT_PREFIX: &str = "tie: ";
/// After this many overflows, the layout is open.
const MAX_CLOSED_ATTEMPTS: usize = 12;
/// Each is added to a set by itself, so sets gain nothing on more start states.
const MAX_CLOSED_START_STATE_COUNT: usize = 1 << 16;
/// An overflow search that overflows is repeated on a wider layout. Each counts as at least this share of its
/// budget, and all together may use this many budgets.
const MIN_OVERFLOW_SEARCH_SHARE: f64 = 0.25;
const OVERFLOW_SEARCH_BUDGETS: f64 = 2.0;
/// They then go on to this multiple, and the throttle charges its square for their time. So only a long run gets that far.
const LATE_OVERFLOW_SEARCH_FACTOR: u32 = 8;
/// The budget for sampling before an overflow search, in evaluated nodes.
const OVERFLOW_SEARCH_SAMPLING_STEPS: u64 = 1 << 19;
/// The budget of an overflow search is one state for this many nodes of that budget.
const SAMPLING_STEPS_PER_EXPANSION: u64 = 8;
/// The first one has this fraction of it if the samples have no late value.
const SATURATED_OVERFLOW_SEARCH_DIVISOR: u64 = 8;
const PRINT_SAMPLING_STEPS: u64 = 1 << 18;

/// In the model's description, `Instance::declaration` of an invariant indexes
/// `Specification::invariants`, and that of a cycle query `Specification::temporal_properties`.
pub struct LoweredSpecification {
    /// Nothing rules out a search on sets, before an overflow search has run.
    pub is_learnable: bool,
    /// The samples of an open layout were still gaining values when they ended.
    pub has_late_values: bool,
    model: Arc<TlaModel>,
    system: System,
    hint_format: HintFormat,
    layout_hint: String,
}

/// The result is a function of `specification` and `options` alone.
pub fn lower_specification(
    specification: &Specification,
    options: &LoweringOptions,
    name_rule: RuleNamer,
) -> Result<LoweredSpecification> {
    if options.layout_hint == SIZE_LIMIT_HINT {
        return Err(describe_size_limit());
    }
    let empty_behavior = create_empty_behavior();
    let behavior = specification.behavior.as_ref().unwrap_or(&empty_behavior);
    let system_options = SystemOptions {
        checks_liveness: options.checks_liveness,
        uses_symmetry: options.uses_symmetry && !specification.symmetry.is_empty(),
        is_for_sets: options.is_for_sets,
    };
    let (system, mut evaluator) =
        compile_system(specification, behavior, system_options, &options.stop)?;
    let hint_format = HintFormat::new(&specification.symbols);
    let witnesses = (hint_format.parse_states(evaluator.get_store(), &options.layout_hint))
        .ok_or_else(|| Diagnostic::invalid(None, "the layout hint is malformed"))?;
    let describe_fault = |fault| describe_fault(fault, &system);
    let (mut initial_states, result) =
        list_successors(&mut evaluator, &system.init.clone().into(), None);
    result.map_err(describe_fault)?;
    (initial_states.iter_mut())
        .for_each(|it| *it = system.freeze_state(evaluator.get_store(), *it));
    let mut known_states = FxHashSet::default();
    initial_states.retain(|&state| known_states.insert(state));
    // Only a set of states that is closed under the group has orbits to count.
    let (declared_count, mut index) = (initial_states.len(), 0);
    while index < initial_states.len() && initial_states.len() <= MAX_CLOSED_START_STATE_COUNT {
        let (store, state) = (evaluator.get_store(), initial_states[index]);
        let images =
            (system.counted_group.generators.iter()).map(|&it| permute_value(store, it, state));
        initial_states.extend(images.filter(|&image| known_states.insert(image)));
        index += 1;
    }
    if witnesses.len() > MAX_WIDENING_COUNT {
        let feature = format!("a specification whose states outgrow {MAX_WIDENING_COUNT} layouts");
        return Err(Diagnostic::unsupported(None, feature));
    }
    let collect_samples = |evaluator, sampling_steps| {
        LayoutSamples::new(
            specification,
            &system,
            evaluator,
            &initial_states,
            &witnesses,
            sampling_steps,
            (
                options.max_depth,
                specification.check_deadlock && !options.ignores_deadlocks,
            ),
        )
        .map_err(describe_fault)
    };
    let assemble = |samples: &LayoutSamples, is_open| {
        Assembly::new(
            specification,
            &system,
            samples.create_evaluator(is_open),
            (&initial_states, declared_count),
            name_rule,
            options,
        )
    };
    // Sets need a closed layout. Without them, an open one costs little, and it saves restarts.
    let obstacle = match system.temporal.set_obstacle.clone() {
        _ if system.view.is_some() => Some(describe_view_obstacle(specification, &options.stop)),
        None if initial_states.len() > MAX_CLOSED_START_STATE_COUNT => Some(format!(
            "the specification has {} initial states, and the limit is {MAX_CLOSED_START_STATE_COUNT}",
            initial_states.len()
        )),
        obstacle => obstacle,
    };
    let obstacle = obstacle.or_else(|| {
        let order = evaluator.asymmetries.get_group().permutations.len();
        let cause = (order > MAX_COUNTED_ORDER).then(|| {
            format!("the SYMMETRY has {order} permutations, and the limit is {MAX_COUNTED_ORDER}")
        });
        (cause.or_else(|| evaluator.asymmetries.find_known_tie()))
            .or_else(|| {
                Some(
                    options
                        .layout_hint
                        .strip_prefix(TIE_HINT_PREFIX)?
                        .to_owned(),
                )
            })
            .map(describe_asymmetry)
    });
    let is_learnable = obstacle.is_none();
    let mut sampled_obstacle = None;
    let has_step_conditions =
        !(system.action_constraints.is_empty() && system.temporal.step_predicates.is_empty());
    let has_flat_features =
        !options.is_for_sets && (has_step_conditions || !system.group.is_trivial());
    let is_closable = !options.skips_overflow_search
        && is_learnable
        && !has_flat_features
        && witnesses.len() < MAX_CLOSED_ATTEMPTS;
    let closed = is_closable.then(|| {
        let sampling_steps = options
            .get_sampling_steps()
            .unwrap_or(OVERFLOW_SEARCH_SAMPLING_STEPS);
        let budget = (sampling_steps / SAMPLING_STEPS_PER_EXPANSION) << witnesses.len().min(3);
        let mut samples = match options.sample_cache.replace_entry(None) {
            _ if !witnesses.is_empty() => {
                collect_samples(evaluator.clone(), Some(sampling_steps)).ok()?
            }
            Some((key, samples)) if key == system_options.get_evaluator_key() => samples,
            _ => collect_samples(evaluator.clone(), options.get_sampling_steps()).ok()?,
        };
        let is_saturated = !samples.has_late_values() && witnesses.is_empty();
        let (mut seeds, mut used_budgets, mut step_factor) = (witnesses.clone(), 0.0, 1);
        let late_factor = options
            .get_sampling_steps()
            .map_or(LATE_OVERFLOW_SEARCH_FACTOR, |_| 1);
        if samples.is_exhaustive {
            sampled_obstacle = samples.find_set_obstacle(&system);
            return assemble(&samples, false).ok();
        }
        let mut is_complete = false;
        for search_index in 0.. {
            sampled_obstacle = samples.find_set_obstacle(&system);
            sampled_obstacle.is_none().then_some(())?;
            let search_budget = match is_saturated && search_index == 0 {
                true => budget / SATURATED_OVERFLOW_SEARCH_DIVISOR,
                false => budget,
            };
            samples.predict_values(&system);
            let mut assembly = assemble(&samples, false).ok()?;
            assembly.add_seeds(&system, &seeds);
            if is_complete {
                return Some(assembly);
            }
            (!options.stop.is_cancelled()).then_some(())?;
            (used_budgets < OVERFLOW_SEARCH_BUDGETS * f64::from(late_factor)).then_some(())?;
            let is_late = used_budgets >= OVERFLOW_SEARCH_BUDGETS;
            (options.throttle.iter())
                .for_each(|it| it.charge_step(if is_late { late_factor.pow(2) } else { 1 }));
            let findings = assembly.sample_with_trees(search_budget as usize, step_factor)?;
            is_complete = findings.overflowing_states.is_empty() && !findings.is_cut_off;
            used_budgets +=
                MIN_OVERFLOW_SEARCH_SHARE.max(findings.expansion_count as f64 / budget as f64);
            if findings.is_cut_off {
                used_budgets += OVERFLOW_SEARCH_BUDGETS * step_factor as f64;
                step_factor *= 2;
            }
            seeds.extend(samples.add_findings(&system, &findings)?);
            // A step to a key without a cell may read all cells too.
            if findings.overflowing_states.is_empty() {
                sampled_obstacle = findings.bag_obstacle;
                sampled_obstacle.is_none().then_some(())?;
            }
        }
        None
    });
    let (mut assembly, open_samples) = match closed.flatten() {
        Some(assembly) => (assembly, None),
        None => {
            let mut samples = collect_samples(evaluator, options.get_sampling_steps())?;
            // The canonical image of an initial state may have a longer encoding than any sample.
            loop {
                let assembly = assemble(&samples, !samples.is_exhaustive)?;
                if !assembly.needs_headroom()? {
                    break (assembly, Some(samples));
                }
                samples.widen_overflow_areas();
            }
        }
    };
    // A stopped evaluation must not decide the layout.
    if options.stop.is_cancelled() {
        return Err(describe_fault(Fault::Stopped));
    }
    let growing_variable = (open_samples
        .as_ref()
        .and_then(LayoutSamples::find_growing_variable))
    .map_or("the variables".to_owned(), |name| format!("`{name}`"));
    let has_late_values = open_samples
        .as_ref()
        .is_some_and(LayoutSamples::has_late_values);
    let obstacle = (obstacle.or(sampled_obstacle))
        .or_else(|| open_samples.as_ref()?.find_set_obstacle(&system));
    let is_learnable = obstacle.is_none();
    if options.skips_overflow_search && is_learnable && witnesses.is_empty() {
        (options.sample_cache).replace_entry(
            open_samples.map(|samples| (system_options.get_evaluator_key(), samples)),
        );
    }
    let learning_obstacle =
        obstacle.or_else(
            || match options.skips_overflow_search || has_flat_features {
                true => Some("the layout is that of a flat search".to_owned()),
                false if assembly.has_mixed_kinds_under_fairness() => Some(
                    "a variable under a fairness condition has values of different kinds"
                        .to_owned(),
                ),
                false if assembly.has_open_layout() => Some(format!(
                    "a short search did not find all values of {growing_variable}"
                )),
                false => assembly.add_orbit_counting(&system, declared_count).err(),
            },
        );
    Ok(LoweredSpecification {
        is_learnable,
        has_late_values,
        model: Arc::new(assembly.into_model(learning_obstacle)),
        system,
        hint_format,
        layout_hint: options.layout_hint.clone(),
    })
}

fn describe_view_obstacle(specification: &Specification, stop: &CancellationToken) -> String {
    let option = if specification.has_level_variable() {
        ""
    } else {
        "; sets may run with --view off"
    };
    match specification.freeze_hidden_variables(stop) {
        Err((span, cause)) => format!("{}: {cause}{option}", specification.format_location(span)),
        Ok(_) => format!("the configuration has a VIEW{option}"),
    }
}

/// Whether short random walks evaluate a `Print`. The result depends on `specification` alone.
pub fn is_print_sampled(specification: &Specification, stop: &CancellationToken) -> bool {
    let options = SystemOptions {
        checks_liveness: false,
        uses_symmetry: false,
        is_for_sets: false,
    };
    let compiled = (specification.behavior.as_ref())
        .and_then(|behavior| compile_system(specification, behavior, options, stop).ok());
    compiled.is_some_and(|(system, mut evaluator)| {
        let (initial_states, _) =
            list_successors(&mut evaluator, &system.init.clone().into(), None);
        let step_count = evaluator.step_count + PRINT_SAMPLING_STEPS;
        let mut sampler = Sampler::new(&system, evaluator, &initial_states, &[]);
        sampler.sample_states(step_count, step_count).is_ok() && sampler.evaluator.has_printed
    })
}

/// Whether every path is known to have a fair continuation, because each fair action consists of actions of `Next`.
pub fn is_machine_closed(specification: &Specification, stop: &CancellationToken) -> bool {
    let options = SystemOptions {
        checks_liveness: true,
        uses_symmetry: false,
        is_for_sets: false,
    };
    (specification.behavior.as_ref())
        .and_then(|behavior| compile_system(specification, behavior, options, stop).ok())
        .is_some_and(|(system, _)| system.temporal.is_machine_closed)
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

impl LoweredSpecification {
    pub fn get_model(&self) -> Arc<dyn Model> {
        self.model.clone()
    }

    /// Whether no formula can tell apart the values that the `SYMMETRY` permutes, if the lowering uses one.
    pub fn is_symmetry_proved(&self) -> bool {
        self.system.is_symmetry_proved
    }

    /// See `Encoding::may_skip_error` of the front-end interface.
    pub fn may_skip_error(&self, remarks: &[String]) -> bool {
        let mut expander = self.model.lock_expander();
        (expander.get_machine().runner.evaluator.asymmetries).has_only_skipped_errors(remarks)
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

    /// Returns the encoding of `state`, if that fits the layout. Under a symmetry, its first
    /// `Description::key_word_count` words are canonical.
    pub fn encode_state(&self, state: &[fleetcheck_tla::Value]) -> Option<Vec<u64>> {
        let mut expander = self.model.lock_expander();
        let machine = expander.get_machine();
        let state = import_value(
            &mut machine.get_codec().store,
            &fleetcheck_tla::Value::Tuple(state.into()),
        );
        let state = self
            .system
            .freeze_state(&mut machine.get_codec().store, state);
        encode_tuple(machine, &self.system, state).ok()
    }

    /// Returns the factor that the terms of all states have in common, and that the search omits.
    pub fn get_digest_factor(&self) -> u128 {
        self.model.digest.common_factor
    }

    /// See `Encoding::list_part_coverage` of the front-end interface.
    pub fn list_handler_coverage(
        &self,
        rule_counts: &[u128],
        remarks: &mut Vec<String>,
    ) -> Vec<(String, bool)> {
        crate::system::handlers::list_handler_coverage(&self.system, rule_counts, remarks)
    }

    /// Whether `failure` only means that a value lies outside the layout.
    pub fn is_overflow(&self, failure: FailureId) -> bool {
        failure == Fault::Overflow as FailureId
    }

    /// If `failure` is an unsupported construct, returns the first one that the compiler met.
    pub fn get_unsupported_diagnostic(&self, failure: FailureId) -> Option<&Diagnostic> {
        (self.system.unsupported.first()).filter(|_| failure == Fault::Unsupported as FailureId)
    }

    /// Returns the hint for a layout that also holds the successors of `state`.
    pub fn widen_layout(&self, state: &[u64]) -> String {
        let mut expander = self.model.lock_expander();
        if !self.system.counted_group.is_trivial() {
            _ = expander.check_state(state, &mut []);
            expander.expand_states(state, None, &mut Expansion::default(), &mut []);
        }
        let machine = expander.get_machine();
        if let Some(tie) = &machine.runner.evaluator.asymmetries.fatal_tie {
            return format!("{TIE_HINT_PREFIX}{tie}");
        }
        if state.len() == MAX_WORD_COUNT && machine.has_long_successor(state) {
            return SIZE_LIMIT_HINT.to_owned();
        }
        let values = machine.decode_state(state);
        let store = &mut machine.get_codec().store;
        store.stack.extend(values);
        let state = store.finish_sequence(0);
        self.layout_hint.clone() + &self.hint_format.format_state(store, state)
    }
}
