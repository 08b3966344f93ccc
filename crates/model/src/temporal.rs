//! Fairness constraints, and temporal properties as searches for a fair cycle.
//!
//! A *behaviour* is an infinite sequence of states that begins in a start state, and in which each
//! step fires a rule or *stutters*, that is, repeats the state. A rule is *enabled* in a state, and
//! *taken* in a step, only if its outcome is [`Outcome::Fired`](crate::Outcome::Fired) with a
//! successor that differs from the state. A step takes every rule that has its successor.

use crate::Instance;

/// Index into [`Description::predicates`](crate::Description::predicates).
pub type PredicateId = usize;

/// Index of a label of [`Expander::label_step`](crate::Expander::label_step).
pub type StepPredicateId = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FairnessKind {
    /// A constraint that stays enabled forever is taken infinitely often.
    Weak,
    /// A constraint that is enabled infinitely often is taken infinitely often.
    Strong,
}

/// Fairness of one action, which is enabled or taken where any of its `rules` is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fairness {
    pub instance: Instance,
    pub kind: FairnessKind,
    /// Indexes of rule instances, ascending.
    pub rules: Vec<usize>,
    /// Replaces `rules` in a model without IR: the state predicate *enabled*, and the step
    /// predicate *taken*.
    pub predicates: Option<(PredicateId, StepPredicateId)>,
}

/// The behaviours that violate one temporal property. The property holds if no fair behaviour
/// matches. A predicate of `None` is true in every state.
///
/// | Property | `is_initial` | `premise` | `suffix` | `loop_invariant` | `recurring` |
/// |---|---|---|---|---|---|
/// | `P ~> Q` | no | `P` | `!Q` | | |
/// | `<>Q` | yes | | `!Q` | | |
/// | `[]<>Q` | no | | | `!Q` | |
/// | `<>[]Q` | no | | | | `!Q` |
/// | `[]<>P => []<>Q` | no | | | `!Q` | `P` |
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CycleQuery {
    pub instance: Instance,
    /// A match is no violation, but shows that the fairness conditions admit a behaviour. Such
    /// queries come last, and constrain only the loop. A model needs none if its fairness
    /// constraints consist of rules: then every bottom component of its graph is a fair loop.
    pub is_fairness_witness: bool,
    /// Whether the premise state must be the first state of the behaviour.
    pub is_initial: bool,
    /// Holds in the premise state or an earlier one. If it is given, `is_initial` applies to that
    /// state instead.
    pub precondition: Option<PredicateId>,
    /// Holds in some state of the behaviour, the *premise state*.
    pub premise: Option<PredicateId>,
    /// Holds in the premise state and in every later state.
    pub suffix: Option<PredicateId>,
    /// Holds in all but finitely many states.
    pub loop_invariant: Option<PredicateId>,
    /// Each holds in infinitely many states.
    pub recurring: Vec<PredicateId>,
    /// Holds on finitely many steps.
    pub forbidden_step: Option<StepPredicateId>,
    /// Each holds on infinitely many steps.
    pub recurring_steps: Vec<StepPredicateId>,
}
