//! Compares random formulas with their patterns on random lassos.

use std::convert::Infallible;

use fastrand::Rng;
use fleetcheck_model::QueryKind;

use super::*;

/// Per position, the bit sets of the state predicates and of the predicates of the step from it.
struct Lasso {
    positions: Vec<(u8, u8)>,
    loop_start: usize,
}

impl Lasso {
    fn get_next(&self, index: usize) -> usize {
        if index + 1 < self.positions.len() {
            index + 1
        } else {
            self.loop_start
        }
    }

    fn test_state(&self, condition: &StateCondition, index: usize) -> bool {
        let mut test_atom = |atom: &StateCondition| {
            let holds = matches!(atom, StateCondition::Predicate(bit) if self.positions[index].0 >> bit & 1 == 1);
            Ok::<_, Infallible>(holds)
        };
        condition.evaluate(&mut test_atom) == Ok(true)
    }

    fn test_step(&self, step: usize, index: usize) -> bool {
        self.positions[index].1 >> step & 1 == 1
    }

    fn test_invariant(&self, invariant: &StepInvariant, index: usize) -> bool {
        self.test_state(&invariant.source, index)
            && !invariant
                .forbidden
                .iter()
                .any(|&step| self.test_step(step, index))
    }

    fn list_future(&self, index: usize) -> std::ops::Range<usize> {
        index.min(self.loop_start)..self.positions.len()
    }

    fn test_formula(&self, formula: &Formula, index: usize) -> bool {
        let mut future = self.list_future(index);
        match formula {
            Formula::State(condition) => self.test_state(condition, index),
            Formula::NoStep(step) => !future.any(|index| self.test_step(*step, index)),
            Formula::SomeStep(step) => future.any(|index| self.test_step(*step, index)),
            Formula::And(operands) => operands.iter().all(|it| self.test_formula(it, index)),
            Formula::Or(operands) => operands.iter().any(|it| self.test_formula(it, index)),
            Formula::Always(operand) => future.all(|index| self.test_formula(operand, index)),
            Formula::Eventually(operand) => future.any(|index| self.test_formula(operand, index)),
        }
    }

    fn test_pattern(&self, pattern: &CycleQuery) -> bool {
        let mut indexes = vec![0];
        for stage in &pattern.stages {
            match stage {
                Stage::Test(condition) => {
                    indexes.retain(|&index| self.test_state(condition, index))
                }
                Stage::Repeat(invariant) => {
                    for _ in &self.positions {
                        let sources = indexes
                            .iter()
                            .filter(|&&index| self.test_invariant(invariant, index));
                        let successors = sources.map(|&index| self.get_next(index));
                        indexes = successors.chain(indexes.iter().copied()).unique().collect();
                    }
                }
                Stage::Step {
                    required,
                    forbidden,
                } => {
                    indexes.retain(|&index| {
                        required.iter().all(|&step| self.test_step(step, index))
                            && !forbidden.iter().any(|&step| self.test_step(step, index))
                    });
                    indexes = indexes.iter().map(|&index| self.get_next(index)).collect();
                }
            }
        }
        let holds_from = |invariant, index| {
            self.list_future(index)
                .all(|it| self.test_invariant(invariant, it))
        };
        let is_met = |obligation: &Obligation| {
            let cycle = || self.list_future(self.loop_start);
            let is_idle = |index| !self.test_state(&obligation.due, index);
            matches!(obligation.action, Some(StepClass::Predicate(step)) if cycle().any(|it| self.test_step(step, it)))
                || match obligation.kind {
                    FairnessKind::Weak => cycle().any(is_idle),
                    FairnessKind::Strong => cycle().all(is_idle),
                }
        };
        indexes
            .into_iter()
            .any(|index| holds_from(&pattern.suffix, index))
            && holds_from(&pattern.loop_invariant, self.loop_start)
            && pattern.obligations.iter().all(is_met)
    }
}

fn draw_formula(random: &mut Rng, depth: usize) -> Formula {
    let draw_operand = |random: &mut Rng| draw_formula(random, depth - 1);
    match random.usize(..if depth == 0 { 6 } else { 24 }) {
        0..2 => Formula::State(StateCondition::Predicate(random.usize(..3))),
        2..4 => Formula::State(!StateCondition::Predicate(random.usize(..3))),
        4 => Formula::NoStep(random.usize(..2)),
        5 => Formula::SomeStep(random.usize(..2)),
        kind @ 6..14 => {
            Formula::create_junction(kind < 9, vec![draw_operand(random), draw_operand(random)])
        }
        14..20 => Formula::Always(draw_operand(random).into()),
        _ => Formula::Eventually(draw_operand(random).into()),
    }
}

#[test]
fn a_lasso_satisfies_a_formula_if_and_only_if_it_matches_one_of_its_patterns() {
    let mut outcome_counts = [0; 2];
    for seed in 0..3000 {
        let random = &mut Rng::with_seed(seed);
        let formula = draw_formula(random, 4);
        // A rare formula exceeds the limit.
        let Some(patterns) = list_patterns(&formula) else {
            continue;
        };
        for pattern in patterns
            .iter()
            .filter(|it| it.kind == QueryKind::FinitePrefix)
        {
            assert_eq!(*pattern, create_prefix(pattern.stages.clone()));
        }
        for _ in 0..30 {
            let length = random.usize(1..7);
            let lasso = Lasso {
                positions: (0..length)
                    .map(|_| (random.u8(..), random.u8(..) & random.u8(..)))
                    .collect(),
                loop_start: random.usize(..length),
            };
            let expected = lasso.test_formula(&formula, 0);
            let actual = patterns.iter().any(|pattern| lasso.test_pattern(pattern));
            assert_eq!(actual, expected, "seed {seed}: {formula:?}");
            outcome_counts[usize::from(expected)] += 1;
        }
    }
    assert!(outcome_counts[0] + outcome_counts[1] >= 2990 * 30);
    assert!(
        outcome_counts.iter().all(|&count| count > 20_000),
        "{outcome_counts:?}"
    );
}

#[test]
fn a_conjunction_of_weak_and_strong_fairness_formulas_is_one_pattern() {
    let create_fairness = |index: usize| {
        let disabled = Box::new(Formula::State(!StateCondition::Predicate(index)));
        let idle = match index % 2 {
            0 => Formula::Always(Formula::Eventually(disabled).into()),
            _ => Formula::Eventually(Formula::Always(disabled).into()),
        };
        Formula::Or(vec![idle, Formula::Always(Formula::SomeStep(index).into())])
    };
    let patterns = list_patterns(&Formula::And((0..40).map(create_fairness).collect())).unwrap();
    assert_eq!((patterns.len(), patterns[0].obligations.len()), (1, 40));
}
