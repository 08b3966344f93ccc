//! The levels of a breadth-first search through the graph.

use super::block::BlockView;
use super::graph::Graph;
use super::node::{Visitor, is_empty};
use super::outbox::Channel;
use super::threads::{Threads, Worker};
use super::{Entries, Environment, Round};
use crate::operation::{Register, Search, Sources};
use crate::space::Column;
use crate::{NodeSpace, Result};

/// Cuts `elements`, which belong to one node each, into tasks.
fn split_tasks<'a, S: NodeSpace, T>(threads: &Threads<S>, elements: &'a [T]) -> Vec<&'a [T]> {
    let min_length = if S::IS_FLAT { 128 } else { 1 };
    let length = elements.len() / (16 * threads.get_thread_count());
    elements.chunks(length.clamp(min_length, 512)).collect()
}

/// Calls `visit` on each of the ascending `entries`.
fn visit_entries<S: NodeSpace>(
    worker: &mut Worker<S>,
    round: Round<S>,
    entries: &[(u32, S::Set)],
    mut visit: impl FnMut(&mut Visitor<S>, S::Set) -> Result,
) -> Result {
    let mut view = BlockView::new(round, entries[0].0);
    entries.iter().try_for_each(|&(node, set)| {
        view.select_block(node);
        visit(&mut Visitor::new(worker, round, &view, node), set)
    })
}

/// Adds states of own nodes to the candidates for the next level.
pub fn receive_states<S: NodeSpace>(
    worker: &mut Worker<S>,
    round: Round<S>,
    cores: &[u64],
    sets: &[S::Set],
) -> Result {
    let nodes = round.find_nodes(cores.chunks_exact(round.word_count))?;
    let received = round.graph.get_column(Register::Received);
    for (node, &set) in nodes.into_iter().zip(sets) {
        loop {
            let old = received.load(node);
            let new = round.space.unite_sets(&mut worker.context, old, set)?;
            if new == old || received.replace(node, old, new) {
                worker.received_nodes.extend(is_empty(old).then_some(node));
                break;
            }
        }
    }
    Ok(())
}

/// Makes the own ones of `entries` candidates, and sends the others to their owners if `is_sent`.
fn route_states<S: NodeSpace>(
    worker: &mut Worker<S>,
    round: Round<S>,
    entries: &Entries<S::Set>,
    is_sent: bool,
) -> Result {
    if round.is_single_member {
        return receive_states(worker, round, &entries.cores, &entries.sets);
    }
    let (mut own, cores) = (
        Entries::default(),
        entries.cores.chunks_exact(round.word_count),
    );
    for ((core, &set), owner) in cores
        .zip(&entries.sets)
        .zip(round.find_owners(&entries.cores))
    {
        if owner == round.member {
            own.push_entry(core, set);
        } else if is_sent {
            let address = (owner, Channel::Successors);
            (worker.outbox).send_message(&mut worker.context, round, address, (0, core, &[set]))?;
        }
    }
    receive_states(worker, round, &own.cores, &own.sets)
}

/// Forgets the previous search, and makes the own states of `sources` candidates.
pub fn start_search<S: NodeSpace>(
    threads: &mut Threads<S>,
    environment: Environment<S>,
    graph: &mut Graph<S>,
    sources: &Sources,
) -> Result {
    threads.gather_received_nodes(&mut graph.received_nodes)?;
    let visited_nodes = std::mem::take(&mut graph.levels)
        .into_iter()
        .flatten()
        .map(|entry| entry.0);
    for node in visited_nodes.chain(std::mem::take(&mut graph.received_nodes)) {
        (graph.get_column(Register::Visited)).store(node, S::Set::default());
        (graph.get_column(Register::Received)).store(node, S::Set::default());
    }
    let round = environment.open_round(graph);
    let states = match sources {
        Sources::StartStates => &round.space.get_problem().list_start_states()?,
        Sources::States(states) => states,
    };
    let tasks = split_tasks(threads, states);
    threads.run_tasks(round, tasks.len(), |worker, task| {
        let mut entries = Entries::default();
        for mut core in tasks[task].iter().cloned() {
            let set = round.space.split_state(&mut worker.context, &mut core)?;
            entries.push_entry(&core, set);
        }
        route_states(worker, round, &entries, false)
    })
}

