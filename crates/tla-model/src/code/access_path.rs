//! A chain of applications such as `log[server][index].term`, in a form that needs no visit of its nodes.

use fleetcheck_tla::Builtin;

use super::NodeKind;
use crate::value::Value;

pub const MAX_OPERAND_COUNT: usize = 5;

#[derive(Clone, Copy)]
pub enum Operand {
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
    pub operands: [Operand; MAX_OPERAND_COUNT],
    pub length: usize,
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
}
