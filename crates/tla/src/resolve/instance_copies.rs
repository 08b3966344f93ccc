//! Keeps the `ENABLED` of an instance from capturing the variables of an argument from outside.
//!
//! In `G!Can(G!Increment)`, the `ENABLED` in `Can` ranges over the variables of `G`, but those of the
//! argument are substituted already. Both have the number of `G`, so the call gets a copy of `Can` with
//! new instance numbers, as if it came from a second `INSTANCE` statement.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::slice;

use super::Resolver;
use crate::limits::{EXPANSION_LIMIT, grow_stack};
use crate::rewrite::substitute_locals;
use crate::specification::ModuleInstance;
use crate::{Builtin, Definition, DefinitionId, Diagnostic, Expr, ExprKind, Result, Span};

/// What some expressions contain, directly or through calls.
#[derive(Default)]
struct Reachable {
    /// The callers of each definition.
    callers: HashMap<DefinitionId, Vec<DefinitionId>>,
    /// The definitions that contain an instance number, each with that number.
    instance_uses: Vec<(DefinitionId, usize)>,
    /// The instances of the `Builtin::MappedVariable` nodes outside `ENABLED`, `WF` and `SF`.
    variable_instances: HashSet<usize>,
    /// The instances over whose variables an `ENABLED`, `WF` or `SF` of a local ranges.
    binding_instances: HashSet<usize>,
}

/// Separates the instances in `node`, a call or a `LET` that is written in the instance `site`.
pub fn prevent_capture(
    resolver: &mut Resolver,
    site: Option<usize>,
    node: &mut Expr,
) -> Result<()> {
    let specification = &*resolver.specification;
    let enclosing = Vec::from_iter(specification.list_enclosing_instances(site));
    // Where a call enters an instance, a local or an overridden definition may stand for any variable.
    if let ExprKind::Call(id, arguments) = &node.kind
        && (specification.list_enclosing_instances(resolver.origins[*id].instance))
            .any(|it| is_foreign(resolver, &enclosing, it))
    {
        let has_unknown_argument = (arguments.iter())
            .any(|it| it.contains_node(&|node| is_unknown_local(resolver, node)))
            || (collect_reachable(resolver, arguments).callers.keys())
                .any(|&id| is_overridden(resolver, id));
        redirect_call(resolver, &enclosing, node, has_unknown_argument)?;
    }
    match resolver.copied_instances.is_empty() {
        true => Ok(()),
        false => separate_copies(resolver, &enclosing, node),
    }
}

/// Whether `node` refers to a parameter or a `LET` definition.
fn is_unknown_local(resolver: &Resolver, node: &Expr) -> bool {
    matches!(node.kind, ExprKind::Local(local, _) if !resolver.bound_variables.contains(&local))
}

/// Whether the configuration may replace the body of definition `id`, which happens after resolution.
fn is_overridden(resolver: &Resolver, id: DefinitionId) -> bool {
    let name = resolver.specification.definitions[id].name.as_str();
    (resolver.config.overrides.iter()).any(|it| it.name.text.rsplit('!').next() == Some(name))
}

/// Whether `instance` substitutes variables and is none of the `enclosing` ones.
fn is_foreign(resolver: &Resolver, enclosing: &[usize], instance: usize) -> bool {
    resolver.specification.instances[instance].has_mapped_variables
        && !enclosing.contains(&instance)
}

/// If `node` is a call whose callee may capture a variable of an argument, redirects it to a copy.
fn redirect_call(
    resolver: &mut Resolver,
    enclosing: &[usize],
    node: &mut Expr,
    has_unknown_argument: bool,
) -> Result<()> {
    let ExprKind::Call(id, arguments) = &mut node.kind else {
        return Ok(());
    };
    let mut variable_instances = collect_reachable(resolver, arguments).variable_instances;
    variable_instances.retain(|&it| is_foreign(resolver, enclosing, it));
    if !has_unknown_argument && variable_instances.is_empty() {
        return Ok(());
    }
    let callee = Expr::new(ExprKind::Call(*id, Vec::new()), node.span);
    let reachable = collect_reachable(resolver, &[callee]);
    if reachable.binding_instances.iter().any(|it| {
        has_unknown_argument && is_foreign(resolver, enclosing, *it)
            || variable_instances.contains(it)
    }) {
        *id = copy_definitions(resolver, &reachable, enclosing, node.span)?[id];
    }
    Ok(())
}

