//! Confirms the engine's counterexample with the reference interpreter.

use fleetcheck_engine::{Counterexample, DeadlockMode, ViolationKind};
use fleetcheck_frontend::{
    Claim, Oracle, RegionAnswer, ReplayOptions, ReplayStatus, Schedule, SearchStep, Target, Value,
};
use fleetcheck_model::PropertyKind;
use fleetcheck_reduction::{Permutation, ScalarsetGroup};

use crate::conclusion::sources::{add_sources, split_lines};
use crate::replay::{get_confirmation_limit, get_interpreter_limit};
use crate::{Job, JobError, Violation};

/// The permutations drawn to expose a failure. One behind `d` nested quantifiers over `n` values
/// needs about `n^d` draws.
const DRAW_COUNT: usize = 4096;

/// Confirms counterexamples of one job.
pub(crate) struct Confirmation<'a> {
    job: &'a Job,
    oracle: &'a dyn Oracle,
    /// Whether a step is named after the rule of its counterexample, not after the first action that has it.
    prefers_fired_rules: bool,
}

impl<'a> Confirmation<'a> {
    pub fn new(job: &'a Job) -> Self {
        Self {
            job,
            oracle: job.model.get_oracle(),
            prefers_fired_rules: false,
        }
    }

    /// A walk fires few rules in a state. The others may be too expensive for the interpreter.
    pub fn create_for_walks(job: &'a Job) -> Self {
        Self {
            prefers_fired_rules: true,
            ..Self::new(job)
        }
    }

    /// Confirms `counterexample` or, if it ends in a failure that only strict iteration over a
    /// scalarset meets, an image of it in which the model as written fails too. Returns `None` if
    /// it finds no image. Any other disagreement with the interpreter is an internal error.
    pub fn confirm_in_any_order(
        &self,
        counterexample: &Counterexample,
    ) -> Result<Option<Violation>, JobError> {
        let compiled = &self.job.compiled;
        // A `terminal` condition that fails does not hold, which makes its state a deadlock.
        let may_be_failure = || {
            counterexample.kind == ViolationKind::Deadlock
                || compiled.find_failure(counterexample).is_some()
        };
        match (self.confirm_counterexample(counterexample), &compiled.group) {
            (Err(JobError::Internal(_)), Some(group)) if may_be_failure() => {
                Ok(self.confirm_image(group, counterexample))
            }
            // Strict iteration can also reach an evaluation limit that the model does not.
            (Err(JobError::Invalid(_)), Some(_)) => Ok(None),
            // The interpreter may lack a feature that the lowering treats as an error.
            (Err(error @ JobError::Internal(_)), None) => {
                let limit =
                    (compiled.encoding).locate_limit(None, &counterexample.states, &self.job.stop);
                Err(limit.map_or(error, JobError::from))
            }
            (result, _) => result.map(Some),
        }
    }

    fn confirm_image(
        &self,
        group: &ScalarsetGroup,
        counterexample: &Counterexample,
    ) -> Option<Violation> {
        let compiled = &self.job.compiled;
        let start_states = compiled.list_start_states()?;
        let start_state = counterexample.states.first()?;
        let permute_path = |permutation: Permutation| Counterexample {
            start_state: start_states[&group.permute_state(&permutation, start_state)],
            rules: (counterexample.rules.iter())
                .map(|&rule| group.permute_rule(&permutation, rule as usize) as u32)
                .collect(),
            states: (counterexample.states.iter())
                .map(|state| group.permute_state(&permutation, state))
                .collect(),
            kind: counterexample.kind,
        };
        let images = group.sample_permutations(DRAW_COUNT).map(permute_path);
        (images.take_while(|_| !self.job.stop.is_cancelled())).find_map(|image| {
            (self.list_candidate_kinds(&image).into_iter()).find_map(|kind| {
                self.confirm_counterexample(&Counterexample {
                    kind,
                    ..image.clone()
                })
                .ok()
            })
        })
    }

