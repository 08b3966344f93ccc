//! Lambda lifting: turns an expression into a closed body, and the arguments that it takes from its environment.

use std::collections::BTreeSet;
use std::sync::Arc;

use fleetcheck_tla::Builtin;
use rustc_hash::FxHashMap;

use super::access_path::{AccessPath, Operand};
use super::nodes::{create_node, list_operands};
use super::{Code, Node, NodeKind, Register, Routines, Update};
use crate::evaluator::select_handler;
use crate::fault::grow_stack;

pub struct LiftedExpression {
    /// Its only free locals are the registers from [`Routines::register_count`] on, one for each argument.
    pub body: Code,
    /// Bound variables, their items, and the definitions that depend on them.
    pub arguments: Vec<Code>,
    /// The registers that are free in the expression.
    pub free_registers: BTreeSet<Register>,
    /// The variables whose primed values `body` reads.
    pub primed_variables: BTreeSet<usize>,
}

struct Lifter<'a> {
    routines: &'a Routines,
    /// By node. A deferred expression uses its register, which a scope binds.
    free_registers: FxHashMap<*const Node, BTreeSet<Register>>,
    bound_registers: BTreeSet<Register>,
    primed_variables: BTreeSet<usize>,
    bodies: FxHashMap<*const Node, Code>,
    arguments: Vec<Code>,
}

/// Returns `None` if `expression` has a composition, or a call that may read the registers of its caller.
pub fn lift_expression(routines: &Routines, expression: &Node) -> Option<LiftedExpression> {
    let mut lifter = Lifter {
        routines,
        free_registers: FxHashMap::default(),
        bound_registers: BTreeSet::new(),
        primed_variables: BTreeSet::new(),
        bodies: FxHashMap::default(),
        arguments: Vec::new(),
    };
    let free_registers = lifter.list_free_registers(expression)?;
    // The primes under `ENABLED` are not those of the step.
    if !expression.facts.has_primes {
        lifter.primed_variables.clear();
    }
    free_registers
        .is_disjoint(&lifter.bound_registers)
        .then_some(())?;
    Some(LiftedExpression {
        body: lifter.rebuild_node(expression),
        arguments: lifter.arguments,
        primed_variables: lifter.primed_variables,
        free_registers,
    })
}

