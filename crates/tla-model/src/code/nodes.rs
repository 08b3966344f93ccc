//! Creates nodes and derives their facts.

use std::sync::Arc;

use fleetcheck_tla::{Binder, Builtin};

use crate::code::access_path::AccessPath;
use crate::code::{Code, Facts, Node, NodeKind, Register, Routines};
use crate::evaluator::select_handler;
use crate::planted::PlantedFault;
use crate::value::Value;

pub fn list_operands(kind: &NodeKind) -> Vec<&Code> {
    match kind {
        NodeKind::Constant(_)
        | NodeKind::Local(_)
        | NodeKind::Variable(_)
        | NodeKind::Primed(_)
        | NodeKind::Unchanged(..)
        | NodeKind::Changed(_) => Vec::new(),
        NodeKind::Cached(_, body)
        | NodeKind::Deferred(_, body)
        | NodeKind::Scope(_, body)
        | NodeKind::Attempt(body)
        | NodeKind::Action(_, body) => vec![body],
        NodeKind::Builtin(_, operands)
        | NodeKind::Bag(_, operands)
        | NodeKind::Record(_, operands)
        | NodeKind::Product(_, operands)
        | NodeKind::Call(_, operands) => operands.iter().collect(),
        NodeKind::HigherOrder(_, _, body, operands) => operands.iter().chain([body]).collect(),
        NodeKind::Case(arms, other) => (arms
            .iter()
            .flat_map(|(condition, value)| [condition, value]))
        .chain(other)
        .collect(),
        NodeKind::Binder(_, bounds, body) => {
            bounds.iter().map(|bound| &bound.1).chain([body]).collect()
        }
        NodeKind::Except(function, updates) => {
            let updates = updates
                .iter()
                .flat_map(|update| update.path.iter().chain([&update.value]));
            updates.chain([function]).collect()
        }
    }
}

/// Descends through the nodes that only cache the value of their operand.
pub fn remove_caches(mut node: &Code) -> &Code {
    while let NodeKind::Cached(_, body) | NodeKind::Deferred(_, body) = &node.kind {
        node = body;
    }
    node
}

/// Whether `code` is a set or a function whose uses do not evaluate it as a whole.
pub fn may_be_infinite(code: &Code) -> bool {
    code.is_symbolic || code.is_pointwise && is_constructor(code)
}

/// Whether `code` is a function constructor, or may select one without a call.
fn is_constructor(code: &Code) -> bool {
    match &remove_caches(code).kind {
        NodeKind::Binder(Binder::Function, ..) => true,
        kind @ (NodeKind::Builtin(Builtin::If, _) | NodeKind::Scope(..) | NodeKind::Case(..)) => {
            list_operands(kind).into_iter().any(is_constructor)
        }
        _ => false,
    }
}

fn is_symbolic(kind: &NodeKind) -> bool {
    use Builtin::*;
    let has_symbolic_operand = || {
        list_operands(kind)
            .iter()
            .any(|operand| operand.is_symbolic)
    };
    match kind {
        NodeKind::Builtin(
            Nat | Int | StringSet | AnySet | SeqSet | PowerSet | FunctionSet | Range,
            _,
        )
        | NodeKind::Product(..) => true,
        NodeKind::Builtin(Union | Intersection | If, _)
        | NodeKind::Cached(..)
        | NodeKind::Deferred(..)
        | NodeKind::Scope(..)
        | NodeKind::Case(..) => has_symbolic_operand(),
        NodeKind::Builtin(Difference, operands) => operands[0].is_symbolic,
        NodeKind::Builtin(BigUnion, operands) => match &remove_caches(&operands[0]).kind {
            NodeKind::Builtin(SetLiteral, members) => {
                members.iter().any(|member| member.is_symbolic)
            }
            NodeKind::Binder(Binder::Map, _, body) => body.is_symbolic,
            _ => false,
        },
        NodeKind::Binder(Binder::Filter, bounds, _) => bounds[0].1.is_symbolic,
        _ => false,
    }
}

