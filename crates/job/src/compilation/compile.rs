//! From a checked model to native code and its reductions.

use std::collections::HashMap;
use std::sync::Arc;

use fleetcheck_codegen::{CompiledModel, compile_program_until};
use fleetcheck_engine::{Counterexample, DeadlockMode, Problem, Reduction, Space, ViolationKind};
use fleetcheck_frontend::{
    Encoding, Executable, LowerRequest, Lowered, LoweredSymmetry, SetLayout, SourceModel,
};
use fleetcheck_model::{
    CancellationToken, FailureId, Model, Outcome, PropertyKind, Symmetry, Throttle,
};
use fleetcheck_reduction::{GuardedStubbornSets, ScalarsetGroup, StubbornError};

use crate::compilation::settings::Settings;
use crate::{JobError, PartialOrderReduction, RunOptions, RunSpec, get_default_thread_count};

pub struct Compiled {
    pub model: Arc<dyn Model>,
    /// The same model, if it is native code.
    native: Option<Arc<CompiledModel>>,
    pub encoding: Box<dyn Encoding>,
    pub set_layout: SetLayout,
    /// See [`LowerRequest::is_for_sets`].
    pub is_for_sets: bool,
    reduction: Reduction,
    pub symmetry: Option<Arc<dyn Symmetry>>,
    /// The same symmetry, if it permutes scalarsets.
    pub group: Option<Arc<ScalarsetGroup>>,
    scalarset_names: Vec<String>,
    /// Why some or all of the model's symmetry is not used.
    pub symmetry_off_reason: Option<String>,
}

/// Compiles `model` with as much of its symmetry as is sound. With a `throttle`, the result is the
/// separate model for sets.
pub fn compile_model(
    model: &dyn SourceModel,
    settings: &Settings,
    spec: &RunSpec,
    throttle: Option<&Arc<Throttle>>,
    stop: &CancellationToken,
) -> Result<Compiled, JobError> {
    let thread_count = (spec.options.thread_count).unwrap_or_else(get_default_thread_count);
    let is_for_sets = throttle.is_some()
        || spec.get_forced_space() == Some(Space::Sets) && spec.options.simulation.is_none();
    let mut request = LowerRequest {
        witness: settings.witness,
        checks_liveness: settings.checks_liveness(),
        uses_symmetry: settings.symmetry_off_reason.is_none(),
        is_for_sets,
        is_empty: settings.order_dependency.is_some(),
        throttle: throttle.cloned(),
        layout_hint: match is_for_sets {
            true => spec.adjustments.set_layout_hint.clone(),
            false => spec.adjustments.layout_hint.clone(),
        },
        ignores_deadlocks: settings.deadlock == DeadlockMode::Off,
        max_depth: spec.options.max_depth,
        ..LowerRequest::default()
    };
    let mut compiled = loop {
        let compiled = Compiled::new(model.lower_model(&request, stop)?, thread_count, stop)?;
        match compiled.list_unsound_scalarsets() {
            rejected if rejected.is_empty() => break compiled,
            rejected => request.rejected_scalarsets.extend(rejected),
        }
    };
    compiled.is_for_sets = is_for_sets;
    if let Some(reason) = settings.symmetry_off_reason {
        compiled.symmetry_off_reason = Some(reason.to_owned());
    }
    compiled.reduction = match settings.por {
        PartialOrderReduction::None => Reduction::None,
        PartialOrderReduction::Closure | PartialOrderReduction::EdgeLean => Reduction::Closure,
        PartialOrderReduction::Stubborn => {
            compiled.create_stubborn_sets(settings.checks_liveness())?
        }
    };
    Ok(compiled)
}

