//! Keeps the `ENABLED` of an instance from capturing the variables of another call of that instance.
//!
//! In `G!Can(G!Increment)`, the `ENABLED` in `Can` ranges over the variables of `G`, but those of the
//! argument are substituted already. Both have the number of `G`, so the outer call gets a copy of `Can`
//! with new instance numbers, as if it came from a second `INSTANCE` statement.
//!
//! An instance is *active* in its own definitions, and *foreign* elsewhere if it substitutes variables.
//! A call that enters a foreign instance can evaluate a second such call in two ways: through an
//! argument, or through a definition outside the instance, as after an override. Either makes it a copy.
//! One call can also be evaluated within itself, so an operator that contains it is copied or inlined
//! wherever its arguments may hold the variables of a foreign instance.

use std::collections::{HashMap, HashSet};

use super::Resolver;
use super::instance_uses::{InstanceUses, get_instance_operand_index};
use crate::limits::{EXPANSION_LIMIT, grow_stack};
use crate::rewrite::{inline_let_definition, substitute_locals};
use crate::specification::ModuleInstance;
use crate::{Definition, DefinitionId, Diagnostic, Expr, ExprKind, Level, LocalId, Result, Span};

/// Separates the instances in `formulas` and in all that they call. The overrides must be applied.
pub fn separate_instances<'e>(
    resolver: &mut Resolver,
    formulas: impl Iterator<Item = &'e mut Expr>,
) -> Result<()> {
    let instances = &resolver.specification.instances;
    if !instances.iter().any(|it| it.has_mapped_variables) {
        return Ok(());
    }
    let mut separator = Separator {
        resolver,
        uses: InstanceUses::default(),
        visited: HashSet::new(),
        new_bodies: Vec::new(),
        clones: HashMap::new(),
        last_group: 0,
        pending_clones: HashMap::new(),
        inlined_node_count: 0,
    };
    for formula in formulas {
        separator.separate_node(formula, &[], &mut Caller::default())?;
    }
    for (id, body) in separator.new_bodies {
        resolver.specification.definitions[id].body = body;
    }
    Ok(())
}

/// What an argument may hold.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Taint {
    Clean,
    /// Variables of a foreign instance.
    Variables,
    /// Also those of a clone in the caller's group.
    Clones,
}

/// The definition or formula that is being separated.
#[derive(Default)]
struct Caller {
    /// Calls share the clones of one group, none of which can occur in the argument of another.
    group: usize,
    taints: HashMap<LocalId, Taint>,
}

struct Separator<'r, 'a> {
    resolver: &'r mut Resolver<'a>,
    uses: InstanceUses,
    /// The definitions that are separated for arguments without variables of a foreign instance.
    visited: HashSet<DefinitionId>,
    /// Are applied at the end, so that each copy starts from an unchanged body.
    new_bodies: Vec<(DefinitionId, Expr)>,
    /// By their original and their group.
    clones: HashMap<(DefinitionId, usize), DefinitionId>,
    last_group: usize,
    /// The clones that are being separated, by their original. A recursive call refers to them.
    pending_clones: HashMap<DefinitionId, DefinitionId>,
    inlined_node_count: usize,
}

