//! Many actions that pass through the layers together.
//!
//! An *event set* holds the actions that have changed no label so far: the residuals of those that
//! began in higher layers, and implicitly all that begin lower. A *dispatch* splits it for one label
//! into the event set for the child and the steps that change the label. A rule that only reads the
//! upper layers thus becomes local to the lower ones.

use std::sync::atomic::Ordering::Relaxed;

use super::action::{get_step, resolve_step};
use super::event_store::{Dispatch, Events, Source, SourceTable};
use super::scope::create_key;
use super::{Scope, Tables};
use crate::RuleSelection;
use crate::store::Operation;
use crate::symbolic::RuleTerms;
use crate::term::{Shape, TermId, Terms};

/// Appends conditions whose disjunction is `term`, so that each touches few layers.
fn split_disjunction(terms: &Terms, term: TermId, disjuncts: &mut Vec<TermId>) {
    let mut pending = vec![term];
    let mut seen = rustc_hash::FxHashSet::default();
    while let Some(term) = pending.pop() {
        match terms.get_shape(term) {
            _ if !seen.insert(term) => {}
            Shape::Or(left, right) => pending.extend([left, right]),
            Shape::Not(operand) if let Shape::And(left, right) = terms.get_shape(operand) => {
                pending.extend([left, right].map(|conjunct| terms.negate_term(conjunct)));
            }
            _ => disjuncts.push(term),
        }
    }
}

fn has_writes(terms: &Terms, action: TermId) -> bool {
    matches!(terms.get_shape(action), Shape::Guarded(..))
}

/// Returns the actions of those `rules` that write a field.
fn list_rule_actions<'a>(
    tables: &Tables,
    rules: impl IntoIterator<Item = &'a RuleTerms>,
) -> Vec<TermId> {
    let mut actions = Vec::new();
    for rule in rules {
        tables.run_import(|importer| importer.import_rule(rule, &mut actions));
    }
    actions.retain(|&action| has_writes(&tables.memos.terms, action));
    actions
}

pub fn get_top_events(scope: &mut Scope, source: Source) -> u32 {
    if let Some(&events) = scope.local.top_events.get(&source) {
        return events;
    }
    let (tables @ Tables { memos, .. }, model) = (scope.tables, scope.get_model());
    let actions = match source {
        Source::Rules(selection) => list_rule_actions(tables, model.select_rules(selection)),
        Source::Disjuncts(predicate) => {
            let mut actions = Vec::new();
            for disjunct in model.list_disjuncts(predicate) {
                split_disjunction(&memos.terms, tables.import_term(disjunct), &mut actions);
            }
            actions
        }
    };
    let events = memos
        .events
        .create_top_events(&memos.terms, source, actions);
    scope.local.top_events.insert(source, events);
    events
}

/// Returns the event set of only `rules`.
pub fn get_subset_events(scope: &Scope, rules: &[usize]) -> u32 {
    let tables @ Tables { model, memos, .. } = scope.tables;
    let actions = list_rule_actions(tables, rules.iter().map(|&rule| &model.rules[rule]));
    (memos.events).create_top_events(&memos.terms, Source::Rules(RuleSelection::All), actions)
}

#[inline(always)]
pub fn get_events<'a>(scope: &Scope<'a>, id: u32) -> &'a Events {
    scope.tables.memos.events.get_events(id)
}

#[inline(always)]
pub fn get_dispatch<'a>(scope: &mut Scope<'a>, events: u32, label: u32) -> &'a Dispatch {
    let label = label & get_events(scope, events).mask;
    let id = match scope.local.dispatches.get_value(create_key(events, label)) {
        Some(id) => id,
        None => find_dispatch(scope, events, label),
    };
    scope.tables.memos.events.dispatches.get_value(id as u32)
}

#[inline(never)]
fn find_dispatch(scope: &mut Scope, events: u32, label: u32) -> u64 {
    let (store, key) = (&scope.tables.memos.events, create_key(events, label));
    let id = scope
        .get_result(Operation::Dispatch, key)
        .unwrap_or_else(|| {
            let create = || create_dispatch(scope, events, label);
            let id = (store.dispatches).intern_value(key, |dispatch| dispatch.key == key, create);
            scope.insert_result(Operation::Dispatch, key, id);
            id
        });
    scope.local.dispatches.insert_value(key, id.into())
}

fn create_dispatch(scope: &mut Scope, id: u32, label: u32) -> Dispatch {
    let (store, terms) = (&scope.tables.memos.events, scope.get_terms());
    let Events {
        table,
        layer,
        ref residuals,
        ..
    } = *store.get_events(id);
    let SourceTable {
        keeps_conditions,
        lower: lower_table,
        ..
    } = *store.tables.get_value(table);
    let (mut lower, mut changes) = (Vec::with_capacity(residuals.len()), Vec::new());
    for action in store.list_actions(table, residuals) {
        scope.add_work(1);
        let mut step = get_step(scope, action, layer, label);
        if step.residual == TermId::FALSE {
            continue;
        }
        if step.is_pending() || step.get_change() != 0 {
            changes.push(step);
        }
        if step.get_change() != 0 {
            continue;
        }
        if step.is_pending() {
            step = resolve_step(scope, step, layer, label, label);
        }
        if keeps_conditions || has_writes(terms, step.residual) {
            lower.push(step.residual);
        }
    }
    lower.sort_unstable();
    lower.dedup();
    if lower.last() == Some(&TermId::TRUE) {
        lower = vec![TermId::TRUE];
    }
    store
        .heap_bytes
        .fetch_add(size_of_val(&*changes) as u64, Relaxed);
    Dispatch {
        key: create_key(id, label),
        lower: store.intern_events(terms, lower_table.unwrap_or(table), layer + 1, &lower),
        changes: changes.into(),
    }
}
