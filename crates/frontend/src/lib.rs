//! The interface between an input language and a run, and everything that is written once for all
//! languages: values, schedules, replay and the validation of logs.

mod catalog;
mod conformance;
mod diagnostic;
mod difference;
mod doubt;
mod fields;
mod inspection;
mod interpreter;
mod java_class;
mod json;
mod mutation;
mod oracle;
mod outline;
mod profile;
mod replay;
mod schedule;
mod source;
mod validate;
mod value;
mod value_text;
mod violation;

pub use conformance::*;
pub use diagnostic::*;
pub use difference::{Comparison, ComparisonLimit, Difference, Step, Variant};
pub use doubt::{Doubt, DoubtName};
pub use fields::{Selector, format_path};
pub use inspection::StateFacts;
pub use interpreter::*;
pub use java_class::index_constant_pool;
pub use json::parse_json;
pub use mutation::{Mutation, MutationKind, MutationList};
pub use oracle::*;
pub use outline::*;
pub use profile::{Profile, create_profile};
pub use replay::path::create_trace;
pub use replay::{
    RegionAnswer, RegionQuery, ReplayOptions, ReplayReport, ReplayStatus, SearchStep, Target,
};
pub use schedule::{Claim, Reference, Schedule, ScheduleError};
pub use source::*;
pub use validate::interleaving::{Streams, TimedLine};
pub use validate::{
    Candidate, ValidationError, ValidationOptions, ValidationReport, ValidationStatus,
};
pub use value::*;
pub use violation::*;
