//! Successors under an event set: after one step, and after any number of steps.

use std::collections::VecDeque;

use smallvec::SmallVec;

use super::Scope;
use super::action::{apply_action, visit_outcomes};
use super::algebra::{finish_unsorted_node, unite_sets};
use super::events::{get_dispatch, get_events};
use super::scope::create_key;
use crate::store::Operation;
use crate::{SetId, SetResult};

/// Calls `visit` with the label and the child of each image of an edge under a step of `events`
/// that changes the label.
#[inline(always)]
fn visit_images(
    scope: &mut Scope,
    events: u32,
    (label, child): (u32, SetId),
    mut visit: impl FnMut(&mut Scope, u32, SetId) -> SetResult<()>,
) -> SetResult<()> {
    let layer = get_events(scope, events).layer;
    for &step in &get_dispatch(scope, events, label).changes {
        scope.add_work(1);
        visit_outcomes(
            scope,
            step,
            (label, child),
            layer,
            |scope, change, residual| {
                if change == 0 {
                    return Ok(());
                }
                match apply_action(scope, residual, child, layer + 1)? {
                    SetId::EMPTY => Ok(()),
                    image => visit(scope, label ^ change, image),
                }
            },
        )?;
    }
    Ok(())
}

/// Returns the successors of `set` that differ from their source.
pub fn apply_events(scope: &mut Scope, events: u32, set: SetId) -> SetResult {
    if get_events(scope, events).is_empty {
        return Ok(SetId::EMPTY);
    }
    scope.memoize_set(Operation::ApplyEvents, create_key(events, set.0), |scope| {
        let start = scope.begin_node();
        for (label, child) in scope.get_edges(set) {
            let lower = get_dispatch(scope, events, label).lower;
            let image = apply_events(scope, lower, child)?;
            scope.push_edge(label, image);
            visit_images(scope, events, (label, child), |scope, label, image| {
                scope.push_edge(label, image);
                Ok(())
            })?;
        }
        finish_unsorted_node(scope, start)
    })
}

/// An edge of a node that is being saturated.
#[derive(Clone, Copy)]
struct OpenEdge {
    label: u32,
    child: SetId,
    /// The part of `child` whose images were added. The edge is queued unless the two are equal.
    expanded: SetId,
}

/// Returns the least superset of `set` that is closed under `events`.
#[inline]
pub fn saturate_set(scope: &mut Scope, events: u32, set: SetId) -> SetResult {
    if get_events(scope, events).is_empty {
        return Ok(set);
    }
    match scope.get_result(Operation::Saturate, create_key(events, set.0)) {
        Some(result) => Ok(SetId(result)),
        None => saturate_node(scope, events, set),
    }
}

fn saturate_node(scope: &mut Scope, events: u32, node: SetId) -> SetResult {
    let open_edge = |label, child| OpenEdge {
        label,
        child,
        expanded: SetId::EMPTY,
    };
    let mut edges = SmallVec::<[OpenEdge; 16]>::new();
    edges.extend(
        scope
            .get_edges(node)
            .map(|(label, child)| open_edge(label, child)),
    );
    let mut queue = VecDeque::from_iter(edges.iter().map(|edge| edge.label));
    while let Some(label) = queue.pop_front() {
        let index = edges.partition_point(|edge| edge.label < label);
        let child = edges[index].child;
        let dispatch = get_dispatch(scope, events, label);
        let child = saturate_set(scope, dispatch.lower, child)?;
        (edges[index].child, edges[index].expanded) = (child, child);
        visit_images(scope, events, (label, child), |scope, label, image| {
            match edges.binary_search_by_key(&label, |edge| edge.label) {
                Ok(index) => {
                    let edge = &mut edges[index];
                    let was_queued = edge.child != edge.expanded;
                    edge.child = unite_sets(scope, edge.child, image)?;
                    if !was_queued && edge.child != edge.expanded {
                        queue.push_back(label);
                    }
                }
                Err(index) => {
                    edges.insert(index, open_edge(label, image));
                    queue.push_back(label);
                }
            }
            Ok(())
        })?;
        scope.poll_limits()?;
        if scope.should_cut_closure() {
            break;
        }
    }
    let start = scope.begin_node();
    edges
        .iter()
        .for_each(|edge| scope.push_edge(edge.label, edge.child));
    let result = scope.finish_node(start)?;
    if scope.should_cut_closure() {
        return Ok(result);
    }
    scope.insert_result(Operation::Saturate, create_key(events, node.0), result.0);
    if result != node {
        scope.insert_result(Operation::Saturate, create_key(events, result.0), result.0);
    }
    scope.poll_limits()?;
    Ok(result)
}
