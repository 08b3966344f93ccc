//! The language-neutral guarded-command IR.
//!
//! Storage is a flat array of *slots*: the fields of the state, and the locals of the running
//! routine. Arrays and records are runs of consecutive slots. A state slot holds a *code*: 0 for
//! undefined, otherwise 1 plus the offset from the lowest value of its [`Domain`]. A local holds
//! any `i64` and starts as 0. Booleans are the values 0 and 1.
//!
//! Statements are expressions too. Operands are evaluated from left to right.

mod arithmetic;
mod control;
mod expr;
mod interval;
mod storage;

pub use arithmetic::Operator;
pub use expr::{Effects, Expr, Kind, Label};
pub use interval::Interval;
pub use storage::{Access, Base, Domain, Index, Location};

use crate::{CycleQuery, Failure, FailureId, Fairness, Instance, Layout};

/// Loop iterations plus calls that one outermost loop or call may take, nested ones included.
pub const MAX_STEP_COUNT: u64 = 10_000_000;

/// Stack size for recursion over the deepest tree that a front end accepts or produces, in any
/// build profile. Pages are committed only when they are used.
pub const RECURSION_STACK_BYTES: usize = 256 << 20;

/// Calls that may be active at once.
pub const MAX_CALL_DEPTH: u64 = 1_000;

/// In native code, no call starts after the calls before it have taken this much stack.
pub const MAX_RECURSION_BYTES: usize = 32 << 20;

/// The stack size of a thread that runs native code: its recursion, and the frames around that.
pub const EVALUATION_STACK_BYTES: usize = MAX_RECURSION_BYTES + (16 << 20);

/// A whole model with its rulesets instantiated. All lists are in source order.
#[derive(Clone, Debug, Default)]
pub struct Program {
    pub layout: Layout,
    /// Functions that were not inlined, indexed by [`Kind::Call`].
    pub functions: Vec<Function>,
    /// Run on the state in which every field is undefined.
    pub start_states: Vec<Command>,
    pub rules: Vec<Command>,
    pub invariants: Vec<Condition>,
    pub liveness: Vec<Condition>,
    /// A state without successors is no deadlock if one of these holds in it without failing.
    pub terminals: Vec<Condition>,
    /// The state predicates that `cycle_queries` refer to.
    pub predicates: Vec<Condition>,
    pub fairness: Vec<Fairness>,
    pub cycle_queries: Vec<CycleQuery>,
    /// Global assumptions, evaluated in order on the result of each rule and start state.
    pub assumptions: Vec<Condition>,
    /// Each hits its entry of `covers` in the states in which it holds. Several may share an entry.
    pub cover_conditions: Vec<(usize, Condition)>,
    /// Becomes [`Description::covers`](crate::Description::covers).
    pub covers: Vec<Instance>,
    /// Becomes [`Description::failures`](crate::Description::failures).
    pub failures: Vec<Failure>,
    /// A cover, and the failure that replaces [`Outcome::Fired`](crate::Outcome::Fired) in a rule or
    /// start state that hits it.
    pub witness: Option<(usize, FailureId)>,
}

/// A rule or start state instance.
#[derive(Clone, Debug)]
pub struct Command {
    pub instance: Instance,
    /// No element of `guard.get_conjuncts()` reads a local that another one wrote, but `body` may.
    /// Writes to the state reach the successor, and are discarded if the rule is disabled.
    pub guard: Expr,
    pub body: Expr,
}

/// An instance of a property, assumption or state predicate.
#[derive(Clone, Debug)]
pub struct Condition {
    pub instance: Instance,
    /// As for a guard, conjuncts share no locals. Writes to the state are visible only until the
    /// condition ends, and [`Kind::Cover`] has no effect. It never reaches [`Kind::Abandon`].
    pub value: Expr,
    /// The result if `value` fails, except at an evaluation limit. With `None`, the condition fails.
    pub value_on_failure: Option<bool>,
}

impl Condition {
    pub fn new(instance: Instance, value: Expr) -> Self {
        Self {
            instance,
            value,
            value_on_failure: None,
        }
    }
}

/// A function that is called at run time. Its parameters are its first locals.
#[derive(Clone, Debug)]
pub struct Function {
    pub parameter_count: usize,
    /// The value of `body` is the result.
    pub body: Expr,
}
