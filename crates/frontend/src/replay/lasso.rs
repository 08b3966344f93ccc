//! Evaluates fairness and temporal formulas on a behaviour that ends in a loop.

use crate::{ConditionId, EvaluationError, Fairness, Formula, Interpreter};

/// The behaviour that runs through `states`, and then from `loop_start` to the end forever.
pub(crate) struct Lasso<'a, I: Interpreter> {
    pub interpreter: &'a I,
    pub states: &'a [I::State],
    pub loop_start: usize,
}

impl Formula {
    /// Returns the most temporal operators that enclose a condition.
    pub(crate) fn measure_temporal_depth(&self) -> usize {
        match self {
            Self::Condition(_) | Self::Step(_) => 0,
            Self::Not(operand) => operand.measure_temporal_depth(),
            Self::Always(operand) | Self::Eventually(operand) => {
                1 + operand.measure_temporal_depth()
            }
            Self::And(operands) | Self::Or(operands) => operands
                .iter()
                .map(Self::measure_temporal_depth)
                .max()
                .unwrap_or(0),
        }
    }

    /// Lists the conditions from left to right, each with whether it is a step condition.
    pub(crate) fn list_conditions(&self) -> Vec<(ConditionId, bool)> {
        match self {
            Self::Condition(condition) => vec![(*condition, false)],
            Self::Step(condition) => vec![(*condition, true)],
            Self::Not(operand) | Self::Always(operand) | Self::Eventually(operand) => {
                operand.list_conditions()
            }
            Self::And(operands) | Self::Or(operands) => {
                operands.iter().flat_map(Self::list_conditions).collect()
            }
        }
    }
}

impl<'a, I: Interpreter> Lasso<'a, I> {
    /// `states[loop_start]` equals the last of `states`.
    pub fn new(interpreter: &'a I, states: &'a [I::State], loop_start: usize) -> Self {
        Self {
            interpreter,
            states: &states[..(states.len() - 1).max(loop_start + 1)],
            loop_start,
        }
    }

    pub fn get_loop(&self) -> &'a [I::State] {
        &self.states[self.loop_start..]
    }

    pub fn get_successor(&self, index: usize) -> &'a I::State {
        (self.states.get(index + 1)).unwrap_or(&self.states[self.loop_start])
    }

    /// Returns the first fairness condition that excludes the behaviour.
    pub fn find_unmet_fairness(&self) -> Result<Option<&'a Fairness>, EvaluationError> {
        for fairness in self.interpreter.get_fairness() {
            let enabled = self.evaluate_from(self.loop_start, fairness.enabled, false)?;
            let is_due = match fairness.is_strong {
                true => enabled.contains(&true),
                false => !enabled.contains(&false),
            };
            if is_due
                && !(self.evaluate_from(self.loop_start, fairness.taken, true)?).contains(&true)
            {
                return Ok(Some(fairness));
            }
        }
        Ok(None)
    }

    /// Returns, for each state, whether `formula` holds on the behaviour from that state on.
    pub fn evaluate_formula(&self, formula: &Formula) -> Result<Vec<bool>, EvaluationError> {
        // The value that decides a disjunction is true, and that of a conjunction false.
        let deciding = matches!(formula, Formula::Or(_) | Formula::Eventually(_));
        let combine = |left: bool, right: bool| if left == deciding { left } else { right };
        match formula {
            Formula::Condition(condition) => self.evaluate_from(0, *condition, false),
            Formula::Step(condition) => self.evaluate_from(0, *condition, true),
            Formula::Not(operand) => Ok(self
                .evaluate_formula(operand)?
                .iter()
                .map(|holds| !holds)
                .collect()),
            Formula::And(operands) | Formula::Or(operands) => {
                let mut result = vec![!deciding; self.states.len()];
                for operand in operands {
                    for (total, holds) in result.iter_mut().zip(self.evaluate_formula(operand)?) {
                        *total = combine(*total, holds);
                    }
                }
                Ok(result)
            }
            Formula::Always(operand) | Formula::Eventually(operand) => {
                let mut result = self.evaluate_formula(operand)?;
                let mut later = result[self.loop_start..]
                    .iter()
                    .copied()
                    .fold(!deciding, combine);
                for holds in result.iter_mut().rev() {
                    later = combine(later, *holds);
                    *holds = later;
                }
                Ok(result)
            }
        }
    }

    /// Returns, for each state, whether the states from it to the last one alone give `formula`
    /// the value `expected`, whatever follows them.
    pub fn evaluate_prefix(
        &self,
        formula: &Formula,
        expected: bool,
    ) -> Result<Vec<bool>, EvaluationError> {
        let needs_all = matches!(formula, Formula::And(_) | Formula::Always(_)) == expected;
        let mut result = vec![needs_all; self.states.len()];
        match formula {
            Formula::Condition(_) | Formula::Step(_) => {
                result = self.evaluate_formula(formula)?;
                result
                    .iter_mut()
                    .for_each(|holds| *holds = *holds == expected);
            }
            Formula::Not(operand) => return self.evaluate_prefix(operand, !expected),
            Formula::And(operands) | Formula::Or(operands) => {
                for operand in operands {
                    for (total, is_decided) in result
                        .iter_mut()
                        .zip(self.evaluate_prefix(operand, expected)?)
                    {
                        *total = if is_decided == needs_all {
                            *total
                        } else {
                            is_decided
                        };
                    }
                }
            }
            Formula::Always(_) | Formula::Eventually(_) if needs_all => result.fill(false),
            Formula::Always(operand) | Formula::Eventually(operand) => {
                let last = self
                    .evaluate_prefix(operand, expected)?
                    .iter()
                    .rposition(|&it| it);
                result[..last.map_or(0, |index| index + 1)].fill(true);
            }
        }
        Ok(result)
    }

    /// Returns the first conjunct of the false `formula` that is false, looking into the last
    /// operand of a disjunction if that is a conjunction.
    pub fn find_false_part<'f>(&self, formula: &'f Formula) -> &'f Formula {
        let is_false = |it: &&Formula| self.evaluate_formula(it).is_ok_and(|holds| !holds[0]);
        let part = match formula {
            Formula::And(operands) => operands.iter().find(is_false),
            Formula::Or(operands) => operands.last().filter(|it| matches!(it, Formula::And(_))),
            _ => None,
        };
        part.map_or(formula, |part| self.find_false_part(part))
    }

    fn evaluate_from(
        &self,
        first: usize,
        condition: ConditionId,
        is_step: bool,
    ) -> Result<Vec<bool>, EvaluationError> {
        let evaluate = |index| match (&self.states[index], self.get_successor(index)) {
            (state, next) if is_step && state == next => Ok(false),
            (state, next) => (self.interpreter).evaluate_condition(condition, state, next),
        };
        (first..self.states.len()).map(evaluate).collect()
    }
}
