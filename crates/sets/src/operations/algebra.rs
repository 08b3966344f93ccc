//! Union, difference and intersection of two sets of one layer.

use super::Scope;
use super::scope::create_key;
use crate::store::{Edge, Edges, Operation};
use crate::{SetId, SetResult};

#[inline]
pub fn unite_sets(scope: &mut Scope, left: SetId, right: SetId) -> SetResult {
    let (left, right) = (left.min(right), left.max(right));
    if left.is_empty() || left == right {
        return Ok(right);
    }
    unite_nodes(scope, left, right)
}

fn unite_nodes(scope: &mut Scope, left: SetId, right: SetId) -> SetResult {
    scope.memoize_set(Operation::Unite, create_key(left.0, right.0), |scope| {
        let start = scope.begin_node();
        let (left_edges, mut right_edges) = (scope.get_edges(left), scope.get_edges(right));
        let lengths = [left_edges.len(), right_edges.len()];
        // Whether each operand has the children of the result on its own labels.
        let mut is_unchanged = [true; 2];
        for (label, mut child) in left_edges {
            while let Some(edge) = right_edges
                .peek_edge()
                .filter(|edge| edge.get_label() <= label)
            {
                right_edges.next();
                if edge.get_label() < label {
                    scope.local.stack.push(edge);
                } else {
                    let union = unite_sets(scope, child, edge.get_child())?;
                    is_unchanged[0] &= union == child;
                    is_unchanged[1] &= union == edge.get_child();
                    child = union;
                }
            }
            scope.push_edge(label, child);
        }
        right_edges.for_each(|(label, child)| scope.push_edge(label, child));
        let length = scope.begin_node() - start;
        match (0..2).find(|&side| is_unchanged[side] && lengths[side] == length) {
            Some(side) => {
                scope.local.stack.truncate(start);
                Ok([left, right][side])
            }
            None => scope.finish_node(start),
        }
    })
}

/// Ends the node that began at `start`. Edges with equal labels are united.
pub fn finish_unsorted_node(scope: &mut Scope, start: usize) -> SetResult {
    scope.local.stack[start..].sort_unstable();
    let mut end = start;
    for index in start..scope.local.stack.len() {
        let mut edge = scope.local.stack[index];
        if end > start && scope.local.stack[end - 1].get_label() == edge.get_label() {
            end -= 1;
            let child = unite_sets(scope, scope.local.stack[end].get_child(), edge.get_child())?;
            edge = Edge::new(edge.get_label(), child);
        }
        scope.local.stack[end] = edge;
        end += 1;
    }
    scope.local.stack.truncate(end);
    scope.finish_node(start)
}

#[inline]
pub fn subtract_sets(scope: &mut Scope, left: SetId, right: SetId) -> SetResult {
    match (left, right) {
        _ if left == right => Ok(SetId::EMPTY),
        (SetId::EMPTY, _) | (_, SetId::EMPTY) => Ok(left),
        _ => combine_nodes(scope, Operation::Subtract, left, right, subtract_sets),
    }
}

/// Like `subtract_sets` for a `subset` of `whole`, but it also memoizes the inverse difference.
pub fn remove_subset(scope: &mut Scope, whole: SetId, subset: SetId) -> SetResult {
    let rest = subtract_sets(scope, whole, subset)?;
    scope.insert_result(Operation::Subtract, create_key(whole.0, rest.0), subset.0);
    Ok(rest)
}

#[inline]
pub fn intersect_sets(scope: &mut Scope, left: SetId, right: SetId) -> SetResult {
    let (left, right) = (left.min(right), left.max(right));
    if left.is_empty() || left == right {
        return Ok(left);
    }
    combine_nodes(scope, Operation::Intersect, left, right, intersect_sets)
}

/// Combines each child of `left` with the child of `right` that has its label.
fn combine_nodes(
    scope: &mut Scope,
    operation: Operation,
    left: SetId,
    right: SetId,
    combine: impl Fn(&mut Scope, SetId, SetId) -> SetResult,
) -> SetResult {
    scope.memoize_set(operation, create_key(left.0, right.0), |scope| {
        let mut right_edges = scope.get_edges(right);
        scope.map_children(left, |scope, label, child| {
            combine(scope, child, advance_to_label(&mut right_edges, label))
        })
    })
}

/// Skips the edges below `label`, and returns the child at `label`.
#[inline(always)]
fn advance_to_label(edges: &mut Edges, label: u32) -> SetId {
    while let Some(edge) = edges.peek_edge() {
        match edge.get_label().cmp(&label) {
            std::cmp::Ordering::Less => edges.next(),
            std::cmp::Ordering::Equal => return edge.get_child(),
            std::cmp::Ordering::Greater => break,
        };
    }
    SetId::EMPTY
}
