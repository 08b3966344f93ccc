//! Names the steps of the next-state relation.
//!
//! A step belongs to the innermost definition that is reached from `Next` through disjunctions,
//! existential quantifiers, `LET` and calls alone.

use std::slice;

use indexmap::IndexSet;

use super::Interpreter;
use super::actions::{complete_state, solve_conjuncts, solve_formula};
use super::binders::{evaluate_bounds, visit_quantifier_bindings};
use super::evaluator::Environment;
use super::expressions::{evaluate, test_any};
use super::logged_arguments::{ArgumentHints, evaluate_logged_bound};
use super::sets::{estimate_size, is_symbolic};
use crate::{
    Binder, Builtin, DefinitionId, Expr, ExprKind, Result, Span, Specification, State, Value,
};

/// A label enumerates no set of more elements, such as a `SUBSET` in which the action only tests membership.
const MAX_LABEL_SET_SIZE: f64 = 100_000.0;

/// The definition that a step belongs to. `None` if the next-state relation has no name.
pub type ActionId = Option<DefinitionId>;

/// One action with its arguments.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ActionLabel {
    pub action: ActionId,
    /// An argument that has no value in the current state, or is a large set, is its source text, as a string.
    pub arguments: Vec<Value>,
}

/// Returns the formulas that `formula` selects from, and their action, unless it is a whole step.
pub fn split_formula<'a>(
    specification: &'a Specification,
    formula: &'a Expr,
    action: ActionId,
) -> Option<(&'a [Expr], ActionId)> {
    match &formula.kind {
        ExprKind::Builtin(Builtin::Or, operands) => Some((operands, action)),
        ExprKind::Builtin(Builtin::And, operands) if operands.len() == 1 => {
            Some((operands, action))
        }
        ExprKind::Binder(Binder::Exists, _, body) | ExprKind::Let(_, body) => {
            Some((slice::from_ref(body), action))
        }
        ExprKind::Call(id, _) => {
            let callee = &specification.definitions[*id];
            (!callee.is_recursive).then(|| (slice::from_ref(&callee.body), Some(*id)))
        }
        _ => None,
    }
}

/// Lists the actions of `formula` in source order, each once: those with steps of their own, and those
/// that only enclose others.
pub fn list_actions(
    specification: &Specification,
    formula: &Expr,
    action: ActionId,
) -> [Vec<ActionId>; 2] {
    let (mut actions, mut entered) = (IndexSet::new(), IndexSet::new());
    let mut pending = vec![(formula, action)];
    while let Some((formula, action)) = pending.pop() {
        match split_formula(specification, formula, action) {
            Some((parts, inner)) if inner == action || entered.insert(inner) => {
                if matches!(formula.kind, ExprKind::Call(..)) && inner == action {
                    continue;
                }
                pending.extend(parts.iter().rev().map(|part| (part, inner)));
            }
            Some(_) => {}
            None => drop(actions.insert(action)),
        }
    }
    entered.retain(|it| !actions.contains(it));
    [actions, entered].map(Vec::from_iter)
}

/// Whether `formula`, which belongs to `action`, has a step of `expected` or of its disjuncts.
pub fn has_action(
    interpreter: &Interpreter,
    formula: &Expr,
    action: ActionId,
    expected: ActionId,
) -> bool {
    let specification = interpreter.specification;
    match (split_formula(specification, formula, action), &formula.kind) {
        (None, _) => action == expected,
        (Some((body, callee)), ExprKind::Call(id, _)) => {
            let list = || list_actions(specification, &body[0], callee).concat();
            callee == expected
                || interpreter.actions[*id]
                    .get_or_init(list)
                    .contains(&expected)
        }
        (Some((parts, _)), _) => parts
            .iter()
            .any(|it| has_action(interpreter, it, action, expected)),
    }
}

/// Receives a whole step's formula with its label. Returns true to stop.
pub type StepVisitor<'a> = &'a mut dyn FnMut(&ActionLabel, &Expr, Environment) -> Result<bool>;