impl Separator<'_, '_> {
    fn separate_node(
        &mut self,
        node: &mut Expr,
        active: &[usize],
        caller: &mut Caller,
    ) -> Result<()> {
        let mut active = active.to_vec();
        while let Some(expansion) = self.inline_operator(node, &mut active)? {
            self.inlined_node_count += expansion.count_nodes().saturating_sub(node.count_nodes());
            if self.inlined_node_count > EXPANSION_LIMIT {
                let feature = format!(
                    "expanding more than {EXPANSION_LIMIT} expressions around the ENABLED of an instance"
                );
                return Err(Diagnostic::unsupported(node.span, feature));
            }
            *node = expansion;
        }
        match &mut node.kind {
            ExprKind::Call(id, arguments) => {
                let callee = Expr::new(ExprKind::Call(*id, Vec::new()), node.span);
                let mut taint = self.find_taint(arguments.iter(), &active, caller);
                if taint > Taint::Clean && !self.can_capture(&callee, &active) {
                    taint = Taint::Clean;
                }
                *id = self.separate_callee(*id, taint, caller.group, &active, node.span)?;
            }
            ExprKind::Lambda(parameters, _) => caller.set_taint(parameters.iter(), Taint::Clones),
            ExprKind::Let(definitions, _) => {
                let parameters = definitions.iter().flat_map(|it| &it.1.parameters);
                caller.set_taint(parameters, Taint::Clones);
                let taint =
                    self.find_taint(definitions.iter().map(|it| &it.1.body), &active, caller);
                caller.set_taint(definitions.iter().map(|it| &it.0), taint);
            }
            _ => {}
        }
        let is_call = matches!(node.kind, ExprKind::Call(..) | ExprKind::Local(..));
        let mut children = Vec::new();
        node.visit_children_mut(|child| children.push(child));
        for child in children {
            if is_call && self.is_capturing_operator(child, &active) {
                self.protect_operator(child, &active);
            }
            grow_stack(|| self.separate_node(child, &active, caller))?;
        }
        Ok(())
    }

    /// Returns the definition that replaces the callee `id` of a caller in `group`. `taint` tells what
    /// the callee may capture of its arguments.
    fn separate_callee(
        &mut self,
        mut id: DefinitionId,
        taint: Taint,
        mut group: usize,
        active: &[usize],
        span: Span,
    ) -> Result<DefinitionId> {
        let entered = self.list_entered_instances(id, active);
        if taint > Taint::Clean
            || (entered.iter()).any(|&it| self.uses.is_reentrant(self.resolver, id, it))
        {
            id = copy_instances(self.resolver, id, &entered, span)?;
        }
        if taint == Taint::Clean {
            if self.visited.insert(id) {
                self.separate_definition(id, Caller::default())?;
            }
            return Ok(id);
        }
        if taint == Taint::Clones {
            self.last_group += 1;
            group = self.last_group;
        }
        if let Some(&clone) = (self.clones.get(&(id, group))).or(self.pending_clones.get(&id)) {
            return Ok(clone);
        }
        let clone = clone_definition(self.resolver, id, span)?;
        let mut caller = Caller {
            group,
            ..Caller::default()
        };
        let parameters = &self.resolver.specification.definitions[id].parameters;
        caller.set_taint(parameters.iter(), Taint::Variables);
        self.clones.insert((id, group), clone);
        self.pending_clones.insert(id, clone);
        self.separate_definition(clone, caller)?;
        self.pending_clones.remove(&id);
        Ok(clone)
    }

    fn separate_definition(&mut self, id: DefinitionId, mut caller: Caller) -> Result<()> {
        let mut body = self.resolver.specification.definitions[id].body.clone();
        let active = self.list_entered_instances(id, &[]);
        grow_stack(|| self.separate_node(&mut body, &active, &mut caller))?;
        self.new_bodies.push((id, body));
        Ok(())
    }

    /// Inlines an operator argument or a `LET` operator of `node` that may capture a variable, so that
    /// each of its applications is a call of its own. Adds the instances that this enters to `active`.
    fn inline_operator(&mut self, node: &Expr, active: &mut Vec<usize>) -> Result<Option<Expr>> {
        match &node.kind {
            ExprKind::Call(id, arguments)
                if !self.resolver.specification.definitions[*id].is_recursive
                    && (arguments.iter()).any(|it| self.is_capturing_operator(it, active)) =>
            {
                let entered = self.list_entered_instances(*id, active);
                let id = copy_instances(self.resolver, *id, &entered, node.span)?;
                active.extend(self.list_entered_instances(id, active));
                let callee = &self.resolver.specification.definitions[id];
                let body = substitute_locals(&callee.body, &callee.parameters, arguments);
                Ok(Some(body))
            }
            ExprKind::Let(definitions, body) if self.can_capture(node, active) => {
                let index = definitions.iter().position(|(local, definition)| {
                    let has_operator_argument = |it: &Expr| {
                        matches!(&it.kind, ExprKind::Local(id, arguments) if id == local
                            && arguments.iter().any(|it| matches!(it.kind, ExprKind::Lambda(..))))
                    };
                    !definition.is_recursive
                        && !definition.parameters.is_empty()
                        && (self.can_capture(&definition.body, active)
                            || node.contains_node(&has_operator_argument))
                });
                Ok(index.map(|index| inline_let_definition(definitions, index, body, node.span)))
            }
            _ => Ok(None),
        }
    }

