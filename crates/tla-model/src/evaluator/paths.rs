//! Evaluates a chain of applications such as `log[server][index].term` without visiting its nodes.

use fleetcheck_tla::Builtin;

use super::Evaluator;
use super::application::read_item;
use crate::code::NodeKind;
use crate::fault::Fallible;
use crate::value::Value;

const MAX_OPERAND_COUNT: usize = 5;

#[derive(Clone, Copy)]
enum Operand {
    Constant(Value),
    Local(u32),
    Variable(u32),
}

impl Operand {
    fn from_kind(kind: &NodeKind) -> Option<Self> {
        match *kind {
            NodeKind::Constant(value) => Some(Self::Constant(value)),
            NodeKind::Local(register) => Some(Self::Local(register as u32)),
            NodeKind::Variable(variable) => Some(Self::Variable(variable as u32)),
            _ => None,
        }
    }
}

/// A function, and the keys that are applied to it in turn.
#[derive(Clone, Copy)]
pub struct AccessPath {
    operands: [Operand; MAX_OPERAND_COUNT],
    length: usize,
}

impl AccessPath {
    pub fn from_kind(kind: &NodeKind) -> Option<Self> {
        let NodeKind::Builtin(Builtin::Apply, nodes) = kind else {
            return None;
        };
        let mut path = match nodes[0].access_path {
            Some(path) => path,
            None => Self {
                operands: [Operand::from_kind(&nodes[0].kind)?; MAX_OPERAND_COUNT],
                length: 1,
            },
        };
        *path.operands.get_mut(path.length)? = Operand::from_kind(&nodes[1].kind)?;
        path.length += 1;
        Some(path)
    }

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
