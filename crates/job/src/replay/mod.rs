//! Replays a schedule file, or the log of a real system, on a model.

mod region;
mod search;

use std::io::Read;
use std::path::PathBuf;
use std::sync::Arc;

use fleetcheck_engine::{MemoryLease, MemoryPool};
use fleetcheck_frontend::{
    Claim, DoubtName, Outline, ReplayOptions, ReplayReport, ReplayStatus, Schedule, SourceModel,
    Streams, ValidationError, ValidationOptions, ValidationReport,
};
use fleetcheck_model::CancellationToken;

use self::region::RegionSearch;
use self::search::exclude_violation;
use crate::compilation::language::LoadedModel;
use crate::compilation::settings::Settings;
use crate::conclusion::sources::add_sources;
use crate::{JobError, RunOptions, RunSpec, get_default_memory_limit};

/// The states that the interpreter explores for a "stays possible" property.
const MAX_INTERPRETED_STATES: usize = 10_000;
/// The fields of all of those states together, which bounds their memory.
const MAX_INTERPRETED_FIELDS: usize = 1 << 22;
/// The memory of a stored state besides its fields, in fields.
const STATE_OVERHEAD_FIELDS: usize = 64;

/// The bounds of the searches that a replay leaves to the engine.
#[derive(Clone, Debug, Default)]
pub struct ReplayLimits {
    pub state_limit: Option<usize>,
    /// Where states that exceed the memory go. If it is unusable, they all stay in memory.
    pub data_directory: Option<PathBuf>,
    /// The replay sets it too, at its memory limit.
    pub stop: CancellationToken,
}

/// Replays `schedule` on the model of `spec`, with the constants and the environment of the schedule. The
/// options of the schedule apply where `spec` has none.
pub fn replay_schedule(
    spec: &RunSpec,
    schedule: &Schedule,
    limits: &ReplayLimits,
) -> Result<ReplayReport, JobError> {
    let spec = &RunSpec {
        constants: schedule.constants.clone(),
        environment: (spec
            .environment
            .clone()
            .into_iter()
            .chain(schedule.environment.clone()))
        .collect(),
        options: RunOptions {
            deadlock: spec.options.deadlock.or(schedule.deadlock),
            skip_liveness: spec.options.skip_liveness || schedule.skip_liveness,
            // A TLA+ predicate is a cover only if it is named.
            witness: match &schedule.violation {
                Claim::Cover(cover) if spec.config.is_some() => Some(cover.name.clone()),
                _ => schedule.witness.clone().or(spec.options.witness.clone()),
            },
            ..spec.options.clone()
        },
        ..spec.clone()
    };
    let memory_limit = (spec.options.memory_limit).unwrap_or_else(get_default_memory_limit);
    let lease = MemoryPool::new(memory_limit).create_lease(memory_limit, &limits.stop);
    let report = run_replay(spec, schedule, limits, &lease);
    match lease.describe_exhaustion() {
        Some(reason) => Ok(ReplayReport::create_undecided(&reason)),
        None => report,
    }
}

fn run_replay(
    spec: &RunSpec,
    schedule: &Schedule,
    limits: &ReplayLimits,
    lease: &Arc<MemoryLease>,
) -> Result<ReplayReport, JobError> {
    let loaded = load_valid_model(spec, &limits.stop)?;
    let (model, settings) = (loaded.get_source(), Settings::resolve(&loaded, spec)?);
    let search = RegionSearch {
        spec,
        model,
        limits,
        lease,
    };
    let options = ReplayOptions {
        deadlock: settings.deadlock,
        checks_liveness: settings.checks_liveness(),
        state_limit: get_interpreter_limit(model).min(limits.state_limit.unwrap_or(usize::MAX)),
        search_region: &|query| search.answer_query(query),
        is_machine_closed: &|| model.is_machine_closed(&limits.stop),
        exclude_violation: &|| {
            exclude_violation(spec, model.get_outline(), schedule, limits, lease)
        },
    };
    let mut report = loaded.get_oracle().replay_schedule(schedule, &options);
    if limits.stop.is_cancelled() {
        return Err(JobError::Stopped);
    }
    if matches!(
        report.outcome,
        ReplayStatus::Gone | ReplayStatus::NotApplicable
    ) {
        // A fix often leaves an input of the schedule without effect, so only a new configuration is in doubt.
        let saved_text = schedule.config.as_deref().unwrap_or_default().join("\n");
        let new_config = (spec.config.as_ref())
            .filter(|it| !it.text.trim_end().lines().eq(saved_text.trim_end().lines()));
        let mut outline = model.get_outline().clone();
        outline.doubts.retain(|doubt| match doubt.name {
            DoubtName::StaleTranslation | DoubtName::JavaOperator => true,
            DoubtName::IneffectiveInput => new_config.is_some_and(|it| it.name == doubt.file),
            _ => false,
        });
        spec.options.refuse_doubts(&outline)?;
    }
    if let Some(violation) = &mut report.violation {
        add_sources(violation, spec, model.get_outline());
    }
    Ok(report)
}

/// Decides whether `log` is a behaviour of the model of `spec`. The outer error is about the
/// model, and the inner one about the log.
pub fn validate_log(
    spec: &RunSpec,
    log: &mut dyn Read,
    options: &ValidationOptions,
) -> Result<Result<ValidationReport, ValidationError>, JobError> {
    let stop = CancellationToken::default();
    let model = load_valid_model(spec, &stop)?;
    Ok(model.get_oracle().validate_log(log, options, &stop))
}

/// A model for the validation of logs that the caller has divided into behaviours.
pub struct ValidatedModel(LoadedModel);

impl ValidatedModel {
    pub fn load(spec: &RunSpec) -> Result<Self, JobError> {
        load_valid_model(spec, &CancellationToken::default()).map(Self)
    }

    pub fn get_outline(&self) -> &Outline {
        self.0.get_outline()
    }

    /// See [`fleetcheck_frontend::Oracle::validate_behaviours`].
    pub fn validate_behaviours(
        &self,
        behaviours: &[Streams],
        max_skew: f64,
        options: &ValidationOptions,
    ) -> Result<Vec<ValidationReport>, ValidationError> {
        self.0
            .get_oracle()
            .validate_behaviours(behaviours, max_skew, options)
    }
}

/// Loads the model of `spec`, and refuses one that a check refuses.
pub(crate) fn load_valid_model(
    spec: &RunSpec,
    stop: &CancellationToken,
) -> Result<LoadedModel, JobError> {
    let load_model = || {
        let model = LoadedModel::load(spec, stop)?;
        model.get_source().check_preconditions(stop)?;
        Ok(model)
    };
    load_model().map_err(|error| match stop.is_cancelled() {
        true => JobError::Stopped,
        false => error,
    })
}

/// Returns the states that the interpreter may store to confirm an unreachable goal. It only counts
/// those, so their memory is the only bound.
pub(crate) fn get_confirmation_limit(model: &dyn SourceModel) -> usize {
    MAX_INTERPRETED_FIELDS / (model.count_fields() + STATE_OVERHEAD_FIELDS)
}

pub(crate) fn get_interpreter_limit(model: &dyn SourceModel) -> usize {
    MAX_INTERPRETED_STATES.min(MAX_INTERPRETED_FIELDS / model.count_fields().max(1))
}
