//! The ways in which evaluation can end without a result.

use fleetcheck_tla::TREE_SIZE_LIMIT;

/// The reference interpreter supplies the message and the location of an evaluation error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// An evaluation error of TLA+, including a failed `Assert`.
    Evaluation,
    /// A value does not fit the layout.
    Overflow,
    /// A predicate is false.
    Refuted,
    /// A set has more than [`MAX_SET_SIZE`] elements, or a value exceeds [`TREE_SIZE_LIMIT`] or
    /// [`MAX_VALUE_DEPTH`].
    SetSize,
    /// An infinite set is used as a value.
    InfiniteSet,
    /// More than [`MAX_CALL_DEPTH`] calls of recursive operators are active.
    CallDepth,
    /// Evaluation reached a construct that is not supported.
    Unsupported,
    /// The cancellation token is set, or the step limit or a budget is exceeded.
    Stopped,
    /// Control flow: speculative evaluation needs a part of the state that is not yet known.
    UnknownInput,
    /// Control flow: the rest of the current branch is already in its tree.
    Known,
}

pub type Fallible<T> = Result<T, Fault>;

pub const MAX_SET_SIZE: usize = 1 << 22;
pub const MAX_CALL_DEPTH: usize = 100_000;
/// The nested sets and functions in the value of a variable.
pub const MAX_VALUE_DEPTH: usize = 10_000;

impl Fault {
    /// The faults that can be the outcome of a rule or predicate, in the order of their
    /// discriminants.
    pub const OUTCOMES: [Self; 8] = [
        Self::Evaluation,
        Self::Overflow,
        Self::Refuted,
        Self::SetSize,
        Self::InfiniteSet,
        Self::CallDepth,
        Self::Unsupported,
        Self::Stopped,
    ];

    /// Whether the fault is a limit of the checker, and not an error of the specification.
    pub fn is_limit(self) -> bool {
        !matches!(self, Self::Evaluation | Self::Overflow | Self::Refuted)
    }

    /// Whether a constant expression that fails with this fault does so in every evaluation.
    pub fn is_cacheable(self) -> bool {
        assert!(
            !matches!(self, Self::UnknownInput | Self::Known),
            "a constant expression reads the state"
        );
        !matches!(self, Self::Stopped | Self::CallDepth)
    }

    pub fn format_message(self) -> String {
        match self {
            Self::Evaluation => "evaluation error".to_owned(),
            Self::Overflow => "a value lies outside the inferred layout".to_owned(),
            Self::Refuted => "a step violates a property".to_owned(),
            Self::SetSize => format!(
                "a set, or the set of initial states, has more than {MAX_SET_SIZE} elements, or \
                 the value of a variable has more than {TREE_SIZE_LIMIT} parts or is nested deeper \
                 than {MAX_VALUE_DEPTH} levels"
            ),
            Self::InfiniteSet => "an infinite set cannot be enumerated or stored".to_owned(),
            Self::CallDepth => format!("recursion is deeper than {MAX_CALL_DEPTH} calls"),
            Self::Unsupported => "evaluation reached an unsupported construct".to_owned(),
            Self::Stopped => "evaluation was stopped".to_owned(),
            Self::UnknownInput | Self::Known => unreachable!("{self:?} is control flow"),
        }
    }
}

/// Returns an evaluation error unless `condition` holds.
#[inline]
pub fn require(condition: bool) -> Fallible<()> {
    if condition {
        Ok(())
    } else {
        Err(Fault::Evaluation)
    }
}

/// Runs a recursive step, on a new stack segment if the current one is nearly full.
#[inline]
pub fn grow_stack<T>(step: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(256 << 10, 8 << 20, step)
}