/// Handles a copy that occurs in its own argument, as in `F(F(A))` with `F(A) == G!Can(A)`. If `F` is an
/// operator argument or a `LET` definition of `node`, that needs the expansion of `node`.
fn separate_copies(resolver: &mut Resolver, enclosing: &[usize], node: &mut Expr) -> Result<()> {
    redirect_call(resolver, enclosing, node, false)?;
    if expand_node(resolver, node).is_none() {
        return Ok(());
    }
    let (mut expansion, definition_count) = (node.clone(), resolver.origins.len());
    expand_tree(resolver, enclosing.to_vec(), &mut expansion, &mut 0)?;
    if resolver.origins.len() > definition_count {
        *node = expansion;
    }
    Ok(())
}

/// Expands each node of `root`, and then redirects its calls, innermost first. Adds to `node_count`.
fn expand_tree(
    resolver: &mut Resolver,
    mut enclosing: Vec<usize>,
    root: &mut Expr,
    node_count: &mut usize,
) -> Result<()> {
    while let Some(expansion) = expand_node(resolver, root) {
        *node_count += expansion.count_nodes().saturating_sub(root.count_nodes());
        if *node_count > EXPANSION_LIMIT {
            let feature = format!(
                "expanding more than {EXPANSION_LIMIT} expressions around the ENABLED of an instance"
            );
            return Err(Diagnostic::unsupported(root.span, feature));
        }
        if let ExprKind::Call(id, _) = root.kind {
            let instance = resolver.origins[id].instance;
            enclosing.extend(resolver.specification.list_enclosing_instances(instance));
        }
        *root = expansion;
    }
    let mut children = Vec::new();
    root.visit_children_mut(|child| children.push(child));
    for child in children {
        grow_stack(|| expand_tree(resolver, enclosing.clone(), child, node_count))?;
    }
    redirect_call(resolver, &enclosing, root, false)
}

/// Whether a `LET` definition in `root` has parameters or occurs in an argument.
fn passes_local_definition(root: &Expr) -> bool {
    root.contains_node(&|node| {
        let ExprKind::Let(definitions, _) = &node.kind else {
            return false;
        };
        let is_defined = |it: &Expr| matches!(it.kind, ExprKind::Local(id, _) if definitions.iter().any(|it| it.0 == id));
        definitions.iter().any(|it| !it.1.parameters.is_empty())
            || node.contains_node(&|it| match &it.kind {
                ExprKind::Call(_, arguments) | ExprKind::Local(_, arguments) => {
                    arguments.iter().any(|it| it.contains_node(&is_defined))
                }
                _ => false,
            })
    })
}

/// If an operator argument or a `LET` definition of `node` can capture its own variables, returns `node`
/// with that one substituted.
fn expand_node(resolver: &Resolver, node: &Expr) -> Option<Expr> {
    let captures_itself = |expression: &Expr| {
        let reachable = collect_reachable(resolver, slice::from_ref(expression));
        (reachable
            .binding_instances
            .intersection(&reachable.variable_instances))
        .any(|it| resolver.copied_instances.contains(it))
    };
    let has_capturing_operator = |arguments: &[Expr]| {
        (arguments.iter()).any(|it| matches!(it.kind, ExprKind::Lambda(..)) && captures_itself(it))
    };
    match &node.kind {
        ExprKind::Call(id, arguments) => {
            let callee = &resolver.specification.definitions[*id];
            (!callee.is_recursive
                && !is_overridden(resolver, *id)
                && has_capturing_operator(arguments))
            .then(|| substitute_locals(&callee.body, &callee.parameters, arguments))
        }
        ExprKind::Let(definitions, body) => {
            let index = definitions.iter().position(|(local, definition)| {
                let is_capturing_call = |it: &Expr| {
                    matches!(&it.kind, ExprKind::Local(id, arguments)
                        if id == local && has_capturing_operator(arguments))
                };
                !definition.is_recursive
                    && (captures_itself(&definition.body) || node.contains_node(&is_capturing_call))
            })?;
            if !passes_local_definition(node) {
                return None;
            }
            let mut others = definitions.clone();
            let (
                local,
                Definition {
                    parameters,
                    body: value,
                    ..
                },
            ) = others.remove(index);
            let operator = Expr::new(ExprKind::Lambda(parameters, value.into()), node.span);
            let rest = Expr::new(ExprKind::Let(others, body.clone()), node.span);
            Some(substitute_locals(&rest, &[local], &[operator]))
        }
        _ => None,
    }
}

/// Returns the index of the operand of `builtin` that is an instance number, if that is present.
fn get_instance_operand_index(builtin: Builtin) -> Option<usize> {
    match builtin {
        Builtin::Enabled | Builtin::MappedVariable => Some(1),
        Builtin::WeakFairness | Builtin::StrongFairness => Some(2),
        _ => None,
    }
}

