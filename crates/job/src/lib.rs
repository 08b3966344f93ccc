//! One run, from its specification to its result.
//!
//! [`RunSpec`], [`RunResult`] and [`JobError`] are stored in the replicated log and sent between
//! nodes. The first two are JSON within postcard, so a new field needs only `#[serde(default)]`.

mod background_walks;
mod comparison;
mod compile;
mod counterexample;
mod doubts;
mod early_violation;
mod envelope;
mod error;
mod execution;
mod finish;
mod incomplete;
mod inputs;
mod job;
mod language;
mod prefix_search;
mod region;
mod replay;
mod replay_search;
mod resources;
mod result;
mod set_model;
mod settings;
mod settling;
mod simulation;
mod sources;
mod spec;
mod stop;
mod tla;
mod version1;

pub use early_violation::EarlyViolation;
pub use envelope::decode_json;
pub use error::*;
pub use execution::Execution;
pub use fleetcheck_frontend::escape_controls;
pub use fleetcheck_frontend::{
    Binding, Candidate, Change, Doubt, DoubtName, ElementChanges, Environment, Explanation, Itf,
    JavaOperator, PropertyKind, ReplayReport, ReplayStatus, RuleGroup, Schedule, Selector,
    SourceError, SourceFile, StopFlag, TraceStep, ValidationError, ValidationOptions,
    ValidationReport, ValidationStatus, Value, Violation, list_states,
};
pub use fleetcheck_simulation::{DEFAULT_MAX_DEPTH, WalkOptions, WalkStrategy};
pub use fleetcheck_tla::{collect_imports, find_module_path};
pub use job::{Job, prepare, prepare_until, validate_spec, validate_until};
pub use replay::{ReplayLimits, replay_schedule, validate_log};
pub use resources::*;
pub use result::*;
pub use simulation::SimulationSummary;
pub use spec::*;

/// The version of the serialized forms of [`RunSpec`] and [`RunResult`].
pub const FORMAT_VERSION: u32 = 1;

/// The version of the checker, as results state it.
pub const CHECKER_VERSION: &str = env!("CARGO_PKG_VERSION");
