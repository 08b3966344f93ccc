//! Resolves options against a model: defaults, refusals, and which properties a run checks.

use fleetcheck_engine::DeadlockMode;
use fleetcheck_murphi::TypedModel;
use fleetcheck_murphi::typed::CoverId;
use itertools::Itertools;

use crate::{
    CheckedProperty, JobError, PartialOrderReduction, PropertyKind, RunOptions, UncheckedProperty,
};

#[derive(Clone, Debug)]
pub struct Settings {
    pub deadlock: DeadlockMode,
    /// Why liveness properties are not checked, if they are not.
    liveness_off_reason: Option<&'static str>,
    has_liveness: bool,
    has_depth_bound: bool,
    pub witness: Option<CoverId>,
}

impl Settings {
    pub fn resolve(model: &TypedModel, options: &RunOptions) -> Result<Self, JobError> {
        refuse_unsound_options(options)?;
        let has_liveness = !model.liveness.is_empty() || !model.leadsto.is_empty();
        let liveness_off_reason = [
            (options.skip_liveness, "--skip-liveness was given"),
            (
                options.max_depth.is_some(),
                "it cannot be decided under --max-depth",
            ),
            (options.witness.is_some(), "--witness was given"),
        ]
        .into_iter()
        .find_map(|(applies, reason)| applies.then_some(reason));
        if !model.leadsto.is_empty() && liveness_off_reason.is_none() {
            return Err(JobError::Invalid(
                "this build cannot check `leadsto`; give --skip-liveness".to_owned(),
            ));
        }
        Ok(Self {
            deadlock: options.deadlock.unwrap_or(DeadlockMode::Stuttering),
            liveness_off_reason,
            has_liveness,
            has_depth_bound: options.max_depth.is_some(),
            witness: (options.witness.as_deref())
                .map(|name| find_cover(model, name))
                .transpose()?,
        })
    }

    pub fn checks_liveness(&self) -> bool {
        self.has_liveness && self.liveness_off_reason.is_none()
    }

    pub fn is_safety_only(&self) -> bool {
        self.has_liveness && !self.checks_liveness()
    }

    /// Returns the cover instance that makes a finished search a violation because it was never hit.
    pub fn find_missed_cover(&self, model: &TypedModel, instances_hit: &[bool]) -> Option<usize> {
        let first_missed = instances_hit.iter().position(|is_hit| !is_hit);
        (self
            .witness
            .map(|cover| model.covers[cover].instances.start))
        .or(first_missed.filter(|_| !self.has_depth_bound))
    }

    /// Lists the properties that the run checks, and the others with the reason.
    pub fn classify_properties(
        &self,
        model: &TypedModel,
        covers_hit: &[bool],
        has_stopped_at_counterexample: bool,
    ) -> (Vec<CheckedProperty>, Vec<UncheckedProperty>) {
        let stop_reason =
            has_stopped_at_counterexample.then_some("the search stopped at a counterexample");
        let bound_reason = self
            .has_depth_bound
            .then_some("it was not hit within --max-depth");
        let invariants = (model.invariants.iter())
            .map(|property| (PropertyKind::Invariant, property.header.name.as_str(), None));
        let premises = model.leadsto.iter().map(|leadsto| &leadsto.premise);
        let liveness = model.liveness.iter().chain(premises).map(|property| {
            (
                PropertyKind::Liveness,
                property.header.name.as_str(),
                self.liveness_off_reason.or(stop_reason),
            )
        });
        let covers = model.covers.iter().zip(covers_hit).map(|(cover, is_hit)| {
            let reason = stop_reason.or(bound_reason).filter(|_| !is_hit);
            (PropertyKind::Cover, cover.name.as_str(), reason)
        });
        let deadlock_reason =
            (self.deadlock == DeadlockMode::Off).then_some("--deadlock off was given");
        let implicit = [
            (
                PropertyKind::Assertion,
                "assertions and run-time errors",
                None,
            ),
            (PropertyKind::Deadlock, "deadlock", deadlock_reason),
        ];
        let properties = invariants.chain(liveness).chain(covers).chain(implicit);
        properties.partition_map(|(kind, name, reason)| {
            let name = name.to_owned();
            match reason.map(str::to_owned) {
                None => itertools::Either::Left(CheckedProperty { kind, name }),
                Some(reason) => itertools::Either::Right(UncheckedProperty { kind, name, reason }),
            }
        })
    }
}

fn refuse_unsound_options(options: &RunOptions) -> Result<(), JobError> {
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

fn find_cover(model: &TypedModel, name: &str) -> Result<CoverId, JobError> {
    let names = model.covers.iter().map(|cover| &cover.name);
    let problem = match names
        .clone()
        .positions(|candidate| candidate == name)
        .at_most_one()
    {
        Ok(Some(cover)) => return Ok(cover),
        Ok(None) if model.covers.is_empty() => "the model declares no cover".to_owned(),
        Ok(None) => format!("the model's covers are {:?}", names.format(", ")),
        Err(_) => "several covers have this name".to_owned(),
    };
    Err(JobError::Invalid(format!(
        "invalid --witness {name:?}: {problem}"
    )))
}
