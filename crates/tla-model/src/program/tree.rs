//! From completed decision trees to expressions of the IR.

use fleetcheck_model::FailureId;
use fleetcheck_model::ir::{Effects, Expr, Operator};
use itertools::Itertools;

use crate::fault::Fault;

/// A guard and a body that give at most one successor.
pub type Alternative = (Expr, Expr);

/// A completed tree.
#[derive(PartialEq)]
pub enum Tree {
    Empty,
    Fault(Fault),
    Step(Expr),
    /// Exactly one of the tests holds.
    Choice(Vec<(Expr, Tree)>),
    Fork(Vec<Tree>),
}

/// Selects the value of the first case whose test holds, given that one holds.
fn create_selection(cases: impl DoubleEndedIterator<Item = (Expr, Expr)>) -> Expr {
    let mut cases = cases.rev();
    let last = cases.next().map_or(Expr::boolean(false), |case| case.1);
    cases.fold(last, |otherwise, (test, then)| {
        match (then.get_constant(), otherwise.get_constant()) {
            _ if then == otherwise && test.get_effects().is_empty() => then,
            (_, Some(0)) if is_condition(&then) => Expr::all([test, then]),
            (Some(0), _) if is_condition(&otherwise) => Expr::all([!test, otherwise]),
            (Some(1), _) if is_condition(&otherwise) => Expr::any([test, otherwise]),
            _ => Expr::branch(test, then, otherwise),
        }
    })
}

fn is_condition(value: &Expr) -> bool {
    !value.get_effects().contains(Effects::WRITE_STATE) && !value.is_divergent()
}

fn has_step(tree: &Tree) -> bool {
    match tree {
        Tree::Step(_) => true,
        Tree::Choice(cases) => cases.iter().any(|case| has_step(&case.1)),
        Tree::Fork(branches) => branches.iter().any(has_step),
        Tree::Empty | Tree::Fault(_) => false,
    }
}

/// Returns whether `tree` reaches a step or [`Fault::Refuted`]. Only the latter ends a fork early.
pub fn lower_hit(tree: &Tree) -> Expr {
    match tree {
        Tree::Empty => Expr::boolean(false),
        Tree::Step(_) | Tree::Fault(Fault::Refuted) => Expr::boolean(true),
        Tree::Fault(fault) => Expr::fail(*fault as FailureId),
        Tree::Choice(cases) => create_selection(
            cases
                .iter()
                .map(|(test, tree)| (test.clone(), lower_hit(tree))),
        ),
        Tree::Fork(branches) => {
            let hits = branches.iter().map(lower_hit).collect_vec();
            if has_step(tree) && hits.iter().any(|hit| !hit.get_effects().is_empty()) {
                return (hits
                    .into_iter()
                    .reduce(|left, right| Expr::binary(Operator::BitOr, left, right)))
                .expect("the fork has a step");
            }
            Expr::any(hits)
        }
    }
}

pub fn list_alternatives(tree: &Tree) -> Vec<Alternative> {
    let cases = match tree {
        Tree::Empty => return Vec::new(),
        Tree::Fault(fault) => return vec![(Expr::boolean(true), Expr::fail(*fault as FailureId))],
        Tree::Step(stores) => return vec![(Expr::boolean(true), stores.clone())],
        Tree::Fork(branches) => return branches.iter().flat_map(list_alternatives).collect(),
        Tree::Choice(cases) => cases
            .iter()
            .map(|(test, tree)| (test, list_alternatives(tree)))
            .collect_vec(),
    };
    if cases.iter().any(|case| case.1.len() > 1) {
        let guarded = cases.into_iter().flat_map(|(test, alternatives)| {
            (alternatives.into_iter())
                .map(move |(guard, body)| (Expr::all([test.clone(), guard]), body))
        });
        return guarded.collect();
    }
    let guards = (cases.iter()).map(|(test, alternatives)| {
        (
            (*test).clone(),
            alternatives
                .first()
                .map_or(Expr::boolean(false), |first| first.0.clone()),
        )
    });
    let guard = create_selection(guards);
    if guard.get_constant() == Some(0) {
        return Vec::new();
    }
    let bodies = (cases.iter()).filter_map(|(test, alternatives)| {
        Some(((*test).clone(), alternatives.first()?.1.clone()))
    });
    vec![(guard, create_selection(bodies))]
}
