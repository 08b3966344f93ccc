//! Resolves options against a model: defaults, refusals, and which properties a run checks.

use fleetcheck_engine::DeadlockMode;
use fleetcheck_frontend::{Form, Outline};
use itertools::Either::{Left, Right};
use itertools::Itertools;

use crate::compilation::language::LoadedModel;
use crate::{
    AssumedFairness, CheckedProperty, JobError, LivenessKind, PartialOrderReduction, PropertyKind,
    RunOptions, RunSpec, UncheckedProperty, Violation,
};

const CYCLE_REASON: &str = "it is not sound for a property that must eventually hold";

#[derive(Clone, Debug)]
pub struct Settings {
    pub deadlock: DeadlockMode,
    /// Why `deadlock` is off, if it is.
    deadlock_off_reason: &'static str,
    /// Why liveness properties are not checked, if they are not.
    pub liveness_off_reason: Option<String>,
    /// One entry per liveness declaration.
    liveness_kinds: Vec<LivenessKind>,
    /// The names of the safety properties that constrain only the initial states.
    initial_only_names: Vec<String>,
    /// The indexes of the invariants of the outline that are safety parts of a `PROPERTY`.
    safety_parts: Vec<usize>,
    pub has_depth_bound: bool,
    /// An index into the covers of the outline.
    pub witness: Option<usize>,
    pub por: PartialOrderReduction,
    /// Why `por` is not the reduction that was asked for.
    pub por_off_reason: Option<&'static str>,
    pub symmetry_off_reason: Option<&'static str>,
    /// This search checks safety with a symmetry or a view, and the next one liveness without those.
    pub defers_liveness: bool,
    /// The line for which the search is a sequential one in the interpreter.
    pub order_dependency: Option<String>,
}

impl RunOptions {
    pub(crate) fn find_liveness_off_reason(&self) -> Option<&'static str> {
        let reasons = [
            (self.skip_liveness, "--skip-liveness was given"),
            (
                self.max_depth.is_some(),
                "it cannot be decided under --max-depth",
            ),
            (self.witness.is_some(), "--witness was given"),
        ];
        reasons.into_iter().find(|it| it.0).map(|it| it.1)
    }
}

impl Settings {
    pub fn resolve(model: &LoadedModel, spec: &RunSpec) -> Result<Self, JobError> {
        let (outline, options) = (model.get_outline(), &spec.options);
        refuse_unsound_options(options)?;
        let liveness_off_reason = options.find_liveness_off_reason().map(str::to_owned);
        let mut liveness_kinds = vec![LivenessKind::StaysPossible; outline.liveness.len()];
        for property in model.get_oracle().list_properties() {
            if let Form::Temporal(_) = property.form {
                liveness_kinds[property.declaration] = LivenessKind::EventuallyHappens;
            }
        }
        let is_off_by_default = options.has_version1_defaults && !outline.liveness.is_empty();
        let mut settings = Self {
            deadlock: (options.deadlock)
                .or(is_off_by_default.then_some(DeadlockMode::Off))
                .unwrap_or(outline.default_deadlock),
            deadlock_off_reason: match options.deadlock {
                Some(_) => "--deadlock off was given",
                None if is_off_by_default => "it was off by default when the run was submitted",
                None => "the configuration turns it off",
            },
            liveness_off_reason: liveness_off_reason
                .or_else(|| outline.liveness_off_reason.clone()),
            liveness_kinds,
            initial_only_names: list_initial_only_names(model),
            safety_parts: list_safety_parts(model),
            has_depth_bound: options.max_depth.is_some(),
            witness: (options.witness.as_deref())
                .map(|name| find_cover(outline, name))
                .transpose()?,
            por: options.select_reduction(),
            por_off_reason: None,
            symmetry_off_reason: None,
            defers_liveness: false,
            order_dependency: (model.get_source().find_order_dependency())
                .filter(|_| options.simulation.is_none() && options.witness.is_none()),
        };
        if settings.checks_cycles() && options.por == PartialOrderReduction::Stubborn {
            (settings.por, settings.por_off_reason) =
                (PartialOrderReduction::default(), Some(CYCLE_REASON));
        }
        settings.symmetry_off_reason = match (options.symmetry, settings.por) {
            _ if spec.adjustments.is_symmetry_undecided && spec.config.is_some() => {
                Some("an evaluation fails for a permuted value that it may skip")
            }
            _ if spec.adjustments.is_symmetry_undecided => {
                Some("a quantifier or loop over a scalarset fails for a value that it may skip")
            }
            (Some(false), _) => Some("--symmetry off was given"),
            (_, PartialOrderReduction::Stubborn) => Some("--por stubborn was given"),
            _ => spec.adjustments.orbit_count.map(|_| CYCLE_REASON),
        };
        // Such a model identifies its own states, so the engine cannot tell that they are classes.
        let source = model.get_source();
        let has_classes = settings.symmetry_off_reason.is_none() && source.has_symmetry()
            || source.has_removable_view();
        if has_classes && settings.checks_cycles() && settings.order_dependency.is_none() {
            settings.liveness_off_reason = Some("it is checked once safety is verified".to_owned());
            settings.defers_liveness = true;
        }
        Ok(settings)
    }

