//! Evaluates an [`AccessPath`].

use super::Evaluator;
use super::application::read_item;
use crate::code::access_path::{AccessPath, MAX_OPERAND_COUNT, Operand};
use crate::fault::Fallible;
use crate::value::Value;

impl AccessPath {
    /// Returns `None`, and reads nothing, if an operand is unassigned or passed by name.
    #[inline(always)]
    pub(super) fn evaluate(&self, evaluator: &mut Evaluator) -> Option<Fallible<Value>> {
        let mut values = [Value::NONE; MAX_OPERAND_COUNT];
        for (value, &operand) in values.iter_mut().zip(&self.operands[..self.length]) {
            *value = match operand {
                Operand::Constant(value) => value,
                Operand::Local(register) => Some(evaluator.registers[register as usize].0)
                    .filter(|value| value.to_thunk().is_none())?,
                Operand::Variable(variable) => Some(evaluator.variables[variable as usize])
                    .filter(|&value| value != Value::NONE)?,
            };
        }
        evaluator.step_count += self.length as u64 - 2;
        Some(
            values[1..self.length]
                .iter()
                .try_fold(values[0], |function, &key| {
                    let key = evaluator.reader.force_value(key)?;
                    read_item(evaluator, function, key)
                }),
        )
    }
}