fn is_pointwise(kind: &NodeKind) -> bool {
    use Builtin::{Apply, If, Range};
    match kind {
        NodeKind::Call(..) => true,
        NodeKind::Builtin(Apply, operands) => operands[0].is_pointwise,
        // The result of a call is kept, so that each further application is one lookup.
        NodeKind::Cached(_, body) | NodeKind::Deferred(_, body) => {
            body.is_pointwise && is_constructor(body)
        }
        NodeKind::Builtin(If, _) | NodeKind::Scope(..) | NodeKind::Case(..) => list_operands(kind)
            .iter()
            .any(|operand| operand.is_pointwise),
        NodeKind::Binder(Binder::Function, bounds, body) => {
            let is_large = |set: &Code| {
                set.is_symbolic && !matches!(remove_caches(set).kind, NodeKind::Builtin(Range, _))
            };
            matches!(body.kind, NodeKind::Call(..)) || bounds.iter().any(|bound| is_large(&bound.1))
        }
        _ => false,
    }
}

fn derive_facts(kind: &NodeKind) -> Facts {
    let mut facts = (list_operands(kind).iter())
        .fold(Facts::CONSTANT, |facts, operand| facts.join(operand.facts));
    let variables = match kind {
        NodeKind::Variable(variable) => std::slice::from_ref(variable),
        _ if PlantedFault::IncompleteMask.is_planted() => &[],
        NodeKind::Unchanged(variables, _) | NodeKind::Changed(variables) => variables,
        _ => &[],
    };
    for variable in variables {
        facts.variable_mask |= 1 << variable.min(&63);
    }
    let (reads_state, has_primes) = match kind {
        NodeKind::Local(register) => {
            return Facts {
                least_register: *register,
                ..facts
            };
        }
        NodeKind::Variable(_) | NodeKind::Builtin(Builtin::Enabled, _) => (true, false),
        NodeKind::Primed(_)
        | NodeKind::Unchanged(..)
        | NodeKind::Changed(_)
        | NodeKind::Builtin(Builtin::Compose, _) => (true, true),
        _ => return facts,
    };
    Facts {
        reads_state,
        has_primes,
        ..facts
    }
}

/// Creates a node that binds no register.
pub fn create_node(kind: NodeKind) -> Code {
    Arc::new(Node {
        handler: select_handler(&kind),
        access_path: AccessPath::from_kind(&kind),
        facts: derive_facts(&kind),
        is_symbolic: is_symbolic(&kind),
        is_pointwise: is_pointwise(&kind),
        is_field_name: false,
        kind,
    })
}

pub fn create_builtin(builtin: Builtin, operands: impl Into<Vec<Code>>) -> Code {
    create_node(NodeKind::Builtin(builtin, operands.into()))
}

pub fn create_constant(value: Value) -> Code {
    create_node(NodeKind::Constant(value))
}

pub fn create_field_name(name: Value) -> Code {
    Arc::new(Node {
        is_field_name: true,
        ..Arc::into_inner(create_constant(name)).expect("a new node has one reference")
    })
}

/// Creates a node that binds the registers from `first_register` on, and that also depends on
/// `other_facts`. A constant node gets a cell for its value.
pub fn finish_node(
    routines: &mut Routines,
    kind: NodeKind,
    first_register: Register,
    other_facts: Facts,
) -> Code {
    let mut facts = derive_facts(&kind).join(other_facts);
    if facts.least_register >= first_register {
        facts.least_register = usize::MAX;
    }
    let node = Arc::new(Node {
        handler: select_handler(&kind),
        access_path: AccessPath::from_kind(&kind),
        is_symbolic: is_symbolic(&kind),
        is_pointwise: is_pointwise(&kind),
        is_field_name: false,
        kind,
        facts,
    });
    if !facts.is_constant() {
        return node;
    }
    create_cached(routines, node)
}

/// Gives the constant `node` the next cell.
pub fn create_cached(routines: &mut Routines, node: Code) -> Code {
    routines.cell_count += 1;
    create_node(NodeKind::Cached(routines.cell_count - 1, node))
}
