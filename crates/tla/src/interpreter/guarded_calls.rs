//! Finds the steps that call an action within a conjunction, a conditional or an argument. Such a step has
//! the name of the caller, but a log may name the called action.

use std::slice;

use super::actions::{complete_state, solve_conjuncts, solve_formula};
use super::binders::{evaluate_bounds, visit_quantifier_bindings};
use super::environment::{EvaluationContext, Referent, Scope, search_local};
use super::evaluator::Environment;
use super::expressions::{evaluate_bool, is_unchanged, select_arm, select_branch, test_any};
use super::steps::{describe_argument, split_formula};
use crate::{Binder, Builtin, DefinitionId, Expr, ExprKind, Result, Specification, State, Value};

/// The expressions and set elements that may be evaluated to find the guarded calls in one state. A caller may
/// range over a set such as `SUBSET messages`, which a log of direct calls must not have to wait for.
pub const GUARDED_CALL_BUDGET: u64 = 1 << 20;

/// Receives the arguments of the call, and a solution that contains it. Returns true to stop.
type CallContinuation<'a> = &'a mut dyn FnMut(&[Value], &EvaluationContext) -> Result<bool>;

/// The definitions that may call `action`, directly or indirectly.
pub struct Callers {
    action: DefinitionId,
    /// By definition. It includes `action`.
    has_call: Vec<bool>,
    /// By definition.
    has_guarded_call: Vec<bool>,
}

impl Callers {
    pub fn new(specification: &Specification, action: DefinitionId) -> Self {
        let definitions = &specification.definitions;
        let mut callers = Self {
            action,
            has_call: (0..definitions.len()).map(|id| id == action).collect(),
            has_guarded_call: vec![false; definitions.len()],
        };
        let mut has_changed = true;
        while std::mem::take(&mut has_changed) {
            for (id, definition) in definitions.iter().enumerate().filter(|it| it.0 != action) {
                if callers.may_call(&definition.body, None) {
                    let is_guarded = callers.may_guard_call(specification, &definition.body, None);
                    has_changed |=
                        !callers.has_call[id] || is_guarded != callers.has_guarded_call[id];
                    (callers.has_call[id], callers.has_guarded_call[id]) = (true, is_guarded);
                }
            }
        }
        callers
    }

    fn may_call(&self, formula: &Expr, scope: Scope) -> bool {
        let mut has_call = match formula.kind {
            ExprKind::Builtin(Builtin::Enabled | Builtin::Not, _) => return false,
            ExprKind::Call(id, _) => self.has_call[id],
            ExprKind::Local(local, _)
                if let Some(Referent::Operator(callee)) = search_local(scope, local) =>
            {
                callee.is_recursive || self.may_call(callee.body, callee.scope)
            }
            _ => false,
        };
        formula.visit_children(|child| has_call = has_call || self.may_call(child, scope));
        has_call
    }

    /// Whether `formula`, which selects steps, may have a call that does not name its step.
    fn may_guard_call(&self, specification: &Specification, formula: &Expr, scope: Scope) -> bool {
        let may_call = |part: &Expr| self.may_call(part, scope);
        match (&formula.kind, split_formula(specification, formula, None)) {
            (_, None) => may_call(formula),
            (ExprKind::Call(id, arguments), _) => {
                *id != self.action && (self.has_guarded_call[*id] || arguments.iter().any(may_call))
            }
            (ExprKind::Let(locals, _), _) if locals.iter().any(|it| may_call(&it.1.body)) => true,
            (_, Some((parts, _))) => {
                (parts.iter()).any(|part| self.may_guard_call(specification, part, scope))
            }
        }
    }
}

/// Enumerates the guarded calls of one action whose arguments `is_selected` accepts.
pub struct CallSearch<'a> {
    pub callers: &'a Callers,
    pub is_selected: &'a dyn Fn(&[Value]) -> bool,
}

