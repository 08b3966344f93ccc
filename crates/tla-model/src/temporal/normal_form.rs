//! Rewrites any formula of `[]` and `<>` as a disjunction of patterns.
//!
//! Along a behaviour, `[]F` can only become true and `<>F` only false. So a match passes a fixed
//! sequence of stages, and no product with an automaton is needed.

use fleetcheck_model::{
    CycleQuery, FairnessKind, Obligation, Stage, StateCondition, StepClass, StepInvariant,
    StepPredicateId,
};
use itertools::Itertools;

use super::pattern::{
    MAX_PATTERN_COUNT, conjoin_patterns, create_obligation, create_prefix, disjoin_patterns,
    is_prefix_independent, make_eventual, prepend_stage,
};
use crate::fault::grow_stack;

/// A formula in negation normal form. No step predicate holds on a step that stutters.
#[derive(Clone, Debug)]
pub enum Formula {
    State(StateCondition),
    NoStep(StepPredicateId),
    SomeStep(StepPredicateId),
    And(Vec<Formula>),
    Or(Vec<Formula>),
    Always(Box<Formula>),
    Eventually(Box<Formula>),
}

type Patterns = Option<Vec<CycleQuery>>;

impl Formula {
    /// Merges the operands that are state conditions.
    pub fn create_junction(is_conjunction: bool, operands: Vec<Self>) -> Self {
        let (conditions, mut others): (Vec<_>, Vec<_>) =
            operands.into_iter().partition_map(|operand| match operand {
                Self::State(condition) => itertools::Either::Left(condition),
                other => itertools::Either::Right(other),
            });
        if !conditions.is_empty() || others.is_empty() {
            let join = if is_conjunction {
                StateCondition::All
            } else {
                StateCondition::Any
            };
            others.push(Self::State(
                <[_; 1]>::try_from(conditions).map_or_else(join, |[it]| it),
            ));
        }
        let join = if is_conjunction { Self::And } else { Self::Or };
        <[_; 1]>::try_from(others).map_or_else(join, |[it]| it)
    }

    /// Returns the conjunctive or the disjunctive normal form, whose literals are no junctions.
    fn list_clauses(&self, is_conjunctive: bool) -> Option<Vec<Vec<&Self>>> {
        let (Self::And(operands) | Self::Or(operands)) = self else {
            return Some(vec![vec![self]]);
        };
        let is_outer = matches!(self, Self::And(_)) == is_conjunctive;
        let mut clauses = if is_outer {
            Vec::new()
        } else {
            vec![Vec::new()]
        };
        for operand in operands {
            let others = grow_stack(|| operand.list_clauses(is_conjunctive))?;
            if is_outer {
                clauses.extend(others);
                continue;
            }
            (clauses.len() * others.len() <= MAX_PATTERN_COUNT).then_some(())?;
            let pairs = itertools::iproduct!(&clauses, &others);
            clauses = pairs
                .map(|(left, right)| [&left[..], right].concat())
                .collect();
        }
        Some(clauses)
    }
}

fn conjoin_all(mut operands: impl Iterator<Item = Patterns>) -> Patterns {
    operands.try_fold(vec![create_prefix(Vec::new())], |left, right| {
        conjoin_patterns(&left, &right?)
    })
}

fn disjoin_all(operands: impl IntoIterator<Item = Patterns>) -> Patterns {
    (operands.into_iter()).try_fold(Vec::new(), |left, right| disjoin_patterns(left, right?))
}

fn prepend_to_all(stage: &Stage, mut patterns: Vec<CycleQuery>) -> Vec<CycleQuery> {
    (patterns.iter_mut()).for_each(|pattern| prepend_stage(stage.clone(), &mut pattern.stages));
    patterns
}

fn make_all_eventual(patterns: Vec<CycleQuery>) -> Patterns {
    disjoin_patterns(
        Vec::new(),
        patterns.into_iter().map(make_eventual).collect(),
    )
}

fn create_step(required: Option<StepPredicateId>) -> Stage {
    Stage::Step {
        required: Vec::from_iter(required),
        forbidden: Vec::new(),
    }
}

fn create_suffix(source: StateCondition, forbidden: Vec<StepPredicateId>) -> CycleQuery {
    CycleQuery {
        suffix: StepInvariant { source, forbidden },
        ..CycleQuery::default()
    }
}

