//! The operations that pass over the region or the open states.

use parking_lot::Mutex;

use super::graph::{Block, Graph};
use super::node::{Visitor, is_empty};
use super::threads::{Threads, Worker};
use super::{Environment, Round};
use crate::operation::{Scope, Steps, Target};
use crate::{NodeSpace, Result};
use fleetcheck_model::PredicateId;

/// Calls `visit` on each of `nodes`, in descending order unless `is_ascending`.
#[inline]
fn visit_nodes<S: NodeSpace>(
    worker: &mut Worker<S>,
    round: Round<S>,
    nodes: &[u32],
    is_ascending: bool,
    visit: impl Fn(&mut Visitor<S>) -> Result,
) -> Result {
    let indexes = (0..nodes.len()).map(|index| {
        if is_ascending {
            index
        } else {
            nodes.len() - 1 - index
        }
    });
    indexes
        .map(|index| nodes[index])
        .try_for_each(|node| visit(&mut Visitor::new(worker, round, node)))
}

/// Drops the nodes whose set in `list` has become empty, and reports whether any remain.
fn compact_list<S: NodeSpace>(
    worker: &mut Worker<S>,
    round: Round<S>,
    nodes: &mut Vec<u32>,
    list: List,
) {
    nodes.retain(|&node| {
        let node = round.graph.get_node(node);
        !is_empty(if list == List::Open {
            node.open.load()
        } else {
            node.region.load()
        })
    });
    worker.report.has_states |= !nodes.is_empty();
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum List {
    Region,
    Open,
}

impl List {
    fn get_nodes(self, block: &Block) -> &Mutex<Vec<u32>> {
        match self {
            Self::Region => &block.region_nodes,
            Self::Open => &block.open_nodes,
        }
    }

    fn list_blocks<Set>(self, graph: &Graph<Set>) -> Vec<&Block> {
        let blocks = graph.blocks.iter();
        blocks
            .filter(|block| !self.get_nodes(block).lock().is_empty())
            .collect()
    }
}

pub fn save_cycles<S: NodeSpace>(threads: &mut Threads<S>, round: Round<S>) -> Result {
    let chunks = Vec::from_iter(round.graph.nodes.chunks(1 << 14));
    threads.run_tasks(round, chunks.len(), |_, chunk| {
        chunks[chunk]
            .iter()
            .for_each(|node| node.cycles.store(node.region.load()));
        Ok(())
    })
}

pub fn restrict_region<S: NodeSpace>(
    threads: &mut Threads<S>,
    round: Round<S>,
    predicates: &[PredicateId],
) -> Result {
    threads.run_tasks(round, round.graph.blocks.len(), |worker, index| {
        let block = &round.graph.blocks[index];
        block.open_nodes.lock().clear();
        let nodes = &mut *block.region_nodes.lock();
        *nodes = round.graph.get_block_range(index).collect();
        visit_nodes(worker, round, nodes, true, |visitor| {
            visitor.restrict_region(predicates)
        })?;
        compact_list(worker, round, nodes, List::Region);
        Ok(())
    })
}

pub fn open_states<S: NodeSpace>(
    threads: &mut Threads<S>,
    round: Round<S>,
    target: &Target,
    steps: Steps,
) -> Result {
    let blocks = List::Region.list_blocks(round.graph);
    threads.run_tasks(round, blocks.len(), |worker, index| {
        let nodes = &mut *blocks[index].open_nodes.lock();
        nodes.clone_from(&blocks[index].region_nodes.lock());
        visit_nodes(worker, round, nodes, true, |visitor| {
            visitor.open_states(target, steps)
        })?;
        compact_list(worker, round, nodes, List::Open);
        Ok(())
    })
}

pub fn remove_states<S: NodeSpace>(
    threads: &mut Threads<S>,
    round: Round<S>,
    fairness: Option<usize>,
) -> Result {
    let blocks = List::Region.list_blocks(round.graph);
    threads.run_tasks(round, blocks.len(), |worker, index| {
        let (open_nodes, nodes) = (
            &mut *blocks[index].open_nodes.lock(),
            &mut *blocks[index].region_nodes.lock(),
        );
        if open_nodes.is_empty() {
            worker.report.has_states = true;
            return Ok(());
        }
        visit_nodes(worker, round, open_nodes, true, |visitor| {
            visitor.remove_states(fairness)
        })?;
        open_nodes.clear();
        compact_list(worker, round, nodes, List::Region);
        Ok(())
    })
}

pub fn test_region<S: NodeSpace>(
    threads: &mut Threads<S>,
    round: Round<S>,
    target: &Target,
) -> Result {
    let blocks = List::Region.list_blocks(round.graph);
    threads.run_tasks(round, blocks.len(), |worker, index| {
        for &node in blocks[index].region_nodes.lock().iter() {
            let mut visitor = Visitor::new(worker, round, node);
            let selected = visitor.select_target(
                visitor.node.region.load(),
                target,
                Steps::default(),
                Scope::Region,
            )?;
            worker.report.has_states |= !is_empty(selected);
        }
        Ok(())
    })
}

/// Calls `visit` on the nodes of `list` until none changes. Its second argument is the least
/// version of a node that may have changed since the last visit, which is 0 on the first.
///
/// Most edges lead to later nodes, so the first sweeps descend. In the flat space a task then spans
/// ever more blocks, since a long chain advances by only one task per sweep.
pub fn run_sweeps<S: NodeSpace>(
    threads: &mut Threads<S>,
    environment: Environment<S>,
    graph: &mut Graph<S::Set>,
    (list, is_first): (List, bool),
    visit: impl Fn(&mut Visitor<S>, u32) -> Result + Sync,
) -> Result {
    let mut min_version = if is_first { 0 } else { graph.version };
    for sweep in 0_u32.. {
        graph.version += 1;
        let (round, is_ascending) = (environment.open_round(graph), sweep % 3 == 2);
        let mut blocks = list.list_blocks(graph);
        if !is_ascending {
            blocks.reverse();
        }
        let max_length = if S::IS_FLAT {
            blocks.len().div_ceil(threads.get_thread_count())
        } else {
            1
        };
        let tasks = Vec::from_iter(blocks.chunks((1 << sweep.min(30)).min(max_length).max(1)));
        for worker in threads.iterate_workers() {
            (worker.has_changed, worker.report.has_states) = (false, false);
        }
        threads.run_tasks(round, tasks.len(), |worker, task| {
            for block in tasks[task] {
                let nodes = &mut *list.get_nodes(block).lock();
                visit_nodes(worker, round, nodes, is_ascending, |visitor| {
                    visit(visitor, min_version)
                })?;
                compact_list(worker, round, nodes, list);
            }
            Ok(())
        })?;
        if !threads.iterate_workers().any(|worker| worker.has_changed) {
            break;
        }
        min_version = graph.version;
    }
    Ok(())
}