impl CallSearch<'_> {
    /// Visits the arguments and the successor of each step of `formula` with a guarded call. A step whose
    /// evaluation fails has no further successor.
    pub fn visit_steps(
        &self,
        formula: &Expr,
        environment: Environment,
        visit: &mut dyn FnMut(&[Value], State),
    ) -> Result<bool> {
        let specification = environment.evaluator.specification;
        if !(self.callers).may_guard_call(specification, formula, environment.scope) {
            return Ok(false);
        }
        let result = match (&formula.kind, split_formula(specification, formula, None)) {
            (_, None) => self.solve_with_call(formula, environment, &mut |arguments, context| {
                visit(
                    arguments,
                    complete_state(environment.with_context(context))?,
                );
                Ok(false)
            }),
            (ExprKind::Binder(_, bounds, body), _) => evaluate_bounds(bounds, environment)
                .and_then(|sets| {
                    visit_quantifier_bindings(bounds, &sets, environment, &mut |inner| {
                        self.visit_steps(body, inner, visit)
                    })
                }),
            (_, Some((parts, _))) => environment
                .enter_body(formula, |body, inner| self.visit_steps(body, inner, visit))
                .unwrap_or_else(|| test_any(parts, |it| self.visit_steps(it, environment, visit))),
        };
        result.or_else(|error| {
            if error.is_limit() {
                Err(error)
            } else {
                Ok(false)
            }
        })
    }

    /// As [`solve_formula`], for the solutions that contain a selected call.
    fn solve_with_call(
        &self,
        formula: &Expr,
        environment: Environment,
        proceed: CallContinuation,
    ) -> Result<bool> {
        if !self.callers.may_call(formula, environment.scope) {
            return Ok(false);
        }
        let solve_node = || match &formula.kind {
            ExprKind::Call(id, arguments) if *id == self.callers.action => {
                let values = arguments
                    .iter()
                    .map(|it| describe_argument(it, environment));
                let values = Vec::from_iter(values);
                Ok((self.is_selected)(&values)
                    && solve_conjuncts(slice::from_ref(formula), environment, &mut |context| {
                        proceed(&values, context)
                    })?)
            }
            ExprKind::Builtin(builtin, operands) if *builtin != Builtin::MappedVariable => {
                self.solve_builtin(*builtin, operands, environment, proceed)
            }
            ExprKind::Case(arms, other) => {
                self.solve_with_call(select_arm(arms, other, environment)?, environment, proceed)
            }
            ExprKind::Binder(binder @ (Binder::Exists | Binder::Forall), bounds, body) => {
                let sets = evaluate_bounds(bounds, environment)?;
                visit_quantifier_bindings(bounds, &sets, environment, &mut |inner| {
                    self.solve_with_call(body, inner, &mut |arguments, context| match binder {
                        Binder::Exists => proceed(arguments, context),
                        _ => solve_formula(formula, environment.with_context(context), &mut |it| {
                            proceed(arguments, it)
                        }),
                    })
                })
            }
            _ => environment
                .enter_body(formula, |body, inner| {
                    self.solve_with_call(body, inner, proceed)
                })
                .unwrap_or(Ok(false)),
        };
        environment.evaluator.run_nested(formula.span, solve_node)
    }

    fn solve_builtin(
        &self,
        builtin: Builtin,
        operands: &[Expr],
        environment: Environment,
        proceed: CallContinuation,
    ) -> Result<bool> {
        match (builtin, operands) {
            (Builtin::And, _) => test_any(0..operands.len(), |index| {
                Ok(self.callers.may_call(&operands[index], environment.scope)
                    && solve_conjuncts(&operands[..index], environment, &mut |before| {
                        let inner = environment.with_context(before);
                        self.solve_with_call(&operands[index], inner, &mut |arguments, after| {
                            let inner = environment.with_context(after);
                            solve_conjuncts(&operands[index + 1..], inner, &mut |it| {
                                proceed(arguments, it)
                            })
                        })
                    })?)
            }),
            (Builtin::Or, _) => test_any(operands, |it| {
                self.solve_with_call(it, environment, proceed)
            }),
            (Builtin::If, _) => {
                self.solve_with_call(select_branch(operands, environment)?, environment, proceed)
            }
            (Builtin::Implies, [premise, conclusion]) => Ok(evaluate_bool(premise, environment)?
                && self.solve_with_call(conclusion, environment, proceed)?),
            (Builtin::ActionOrStutter | Builtin::KeepVariables, [action, ..]) => {
                self.solve_with_call(action, environment, proceed)
            }
            (Builtin::ActionAndChange, [action, subscript]) => {
                self.solve_with_call(action, environment, &mut |arguments, context| {
                    let inner = environment.with_context(context);
                    Ok(!is_unchanged(subscript, inner)? && proceed(arguments, context)?)
                })
            }
            _ => Ok(false),
        }
    }
}