impl Lifter<'_> {
    fn list_free_registers(&mut self, node: &Node) -> Option<BTreeSet<Register>> {
        if let Some(registers) = self.free_registers.get(&std::ptr::from_ref(node)) {
            return Some(registers.clone());
        }
        let mut registers = BTreeSet::new();
        for operand in list_operands(&node.kind) {
            registers.extend(grow_stack(|| self.list_free_registers(operand))?);
        }
        let bound = match &node.kind {
            NodeKind::Local(register) | NodeKind::Deferred(register, _) => {
                registers.insert(*register);
                Vec::new()
            }
            NodeKind::Call(index, _) if !self.routines.functions[*index].is_pure => return None,
            NodeKind::Builtin(Builtin::Compose, _) => return None,
            NodeKind::Primed(variable) => {
                self.primed_variables.insert(*variable);
                Vec::new()
            }
            NodeKind::Unchanged(variables, _) | NodeKind::Changed(variables) => {
                self.primed_variables.extend(variables);
                Vec::new()
            }
            NodeKind::Scope(bound, _) | NodeKind::HigherOrder(_, bound, ..) => bound.clone(),
            NodeKind::Binder(_, bounds, _) => Vec::from_iter(bounds.iter().map(|it| it.0)),
            NodeKind::Except(_, updates) => Vec::from_iter(updates.iter().map(|it| it.old_value)),
            _ => Vec::new(),
        };
        registers.retain(|register| !bound.contains(register));
        self.bound_registers.extend(bound);
        self.free_registers.insert(node, registers.clone());
        Some(registers)
    }

    /// The evaluator treats some sets and functions by their form, so their values cannot replace them.
    fn is_argument(&self, node: &Node, free_registers: &BTreeSet<Register>) -> bool {
        let is_value = match node.kind {
            NodeKind::Local(_) => true,
            NodeKind::Deferred(..) => !node.is_symbolic && !node.is_pointwise,
            _ => (node.access_path).is_some_and(|path| {
                !(path.operands[..path.length].iter()).any(|it| matches!(it, Operand::Variable(_)))
            }),
        };
        is_value
            && node.facts.least_register != usize::MAX
            && self.free_registers[&std::ptr::from_ref(node)].is_subset(free_registers)
    }

    fn rebuild_node(&mut self, root: &Node) -> Code {
        let free_registers = self.free_registers[&std::ptr::from_ref(root)].clone();
        match root.kind {
            NodeKind::Local(register) => self.add_argument(create_node(NodeKind::Local(register))),
            _ => self.replace_operands(root, &free_registers),
        }
    }

    fn add_argument(&mut self, argument: Code) -> Code {
        self.arguments.push(argument);
        create_node(NodeKind::Local(
            self.routines.register_count + self.arguments.len() - 1,
        ))
    }

    fn replace_code(&mut self, code: &Code, free_registers: &BTreeSet<Register>) -> Code {
        if self.free_registers[&Arc::as_ptr(code)].is_disjoint(free_registers) {
            return code.clone();
        }
        if let Some(body) = self.bodies.get(&Arc::as_ptr(code)) {
            return body.clone();
        }
        let body = match self.is_argument(code, free_registers) {
            true => self.add_argument(code.clone()),
            false => grow_stack(|| self.replace_operands(code, free_registers)),
        };
        self.bodies.insert(Arc::as_ptr(code), body.clone());
        body
    }

    /// The result keeps the facts and flags of `node`, so that it is evaluated in the same way.
    fn replace_operands(&mut self, node: &Node, free_registers: &BTreeSet<Register>) -> Code {
        let kind = map_operands(&node.kind, &mut |it| self.replace_code(it, free_registers));
        Arc::new(Node {
            handler: select_handler(&kind),
            access_path: AccessPath::from_kind(&kind),
            kind,
            ..*node
        })
    }
}

fn map_operands(kind: &NodeKind, map: &mut dyn FnMut(&Code) -> Code) -> NodeKind {
    use NodeKind::*;
    match kind {
        Constant(value) => Constant(*value),
        Local(register) => Local(*register),
        Variable(variable) => Variable(*variable),
        Primed(variable) => Primed(*variable),
        Unchanged(variables, span) => Unchanged(variables.clone(), *span),
        Changed(variables) => Changed(variables.clone()),
        Cached(cell, body) => Cached(*cell, map(body)),
        Deferred(register, body) => Deferred(*register, map(body)),
        Scope(registers, body) => Scope(registers.clone(), map(body)),
        Action(definition, body) => Action(*definition, map(body)),
        Attempt(body) => Attempt(map(body)),
        Builtin(builtin, operands) => Builtin(*builtin, operands.iter().map(map).collect()),
        Bag(operator, operands) => Bag(*operator, operands.iter().map(map).collect()),
        Record(domain, items) => Record(*domain, items.iter().map(map).collect()),
        Product(domain, items) => Product(*domain, items.iter().map(map).collect()),
        Call(index, arguments) => Call(*index, arguments.iter().map(map).collect()),
        HigherOrder(builtin, registers, body, operands) => HigherOrder(
            *builtin,
            registers.clone(),
            map(body),
            operands.iter().map(map).collect(),
        ),
        Case(arms, other) => Case(
            Vec::from_iter(
                arms.iter()
                    .map(|(condition, value)| (map(condition), map(value))),
            ),
            other.as_ref().map(map),
        ),
        Binder(binder, bounds, body) => Binder(
            *binder,
            Vec::from_iter(bounds.iter().map(|(register, set)| (*register, map(set)))),
            map(body),
        ),
        Except(function, updates) => Except(
            map(function),
            Vec::from_iter(updates.iter().map(|update| Update {
                path: update.path.iter().map(&mut *map).collect(),
                value: map(&update.value),
                ..*update
            })),
        ),
    }
}