    /// The `operator` argument of a recursive operator cannot be inlined. If it may capture its own
    /// variables, this makes it recursive too, so that an action cannot pass through it to `ENABLED`.
    fn protect_operator(&mut self, operator: &mut Expr, active: &[usize]) {
        let uses = self.uses.collect_uses(self.resolver, operator);
        let mut instances = uses.binders.intersection(&uses.variables);
        if instances.any(|&it| self.is_foreign(it, active))
            && let ExprKind::Lambda(parameters, body) = &mut operator.kind
        {
            let (local, span) = (self.resolver.create_local("LAMBDA"), body.span);
            let definition = Definition {
                name: "LAMBDA".to_owned(),
                span,
                parameters: parameters.clone(),
                body: (**body).clone(),
                is_recursive: true,
                level: Level::Constant,
            };
            parameters.fill_with(|| self.resolver.create_local("_"));
            let arguments =
                (parameters.iter()).map(|&it| Expr::new(ExprKind::Local(it, vec![]), span));
            let call = Expr::new(ExprKind::Local(local, arguments.collect()), span);
            body.kind = ExprKind::Let(vec![(local, definition)], call.into());
        }
    }

    fn is_foreign(&self, instance: usize, active: &[usize]) -> bool {
        self.resolver.specification.instances[instance].has_mapped_variables
            && !active.contains(&instance)
    }

    /// Lists the foreign instances that contain definition `id`.
    fn list_entered_instances(&self, id: DefinitionId, active: &[usize]) -> Vec<usize> {
        let instance = self.resolver.origins[id].instance;
        let enclosing = self
            .resolver
            .specification
            .list_enclosing_instances(instance);
        enclosing
            .filter(|&it| self.is_foreign(it, active))
            .collect()
    }

    /// Whether `node` may apply the `ENABLED` of a foreign instance to an argument.
    fn can_capture(&mut self, node: &Expr, active: &[usize]) -> bool {
        let uses = self.uses.collect_uses(self.resolver, node);
        uses.binders.iter().any(|&it| self.is_foreign(it, active))
    }

    fn is_capturing_operator(&mut self, argument: &Expr, active: &[usize]) -> bool {
        matches!(argument.kind, ExprKind::Lambda(..)) && self.can_capture(argument, active)
    }

    /// Returns the greatest taint of `nodes`.
    fn find_taint<'e>(
        &mut self,
        nodes: impl Iterator<Item = &'e Expr>,
        active: &[usize],
        caller: &Caller,
    ) -> Taint {
        let mut taint = Taint::Clean;
        for node in nodes {
            let uses = self.uses.collect_uses(self.resolver, node);
            let has_foreign =
                |set: &HashSet<usize>| set.iter().any(|&it| self.is_foreign(it, active));
            let has_local = |least| {
                node.contains_node(&|it| {
                    matches!(it.kind, ExprKind::Local(local, _) if caller.taints.get(&local) >= Some(&least))
                })
            };
            let has_variables = has_foreign(&uses.variables);
            if has_variables && has_foreign(&uses.binders) || has_local(Taint::Clones) {
                return Taint::Clones;
            }
            if has_variables || has_local(Taint::Variables) {
                taint = Taint::Variables;
            }
        }
        taint
    }
}