/// Returns `None` if there would be too many.
pub fn list_patterns(formula: &Formula) -> Patterns {
    grow_stack(|| match formula {
        Formula::State(condition) => {
            Some(vec![create_prefix(vec![Stage::Test(condition.clone())])])
        }
        Formula::NoStep(step) => Some(vec![create_suffix(StateCondition::TRUE, vec![*step])]),
        Formula::SomeStep(step) => {
            make_all_eventual(vec![create_prefix(vec![create_step(Some(*step))])])
        }
        Formula::And(operands) => conjoin_all(operands.iter().map(list_patterns)),
        Formula::Or(operands) => disjoin_all(operands.iter().map(list_patterns)),
        Formula::Eventually(operand) if let Formula::Always(inner) = &**operand => {
            list_persistence_patterns(inner)
        }
        Formula::Eventually(operand) => make_all_eventual(list_patterns(operand)?),
        Formula::Always(operand) => {
            let clauses = operand.list_clauses(true)?;
            conjoin_all(
                clauses
                    .iter()
                    .map(|clause| list_invariance_patterns(clause)),
            )
        }
    })
}

/// Returns the patterns of `[](a \/ []G \/ <>F)`, with any number of each kind of literal in `clause`.
/// Either `F` recurs, or, after its last occurrence if any, `a` holds forever or until `[]G` does.
fn list_invariance_patterns(literals: &[&Formula]) -> Patterns {
    let (mut clause, mut alternatives) = (Vec::new(), Vec::new());
    for &literal in literals {
        let patterns = list_patterns(literal)?;
        match patterns.iter().all(is_prefix_independent) {
            true => alternatives.push(Some(patterns)),
            false => clause.push((literal, patterns)),
        }
    }
    let lasting = clause
        .iter()
        .filter(|it| matches!(it.0, Formula::NoStep(_) | Formula::Always(_)));
    let mut endings = disjoin_all(lasting.map(|it| Some(it.1.clone())))?;
    if let Some(condition) = disjoin_conditions(literals) {
        let forever = create_suffix(condition, Vec::new());
        endings = prepend_to_all(&Stage::Repeat(forever.suffix.clone()), endings);
        endings.push(forever);
    }
    alternatives.push(Some(endings.clone()));
    for (literal, _) in clause {
        let last_occurrences = match literal {
            Formula::SomeStep(step) => prepend_to_all(&create_step(Some(*step)), endings.clone()),
            Formula::Eventually(_) if endings.is_empty() => Vec::new(),
            Formula::Eventually(operand) => conjoin_patterns(
                &list_patterns(operand)?,
                &prepend_to_all(&create_step(None), endings.clone()),
            )?,
            _ => continue,
        };
        alternatives.extend([
            list_recurrence_patterns(literal),
            make_all_eventual(last_occurrences),
        ]);
    }
    disjoin_all(alternatives)
}

/// Returns the disjunction of those `literals` that are state conditions, if any is.
fn disjoin_conditions(literals: &[&Formula]) -> Option<StateCondition> {
    let conditions = literals.iter().filter_map(|literal| match literal {
        Formula::State(condition) => Some(condition.clone()),
        _ => None,
    });
    conditions.reduce(|left, right| StateCondition::Any(vec![left, right]))
}

/// Returns the patterns of `<>[]formula`. In the end, each temporal literal is constant.
fn list_persistence_patterns(formula: &Formula) -> Patterns {
    conjoin_all(formula.list_clauses(true)?.into_iter().map(|literals| {
        let lasting =
            disjoin_conditions(&literals).map(|it| make_eventual(create_suffix(it, Vec::new())));
        let temporal = literals
            .into_iter()
            .filter(|it| !matches!(it, Formula::State(_)));
        disjoin_all(
            [Some(Vec::from_iter(lasting))]
                .into_iter()
                .chain(temporal.map(list_recurrence_patterns)),
        )
    }))
}

/// Returns the patterns of `[]<>formula`.
fn list_recurrence_patterns(formula: &Formula) -> Patterns {
    let create = |due, action| {
        let kind = FairnessKind::Weak;
        Some(vec![create_obligation(Obligation { kind, due, action })])
    };
    grow_stack(|| match formula {
        Formula::State(condition) => create(!condition.clone(), None),
        Formula::SomeStep(step) => create(StateCondition::TRUE, Some(StepClass::Predicate(*step))),
        Formula::Eventually(operand) => list_recurrence_patterns(operand),
        Formula::NoStep(_) => make_all_eventual(list_patterns(formula)?),
        Formula::Always(operand) => list_persistence_patterns(operand),
        // Only the state conditions of a conjunction have to recur together.
        Formula::And(_) | Formula::Or(_) => {
            disjoin_all(formula.list_clauses(false)?.into_iter().map(|literals| {
                match Formula::create_junction(true, literals.into_iter().cloned().collect()) {
                    Formula::And(conjuncts) => {
                        conjoin_all(conjuncts.iter().map(list_recurrence_patterns))
                    }
                    literal => list_recurrence_patterns(&literal),
                }
            }))
        }
    })
}

#[cfg(test)]
mod tests;
