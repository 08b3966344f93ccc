//! Finds the instances whose variables an expression contains or binds, directly or through calls.

use std::collections::{HashMap, HashSet};

use super::Resolver;
use crate::{Builtin, DefinitionId, Expr, ExprKind};

/// Each set has the ancestors of its instances too.
#[derive(Default)]
pub struct Uses {
    /// The instances of the `Builtin::MappedVariable` nodes.
    pub variables: HashSet<usize>,
    /// The instances of each `ENABLED`, `WF` and `SF` that contains a parameter or a `LET` definition.
    pub binders: HashSet<usize>,
}

/// The uses of each definition that has been queried. Their bodies must not change.
#[derive(Default)]
pub struct InstanceUses(HashMap<DefinitionId, Uses>);

/// Returns the index of the operand of `builtin` that is an instance number, if that is present.
pub fn get_instance_operand_index(builtin: Builtin) -> Option<usize> {
    match builtin {
        Builtin::Enabled | Builtin::MappedVariable => Some(1),
        Builtin::WeakFairness | Builtin::StrongFairness => Some(2),
        _ => None,
    }
}

impl Uses {
    /// Adds the uses in `root`, and passes each of its callees to `visit_callee`.
    fn add_expression(
        &mut self,
        resolver: &Resolver,
        root: &Expr,
        mut visit_callee: impl FnMut(DefinitionId),
    ) {
        // The low bits identify a local that substitution has renamed.
        let is_passed_by_name = |node: &Expr| {
            matches!(node.kind, ExprKind::Local(local, _)
                if !resolver.bound_variables.contains(&(local as u32 as usize)))
        };
        let mut pending = vec![root];
        while let Some(node) = pending.pop() {
            if let ExprKind::Call(id, _) = node.kind {
                visit_callee(id);
            } else if let ExprKind::Builtin(builtin, operands) = &node.kind
                && let Some(index) = get_instance_operand_index(*builtin)
            {
                let instance = operands.get(index).map(Expr::get_index);
                let instances = resolver.specification.list_enclosing_instances(instance);
                if *builtin == Builtin::MappedVariable {
                    self.variables.extend(instances);
                } else if node.contains_node(&is_passed_by_name) {
                    self.binders.extend(instances);
                }
            }
            node.visit_children(|child| pending.push(child));
        }
    }

    fn add_uses(&mut self, other: &Self) {
        self.variables.extend(&other.variables);
        self.binders.extend(&other.binders);
    }
}

impl InstanceUses {
    pub fn collect_uses(&mut self, resolver: &Resolver, root: &Expr) -> Uses {
        let (mut uses, mut callees) = (Uses::default(), HashSet::new());
        uses.add_expression(resolver, root, |id| _ = callees.insert(id));
        for id in callees {
            uses.add_uses(self.get_definition_uses(resolver, id));
        }
        uses
    }

    fn get_definition_uses(&mut self, resolver: &Resolver, id: DefinitionId) -> &Uses {
        if !self.0.contains_key(&id) {
            let mut uses = Uses::default();
            visit_reachable(id, |callee, pending| match self.0.get(&callee) {
                Some(known) => uses.add_uses(known),
                None => {
                    let body = &resolver.specification.definitions[callee].body;
                    uses.add_expression(resolver, body, |it| pending.push(it));
                }
            });
            self.0.insert(id, uses);
        }
        &self.0[&id]
    }

    /// Whether definition `id` of `instance` reaches a variable or a binder of `instance` through a
    /// definition that lies outside it.
    pub fn is_reentrant(&mut self, resolver: &Resolver, id: DefinitionId, instance: usize) -> bool {
        let specification = &*resolver.specification;
        let mut is_found = false;
        visit_reachable(id, |callee, pending| {
            let owner = resolver.origins[callee].instance;
            if (specification.list_enclosing_instances(owner)).any(|it| it == instance) {
                let body = &specification.definitions[callee].body;
                Uses::default().add_expression(resolver, body, |it| pending.push(it));
            } else {
                let uses = self.get_definition_uses(resolver, callee);
                is_found |= uses.variables.contains(&instance) || uses.binders.contains(&instance);
            }
        });
        is_found
    }
}

/// Calls `visit` once on `root` and on each definition that it adds to its second argument.
fn visit_reachable(
    root: DefinitionId,
    mut visit: impl FnMut(DefinitionId, &mut Vec<DefinitionId>),
) {
    let (mut pending, mut visited) = (vec![root], HashSet::new());
    while let Some(id) = pending.pop() {
        if visited.insert(id) {
            visit(id, &mut pending);
        }
    }
}
