//! Finds the disjuncts of an action that have a *late guard*: a conjunct that may be false after an assignment.
//!
//! No successor has the value of such an assignment, so [`crate::expansion::mixed_kinds`] cannot compare it with other steps.

use std::sync::Arc;

use fleetcheck_tla::{Binder, Builtin};
use rustc_hash::FxHashMap;

use crate::code::nodes::{create_builtin, remove_caches};
use crate::code::{Code, Node, NodeKind};
use crate::fault::grow_stack;
use crate::value::Value;

/// An upper bound on what an action does if none of its primed variables has a value.
#[derive(Clone, Default)]
struct ActionEffects {
    /// The variables that it assigns or keeps. The highest bit stands for all further ones.
    written_mask: u64,
    /// It has an assignment other than `UNCHANGED`.
    has_assignment: bool,
    may_be_false: bool,
    /// The action without its disjuncts that have no late guard.
    guarded_part: Option<Code>,
}

fn compute_mask(variables: &[usize]) -> u64 {
    (variables.iter()).fold(0, |mask, &variable| mask | 1 << variable.min(63))
}

#[derive(Default)]
struct EffectAnalyzer {
    effects: FxHashMap<*const Node, ActionEffects>,
}

impl EffectAnalyzer {
    fn analyze_action(&mut self, action: &Code) -> ActionEffects {
        if let Some(effects) = self.effects.get(&Arc::as_ptr(action)) {
            return effects.clone();
        }
        let effects = grow_stack(|| self.compute_effects(action));
        self.effects.insert(Arc::as_ptr(action), effects.clone());
        effects
    }

    /// Returns the effects of `action`, which runs all `parts` in order if `is_sequence`, or else one of them.
    fn combine_parts<'a>(
        &mut self,
        action: &Code,
        parts: impl IntoIterator<Item = &'a Code>,
        is_sequence: bool,
    ) -> ActionEffects {
        let mut total = ActionEffects::default();
        for part in parts {
            let part = self.analyze_action(part);
            let may_be_false =
                part.may_be_false || is_sequence && total.written_mask & part.written_mask != 0;
            total.written_mask |= part.written_mask;
            if part.guarded_part.is_some() || is_sequence && total.has_assignment && may_be_false {
                total.guarded_part = Some(action.clone());
            }
            total.has_assignment |= part.has_assignment;
            total.may_be_false |= may_be_false;
        }
        total
    }

    /// Returns the effects of `body`, with its guarded part in a copy of `action` that has the kind `create_kind`.
    fn analyze_body(
        &mut self,
        action: &Code,
        body: &Code,
        create_kind: impl FnOnce(Code) -> NodeKind,
    ) -> ActionEffects {
        let mut effects = self.analyze_action(body);
        let kind = effects.guarded_part.map(create_kind);
        effects.guarded_part = kind.map(|kind| Arc::new(Node { kind, ..**action }));
        effects
    }

    fn compute_effects(&mut self, action: &Code) -> ActionEffects {
        use Builtin::{And, Apply, Assert, Compose, Equal, If, Implies, In, Or, SubsetEq};
        let guard = ActionEffects {
            may_be_false: !matches!(
                remove_caches(action).kind,
                NodeKind::Constant(Value::TRUE) | NodeKind::Builtin(Assert, _)
            ),
            ..ActionEffects::default()
        };
        match &action.kind {
            _ if !action.facts.has_primes => guard,
            NodeKind::Deferred(_, body) | NodeKind::Action(_, body) => self.analyze_action(body),
            NodeKind::Scope(registers, body) => {
                self.analyze_body(action, body, |it| NodeKind::Scope(registers.clone(), it))
            }
            NodeKind::Binder(Binder::Exists, bounds, body) => ActionEffects {
                may_be_false: true,
                ..self.analyze_body(action, body, |it| {
                    NodeKind::Binder(Binder::Exists, bounds.clone(), it)
                })
            },
            NodeKind::Builtin(Or, disjuncts) => {
                let parts = Vec::from_iter(disjuncts.iter().map(|it| self.analyze_action(it)));
                let guarded = Vec::from_iter(parts.iter().filter_map(|it| it.guarded_part.clone()));
                ActionEffects {
                    may_be_false: parts.iter().all(|it| it.may_be_false),
                    guarded_part: (!guarded.is_empty()).then(|| create_builtin(Or, guarded)),
                    ..self.combine_parts(action, disjuncts, false)
                }
            }
            NodeKind::Builtin(And, conjuncts) => self.combine_parts(action, conjuncts, true),
            NodeKind::Binder(Binder::Forall, _, body) => {
                self.combine_parts(action, [body, body], true)
            }
            NodeKind::Builtin(If | Implies, operands) => {
                self.combine_parts(action, &operands[1..], false)
            }
            NodeKind::Case(arms, other) => {
                self.combine_parts(action, arms.iter().map(|arm| &arm.1).chain(other), false)
            }
            NodeKind::Unchanged(variables, _) => ActionEffects {
                written_mask: compute_mask(variables),
                ..ActionEffects::default()
            },
            NodeKind::Builtin(builtin @ (Equal | In | SubsetEq), operands)
                if let NodeKind::Primed(variable) = operands[0].kind =>
            {
                ActionEffects {
                    written_mask: compute_mask(&[variable]),
                    has_assignment: true,
                    may_be_false: *builtin == In,
                    guarded_part: None,
                }
            }
            NodeKind::Call(..) | NodeKind::Builtin(Apply | Compose | Builtin::KeepVariables, _) => {
                ActionEffects {
                    guarded_part: Some(action.clone()),
                    ..guard
                }
            }
            _ => guard,
        }
    }
}

/// Returns the disjuncts of `action` that may have a late guard.
pub fn find_guarded_part(action: &Code) -> Option<Code> {
    (EffectAnalyzer::default().analyze_action(action)).guarded_part
}