fn collect_reachable(resolver: &Resolver, roots: &[Expr]) -> Reachable {
    let specification = &*resolver.specification;
    let mut reachable = Reachable::default();
    let mut visited = HashSet::new();
    let mut pending = Vec::from_iter(roots.iter().map(|root| (None, false, root)));
    while let Some((owner, mut is_under_enabled, node)) = pending.pop() {
        if let ExprKind::Call(id, _) = node.kind {
            reachable.callers.entry(id).or_default().extend(owner);
            if visited.insert((id, is_under_enabled)) {
                pending.push((
                    Some(id),
                    is_under_enabled,
                    &specification.definitions[id].body,
                ));
            }
        } else if let ExprKind::Builtin(builtin, operands) = &node.kind
            && let Some(index) = get_instance_operand_index(*builtin)
            && let Some(instance) = operands.get(index).map(Expr::get_index)
        {
            (reachable.instance_uses).extend(owner.map(|id| (id, instance)));
            if *builtin != Builtin::MappedVariable {
                is_under_enabled = true;
                if node.contains_node(&|it| is_unknown_local(resolver, it)) {
                    let instances = specification.list_enclosing_instances(Some(instance));
                    reachable.binding_instances.extend(instances);
                }
            } else if !is_under_enabled {
                reachable.variable_instances.insert(instance);
            }
        }
        node.visit_children(|child| pending.push((owner, is_under_enabled, child)));
    }
    reachable
}

/// Copies the `reachable` definitions that depend on an instance other than the `enclosing` ones, and
/// gives those instances new numbers. Returns the id of each copy, by the id of its original.
fn copy_definitions(
    resolver: &mut Resolver,
    reachable: &Reachable,
    enclosing: &[usize],
    span: Span,
) -> Result<HashMap<DefinitionId, DefinitionId>> {
    let uses = reachable.instance_uses.iter();
    let mut pending = Vec::from_iter(uses.filter(|it| !enclosing.contains(&it.1)).map(|it| it.0));
    let mut originals = BTreeSet::new();
    while let Some(id) = pending.pop() {
        if originals.insert(id) {
            pending.extend(&reachable.callers[&id]);
        }
    }
    let mut renumbering = Renumbering {
        definitions: (originals.iter().copied().zip(resolver.origins.len()..)).collect(),
        instances: enclosing.iter().map(|&it| (it, it)).collect(),
    };
    let first_copy = resolver.specification.instances.len();
    for id in originals {
        resolver.check_definition_count(span)?;
        let specification = &mut *resolver.specification;
        let mut definition = specification.definitions[id].clone();
        renumbering.rewrite_expression(&mut definition.body, &mut specification.instances);
        specification.definitions.push(definition);
        let mut origin = resolver.origins[id].clone();
        origin.instance =
            (origin.instance).map(|it| renumbering.copy_instance(it, &mut specification.instances));
        resolver.origins.push(origin);
    }
    (resolver.copied_instances).extend(first_copy..resolver.specification.instances.len());
    Ok(renumbering.definitions)
}

/// Maps old definition ids and instance numbers to new ones.
struct Renumbering {
    definitions: HashMap<DefinitionId, DefinitionId>,
    instances: HashMap<usize, usize>,
}

impl Renumbering {
    fn rewrite_expression(&mut self, expression: &mut Expr, table: &mut Vec<ModuleInstance>) {
        grow_stack(|| expression.visit_children_mut(|it| self.rewrite_expression(it, table)));
        if let ExprKind::Call(id, _) = &mut expression.kind {
            *id = *self.definitions.get(id).unwrap_or(id);
        } else if let ExprKind::Builtin(builtin, operands) = &mut expression.kind
            && let Some(index) = get_instance_operand_index(*builtin)
            && let Some(operand) = operands.get_mut(index)
        {
            let instance = self.copy_instance(operand.get_index(), table);
            *operand = Expr::create_index(instance, operand.span);
        }
    }

    /// Returns the new number of `instance`, which its first use adds to `table`.
    fn copy_instance(&mut self, instance: usize, table: &mut Vec<ModuleInstance>) -> usize {
        if !self.instances.contains_key(&instance) {
            let parent = table[instance].parent;
            let parent = parent.map(|it| self.copy_instance(it, table));
            self.instances.insert(instance, table.len());
            table.push(ModuleInstance {
                parent,
                ..table[instance]
            });
        }
        self.instances[&instance]
    }
}
