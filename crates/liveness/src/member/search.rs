//! The levels of a breadth-first search through the graph.

use super::exchange::Channel;
use super::graph::Graph;
use super::index::NO_NODE;
use super::node::{Visitor, is_empty};
use super::threads::{Threads, Worker};
use super::{Entries, Environment, Round};
use crate::operation::{Search, Sources};
use crate::{NodeSpace, Report, Result};

/// Cuts `elements`, which belong to one node each, into tasks.
fn split_tasks<'a, S: NodeSpace, T>(threads: &Threads<S>, elements: &'a [T]) -> Vec<&'a [T]> {
    let min_length = if S::IS_FLAT { 128 } else { 1 };
    let length = elements.len() / (16 * threads.get_thread_count());
    elements.chunks(length.clamp(min_length, 512)).collect()
}

/// Adds states of own nodes to the candidates for the next level.
pub fn receive_states<S: NodeSpace>(
    worker: &mut Worker<S>,
    round: Round<S>,
    cores: &[u64],
    sets: &[S::Set],
) -> Result {
    let nodes = (round.graph.index).find_nodes(cores.chunks_exact(round.get_word_count()));
    if nodes.contains(&NO_NODE) {
        return Err(super::create_missing_node_error());
    }
    for (node, &set) in nodes.into_iter().zip(sets) {
        let received = &round.graph.get_node(node).received;
        loop {
            let old = received.load();
            let new = round.space.unite_sets(&mut worker.context, old, set)?;
            if new == old || received.compare_exchange(old, new).is_ok() {
                worker.received_nodes.extend(is_empty(old).then_some(node));
                break;
            }
        }
    }
    Ok(())
}

/// Forgets the previous search, and makes the own states of `sources` candidates.
pub fn start_search<S: NodeSpace>(
    threads: &mut Threads<S>,
    environment: Environment<S>,
    graph: &mut Graph<S::Set>,
    sources: &Sources,
) -> Result {
    threads.gather_list(&mut graph.received_nodes, |worker| {
        &mut worker.received_nodes
    })?;
    let visited_nodes = graph.levels.drain(..).flatten().map(|entry| entry.0);
    for node in visited_nodes.chain(graph.received_nodes.drain(..)) {
        graph.nodes[node as usize].visited.take();
        graph.nodes[node as usize].received.take();
    }
    let round = environment.open_round(graph);
    let states = match sources {
        Sources::StartStates => &round.space.get_problem().list_start_states()?,
        Sources::States(states) => states,
    };
    let tasks = split_tasks(threads, states);
    threads.run_tasks(round, tasks.len(), |worker, task| {
        for state in tasks[task] {
            let mut core = state.clone();
            let set = round.space.split_state(&mut worker.context, &mut core)?;
            if round.find_remote_owner(&core).is_none() {
                receive_states(worker, round, &core, &[set])?;
            }
        }
        Ok(())
    })
}

fn report_least_state<S: NodeSpace>(
    worker: &mut Worker<S>,
    round: Round<S>,
    (node, set): (u32, S::Set),
    search: &Search,
) -> Result {
    if !is_empty(set) {
        let core = round.graph.index.get_core(node);
        let least_state = Some((round.space).find_least_state(
            &mut worker.context,
            core,
            set,
            search.is_symmetric,
        )?);
        worker.report.merge(Report {
            least_state,
            ..Report::default()
        });
    }
    Ok(())
}

/// Makes the new candidates a level, and reports its least target. Without one, expands it.
pub fn visit_level<S: NodeSpace>(
    threads: &mut Threads<S>,
    environment: Environment<S>,
    graph: &mut Graph<S::Set>,
    search: &Search,
) -> Result {
    threads.gather_list(&mut graph.received_nodes, |worker| {
        &mut worker.received_nodes
    })?;
    let (nodes, space) = (std::mem::take(&mut graph.received_nodes), environment.space);
    let tasks = split_tasks(threads, &nodes);
    threads.run_tasks(
        environment.open_round(graph),
        tasks.len(),
        |worker, task| {
            for node in tasks[task].iter().map(|&node| graph.get_node(node)) {
                let new = space.subtract_sets(
                    &mut worker.context,
                    node.received.load(),
                    node.visited.load(),
                )?;
                (node.received).store(space.intersect_sets(
                    &mut worker.context,
                    new,
                    node.get_scope(search.scope),
                )?);
            }
            Ok(())
        },
    )?;
    let entries = nodes
        .iter()
        .map(|&node| (node, graph.get_node(node).received.take()));
    let level = entries.filter(|entry| !is_empty(entry.1)).collect();
    graph.levels.push(level);

    let round = environment.open_round(graph);
    let tasks = split_tasks(threads, &graph.levels[graph.levels.len() - 1]);
    threads.run_tasks(round, tasks.len(), |worker, task| {
        worker.report.has_states = true;
        for &(node, set) in tasks[task] {
            let visited = &graph.get_node(node).visited;
            visited.store(space.unite_sets(&mut worker.context, visited.load(), set)?);
            let targets = Visitor::new(worker, round, node).select_target(
                set,
                &search.target,
                search.steps,
                search.scope,
            )?;
            report_least_state(worker, round, (node, targets), search)?;
        }
        Ok(())
    })?;
    if threads
        .iterate_workers()
        .any(|worker| worker.report.least_state.is_some())
    {
        return Ok(());
    }
    threads.run_tasks(round, tasks.len(), |worker, task| {
        expand_nodes(worker, round, tasks[task], search)
    })
}

fn expand_nodes<S: NodeSpace>(
    worker: &mut Worker<S>,
    round: Round<S>,
    entries: &[(u32, S::Set)],
    search: &Search,
) -> Result {
    let [mut sources, mut own, mut remote] = <[Entries<S::Set>; 3]>::default();
    for &(node, set) in entries {
        sources.push_entry(round.graph.index.get_core(node), set);
    }
    round.space.expand_states(
        &mut worker.context,
        &sources.cores,
        &sources.sets,
        search.steps,
        |core, set| match round.find_remote_owner(core) {
            None => own.push_entry(core, set),
            Some(_) => remote.push_entry(core, set),
        },
    )?;
    for (core, &set) in remote
        .cores
        .chunks_exact(round.get_word_count())
        .zip(&remote.sets)
    {
        let address = (round.host.find_owner(core), Channel::Successors);
        (worker.outbox).send_message(&mut worker.context, round, address, (0, core, &[set]))?;
    }
    receive_states(worker, round, &own.cores, &own.sets)
}

pub fn find_predecessor<S: NodeSpace>(
    threads: &mut Threads<S>,
    round: Round<S>,
    level: usize,
    state: &[u64],
    search: &Search,
) -> Result {
    let tasks = split_tasks(threads, &round.graph.levels[level]);
    threads.run_tasks(round, tasks.len(), |worker, task| {
        for &(node, set) in tasks[task] {
            let core = round.graph.index.get_core(node);
            let sources = (round.space).select_predecessors(
                &mut worker.context,
                core,
                set,
                search.steps,
                state,
            )?;
            report_least_state(worker, round, (node, sources), search)?;
        }
        Ok(())
    })
}
