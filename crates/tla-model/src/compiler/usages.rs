//! Where the arguments of an operator may be evaluated, which decides how a call passes them.

use std::ops::BitOr;

use fleetcheck_tla::{Binder, Builtin, Definition, Expr, ExprKind, LocalId};
use rustc_hash::FxHashMap;

use crate::fault::grow_stack;

/// An upper bound on the positions of an expression.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Usage {
    /// If the enclosing definition is used as an action, so is the expression.
    pub is_action: bool,
    pub is_primed: bool,
    pub is_under_enabled: bool,
    pub is_under_composition: bool,
}

impl BitOr for Usage {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self {
            is_action: self.is_action | other.is_action,
            is_primed: self.is_primed | other.is_primed,
            is_under_enabled: self.is_under_enabled | other.is_under_enabled,
            is_under_composition: self.is_under_composition | other.is_under_composition,
        }
    }
}

/// A local, or with an index one of its parameters. All copies of a local have one key.
type UsageKey = (u32, Option<usize>);

/// The usages of all locals within their scopes, over all calls of a specification.
#[derive(Default)]
pub struct UsageTable {
    usages: FxHashMap<UsageKey, Usage>,
    /// By `LET` definition.
    local_parameters: FxHashMap<u32, Vec<LocalId>>,
    has_changed: bool,
    /// The usage of each node on the path to the visited one, relative to its parent.
    path: Vec<Usage>,
    /// By local, the length of `path` where its scope starts. That is 0 for a parameter of a definition.
    scope_depths: FxHashMap<LocalId, usize>,
}

impl UsageTable {
    pub fn new(definitions: &[Definition]) -> Self {
        let mut table = Self {
            has_changed: true,
            ..Self::default()
        };
        while std::mem::take(&mut table.has_changed) {
            for definition in definitions {
                // A parameter of a `LET` definition is also one of the members of an instance within it.
                table.scope_depths.clear();
                table.visit_expression(definitions, &definition.body);
            }
        }
        table
    }

    pub fn get_usage(&self, local: LocalId) -> Usage {
        self.get_entry((local as u32, None))
    }

    fn get_entry(&self, key: UsageKey) -> Usage {
        self.usages.get(&key).copied().unwrap_or_default()
    }

    fn add_usage(&mut self, key: UsageKey, usage: Usage) {
        let entry = self.usages.entry(key).or_default();
        self.has_changed |= *entry | usage != *entry;
        *entry = *entry | usage;
    }

    /// Records that `operator` may denote an operator with `parameters`.
    fn add_parameters(&mut self, operator: LocalId, parameters: &[LocalId]) {
        for (index, &parameter) in parameters.iter().enumerate() {
            self.add_usage((operator as u32, Some(index)), self.get_usage(parameter));
        }
    }

    /// Records that the scope of `locals` starts at the visited node.
    fn start_scope<'a>(&mut self, locals: impl IntoIterator<Item = &'a LocalId>) {
        let depth = self.path.len();
        self.scope_depths
            .extend(locals.into_iter().map(|&local| (local, depth)));
    }

    fn visit_expression(&mut self, definitions: &[Definition], expression: &Expr) {
        match &expression.kind {
            &ExprKind::Local(local, _) => {
                let path = &self.path[*self.scope_depths.get(&local).unwrap_or(&0)..];
                let mut usage = path.iter().copied().fold(Usage::default(), BitOr::bitor);
                usage.is_action = path.iter().all(|it| it.is_action);
                self.add_usage((local as u32, None), usage);
            }
            ExprKind::Lambda(parameters, _) => self.start_scope(parameters),
            ExprKind::Let(locals, _) => self.start_scope(locals.iter().map(|it| &it.0)),
            _ => {}
        }
        let mut index = 0;
        expression.visit_children(|child| {
            let usage = self.find_child_usage(definitions, expression, index, child);
            self.path.push(usage);
            if let ExprKind::Let(locals, _) = &expression.kind
                && let Some((_, definition)) = locals.get(index)
            {
                self.start_scope(&definition.parameters);
            }
            grow_stack(|| self.visit_expression(definitions, child));
            self.path.pop();
            index += 1;
        });
    }

    /// Returns the usage of `child`, which has `index`, relative to `parent`.
    fn find_child_usage(
        &mut self,
        definitions: &[Definition],
        parent: &Expr,
        index: usize,
        child: &Expr,
    ) -> Usage {
        use Builtin::{
            ActionAndChange, ActionOrStutter, And, Compose, Enabled, If, Implies, Or, Prime,
            Unchanged,
        };
        let mut usage = Usage::default();
        match &parent.kind {
            ExprKind::Call(..) | ExprKind::Local(..) => {
                let parameter = match parent.kind {
                    ExprKind::Call(id, _) => definitions[id].parameters[index],
                    ExprKind::Local(local, _) => match self.local_parameters.get(&(local as u32)) {
                        Some(parameters) => parameters[index],
                        None => return self.get_entry((local as u32, Some(index))),
                    },
                    _ => unreachable!("the parent is a call"),
                };
                if let ExprKind::Lambda(parameters, _) = &child.kind {
                    self.add_parameters(parameter, parameters);
                }
                usage = self.get_usage(parameter);
            }
            ExprKind::Let(locals, _) if let Some((local, definition)) = locals.get(index) => {
                let parameters = definition.parameters.clone();
                self.has_changed |= self
                    .local_parameters
                    .insert(*local as u32, parameters)
                    .is_none();
                usage = self.get_usage(*local);
            }
            ExprKind::Let(..)
            | ExprKind::Lambda(..)
            | ExprKind::Builtin(And | Or | Builtin::KeepVariables, _) => usage.is_action = true,
            ExprKind::Builtin(If | Implies, _) => usage.is_action = index > 0,
            ExprKind::Case(arms, _) => usage.is_action = index % 2 == 1 || index == 2 * arms.len(),
            ExprKind::Binder(Binder::Forall | Binder::Exists, bounds, _) => {
                usage.is_action = index == bounds.len()
            }
            ExprKind::Builtin(ActionOrStutter | ActionAndChange, _) => {
                (usage.is_action, usage.is_primed) = (index == 0, index == 1)
            }
            ExprKind::Builtin(Prime | Unchanged, _) => usage.is_primed = true,
            ExprKind::Builtin(Enabled, _) => usage.is_under_enabled = true,
            ExprKind::Builtin(Compose, _) => {
                (usage.is_action, usage.is_under_composition) = (true, true)
            }
            _ => {}
        }
        usage
    }
}
