//! Predecessors, always within a given set of sources.

use super::Scope;
use super::action::{get_step, visit_outcomes};
use super::algebra::{intersect_sets, unite_sets};
use super::events::{get_dispatch, get_events};
use super::scope::create_key;
use crate::store::{Operation, mix_bits};
use crate::term::TermId;
use crate::{SetId, SetResult};

/// Memoizes a function of an action or an event set, and two sets.
#[inline(always)]
fn memoize_triple(
    scope: &mut Scope,
    operation: Operation,
    (id, sources, targets): (u32, SetId, SetId),
    compute: impl FnOnce(&mut Scope) -> SetResult,
) -> SetResult {
    // The stored `id` makes the key invertible.
    let key = create_key(sources.0, targets.0) ^ mix_bits(id.into());
    match scope.get_wide_result(operation, key) {
        Some((result, [stored, _])) if stored == u64::from(id) => return Ok(SetId(result)),
        _ => {}
    }
    let result = compute(scope)?;
    scope.insert_wide_result(operation, key, result.0, [id.into(), 0]);
    scope.poll_limits()?;
    Ok(result)
}

/// Returns the states of `sources` whose successor under `action` lies in `targets`.
pub fn select_sources(
    scope: &mut Scope,
    action: TermId,
    (sources, targets): (SetId, SetId),
    layer: usize,
) -> SetResult {
    if action == TermId::FALSE || targets.is_empty() {
        return Ok(SetId::EMPTY);
    }
    if action == TermId::TRUE {
        return intersect_sets(scope, sources, targets);
    }
    memoize_triple(
        scope,
        Operation::SelectSources,
        (action.0, sources, targets),
        |scope| {
            let target_edges = scope.tables.nodes.get_edges(targets);
            scope.map_children(sources, |scope, label, child| {
                let mut selected = SetId::EMPTY;
                let step = get_step(scope, action, layer, label);
                visit_outcomes(
                    scope,
                    step,
                    (label, child),
                    layer,
                    |scope, change, residual| {
                        let target = target_edges.find_child(label ^ change);
                        let found = select_sources(scope, residual, (child, target), layer + 1)?;
                        selected = unite_sets(scope, selected, found)?;
                        Ok(())
                    },
                )?;
                Ok(selected)
            })
        },
    )
}

/// Adds to `selected` the states of an edge that a step of `events` takes to another label, and
/// there into the set that `get_targets` gives.
#[inline(always)]
fn add_changing_sources(
    scope: &mut Scope,
    events: u32,
    (label, child): (u32, SetId),
    mut selected: SetId,
    get_targets: impl Fn(u32) -> SetId,
) -> SetResult {
    let layer = get_events(scope, events).layer;
    for &step in &get_dispatch(scope, events, label).changes {
        if selected == child {
            break;
        }
        scope.add_work(1);
        visit_outcomes(
            scope,
            step,
            (label, child),
            layer,
            |scope, change, residual| {
                if change != 0 {
                    let found = select_sources(
                        scope,
                        residual,
                        (child, get_targets(label ^ change)),
                        layer + 1,
                    )?;
                    selected = unite_sets(scope, selected, found)?;
                }
                Ok(())
            },
        )?;
    }
    Ok(selected)
}

/// Returns the states of `sources` that a step of `events` takes to a different state in `targets`.
pub fn select_predecessors(
    scope: &mut Scope,
    events: u32,
    sources: SetId,
    targets: SetId,
) -> SetResult {
    if targets.is_empty() || get_events(scope, events).is_empty {
        return Ok(SetId::EMPTY);
    }
    memoize_triple(
        scope,
        Operation::SelectPredecessors,
        (events, sources, targets),
        |scope| {
            let target_edges = scope.tables.nodes.get_edges(targets);
            scope.map_children(sources, |scope, label, child| {
                let lower = get_dispatch(scope, events, label).lower;
                let selected =
                    select_predecessors(scope, lower, child, target_edges.find_child(label))?;
                add_changing_sources(scope, events, (label, child), selected, |label| {
                    target_edges.find_child(label)
                })
            })
        },
    )
}

/// Returns the states of `within` from which steps of `events` inside `within` lead to its subset
/// `targets`.
pub fn close_backward(scope: &mut Scope, events: u32, within: SetId, targets: SetId) -> SetResult {
    if targets.is_empty() || targets == within || get_events(scope, events).is_empty {
        return Ok(targets);
    }
    memoize_triple(
        scope,
        Operation::CloseBackward,
        (events, within, targets),
        |scope| {
            let target_edges = scope.tables.nodes.get_edges(targets);
            let edges = Vec::from_iter(scope.get_edges(within));
            let mut reached =
                Vec::from_iter(edges.iter().map(|edge| target_edges.find_child(edge.0)));
            // Steps tend to raise labels, so the first sweep descends.
            let mut order = Vec::from_iter((0..edges.len()).rev());
            while !order.is_empty() {
                let mut has_changed = false;
                for &index in &order {
                    let (label, child) = edges[index];
                    let selected = add_changing_sources(
                        scope,
                        events,
                        (label, child),
                        reached[index],
                        |label| {
                            let index = edges.binary_search_by_key(&label, |edge| edge.0);
                            index.map_or(SetId::EMPTY, |index| reached[index])
                        },
                    )?;
                    let lower = get_dispatch(scope, events, label).lower;
                    let closed = close_backward(scope, lower, child, selected)?;
                    has_changed |= std::mem::replace(&mut reached[index], closed) != closed;
                }
                order.retain(|&index| has_changed && reached[index] != edges[index].1);
                order.reverse();
                scope.poll_limits()?;
            }
            let start = scope.begin_node();
            (edges.iter().zip(reached)).for_each(|(edge, child)| scope.push_edge(edge.0, child));
            scope.finish_node(start)
        },
    )
}