    /// A permutation also renames invariant instances, so any violated one may end `image`.
    fn list_candidate_kinds(&self, image: &Counterexample) -> Vec<ViolationKind> {
        let compiled = &self.job.compiled;
        let (ViolationKind::Invariant(_), Some(state)) = (image.kind, image.states.last()) else {
            return vec![image.kind];
        };
        (0..compiled.model.get_description().invariants.len())
            .filter(|&index| {
                compiled
                    .model
                    .evaluate_property(PropertyKind::Invariant, index, state)
                    != Ok(true)
            })
            .map(|index| ViolationKind::Invariant(index as u32))
            .collect()
    }

    fn confirm_counterexample(
        &self,
        counterexample: &Counterexample,
    ) -> Result<Violation, JobError> {
        self.refuse_limit_failure(counterexample)?;
        let description = self.job.compiled.model.get_description();
        let failure_target = match self.job.settings.checks_liveness() {
            true => Target::Failure,
            false => Target::SafetyFailure,
        };
        let target = match counterexample.kind {
            ViolationKind::StepFailed(_) | ViolationKind::PropertyFailed(_) => failure_target,
            ViolationKind::Invariant(index) => {
                Target::Invariant(&description.invariants[index as usize].instance)
            }
            ViolationKind::Liveness(index) => {
                Target::Liveness(&description.liveness[index as usize].instance)
            }
            ViolationKind::FairCycle { query, loop_start } => Target::Lasso {
                property: &description.cycle_queries[query as usize].instance,
                loop_start: loop_start as usize,
            },
            ViolationKind::Deadlock => Target::Deadlock {
                stuttering: self.job.settings.deadlock == DeadlockMode::Stuttering,
            },
        };
        match self.job.settings.witness {
            // The condition of the cover declaration may fail instead.
            Some(cover) if self.is_witness_hit(counterexample.kind) => (self
                .confirm_target(counterexample, Target::Cover(cover)))
            .or_else(|_| self.confirm_target(counterexample, failure_target)),
            _ => self.confirm_target(counterexample, target),
        }
    }

    /// Lowering turns a witness cover into the last invariants, or into a failure of its own.
    fn is_witness_hit(&self, kind: ViolationKind) -> bool {
        let model = &self.job.compiled.model;
        let is_tla = self.job.spec.config.is_some();
        match kind {
            ViolationKind::Invariant(index) if is_tla => {
                index as usize + 1 == model.get_description().invariants.len()
            }
            // The step may lead to a state that a constraint excludes.
            ViolationKind::StepFailed(_) if is_tla => true,
            ViolationKind::Invariant(index) => {
                let declaration = model.get_description().invariants[index as usize]
                    .instance
                    .declaration;
                declaration as usize == self.job.model.get_outline().invariants.len()
            }
            ViolationKind::StepFailed(id) => {
                (model.get_program().and_then(|program| program.witness))
                    .is_some_and(|(_, failure)| failure == id)
            }
            _ => false,
        }
    }

    fn confirm_target(
        &self,
        counterexample: &Counterexample,
        target: Target,
    ) -> Result<Violation, JobError> {
        let create_error = |cause: String| {
            JobError::Internal(format!(
                "the counterexample {counterexample:?} does not replay: {cause}"
            ))
        };
        let schedule = self
            .create_schedule(counterexample, target)
            .map_err(create_error)?;
        let state_limit = get_confirmation_limit(self.job.model.get_source());
        let options = ReplayOptions {
            deadlock: DeadlockMode::Off,
            checks_liveness: false,
            state_limit: get_interpreter_limit(self.job.model.get_source()),
            search_region: &|_| Ok(RegionAnswer::KnownUnreachable { state_limit }),
            // The search has applied this condition to a counterexample without a fair loop.
            is_machine_closed: &|| true,
            exclude_violation: &|| Err("the search has found the violation".to_owned()),
        };
        let report = self.oracle.replay_schedule(&schedule, &options);
        // A predicate of the property can be undefined on a lasso that violates it whatever its value is.
        if let (Target::Lasso { .. }, Some(failure)) = (target, &report.violation)
            && failure.kind == fleetcheck_frontend::PropertyKind::Assertion
            && let Some(step_count) = failure.length
        {
            let mut prefix = counterexample.clone();
            prefix.rules.truncate(step_count);
            prefix.states.truncate(step_count + 1);
            return self.confirm_target(&prefix, Target::Failure);
        }
        let is_confirmed = |violation: &Violation| {
            report.outcome == ReplayStatus::Reproduced
                && violation.length == Some(counterexample.rules.len())
        };
        let mut violation =
            (report.violation.filter(is_confirmed)).ok_or_else(|| create_error(report.message))?;
        violation.schedule = Some(schedule.to_json());
        add_sources(&mut violation, &self.job.spec, self.job.model.get_outline());
        Ok(violation)
    }