    /// Returns the settings of the second search, if this one defers liveness to it.
    pub fn create_liveness_settings(&self) -> Option<Self> {
        self.defers_liveness.then(|| Self {
            symmetry_off_reason: Some(CYCLE_REASON),
            liveness_off_reason: None,
            defers_liveness: false,
            ..self.clone()
        })
    }

    pub fn checks_liveness(&self) -> bool {
        !self.liveness_kinds.is_empty() && self.liveness_off_reason.is_none()
    }

    /// Whether the run searches for fair cycles.
    pub fn checks_cycles(&self) -> bool {
        self.checks_liveness()
            && self
                .liveness_kinds
                .contains(&LivenessKind::EventuallyHappens)
    }

    pub fn is_safety_only(&self) -> bool {
        !self.liveness_kinds.is_empty() && !self.checks_liveness()
    }

    /// Lists the fairness that the run assumes, once per action.
    pub fn list_fairness(&self, model: &LoadedModel) -> Vec<AssumedFairness> {
        let conditions = model
            .get_oracle()
            .list_fairness()
            .iter()
            .filter(|_| self.checks_cycles());
        let actions = conditions
            .map(|fairness| (&fairness.name, fairness.is_strong))
            .unique();
        actions
            .map(|(name, is_strong)| AssumedFairness {
                name: name.clone(),
                is_strong,
            })
            .collect()
    }

