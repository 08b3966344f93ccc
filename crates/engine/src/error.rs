//! Reasons for which a member's round stops early.

use std::panic::{AssertUnwindSafe, catch_unwind};

use fleetcheck_sets::SetError;
use serde::{Deserialize, Serialize};

use crate::EngineError;

/// A condition that voids the round, and from which the search recovers by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Interruption {
    /// A chain does not have the position that its member has reported.
    ChangedChain,
    /// Spilled data could not be read back. Its member's shards are rebuilt.
    DataLoss,
    /// The sets outgrew their memory within one task. The level is repeated after a garbage
    /// collection, and the plan is abandoned if that does not help.
    OutOfMemory,
    /// A level on sets has taken far longer than all before it. It is repeated after a planning round.
    Overrun,
    /// The learned rules have outgrown their limits, which no plan changes.
    LargeDecisionTrees,
    /// A set has too many states to count. In level order, a violation may come first.
    CountOverflow,
    /// A violation is reachable, although the closure that overran has not been checked yet.
    ShallowViolation,
}

#[derive(Debug)]
pub enum RoundError {
    Interrupted(Interruption),
    Fatal(Box<EngineError>),
}

pub type RoundResult<T = ()> = Result<T, RoundError>;

impl From<EngineError> for RoundError {
    fn from(error: EngineError) -> Self {
        Self::Fatal(Box::new(error))
    }
}

impl From<Interruption> for RoundError {
    fn from(interruption: Interruption) -> Self {
        Self::Interrupted(interruption)
    }
}

impl From<SetError> for RoundError {
    fn from(error: SetError) -> Self {
        match error {
            SetError::Stopped => EngineError::Aborted.into(),
            SetError::OutOfMemory => Interruption::OutOfMemory.into(),
            SetError::LargeDecisionTrees => Interruption::LargeDecisionTrees.into(),
            SetError::CountOverflow => Interruption::CountOverflow.into(),
            SetError::Malformed => EngineError::Internal(error.to_string()).into(),
        }
    }
}

/// A round reads files only to get back what it spilled.
impl From<std::io::Error> for RoundError {
    fn from(error: std::io::Error) -> Self {
        tracing::warn!("spilled states are unreadable and will be recomputed: {error}");
        Interruption::DataLoss.into()
    }
}

impl From<fleetcheck_liveness::Error> for EngineError {
    fn from(error: fleetcheck_liveness::Error) -> Self {
        use fleetcheck_liveness::Error;
        match error {
            Error::Stopped => Self::Aborted,
            Error::OutOfMemory | Error::DataLoss | Error::Exhausted(_) => {
                Self::Exhausted(error.to_string())
            }
            Error::Internal(message) => Self::Internal(message),
        }
    }
}

/// Returns [`EngineError::Internal`] with the formatted message unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::EngineError::Internal(format!($($message)+)).into());
        }
    };
}
pub(crate) use ensure;

/// Returns a function that turns an error into an internal error about `subject`.
pub fn describe_error<E: std::fmt::Display>(subject: &str) -> impl FnOnce(E) -> EngineError {
    move |error| EngineError::Internal(format!("{subject}: {error}"))
}

/// Turns a panic of `operation` into an internal error, so that it ends the run, not the node.
pub fn catch_panic<T, E: From<EngineError>>(
    operation: impl FnOnce() -> Result<T, E>,
) -> Result<T, E> {
    catch_unwind(AssertUnwindSafe(operation)).unwrap_or_else(|payload| {
        let message = (payload.downcast_ref::<String>().map(String::as_str))
            .or_else(|| payload.downcast_ref::<&str>().copied())
            .unwrap_or("no message");
        Err(EngineError::Internal(format!("a thread panicked: {message}")).into())
    })
}