impl Compiled {
    pub fn new(
        lowered: Lowered,
        thread_count: usize,
        stop: &CancellationToken,
    ) -> Result<Self, JobError> {
        let (model, native): (Arc<dyn Model>, _) = match lowered.executable {
            Executable::Model(model) => (model, None),
            Executable::Program(program) => {
                let native = compile_program_until(*program, thread_count, stop.clone());
                let native =
                    Arc::new(native.map_err(|error| JobError::Internal(error.to_string()))?);
                (native.clone(), Some(native))
            }
        };
        let (symmetry, group, scalarset_names) = match lowered.symmetry {
            LoweredSymmetry::None => (None, None, Vec::new()),
            LoweredSymmetry::Custom(symmetry) => (Some(symmetry), None, Vec::new()),
            LoweredSymmetry::Scalarsets { layout, names } => {
                let group = Arc::new(ScalarsetGroup::new(layout, model.get_description()));
                (Some(group.clone() as _), Some(group), names)
            }
        };
        Ok(Self {
            model,
            native,
            encoding: lowered.encoding,
            set_layout: lowered.set_layout,
            is_for_sets: false,
            reduction: Reduction::None,
            symmetry,
            group,
            scalarset_names,
            symmetry_off_reason: lowered.symmetry_off_reason,
        })
    }

    pub fn create_problem(
        &self,
        deadlock: DeadlockMode,
        check_liveness: bool,
        options: &RunOptions,
    ) -> Problem {
        Problem {
            model: self.model.clone(),
            set_model: None,
            reduction: self.reduction.clone(),
            symmetry: self.symmetry.clone(),
            deadlock,
            check_liveness,
            max_depth: options.max_depth,
            full_width: options.full_width,
            tuning: options.tuning.clone(),
            order: options.select_order(),
            oracle: None,
            hooks: Default::default(),
        }
    }

    fn create_stubborn_sets(&self, checks_liveness: bool) -> Result<Reduction, JobError> {
        let message = "--por stubborn is not available for this model";
        let native = (self.native.clone()).ok_or_else(|| JobError::Invalid(message.to_owned()))?;
        match GuardedStubbornSets::new(native, checks_liveness) {
            Ok(sets) => Ok(Reduction::Stubborn(Arc::new(sets))),
            Err(error @ StubbornError::TooLarge(_)) => Err(JobError::Invalid(error.to_string())),
            Err(error @ StubbornError::Compile(_)) => Err(JobError::Internal(error.to_string())),
        }
    }

    /// Lists the scalarsets under which the start states are not closed, each with the reason.
    fn list_unsound_scalarsets(&self) -> Vec<(String, String)> {
        let Some(group) = &self.group else {
            return Vec::new();
        };
        let states = (self.list_start_states()).map(|states| states.into_keys().collect());
        let names = self.scalarset_names.iter().enumerate();
        let rejected = names.filter_map(|(scalarset, name)| {
            let reason = match &states {
                Some(states) if group.is_closed(scalarset, states) => return None,
                Some(_) => "the start states single out some values",
                None => "a start state may fail",
            };
            Some((name.clone(), reason.to_owned()))
        });
        rejected.collect()
    }

    /// Whether some instance gives a start state or fails.
    pub fn has_start_state(&self) -> bool {
        let description = self.model.get_description();
        let mut state = vec![0; description.word_count];
        let mut covers = vec![0; description.covers.len()];
        (0..description.start_states.len()).any(|index| {
            let outcome = self.model.run_start_state(index, &mut state, &mut covers);
            matches!(outcome, Outcome::Fired | Outcome::Failed(_))
        })
    }

    /// Maps each start state to the least instance that produces it. `None` if an instance fails.
    pub fn list_start_states(&self) -> Option<HashMap<Vec<u64>, u32>> {
        let description = self.model.get_description();
        let mut covers = vec![0; description.covers.len()];
        let mut states = HashMap::new();
        for index in (0..description.start_states.len()).rev() {
            let mut state = vec![0; description.word_count];
            match self.model.run_start_state(index, &mut state, &mut covers) {
                Outcome::Fired => _ = states.insert(state, index as u32),
                Outcome::Failed(_) => return None,
                Outcome::Disabled | Outcome::Pruned => {}
            }
        }
        Some(states)
    }

    /// Returns the run-time failure that ends `counterexample`, if one does.
    pub fn find_failure(&self, counterexample: &Counterexample) -> Option<FailureId> {
        match counterexample.kind {
            ViolationKind::StepFailed(id) | ViolationKind::PropertyFailed(id) => Some(id),
            ViolationKind::Invariant(index) => {
                let state = counterexample.states.last()?;
                (self
                    .model
                    .evaluate_property(PropertyKind::Invariant, index as usize, state))
                .err()
            }
            _ => None,
        }
    }
}