#[derive(Clone, Copy)]
pub struct ActionSelection<'a> {
    pub hints: ArgumentHints<'a>,
    pub action: ActionId,
    /// Whether the steps of its named disjuncts count as its own.
    pub includes_nested: bool,
}

/// Visits the steps of `formula`, or only those of the action `selection`.
pub fn visit_steps(
    formula: &Expr,
    label: &ActionLabel,
    selection: Option<ActionSelection>,
    environment: Environment,
    visit: StepVisitor,
) -> Result<bool> {
    let specification = environment.evaluator.specification;
    let interpreter = environment.evaluator.interpreter;
    if selection.is_some_and(|it| it.includes_nested && it.action == label.action) {
        return visit_steps(formula, label, None, environment, &mut |_, step, inner| {
            visit(label, step, inner)
        });
    }
    if selection.is_some_and(|it| !has_action(interpreter, formula, label.action, it.action)) {
        return Ok(false);
    }
    let Some((parts, action)) = split_formula(specification, formula, label.action) else {
        return visit(label, formula, environment);
    };
    let mut visit_parts = |label: &ActionLabel, inner: Environment| {
        test_any(parts, |part| {
            visit_steps(part, label, selection, inner, visit)
        })
    };
    let callee_label;
    let label = match &formula.kind {
        ExprKind::Binder(_, bounds, body) => {
            let sets = match selection {
                Some(it) => (bounds.iter())
                    .map(|bound| {
                        evaluate_logged_bound(
                            bound,
                            body,
                            [label.action, it.action],
                            it.hints,
                            environment,
                        )
                    })
                    .collect(),
                None => evaluate_bounds(bounds, environment),
            }?;
            return visit_quantifier_bindings(bounds, &sets, environment, &mut |inner| {
                visit_parts(label, inner)
            });
        }
        ExprKind::Call(_, arguments) => {
            let arguments = arguments
                .iter()
                .map(|it| describe_argument(it, environment))
                .collect();
            callee_label = ActionLabel { action, arguments };
            &callee_label
        }
        _ => label,
    };
    let entered = environment.enter_body(formula, |_, inner| visit_parts(label, inner));
    entered.unwrap_or_else(|| visit_parts(label, environment))
}

pub fn describe_argument(argument: &Expr, environment: Environment) -> Value {
    let specification = environment.evaluator.specification;
    let is_operator = matches!(argument.kind, ExprKind::Lambda(..));
    let is_large_set = is_symbolic(argument, environment, &mut 0)
        && estimate_size(argument, environment).is_ok_and(|size| size > MAX_LABEL_SET_SIZE);
    let count_effects = || environment.evaluator.effect_count.get();
    let effect_count = count_effects();
    // The action evaluates the argument again, and may then draw another value.
    let value = (!is_operator && !is_large_set)
        .then(|| evaluate(argument, environment).ok())
        .flatten()
        .filter(|_| !specification.has_registers || count_effects() == effect_count);
    value.unwrap_or_else(|| {
        Value::String(
            specification
                .symbols
                .get_symbol(&specification.get_source_line(argument.span)),
        )
    })
}

/// Visits each state that `formula` constructs.
pub fn visit_solutions(
    formula: &Expr,
    environment: Environment,
    visit: &mut dyn FnMut(State) -> Result<()>,
) -> Result<()> {
    let result = solve_formula(formula, environment, &mut |context| {
        let state = complete_state(environment.with_context(context)).map_err(|mut error| {
            error.span = Some(formula.span);
            error
        });
        visit(state?).map(|()| false)
    });
    result.map(drop)
}

/// Returns the index and the span of the first conjunct of `formula` that leaves no solution.
pub fn find_false_conjunct(
    formula: &Expr,
    environment: Environment,
) -> Result<Option<(usize, Span)>> {
    let conjuncts = match &formula.kind {
        ExprKind::Builtin(Builtin::And, conjuncts) => conjuncts,
        _ => slice::from_ref(formula),
    };
    for (index, conjunct) in conjuncts.iter().enumerate() {
        if !solve_conjuncts(&conjuncts[..=index], environment, &mut |_| Ok(true))? {
            return Ok(Some((index, conjunct.span)));
        }
    }
    Ok(None)
}
