//! Transformations and analyses of resolved expressions.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::limits::grow_stack;
use crate::search_values::{RANDOM_OPERATORS, REGISTER_OPERATORS};
use crate::{Builtin, Definition, DefinitionId, Expr, ExprKind, LocalId, Pattern, Span};

/// Replaces each of `locals` by the corresponding one of `replacements`. The locals that `expression`
/// binds get new ids, so none captures a local of a replacement or of another copy of `expression`.
pub fn substitute_locals(expression: &Expr, locals: &[LocalId], replacements: &[Expr]) -> Expr {
    let mut result = expression.clone();
    rename_bound_locals(&mut result, &mut Vec::new());
    substitute_in_place(&mut result, locals, replacements);
    result
}

/// Returns the definitions that `roots` call, directly or not.
pub(crate) fn list_callees<'a>(
    definitions: &'a [Definition],
    roots: impl IntoIterator<Item = &'a Expr>,
) -> HashSet<DefinitionId> {
    let (mut pending, mut callees) = (Vec::from_iter(roots), HashSet::new());
    while let Some(node) = pending.pop() {
        if let ExprKind::Call(callee, _) = node.kind
            && callees.insert(callee)
        {
            pending.push(&definitions[callee].body);
        }
        node.visit_children(|child| pending.push(child));
    }
    callees
}

/// As [`list_callees`], but without messages, and without the arguments and `LET` definitions that nothing uses.
pub(crate) fn list_effective_callees<'a>(
    definitions: &'a [Definition],
    roots: impl IntoIterator<Item = &'a Expr>,
) -> HashSet<DefinitionId> {
    let (mut pending, mut callees) = (Vec::from_iter(roots), HashSet::new());
    // The expressions of each local wait for its first use.
    let (mut deferred, mut used_locals) = (HashMap::<_, Vec<_>>::new(), HashSet::new());
    while let Some(node) = pending.pop() {
        let mut bindings = Vec::new();
        match &node.kind {
            ExprKind::Builtin(Builtin::Assert, operands) => pending.push(&operands[0]),
            ExprKind::Builtin(Builtin::Print, operands) => pending.push(&operands[1]),
            ExprKind::Call(id, arguments) => {
                let callee = &definitions[*id];
                pending.extend(callees.insert(*id).then_some(&callee.body));
                // Such a body is replaced later, by code that uses the arguments.
                if matches!(callee.body.kind, ExprKind::Builtin(Builtin::Unsupported, _)) {
                    pending.extend(arguments);
                }
                bindings.extend(callee.parameters.iter().zip(arguments));
            }
            ExprKind::Let(locals, body) => {
                pending.push(body);
                bindings.extend(locals.iter().map(|(local, it)| (local, &it.body)));
            }
            kind => {
                if let ExprKind::Local(local, _) = kind {
                    used_locals.insert(local);
                    pending.extend(deferred.remove(local).into_iter().flatten());
                }
                node.visit_children(|child| pending.push(child));
            }
        }
        for (local, expression) in bindings {
            match used_locals.contains(local) {
                true => pending.push(expression),
                false => deferred.entry(local).or_default().push(expression),
            }
        }
    }
    callees
}

/// Whether definition `id` calls itself, which an override can cause without `RECURSIVE`.
pub(crate) fn is_recursive(definitions: &[Definition], id: DefinitionId) -> bool {
    list_callees(definitions, [&definitions[id].body]).contains(&id)
}

/// Whether `expression` uses a local that it does not bind.
pub(crate) fn has_free_locals(expression: &Expr) -> bool {
    !list_free_locals(expression).is_empty()
}

/// Lists the locals that `expression` uses but does not bind, in ascending order.
pub(crate) fn list_free_locals(expression: &Expr) -> Vec<LocalId> {
    let list_locals = |root: &Expr| {
        let (mut pending, mut locals) = (vec![root], BTreeSet::new());
        while let Some(node) = pending.pop() {
            if let ExprKind::Local(local, _) = node.kind {
                locals.insert(local);
            }
            node.visit_children(|child| pending.push(child));
        }
        locals
    };
    let mut renamed = expression.clone();
    rename_bound_locals(&mut renamed, &mut Vec::new());
    Vec::from_iter(&list_locals(expression) & &list_locals(&renamed))
}

/// Lists the locals that the node `kind` binds.
fn list_bound_locals(kind: &mut ExprKind) -> Vec<&mut LocalId> {
    match kind {
        ExprKind::Lambda(parameters, _) => parameters.iter_mut().collect(),
        ExprKind::Let(definitions, _) => (definitions.iter_mut())
            .flat_map(|(local, definition)| definition.parameters.iter_mut().chain([local]))
            .collect(),
        ExprKind::Binder(_, bounds, _) => (bounds.iter_mut())
            .flat_map(|bound| match &mut bound.pattern {
                Pattern::Name(local) => std::slice::from_mut(local),
                Pattern::Tuple(locals) => locals,
            })
            .collect(),
        ExprKind::Except(_, updates) => updates.iter_mut().map(|it| &mut it.old_value).collect(),
        _ => Vec::new(),
    }
}