impl Caller {
    fn set_taint<'l>(&mut self, locals: impl Iterator<Item = &'l LocalId>, taint: Taint) {
        self.taints.extend(locals.map(|&local| (local, taint)));
    }
}

/// Appends a copy of definition `id`, for the call at `span`.
fn clone_definition(resolver: &mut Resolver, id: DefinitionId, span: Span) -> Result<DefinitionId> {
    resolver.check_definition_count(span)?;
    let definitions = &mut resolver.specification.definitions;
    definitions.push(definitions[id].clone());
    resolver.origins.push(resolver.origins[id].clone());
    Ok(definitions.len() - 1)
}

/// Returns a copy of definition `id` in which the instances `entered`, and those within them, have new
/// numbers. Returns `id` if it lies in none of them.
fn copy_instances(
    resolver: &mut Resolver,
    id: DefinitionId,
    entered: &[usize],
    span: Span,
) -> Result<DefinitionId> {
    let mut next_copy = resolver.origins.len();
    let mut renumbering = Renumbering {
        resolver,
        entered,
        span,
        definitions: HashMap::new(),
        instances: HashMap::new(),
    };
    let result = renumbering.copy_definition(id)?;
    while let Some(copy) = renumbering
        .resolver
        .specification
        .definitions
        .get(next_copy)
    {
        let mut body = copy.body.clone();
        renumbering.rewrite_expression(&mut body)?;
        renumbering.resolver.specification.definitions[next_copy].body = body;
        next_copy += 1;
    }
    Ok(result)
}

/// Maps old definition ids and instance numbers to new ones.
struct Renumbering<'r, 'a> {
    resolver: &'r mut Resolver<'a>,
    entered: &'r [usize],
    span: Span,
    definitions: HashMap<DefinitionId, DefinitionId>,
    instances: HashMap<usize, usize>,
}

impl Renumbering<'_, '_> {
    fn rewrite_expression(&mut self, expression: &mut Expr) -> Result<()> {
        if let ExprKind::Call(id, _) = &mut expression.kind {
            *id = self.copy_definition(*id)?;
        } else if let ExprKind::Builtin(builtin, operands) = &mut expression.kind
            && let Some(index) = get_instance_operand_index(*builtin)
            && let Some(operand) = operands.get_mut(index)
        {
            *operand = Expr::create_index(self.copy_instance(operand.get_index()), operand.span);
        }
        let mut children = Vec::new();
        expression.visit_children_mut(|child| children.push(child));
        (children.into_iter()).try_for_each(|child| grow_stack(|| self.rewrite_expression(child)))
    }

    /// Returns the new id of definition `id`. Its first use appends a copy with the old body.
    fn copy_definition(&mut self, id: DefinitionId) -> Result<DefinitionId> {
        let old_instance = self.resolver.origins[id].instance;
        let new_instance = old_instance.map(|it| self.copy_instance(it));
        if new_instance == old_instance {
            return Ok(id);
        }
        if !self.definitions.contains_key(&id) {
            let copy = clone_definition(self.resolver, id, self.span)?;
            self.resolver.origins[copy].instance = new_instance;
            self.definitions.insert(id, copy);
        }
        Ok(self.definitions[&id])
    }

    /// Returns the new number of `instance`, which its first use adds to the specification.
    fn copy_instance(&mut self, instance: usize) -> usize {
        if !self.instances.contains_key(&instance) {
            let old_parent = self.resolver.specification.instances[instance].parent;
            let parent = old_parent.map(|it| self.copy_instance(it));
            let table = &mut self.resolver.specification.instances;
            let mut number = instance;
            if parent != old_parent || self.entered.contains(&instance) {
                number = table.len();
                table.push(ModuleInstance {
                    parent,
                    ..table[instance]
                });
            }
            self.instances.insert(instance, number);
        }
        self.instances[&instance]
    }
}
