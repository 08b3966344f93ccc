//! `RandomElement` and the operators of `Randomization`, which draw from a set without enumerating it.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use rand::prelude::*;

use super::binders::find_power_set_base;
use super::evaluator::Environment;
use super::expressions::{evaluate, evaluate_set};
use super::sets::{enter_selection, is_symbolic};
use crate::{Builtin, Diagnostic, Expr, ExprKind, Result, Value, check_set_size};

/// A finite set whose elements can be drawn with equal probabilities.
#[derive(Clone)]
enum Population {
    Elements(Arc<[Value]>),
    Integers(i32, i32),
    Subsets(Arc<[Value]>),
    /// The sorted keys, and the values of each.
    Functions(Arc<[Value]>, Vec<Population>),
}

fn create_population(set: &Expr, environment: Environment) -> Result<Population> {
    let create = |operand| create_population(operand, environment);
    if let Some(base) = find_power_set_base(set, environment)? {
        return Ok(Population::Subsets(base));
    }
    Ok(match &set.kind {
        ExprKind::Builtin(Builtin::Range, bounds) => Population::Integers(
            evaluate(&bounds[0], environment)?.expect_int()?,
            evaluate(&bounds[1], environment)?.expect_int()?,
        ),
        ExprKind::Builtin(Builtin::FunctionSet, operands) => {
            let keys = evaluate_set(&operands[0], environment)?;
            Population::Functions(keys.clone(), vec![create(&operands[1])?; keys.len()])
        }
        ExprKind::Builtin(Builtin::Product, factors) => Population::Functions(
            (1..=factors.len() as i32).map(Value::Int).collect(),
            factors.iter().map(create).try_collect()?,
        ),
        ExprKind::RecordSet(fields) => {
            let fields = fields.iter().sorted_by_key(|(name, _)| name);
            Population::Functions(
                fields
                    .clone()
                    .map(|it| Value::String(it.0.clone()))
                    .collect(),
                fields.map(|it| create(&it.1)).try_collect()?,
            )
        }
        _ if is_symbolic(set, environment, &mut 0)
            && let Some(population) = enter_selection(set, environment, create_population) =>
        {
            population?
        }
        _ => Population::Elements(evaluate_set(set, environment)?),
    })
}

fn draw_subset(base: &[Value], probability: f64, random: &mut StdRng) -> Value {
    let elements = base.iter().filter(|_| random.random_bool(probability));
    Value::Set(elements.cloned().collect())
}

impl Population {
    fn count_elements(&self) -> f64 {
        match self {
            Self::Elements(elements) => elements.len() as f64,
            Self::Integers(low, high) => (f64::from(*high) - f64::from(*low) + 1.0).max(0.0),
            Self::Subsets(base) => (base.len() as f64).exp2().min(f64::MAX),
            Self::Functions(_, items) => (items.iter()).fold(1.0, |count, item| {
                (count * item.count_elements()).min(f64::MAX)
            }),
        }
    }

    /// The population must have an element.
    fn draw_element(&self, random: &mut StdRng) -> Value {
        match self {
            Self::Elements(elements) => elements[random.random_range(..elements.len())].clone(),
            Self::Integers(low, high) => Value::Int(random.random_range(*low..=*high)),
            Self::Subsets(base) => draw_subset(base, 0.5, random),
            Self::Functions(keys, items) => {
                let values = items.iter().map(|it| it.draw_element(random));
                Value::create_function(keys.clone(), values.collect())
            }
        }
    }
}

fn evaluate_count(count: &Expr, environment: Environment) -> Result<usize> {
    let value = evaluate(count, environment)?;
    let count = usize::try_from(value.expect_int()?)
        .map_err(|_| value.report_expected("a natural number"))?;
    check_set_size(count as f64).map(|()| count)
}

/// Evaluates `Builtin::DrawRandomly`, whose number of `operands` selects the operator.
pub fn draw_randomly(operands: &[Expr], environment: Environment) -> Result<Value> {
    let evaluator = environment.evaluator;
    let lock_registers = || evaluator.interpreter.lock_registers();
    evaluator.record_effect();
    match operands {
        [set] => match create_population(set, environment)? {
            population if population.count_elements() == 0.0 => Err(Diagnostic::invalid(
                None,
                "RandomElement of the empty set is undefined",
            )),
            population => Ok(population.draw_element(&mut lock_registers().random)),
        },
        [count, set] => {
            let count = evaluate_count(count, environment)?;
            let population = create_population(set, environment)?;
            // As in TLC, a smaller set is its own sample.
            let count = population.count_elements().min(count as f64) as usize;
            let (mut elements, mut registers) = (BTreeSet::new(), lock_registers());
            while elements.len() < count {
                crate::check_stop(&evaluator.interpreter.stop)?;
                elements.insert(population.draw_element(&mut registers.random));
            }
            Ok(Value::Set(elements.into_iter().collect()))
        }
        [count, mean_size, set] => {
            let count = evaluate_count(count, environment)?;
            let mean_size = evaluate_count(mean_size, environment)?;
            let base = evaluate_set(set, environment)?;
            if mean_size > base.len() || count as f64 > (base.len() as f64).exp2() {
                let message = format!(
                    "RandomSetOfSubsets cannot draw {count} subsets of mean size {mean_size} from a set of {} elements",
                    base.len()
                );
                return Err(Diagnostic::invalid(None, message));
            }
            let probability = mean_size as f64 / base.len().max(1) as f64;
            let mut registers = lock_registers();
            let subsets =
                (0..count).map(|_| draw_subset(&base, probability, &mut registers.random));
            Ok(Value::create_set(subsets))
        }
        _ => unreachable!("a random operator has one to three operands"),
    }
}
