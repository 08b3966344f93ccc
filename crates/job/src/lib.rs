//! One run, from its specification to its result.
//!
//! [`RunSpec`], [`RunResult`] and [`JobError`] are stored in the replicated log and sent between
//! nodes. The first two are JSON within postcard, so a new field needs only `#[serde(default)]`.

mod comparison;
mod compilation;
mod conclusion;
mod conformance;
mod execution;
mod job;
mod mutation;
mod profile;
mod records;
mod replay;
mod resources;
mod side_searches;

pub use conclusion::simulation::SimulationSummary;
pub use conformance::TestedModel;
pub use execution::Execution;
pub use fleetcheck_frontend::escape_controls;
pub use fleetcheck_frontend::{
    Binding, Candidate, Change, Comparison, ComparisonLimit, Difference, Divergence,
    DivergenceKind, Doubt, DoubtName, ElementChanges, Environment, ExecutedStep, Explanation,
    GenerationOptions, Itf, JavaOperator, MutantRole, Mutation, MutationKind, MutationList,
    Notation, Outline, PlannedStep, Profile, PropertyKind, ReplayReport, ReplayStatus, RuleGroup,
    Schedule, Selector, SourceError, SourceFile, StepStatus, Streams, TestOutcome, TestStep,
    TimedLine, TraceStep, ValidationError, ValidationOptions, ValidationReport, ValidationStatus,
    Value, Violation, index_constant_pool, list_states, shrink_test,
};
pub use fleetcheck_model::CancellationToken;
pub use fleetcheck_simulation::{DEFAULT_MAX_DEPTH, WalkOptions, WalkStrategy};
pub use fleetcheck_tla as tla;
pub use fleetcheck_tla::{collect_imports, find_module_path, translate_source};
pub use job::{Job, prepare, prepare_until, validate_spec, validate_until};
pub use mutation::ComparedMutant;
pub use records::early_violation::EarlyViolation;
pub use records::envelope::decode_json;
pub use records::error::*;
pub use records::result::*;
pub use records::spec::*;
pub use replay::{ReplayLimits, ValidatedModel, replay_schedule, validate_log};
pub use resources::*;

/// The version of the serialized forms of [`RunSpec`] and [`RunResult`].
pub const FORMAT_VERSION: u32 = 1;

/// The version of the checker, as results state it.
pub const CHECKER_VERSION: &str = env!("CARGO_PKG_VERSION");