/// `renamings` has the old and the new id of each local in scope, innermost last.
fn rename_bound_locals(expression: &mut Expr, renamings: &mut Vec<(LocalId, LocalId)>) {
    static NEXT_COPY_NUMBER: AtomicUsize = AtomicUsize::new(1);
    if let ExprKind::Local(local, _) = &mut expression.kind
        && let Some(&(_, new)) = renamings.iter().rfind(|(old, _)| old == local)
    {
        *local = new;
    }
    let outer_count = renamings.len();
    for local in list_bound_locals(&mut expression.kind) {
        let copy_number = NEXT_COPY_NUMBER.fetch_add(1, Ordering::Relaxed);
        let new = copy_number << u32::BITS | *local as u32 as usize;
        renamings.push((std::mem::replace(local, new), new));
    }
    grow_stack(|| expression.visit_children_mut(|it| rename_bound_locals(it, renamings)));
    renamings.truncate(outer_count);
}

fn substitute_in_place(expression: &mut Expr, locals: &[LocalId], replacements: &[Expr]) {
    grow_stack(|| {
        expression.visit_children_mut(|it| substitute_in_place(it, locals, replacements))
    });
    if let ExprKind::Local(local, arguments) = &expression.kind
        && let Some(index) = locals.iter().position(|it| it == local)
    {
        *expression = match &replacements[index].kind {
            ExprKind::Lambda(parameters, body) => substitute_locals(body, parameters, arguments),
            _ => replacements[index].clone(),
        };
    }
}

/// Returns an expression that equals `LET definitions IN body` and has the operator of `body`, or
/// that of the definition which `body` refers to, one level nearer to the top.
pub(crate) fn push_let_inward(mut definitions: Vec<(LocalId, Definition)>, mut body: Expr) -> Expr {
    let span = body.span;
    if let ExprKind::Local(local, arguments) = &body.kind
        && let Some((_, callee)) = definitions.iter().find(|(id, _)| id == local)
    {
        let body = substitute_locals(&callee.body, &callee.parameters, arguments);
        return Expr::new(ExprKind::Let(definitions, body.into()), span);
    }
    if let ExprKind::Let(inner_definitions, inner_body) = body.kind {
        definitions.extend(inner_definitions);
        return Expr::new(ExprKind::Let(definitions, inner_body), span);
    }
    let is_defined = |node: &Expr| matches!(node.kind, ExprKind::Local(local, _) if definitions.iter().any(|it| it.0 == local));
    body.visit_children_mut(|child| {
        let child = match child.kind {
            ExprKind::Lambda(_, ref mut body) => body,
            _ => child,
        };
        if child.contains_node(&is_defined) {
            child.kind = ExprKind::Let(definitions.clone(), child.clone().into());
        }
    });
    body
}

/// Returns `LET definitions IN body` with the definition at `index`, which is not recursive, inlined.
pub(crate) fn inline_let_definition(
    definitions: &[(LocalId, Definition)],
    index: usize,
    body: &Expr,
    span: Span,
) -> Expr {
    let mut others = definitions.to_vec();
    let (local, definition) = others.remove(index);
    let operator = ExprKind::Lambda(definition.parameters, definition.body.into());
    let operator = [Expr::new(operator, span)];
    let mut result = Expr::new(ExprKind::Let(others, body.clone().into()), span);
    // The other definitions keep their ids, because `operator` may refer to them.
    result.visit_children_mut(|child| *child = substitute_locals(child, &[local], &operator));
    result
}

/// Replaces calls of definitions that only rename a variable, a value or a native operator.
pub(crate) fn inline_aliases(expression: &mut Expr, aliases: &[Option<ExprKind>]) {
    grow_stack(|| expression.visit_children_mut(|child| inline_aliases(child, aliases)));
    if let ExprKind::Call(id, arguments) = &mut expression.kind
        && let Some(alias) = &aliases[*id]
    {
        expression.kind = match alias {
            ExprKind::Builtin(builtin, operands) if *builtin != Builtin::Unsupported => {
                debug_assert_eq!(operands.len(), arguments.len());
                ExprKind::Builtin(*builtin, std::mem::take(arguments))
            }
            _ => alias.clone(),
        };
    }
}

/// Returns the body of `definition` if `inline_aliases` can replace its calls.
pub(crate) fn find_alias(definition: &Definition, is_builtin: bool) -> Option<ExprKind> {
    let is_parameter = |operand: &Expr, parameter: &LocalId| match &operand.kind {
        ExprKind::Lambda(_, body) => {
            matches!(body.kind, ExprKind::Local(id, _) if id == *parameter)
        }
        kind => matches!(kind, ExprKind::Local(id, _) if id == parameter),
    };
    let parameters = &definition.parameters;
    let is_alias = match &definition.body.kind {
        ExprKind::Constant(_) | ExprKind::Variable(_) => true,
        ExprKind::Builtin(Builtin::Unsupported, _) => {
            is_builtin
                && ![REGISTER_OPERATORS, RANDOM_OPERATORS]
                    .as_flattened()
                    .contains(&&*definition.name)
        }
        ExprKind::Builtin(_, operands) => {
            is_builtin
                && operands.len() == parameters.len()
                && (operands.iter().zip(parameters)).all(|(it, id)| is_parameter(it, id))
        }
        _ => false,
    };
    is_alias.then(|| definition.body.kind.clone())
}
