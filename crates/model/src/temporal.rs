//! Fairness constraints, and temporal properties as searches for a fair cycle.
//!
//! A *behaviour* is an infinite sequence of states that begins in a start state, and in which each
//! step fires a rule or *stutters*, that is, repeats the state. A rule is *enabled* in a state, and
//! *taken* in a step, only if its outcome is [`Outcome::Fired`](crate::Outcome::Fired) with a
//! successor that differs from the state. A step takes every rule that has its successor.

use std::ops::Not;

use serde::{Deserialize, Serialize};

use crate::Instance;

/// Index into [`Description::predicates`](crate::Description::predicates).
pub type PredicateId = usize;

/// Index of a label of [`Expander::label_step`](crate::Expander::label_step).
pub type StepPredicateId = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FairnessKind {
    /// A constraint that stays enabled forever is taken infinitely often.
    Weak,
    /// A constraint that is enabled infinitely often is taken infinitely often.
    Strong,
}

/// Fairness of one action, which is enabled or taken where any of its `rules` is.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Fairness {
    pub instance: Instance,
    pub kind: FairnessKind,
    /// Indexes of rule instances, ascending.
    pub rules: Vec<usize>,
    /// Replaces `rules` in the test for being enabled.
    pub enabled: Option<PredicateId>,
    /// Replaces `rules` in the test for being taken.
    pub taken: Option<StepPredicateId>,
}

/// A Boolean formula on one state. The default is true.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StateCondition {
    Predicate(PredicateId),
    /// The fairness constraint with this index is enabled.
    Enabled(usize),
    Not(Box<Self>),
    All(Vec<Self>),
    Any(Vec<Self>),
}

impl StateCondition {
    pub const TRUE: Self = Self::All(Vec::new());

    /// Returns the conjunction, without repeated operands.
    pub fn conjoin(&self, other: &Self) -> Self {
        let mut conjuncts = Vec::new();
        for operand in [self, other] {
            let parts = match operand {
                Self::All(parts) => parts,
                _ => std::slice::from_ref(operand),
            };
            for part in parts {
                if !conjuncts.contains(part) {
                    conjuncts.push(part.clone());
                }
            }
        }
        conjuncts.sort_unstable();
        <[Self; 1]>::try_from(conjuncts).map_or_else(Self::All, |[conjunct]| conjunct)
    }

    /// `test_atom` gives the value of a `Predicate` or an `Enabled`.
    pub fn evaluate<E>(
        &self,
        test_atom: &mut impl FnMut(&Self) -> Result<bool, E>,
    ) -> Result<bool, E> {
        match self {
            Self::Predicate(_) | Self::Enabled(_) => test_atom(self),
            Self::Not(operand) => Ok(!operand.evaluate(test_atom)?),
            Self::All(operands) | Self::Any(operands) => {
                let deciding_value = matches!(self, Self::Any(_));
                for operand in operands {
                    if operand.evaluate(test_atom)? == deciding_value {
                        return Ok(deciding_value);
                    }
                }
                Ok(!deciding_value)
            }
        }
    }
}

impl Default for StateCondition {
    fn default() -> Self {
        Self::TRUE
    }
}

impl Not for StateCondition {
    type Output = Self;

    fn not(self) -> Self {
        match self {
            Self::Not(operand) => *operand,
            _ => Self::Not(self.into()),
        }
    }
}

/// A class of steps that change the state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum StepClass {
    /// The steps that take the fairness constraint with this index.
    Fairness(usize),
    Predicate(StepPredicateId),
}

/// What a loop must do. Under weak fairness it has a state that is not `due`, or a step of `action`.
/// Under strong fairness it has no state that is `due`, or a step of `action`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Obligation {
    pub kind: FairnessKind,
    pub due: StateCondition,
    pub action: Option<StepClass>,
}

/// What holds on each step of a part of a behaviour. The default allows every step.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct StepInvariant {
    /// Holds in the state that the step leaves.
    pub source: StateCondition,
    /// None of these holds on the step.
    pub forbidden: Vec<StepPredicateId>,
}

impl StepInvariant {
    pub fn conjoin(&self, other: &Self) -> Self {
        let mut forbidden = [&self.forbidden[..], &other.forbidden].concat();
        forbidden.sort_unstable();
        forbidden.dedup();
        let source = self.source.conjoin(&other.source);
        Self { source, forbidden }
    }
}

/// A pattern for consecutive states of a behaviour. Each begins in the last state of the previous one.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Stage {
    /// One state that satisfies the condition.
    Test(StateCondition),
    /// Any number of steps.
    Repeat(StepInvariant),
    /// One step. It may stutter if nothing is `required`.
    Step {
        required: Vec<StepPredicateId>,
        forbidden: Vec<StepPredicateId>,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum QueryKind {
    /// A fair behaviour that matches is a violation.
    #[default]
    Lasso,
    /// A path that matches the stages is a violation, whatever follows it.
    FinitePrefix,
    /// A match is no violation, but shows that the fairness conditions admit a behaviour. Such
    /// queries come last. A model needs none if its fairness
    /// constraints consist of rules: then every bottom component of its graph is a fair loop.
    FairnessWitness,
}

/// Behaviours that violate one temporal property. The property holds if no fair behaviour matches
/// any of its queries.
///
/// | Property | `stages` | `suffix` | `loop_invariant` | `obligations` |
/// |---|---|---|---|---|
/// | `P ~> Q` | Repeat, Test `P` | `!Q` | | |
/// | `<>Q` | | `!Q` | | |
/// | `[]<>Q` | | | `!Q` | |
/// | `<>[]Q` | | | | Weak, due where `Q` |
/// | `[](P => []Q)` | Repeat, Test `P`, Repeat, Test `!Q` | | | |
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct CycleQuery {
    pub instance: Instance,
    pub kind: QueryKind,
    /// The first begins in a start state.
    pub stages: Vec<Stage>,
    /// Holds on every step after the stages.
    pub suffix: StepInvariant,
    /// Holds on all but finitely many steps.
    pub loop_invariant: StepInvariant,
    /// Those of the model's fairness constraints apply too.
    pub obligations: Vec<Obligation>,
}

impl CycleQuery {
    /// Matches if `pending` holds forever from a state that satisfies `premise`.
    pub fn create_leads_to(instance: Instance, premise: PredicateId, pending: PredicateId) -> Self {
        Self {
            instance,
            stages: vec![
                Stage::Repeat(StepInvariant::default()),
                Stage::Test(StateCondition::Predicate(premise)),
            ],
            suffix: StepInvariant {
                source: StateCondition::Predicate(pending),
                forbidden: Vec::new(),
            },
            ..Self::default()
        }
    }
}
