//! Computes a fairness fixpoint of the flat space in linear time, on one thread.
//!
//! Tarjan's algorithm lists the strongly connected components from the bottom up. A component can
//! meet the obligations that it meets itself, and those of its surviving successors. If it misses
//! a weak one, it is removed. If it misses a strong one, the states in which that is due are
//! removed, and the rest is decomposed again. The result equals that of Emerson and Lei.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use fleetcheck_model::{FairnessKind, Obligation, StateCondition, memory_shares};

use super::Round;
use super::budget::AttemptLimits;
use super::obligations::ObligationTable;
use super::threads::Threads;
use crate::operation::{Register, Steps};
use crate::space::Column;
use crate::{NodeSpace, Result};

/// A mark is one of these, or 1 plus a position in the stack.
const UNVISITED: u32 = 0;
const REMOVED: u32 = u32::MAX;
/// Is added to the id of the set of obligations that a surviving node can meet.
const SURVIVED: u32 = 1 << 31;
const MAX_CACHE_BYTES: usize = 1 << 30;

/// Runs the fairness fixpoint. Returns `false`, and changes nothing, if memory is scarce or it
/// exceeds `limits`.
pub fn remove_unfair_states<S: NodeSpace>(
    threads: &mut Threads<S>,
    round: Round<S>,
    steps: &Steps,
    limits: AttemptLimits,
    obligations: &[Obligation],
) -> Result<bool> {
    let (graph, empty) = (round.graph, S::Set::default());
    decompose_graph(
        threads,
        round,
        Register::Region,
        steps,
        limits,
        obligations,
        |node, has_survived| {
            let region = if has_survived {
                graph.load_set(Register::Region, node)
            } else {
                empty
            };
            graph.update_node(node, region, empty);
        },
    )
}

/// Finishes a closure, as the fixpoint of an obligation that only the closed nodes meet. It
/// can fail like [`remove_unfair_states`].
pub fn close_states<S: NodeSpace>(
    threads: &mut Threads<S>,
    round: Round<S>,
    steps: &Steps,
    limits: AttemptLimits,
) -> Result<bool> {
    let obligation = Obligation {
        kind: FairnessKind::Weak,
        due: StateCondition::TRUE,
        action: None,
    };
    decompose_graph(
        threads,
        round,
        Register::Open,
        steps,
        limits,
        &[obligation],
        |node, has_survived| {
            if has_survived {
                let region = round.graph.load_set(Register::Region, node);
                round.graph.update_node(node, region, S::Set::default());
            }
        },
    )
}

/// Calls `finish` with each own node in `register`, and with whether it survives. Under
/// [`Register::Open`], the other nodes of the region meet every obligation.
fn decompose_graph<S: NodeSpace>(
    threads: &mut Threads<S>,
    round: Round<S>,
    register: Register,
    steps: &Steps,
    limits: AttemptLimits,
    obligations: &[Obligation],
    finish: impl Fn(u32, bool) + Sync,
) -> Result<bool> {
    let graph = round.graph;
    let mark_bytes = graph.node_count * size_of::<u32>();
    let free_bytes = round.host.get_free_bytes() as u64;
    let max_bytes = memory_shares::DECOMPOSITION.compute_bytes(free_bytes) as usize;
    let max_cache_bytes = memory_shares::DECOMPOSITION_CACHE.compute_bytes(free_bytes) as usize;
    let Some(spare_bytes) = max_bytes.checked_sub(mark_bytes) else {
        return Ok(false);
    };
    let frame_bytes = size_of::<Frame>() + size_of::<u32>();
    let stack_limit = (limits
        .stack_length
        .min(graph.node_count)
        .min(SURVIVED as usize - 1))
    .min(spare_bytes / 4 * 3 / frame_bytes);
    let cache_bytes = match graph.blocks.iter().all(|block| block.is_resident()) {
        true => 0,
        false => {
            (spare_bytes - stack_limit * frame_bytes).min(MAX_CACHE_BYTES.min(max_cache_bytes))
        }
    };
    let byte_count = mark_bytes + stack_limit * frame_bytes + cache_bytes;
    round.host.reserve_memory(byte_count)?;
    let is_complete = AtomicBool::new(false);
    threads.run_tasks(round, 1, |worker, _| {
        let mut search = Decomposition {
            table: ObligationTable::new(worker, round, steps, obligations, cache_bytes),
            load_limit: limits.load_count + 2 * graph.blocks.len(),
            marks: vec![REMOVED; graph.node_count],
            stack_limit,
            stack: Vec::with_capacity(stack_limit),
            frames: Vec::with_capacity(stack_limit),
        };
        if register == Register::Open {
            let mark = SURVIVED + search.table.intern_all();
            for node in graph
                .get_column(Register::Region)
                .iterate_nodes(0..graph.node_count as u32)
            {
                let is_open = graph.load_set(register, node) != S::Set::default();
                search.marks[node as usize] = if is_open { REMOVED } else { mark };
            }
        }
        let iterate_nodes = |range| graph.get_column(register).iterate_nodes(range);
        iterate_nodes(0..graph.get_own_count())
            .for_each(|node| search.marks[node as usize] = UNVISITED);
        // Most edges lead to later nodes, so this order keeps the search shallow.
        for root in (0..graph.get_own_count()).rev() {
            if search.marks[root as usize] == UNVISITED && !search.visit_root(root)? {
                return Ok(());
            }
        }
        is_complete.store(true, Relaxed);
        iterate_nodes(0..graph.get_own_count())
            .for_each(|node| finish(node, search.marks[node as usize] != REMOVED));
        Ok(())
    })?;
    round.host.release_memory(byte_count);
    Ok(is_complete.into_inner())
}