    /// Lists the properties that the run checks, and the others with the reason. `covers_hit` has
    /// one entry per cover of `outline`.
    pub fn classify_properties(
        &self,
        outline: &Outline,
        covers_hit: &[bool],
        violation: Option<&Violation>,
    ) -> (Vec<CheckedProperty>, Vec<UncheckedProperty>) {
        let stop_reason = (violation.filter(|violation| violation.has_stopped_search()))
            .map(|_| "the search stopped at a counterexample");
        let liveness_violation =
            violation.filter(|violation| violation.kind == PropertyKind::Liveness);
        let bound_reason = self
            .has_depth_bound
            .then_some("it was not hit within --max-depth");
        let create_property = |kind, name: &str| CheckedProperty {
            kind,
            name: name.to_owned(),
            liveness_kind: None,
            is_safety_part: false,
            is_initial_only: kind == PropertyKind::Invariant
                && self.initial_only_names.iter().any(|other| other == name),
        };
        // The states and steps beyond a counterexample may violate any other property.
        let find_stop_reason = |kind, name: &str| {
            let is_violated = violation.is_some_and(|it| {
                it.kind == kind && (kind != PropertyKind::Invariant || it.property == name)
            });
            stop_reason.filter(|_| !is_violated)
        };
        let invariants = (outline.invariants.iter().enumerate()).map(|(index, declaration)| {
            let property = CheckedProperty {
                is_safety_part: self.safety_parts.contains(&index),
                ..create_property(PropertyKind::Invariant, &declaration.name)
            };
            (
                property,
                find_stop_reason(PropertyKind::Invariant, &declaration.name),
            )
        });
        let liveness =
            (outline.liveness.iter().zip(&self.liveness_kinds)).map(|(declaration, &kind)| {
                let property = CheckedProperty {
                    liveness_kind: Some(kind),
                    ..create_property(PropertyKind::Liveness, &declaration.name)
                };
                let skip_reason = liveness_violation
                    .filter(|violation| {
                        kind == LivenessKind::EventuallyHappens
                            && violation.property != declaration.name
                    })
                    .map(|_| "the check stopped at another liveness violation");
                (
                    property,
                    self.liveness_off_reason
                        .as_deref()
                        .or(stop_reason)
                        .or(skip_reason),
                )
            });
        let covers = outline
            .covers
            .iter()
            .zip(covers_hit)
            .map(|(cover, is_hit)| {
                let reason = stop_reason.or(bound_reason).filter(|_| !is_hit);
                (create_property(PropertyKind::Cover, &cover.name), reason)
            });
        let deadlock_reason =
            (self.deadlock == DeadlockMode::Off).then_some(self.deadlock_off_reason);
        let implicit = [
            (
                create_property(PropertyKind::Assertion, "assertions and run-time errors"),
                find_stop_reason(PropertyKind::Assertion, ""),
            ),
            (
                create_property(PropertyKind::Deadlock, "deadlock"),
                deadlock_reason.or(find_stop_reason(PropertyKind::Deadlock, "")),
            ),
        ];
        let properties = invariants.chain(liveness).chain(covers).chain(implicit);
        properties.partition_map(|(property, reason)| match reason.map(str::to_owned) {
            None => Left(property),
            Some(reason) => Right(UncheckedProperty::new(property, reason)),
        })
    }
}

fn list_safety_parts(model: &LoadedModel) -> Vec<usize> {
    let oracle = model.get_oracle();
    let properties = oracle.list_properties();
    let parts = properties.iter().filter(|it| it.is_safety_part(properties));
    parts.map(|property| property.declaration).collect()
}

fn list_initial_only_names(model: &LoadedModel) -> Vec<String> {
    let outline = model.get_outline();
    let (initial, others): (Vec<_>, Vec<_>) = (model.get_oracle().list_properties().iter())
        .filter_map(|property| Some((property, &property.get_declaration(outline)?.name)))
        .partition_map(|(property, name)| match property.form {
            Form::Initial(_) => Left(name),
            _ => Right(name),
        });
    let names = initial.into_iter().filter(|name| !others.contains(name));
    names.cloned().collect()
}

fn refuse_unsound_options(options: &RunOptions) -> Result<(), JobError> {
    if (options.symmetry, options.por) == (Some(true), PartialOrderReduction::Stubborn) {
        return Err(JobError::Invalid(
            "--symmetry on cannot be combined with --por stubborn: \
             a cycle of orbits could postpone a rule forever"
                .to_owned(),
        ));
    }
    let conflict = match (options.max_depth, options.por, &options.witness) {
        (Some(_), PartialOrderReduction::Stubborn, _) => {
            "--por stubborn: stubborn sets can move a violation beyond the bound"
        }
        (Some(_), _, Some(_)) => {
            "--witness: a bounded search cannot show that a cover is never hit"
        }
        _ => return Ok(()),
    };
    Err(JobError::Invalid(format!(
        "--max-depth cannot be combined with {conflict}"
    )))
}

fn find_cover(outline: &Outline, name: &str) -> Result<usize, JobError> {
    let names = outline.covers.iter().map(|cover| &cover.name);
    let problem = match names
        .clone()
        .positions(|candidate| candidate == name)
        .at_most_one()
    {
        Ok(Some(cover)) => return Ok(cover),
        Ok(None) if outline.covers.is_empty() => "the model declares no cover".to_owned(),
        Ok(None) => format!("the model's covers are {:?}", names.format(", ")),
        Err(_) => "several covers have this name".to_owned(),
    };
    Err(JobError::Invalid(format!(
        "invalid --witness {name:?}: {problem}"
    )))
}
