//! The operations that pass over the region or the open states.

use super::block::BlockView;
use super::budget::SweepBudget;
use super::components;
use super::flat_update::FlatUpdate;
use super::graph::Graph;
use super::node::Visitor;
use super::threads::{Threads, Worker};
use super::update::{get_active_register, update_node};
use super::{Environment, Round};
use crate::operation::{Operation, Register};
use crate::space::Column;
use crate::{NodeSpace, Result};

/// Lists the blocks that have states in `register`.
fn list_blocks<S: NodeSpace>(graph: &Graph<S>, register: Register) -> Vec<usize> {
    let column = graph.get_column(register);
    let has_states = |&block: &usize| {
        column
            .iterate_nodes(graph.get_block_range(block))
            .next()
            .is_some()
    };
    (0..graph.blocks.len()).filter(has_states).collect()
}

/// Runs `operation` on the nodes of `block` that have states in `register`.
#[inline]
fn update_block<S: NodeSpace>(
    worker: &mut Worker<S>,
    round: Round<S>,
    (block, register): (usize, Register),
    (operation, flat_update): (&Operation, &Option<FlatUpdate>),
    (is_ascending, min_version): (bool, u32),
) -> Result {
    if let Some(update) = flat_update {
        return update.update_block(worker, round, block, is_ascending);
    }
    let range = round.graph.get_block_range(block);
    let view = BlockView::new(round, range.start);
    let mut nodes = std::mem::take(&mut worker.block_nodes);
    nodes.clear();
    nodes.extend(round.graph.get_column(register).iterate_nodes(range));
    if !is_ascending {
        nodes.reverse();
    }
    worker.visit_count += nodes.len();
    for &node in &nodes {
        update_node(
            &mut Visitor::new(worker, round, &view, node),
            operation,
            min_version,
        )?;
    }
    worker.block_nodes = nodes;
    Ok(())
}

/// Runs `operation` once on each node that it affects.
pub fn run_pass<S: NodeSpace>(
    threads: &mut Threads<S>,
    round: Round<S>,
    operation: &Operation,
) -> Result {
    let graph = round.graph;
    let mut register = get_active_register(operation);
    if let Operation::Restrict {
        scope,
        condition,
        included,
    } = operation
    {
        let [regions, opens] = [Register::Region, Register::Open].map(|it| graph.get_column(it));
        opens.copy_nodes(None, 0..graph.node_count as u32);
        regions.copy_nodes(None, graph.get_own_count()..graph.node_count as u32);
        regions.copy_nodes(Some(graph.get_column(*scope)), 0..graph.get_own_count());
        match included {
            Some(_) => register = Register::States,
            None if *condition == Default::default() => return Ok(()),
            None => {}
        }
    }
    let (blocks, flat_update) = (
        list_blocks(graph, register),
        FlatUpdate::new(round.space, operation),
    );
    threads.run_tasks(round, blocks.len(), |worker, index| {
        update_block(
            worker,
            round,
            (blocks[index], register),
            (operation, &flat_update),
            (true, 0),
        )
    })
}

/// Runs a closure or a trimming until no own node changes.
///
/// Most edges lead to later nodes, so the first sweeps descend. In the flat space a task then spans
/// ever more blocks, since a long chain advances by only one task per sweep. A closure that is still
/// slow is finished by a decomposition into components.
pub fn run_sweeps<S: NodeSpace>(
    threads: &mut Threads<S>,
    environment: Environment<S>,
    graph: &mut Graph<S>,
    operation: &Operation,
    is_first: bool,
) -> Result {
    let register = get_active_register(operation);
    let mut min_version = if is_first { 0 } else { graph.version };
    let mut budget = SweepBudget::new(threads, graph, register, true);
    let flat_update = FlatUpdate::new(environment.space, operation);
    for sweep in 0_u32.. {
        graph.version += 1;
        let (round, is_ascending) = (environment.open_round(graph), sweep % 3 == 2);
        if let Operation::Close { steps, .. } = operation
            && let Some(limits) = budget.start_attempt(threads.count_visits())
            && components::close_states(threads, round, steps, limits)?
        {
            break;
        }
        if matches!(operation, Operation::Trim { .. })
            && threads.count_visits() >= threads.visit_limit
        {
            break;
        }
        let mut blocks = list_blocks(graph, register);
        if !is_ascending {
            blocks.reverse();
        }
        let max_length = match S::IS_FLAT {
            true => blocks.len().div_ceil(threads.get_thread_count()),
            false => 1,
        };
        let tasks = Vec::from_iter(blocks.chunks((1 << sweep.min(30)).min(max_length).max(1)));
        (threads.iterate_workers()).for_each(|worker| worker.has_changed = false);
        threads.run_tasks(round, tasks.len(), |worker, task| {
            (tasks[task].iter()).try_for_each(|&block| {
                update_block(
                    worker,
                    round,
                    (block, register),
                    (operation, &flat_update),
                    (is_ascending, min_version),
                )
            })
        })?;
        if !threads.iterate_workers().any(|worker| worker.has_changed) {
            break;
        }
        min_version = graph.version;
    }
    Ok(())
}
