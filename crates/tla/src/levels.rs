//! Infers whether expressions are constant, state, action or temporal formulas.

use std::collections::HashMap;

use crate::limits::grow_stack;
use crate::rewrite::{is_recursive, substitute_locals};
use crate::{Builtin, Definition, Expr, ExprKind, Level, LocalId};

/// Sets the level of every definition.
pub(crate) fn assign_levels(definitions: &mut [Definition]) {
    let mut is_changed = true;
    while std::mem::take(&mut is_changed) {
        for id in 0..definitions.len() {
            // A recursive call needs the body, so it is updated as a copy.
            let mut body = definitions[id].body.clone();
            let level = assign_level(&mut body, definitions);
            is_changed |= level > definitions[id].level;
            definitions[id].level = level.max(definitions[id].level);
            definitions[id].body = body;
        }
    }
}

/// Returns the level of `expression`, and sets those of its `LET` definitions.
pub(crate) fn assign_level(expression: &mut Expr, definitions: &[Definition]) -> Level {
    visit_levels(
        expression,
        definitions,
        &mut LocalDefinitions::default(),
        &mut |_, _| {},
    )
}

/// The `LET` definitions in scope.
#[derive(Default)]
pub(crate) struct LocalDefinitions {
    levels: HashMap<LocalId, Level>,
    /// Those that have parameters.
    operators: HashMap<LocalId, Definition>,
}

/// Finds the parameters that are used only under `ENABLED`, whose arguments may be actions in a
/// state predicate.
struct ParameterUses<'a> {
    globals: &'a [Definition],
    outer_locals: &'a HashMap<LocalId, Definition>,
    inner_locals: HashMap<LocalId, &'a Definition>,
    /// By the address of the definition and the index of the parameter.
    results: HashMap<(*const Definition, usize), bool>,
}

impl<'a> ParameterUses<'a> {
    /// Whether `call` is a call of a definition that uses its argument `index` only under `ENABLED`.
    fn is_only_under_enabled(&mut self, call: &Expr, index: usize) -> bool {
        let callee = match &call.kind {
            ExprKind::Call(id, _) => Some(&self.globals[*id]),
            ExprKind::Local(id, _) => {
                (self.inner_locals.get(id).copied()).or(self.outer_locals.get(id))
            }
            _ => None,
        };
        let Some(callee) = callee else {
            return false;
        };
        let key = (std::ptr::from_ref(callee), index);
        if let Some(&result) = self.results.get(&key) {
            return result;
        }
        // A recursive call counts as a use.
        self.results.insert(key, false);
        let result = !self.has_plain_use(&callee.body, callee.parameters[index]);
        self.results.insert(key, result);
        result
    }

    /// Whether `argument` is an operator that uses one of its parameters, but only under `ENABLED`.
    fn applies_enabled(&mut self, argument: &'a Expr) -> bool {
        let ExprKind::Lambda(parameters, body) = &argument.kind else {
            return false;
        };
        parameters.iter().any(|&parameter| {
            body.contains_node(&|it| matches!(it.kind, ExprKind::Local(id, _) if id == parameter))
                && !self.has_plain_use(body, parameter)
        })
    }

    /// Whether `node` uses `parameter` outside `ENABLED`.
    fn has_plain_use(&mut self, node: &'a Expr, parameter: LocalId) -> bool {
        match &node.kind {
            ExprKind::Local(local, _) if *local == parameter => return true,
            ExprKind::Builtin(Builtin::Enabled, _) => return false,
            ExprKind::Let(definitions, _) => {
                (self.inner_locals).extend(definitions.iter().map(|(local, it)| (*local, it)));
            }
            _ => {}
        }
        let mut children = Vec::new();
        node.visit_children(|child| children.push(child));
        children.into_iter().enumerate().any(|(index, child)| {
            grow_stack(|| {
                self.has_plain_use(child, parameter) && !self.is_only_under_enabled(node, index)
            })
        })
    }
}

/// Receives an expression and the levels of its direct subexpressions.
pub(crate) type LevelVisitor<'a> = &'a mut dyn FnMut(&Expr, &[Level]);

/// Like `assign_level`, and calls `visit` on each subexpression, innermost first.
pub(crate) fn visit_levels(
    expression: &mut Expr,
    globals: &[Definition],
    locals: &mut LocalDefinitions,
    visit: LevelVisitor,
) -> Level {
    let mut level = match &mut expression.kind {
        ExprKind::Let(definitions, body) => {
            let is_recursive = definitions
                .iter()
                .enumerate()
                .any(|(index, (_, definition))| {
                    let is_later = |node: &Expr| {
                        let mut later = definitions[index + 1..].iter();
                        matches!(node.kind, ExprKind::Local(id, _) if later.any(|it| it.0 == id))
                    };
                    definition.is_recursive || definition.body.contains_node(&is_later)
                });
            loop {
                let mut is_changed = false;
                for (local, definition) in definitions.iter_mut() {
                    definition.level = visit_levels(&mut definition.body, globals, locals, visit);
                    is_changed |=
                        locals.levels.insert(*local, definition.level) != Some(definition.level);
                    if !definition.parameters.is_empty() {
                        locals.operators.insert(*local, definition.clone());
                    }
                }
                if !(is_changed && is_recursive) {
                    return visit_levels(body, globals, locals, visit);
                }
            }
        }
        ExprKind::Variable(_) | ExprKind::Builtin(Builtin::MappedVariable, _) => Level::State,
        ExprKind::Call(id, _) => globals[*id].level,
        ExprKind::Local(local, _) => locals.levels.get(local).copied().unwrap_or(Level::Constant),
        ExprKind::Builtin(builtin, _) => match builtin {
            Builtin::Prime
            | Builtin::Unchanged
            | Builtin::Compose
            | Builtin::ActionOrStutter
            | Builtin::ActionAndChange => Level::Action,
            Builtin::Always
            | Builtin::Eventually
            | Builtin::LeadsTo
            | Builtin::WeakFairness
            | Builtin::StrongFairness => Level::Temporal,
            _ => Level::Constant,
        },
        _ => Level::Constant,
    };
    let mut child_levels = Vec::new();
    grow_stack(|| {
        expression.visit_children_mut(|child| {
            child_levels.push(visit_levels(child, globals, locals, visit));
        });
    });
    let mut uses = ParameterUses {
        globals,
        outer_locals: &locals.operators,
        inner_locals: HashMap::new(),
        results: HashMap::new(),
    };
    for (index, &child_level) in child_levels.iter().enumerate() {
        let is_lowered =
            child_level > Level::State && uses.is_only_under_enabled(expression, index);
        level = level.max(if is_lowered {
            Level::State
        } else {
            child_level
        });
    }
    // The callee may pass all of its actions to an operator argument that applies `ENABLED` to them.
    if let ExprKind::Call(id, arguments) = &expression.kind
        && let callee = &globals[*id]
        && level == Level::Action
        && arguments.iter().any(|it| uses.applies_enabled(it))
        && !is_recursive(globals, *id)
    {
        let mut body = substitute_locals(&callee.body, &callee.parameters, arguments);
        let body_level = grow_stack(|| visit_levels(&mut body, globals, locals, &mut |_, _| {}));
        level = body_level.clamp(Level::State, Level::Action);
    }
    visit(expression, &child_levels);
    match expression.kind {
        ExprKind::Builtin(Builtin::Enabled, _) => Level::State,
        _ => level,
    }
}