struct Frame {
    node: u32,
    next_edge: u32,
    /// The least mark that the node is known to reach.
    least_mark: u32,
}

struct Decomposition<'a, 'r, S: NodeSpace> {
    table: ObligationTable<'a, 'r, S>,
    load_limit: usize,
    marks: Vec<u32>,
    /// The visited nodes whose component is not complete.
    stack: Vec<u32>,
    stack_limit: usize,
    frames: Vec<Frame>,
}

impl<S: NodeSpace> Decomposition<'_, '_, S> {
    #[inline]
    fn enter_node(&mut self, node: u32) -> Frame {
        self.stack.push(node);
        let least_mark = self.stack.len() as u32;
        self.marks[node as usize] = least_mark;
        Frame {
            node,
            next_edge: 0,
            least_mark,
        }
    }

    /// Returns `false` if the stack or the reads of blocks exceed their limit.
    fn visit_root(&mut self, root: u32) -> Result<bool> {
        let (first_frame, mut frame) = (self.frames.len(), self.enter_node(root));
        'nodes: loop {
            self.table.round.space.get_problem().check_stop()?;
            if self.table.blocks.load_count > self.load_limit {
                return Ok(false);
            }
            let view = self.table.blocks.get_view(frame.node)?;
            let edges = view.get_edges()?;
            for edge in (edges
                .get_range(frame.node - view.first_node)
                .skip(frame.next_edge as usize))
            .map(|it| edges.get_edge(it))
            {
                frame.next_edge += 1;
                match self.marks[edge.target as usize] {
                    SURVIVED.. => {}
                    _ if !self.table.is_followed(edge)? => {}
                    UNVISITED if self.stack.len() >= self.stack_limit => return Ok(false),
                    UNVISITED => {
                        let child = self.enter_node(edge.target);
                        self.frames.push(std::mem::replace(&mut frame, child));
                        continue 'nodes;
                    }
                    mark => frame.least_mark = frame.least_mark.min(mark),
                }
            }
            let least_mark = frame.least_mark;
            if least_mark == self.marks[frame.node as usize]
                && !self.decide_component(least_mark as usize - 1)?
            {
                return Ok(false);
            }
            if self.frames.len() == first_frame {
                return Ok(true);
            }
            frame = self.frames.pop().expect("the frame has a parent");
            frame.least_mark = frame.least_mark.min(least_mark);
        }
    }

    /// Pops the component that begins at `position` of the stack, and marks its nodes. It can fail like
    /// [`Self::visit_root`].
    fn decide_component(&mut self, position: usize) -> Result<bool> {
        self.table.start_component();
        for &node in &self.stack[position..] {
            let view = self.table.blocks.get_view(node)?;
            let edges = view.iterate_edges(node)?;
            self.table
                .add_node(edges.map(|edge| match self.marks[edge.target as usize] {
                    REMOVED => (edge, false, None),
                    mark => (edge, true, mark.checked_sub(SURVIVED)),
                }))?;
        }
        let mut mark = REMOVED;
        if self.table.meets_weak_obligations(&self.stack[position..])? {
            let unfair_nodes = self.table.list_unfair_nodes(&self.stack[position..])?;
            if !unfair_nodes.is_empty() {
                let nodes = self.stack.split_off(position);
                nodes
                    .iter()
                    .for_each(|&node| self.marks[node as usize] = UNVISITED);
                (unfair_nodes.into_iter()).for_each(|node| self.marks[node as usize] = REMOVED);
                for node in nodes {
                    if self.marks[node as usize] == UNVISITED && !self.visit_root(node)? {
                        return Ok(false);
                    }
                }
                return Ok(true);
            }
            mark = SURVIVED + self.table.intern_met();
        }
        (self.stack.drain(position..)).for_each(|node| self.marks[node as usize] = mark);
        Ok(true)
    }
}