    fn create_schedule(
        &self,
        counterexample: &Counterexample,
        target: Target,
    ) -> Result<Schedule, String> {
        let compiled = &self.job.compiled;
        let (description, encoding) = (compiled.model.get_description(), &compiled.encoding);
        let states = &counterexample.states;
        let rules =
            (counterexample.rules.iter()).map(|&rule| &description.rules[rule as usize].instance);
        let instances =
            std::iter::once(&description.start_states[counterexample.start_state as usize])
                .chain(rules);
        let mut steps = instances.enumerate().map(|(index, instance)| SearchStep {
            instance: encoding.has_source_instances().then_some(instance),
            preferred_name: self.prefers_fired_rules.then_some(&instance.name),
            is_result: states.get(index).map(|state| {
                let state = encoding.normalize_state(state);
                Box::new(move |values: &[Value]| encoding.encode_state(values) == state) as _
            }),
        });
        let spec = &self.job.spec;
        let schedule = self.oracle.name_path(&mut steps, target)?;
        let needs_witness =
            spec.config.is_some() && matches!(schedule.violation, Claim::Failure { .. });
        Ok(Schedule {
            witness: spec.options.witness.clone().filter(|_| needs_witness),
            constants: spec.constants.clone(),
            environment: spec.environment.clone(),
            config: (spec.config.as_ref())
                .map(|config| split_lines(&config.text).map(str::to_owned).collect()),
            deadlock: spec.options.deadlock,
            skip_liveness: spec.options.skip_liveness,
            ..schedule
        })
    }

    /// Returns the evaluation limit that a `terminal` reaches in the last state of `counterexample`.
    fn find_terminal_limit(&self, counterexample: &Counterexample) -> Option<u32> {
        let (model, state) = (&self.job.compiled.model, counterexample.states.last()?);
        let (description, kind) = (
            model.get_description(),
            fleetcheck_model::PropertyKind::Terminal,
        );
        (0..description.terminals.len())
            .filter_map(|index| model.evaluate_property(kind, index, state).err())
            .find(|&id| description.failures[id as usize].is_limit)
    }

    /// Reports a loop or recursion limit as an invalid model.
    fn refuse_limit_failure(&self, counterexample: &Counterexample) -> Result<(), JobError> {
        let failures = &self.job.compiled.model.get_description().failures;
        let failure = match counterexample.kind {
            ViolationKind::Deadlock => self.find_terminal_limit(counterexample),
            _ => self.job.compiled.find_failure(counterexample),
        };
        match failure.map(|id| (id, &failures[id as usize])) {
            Some((id, failure)) if failure.is_limit => {
                let path = &counterexample.states;
                let located =
                    (self.job.compiled.encoding).locate_limit(Some(id), path, &self.job.stop);
                Err(located.map_or_else(
                    || {
                        JobError::Invalid(format!(
                            "{}:{}: {} (in step {})",
                            self.job.spec.file_name,
                            failure.line,
                            failure.message,
                            counterexample.rules.len()
                        ))
                    },
                    JobError::from,
                ))
            }
            _ => Ok(()),
        }
    }
}
