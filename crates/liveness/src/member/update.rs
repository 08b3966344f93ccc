//! Changes the region and the open states of one own node.

use fleetcheck_model::StateCondition;

use super::node::{Visitor, is_empty};
use crate::operation::{Operation, Register, Steps};
use crate::{NodeSpace, Result};

/// Returns the register that is not empty in the nodes which `operation` works on.
pub fn get_active_register(operation: &Operation) -> Register {
    match operation {
        Operation::Close { .. } | Operation::Remove(_) => Register::Open,
        _ => Register::Region,
    }
}

/// Runs `operation` on one node. A closure or a trimming considers only the changes in or after
/// `min_version`, which is 0 on the first visit.
#[inline]
pub fn update_node<S: NodeSpace>(
    visitor: &mut Visitor<S>,
    operation: &Operation,
    min_version: u32,
) -> Result {
    let old_region = visitor.load_set(Register::Region);
    let (mut region, mut open) = (old_region, S::Set::default());
    match operation {
        Operation::Restrict {
            scope,
            condition,
            included,
        } => {
            region = visitor.select_condition(visitor.load_set(*scope), condition)?;
            if let Some(included) = included.map(|register| visitor.load_set(register)) {
                region = (visitor.round.space).unite_sets(
                    &mut visitor.worker.context,
                    region,
                    included,
                )?;
            }
        }
        Operation::Open { target, steps } => {
            open = visitor.exclude_target(region, target, steps)?
        }
        Operation::Close { steps, .. } => open = close_states(visitor, steps, min_version)?,
        Operation::Remove(condition) => {
            let removed = visitor.select_condition(visitor.load_set(Register::Open), condition)?;
            region = visitor.remove_subset(region, removed)?;
        }
        Operation::Trim {
            steps, must_move, ..
        } => region = trim_states(visitor, steps, must_move, min_version)?,
        _ => unreachable!("{operation:?} does not work on single nodes"),
    }
    visitor.worker.has_changed |= visitor.round.graph.update_node(visitor.node, region, open);
    visitor.worker.report.has_removed |= region != old_region;
    Ok(())
}

/// Returns the open states that reach no other state of the region.
#[inline]
fn close_states<S: NodeSpace>(
    visitor: &mut Visitor<S>,
    steps: &Steps,
    min_version: u32,
) -> Result<S::Set> {
    let (graph, space) = (visitor.round.graph, visitor.round.space);
    let [region, mut open] = [Register::Region, Register::Open].map(|it| visitor.load_set(it));
    let core = visitor.get_layered_core(visitor.node);
    if min_version == 0 {
        open = space.close_backward(&mut visitor.worker.context, core, steps, region, open)?;
    }
    let locally_closed = open;
    for edge in visitor.view.iterate_edges(visitor.node)? {
        let target = edge.target;
        if is_empty(open) {
            break;
        } else if !edge.kind.is_followed(steps) || !graph.is_recent(target, min_version) {
            continue;
        }
        let [target_region, target_open] =
            [Register::Region, Register::Open].map(|it| graph.load_set(it, target));
        let targets = visitor.remove_subset(target_region, target_open)?;
        if !is_empty(targets) {
            let context = &mut visitor.worker.context;
            let sources =
                space.select_sources(context, edge.kind.get_label(), steps, open, targets)?;
            open = visitor.remove_subset(open, sources)?;
        }
    }
    if open != locally_closed {
        open = space.close_backward(&mut visitor.worker.context, core, steps, region, open)?;
    }
    Ok(open)
}

/// Returns the region without the states that must move and have no successor in it.
fn trim_states<S: NodeSpace>(
    visitor: &mut Visitor<S>,
    steps: &Steps,
    must_move: &StateCondition,
    min_version: u32,
) -> Result<S::Set> {
    let (graph, region) = (visitor.round.graph, visitor.load_set(Register::Region));
    let targets = visitor
        .view
        .iterate_edges(visitor.node)?
        .map(|edge| edge.target);
    if ![visitor.node]
        .into_iter()
        .chain(targets)
        .any(|node| graph.is_recent(node, min_version))
    {
        return Ok(region);
    }
    let dead_ends = visitor.exclude_sources(region, (steps, &[]), Register::Region)?;
    let removed = visitor.select_condition(dead_ends, must_move)?;
    visitor.remove_subset(region, removed)
}