fn report_least_state<S: NodeSpace>(
    visitor: &mut Visitor<S>,
    set: S::Set,
    search: &Search,
) -> Result {
    if !is_empty(set) {
        let (core, context) = (
            visitor.view.get_core(visitor.node)?,
            &mut visitor.worker.context,
        );
        let least = &mut visitor.worker.report.least_state;
        (visitor.round.space).find_least_state(context, &core, set, search.is_symmetric, least)?;
    }
    Ok(())
}

/// Makes the new candidates a level, and reports its least target. Without one, expands it.
pub fn visit_level<S: NodeSpace>(
    threads: &mut Threads<S>,
    environment: Environment<S>,
    graph: &mut Graph<S>,
    search: &Search,
) -> Result {
    threads.gather_received_nodes(&mut graph.received_nodes)?;
    let (nodes, space) = (std::mem::take(&mut graph.received_nodes), environment.space);
    let (tasks, received) = (
        split_tasks(threads, &nodes),
        graph.get_column(Register::Received),
    );
    threads.run_tasks(
        environment.open_round(graph),
        tasks.len(),
        |worker, task| {
            for &node in tasks[task] {
                let [visited, scope] =
                    [Register::Visited, search.scope].map(|it| graph.load_set(it, node));
                let new = space.subtract_sets(&mut worker.context, received.load(node), visited)?;
                received.store(node, space.intersect_sets(&mut worker.context, new, scope)?);
            }
            Ok(())
        },
    )?;
    let entries = nodes.into_iter().map(|node| (node, received.load(node)));
    let mut level = Vec::from_iter(entries.filter(|entry| !is_empty(entry.1)));
    level.shrink_to_fit();
    (level.iter()).for_each(|entry| received.store(entry.0, S::Set::default()));
    graph.levels.push(level);

    let (round, visited) = (
        environment.open_round(graph),
        graph.get_column(Register::Visited),
    );
    let tasks = split_tasks(threads, &graph.levels[graph.levels.len() - 1]);
    threads.run_tasks(round, tasks.len(), |worker, task| {
        worker.report.has_states = true;
        visit_entries(worker, round, tasks[task], |visitor, set| {
            let (node, context) = (visitor.node, &mut visitor.worker.context);
            visited.store(node, space.unite_sets(context, visited.load(node), set)?);
            let others = visitor.exclude_target(set, &search.target, &search.steps)?;
            let mut targets = visitor.remove_subset(set, others)?;
            // The targets of a level are whole orbits, unlike the predecessors of one state.
            if search.is_symmetric && !is_empty(targets) {
                let core = visitor.view.get_core(node)?;
                targets =
                    space.select_sorted_states(&mut visitor.worker.context, &core, targets)?;
            }
            report_least_state(visitor, targets, search)
        })
    })?;
    if threads
        .iterate_workers()
        .any(|worker| worker.report.least_state.has_state())
    {
        return Ok(());
    }
    threads.run_tasks(round, tasks.len(), |worker, task| {
        let [mut sources, mut successors] = <[Entries<S::Set>; 2]>::default();
        visit_entries(worker, round, tasks[task], |visitor, set| {
            (visitor.view.get_core(visitor.node)).map(|core| sources.push_entry(&core, set))
        })?;
        let emit = |core: &[u64], set| successors.push_entry(core, set);
        space.expand_states(
            &mut worker.context,
            &sources.cores,
            &sources.sets,
            &search.steps,
            emit,
        )?;
        route_states(worker, round, &successors, true)
    })
}

pub fn find_least_state<S: NodeSpace>(
    threads: &mut Threads<S>,
    round: Round<S>,
    level: usize,
    search: &Search,
) -> Result {
    let tasks = split_tasks(threads, &round.graph.levels[level]);
    threads.run_tasks(round, tasks.len(), |worker, task| {
        visit_entries(worker, round, tasks[task], |visitor, set| {
            report_least_state(visitor, set, search)
        })
    })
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
        visit_entries(worker, round, tasks[task], |visitor, set| {
            let (core, context) = (
                visitor.view.get_core(visitor.node)?,
                &mut visitor.worker.context,
            );
            let sources =
                (round.space).select_predecessors(context, &core, set, &search.steps, state)?;
            report_least_state(visitor, sources, search)
        })
    })
}
