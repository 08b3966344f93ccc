//! Decides the properties of a flat graph as far as that is possible without storing its edges.
//!
//! A *candidate* of a query reaches one of its fair cycles by steps of the suffix. Threads take the states from
//! the last level to the first, and expand what those reach until they meet decided states. They keep only the edges
//! between undecided states, and decide each strongly connected component for all properties of the pass at once.
//! A query has no match if no candidate may begin its suffix. Otherwise only its candidates get edges.
//!
//! Under symmetry, the threads follow concrete states, and the facts belong to their orbits.
//!
//! Any member can expand any state, so cycles may cross members. Each has the facts of all states, and gets those
//! of the others between rounds. If a component exceeds the memory of a thread, the pass is *abandoned*, and
//! the undecided states remain candidates.

mod decision;
mod exchange;
mod fairness;
mod subgraph;
mod task;
mod task_order;

use std::sync::atomic::Ordering::Relaxed;

use fleetcheck_model::memory_shares;

pub use self::exchange::receive_batch;
use self::fairness::FairnessMasks;
use self::task::Task;
use self::task_order::TaskOrder;
use super::block::BlockView;
use super::facts::{AMBIGUOUS, DECIDED, FactTable, Facts, Fingerprint};
use super::graph::Graph;
use super::threads::{Threads, Worker};
use super::{Environment, Round};
use crate::check::pass::Pass;
use crate::evaluator::{BATCH_LENGTH, PredicateEvaluator};
use crate::operation::{LinkScope, PruningFindings, PruningOperation, Register};
use crate::space::Column;
use crate::{NodeSpace, Problem, Result, create_internal_error};

/// The last batches of a task are short, so a task has several blocks.
const BLOCKS_PER_TASK: usize = 16;
/// A pass has about this many rounds. Members repeat each other's work only within a round, and a run stops between two.
const ROUND_COUNT: usize = 256;
/// A round gives each thread at least this many tasks.
const MIN_TASKS_PER_THREAD: usize = 2;
/// Only the barrier at the end of its rounds costs a sole member time.
const MIN_SOLE_TASKS_PER_THREAD: usize = 16;
/// All threads together hold at most one in this many states undecided. That bounds the work that an overflow wastes.
const UNDECIDED_STATE_DIVISOR: usize = 16;
/// The packed states move to disk until the table fits, and this part of its size for the tasks.
const MIN_TASK_BYTES_DIVISOR: usize = 4;
/// A thread may hold this many, however small the graph is.
const MIN_UNDECIDED_LIMIT: usize = 1 << 16;

/// One member's part of a pass.
pub struct Pruning {
    pass: Pass,
    fairness: FairnessMasks,
    /// The states of all members.
    state_count: usize,
    /// Bound on the undecided states of a task and their edges.
    max_task_bytes: usize,
    /// The first blocks, which no round has taken yet.
    remaining_block_count: usize,
}

/// What the tasks of a round share.
#[derive(Clone, Copy)]
struct SharedState<'a> {
    problem: &'a Problem,
    pass: &'a Pass,
    fairness: &'a FairnessMasks,
    table: &'a FactTable,
    max_task_bytes: usize,
    /// The other members that have states.
    peers: &'a [u32],
}

fn get_evaluator<S: NodeSpace>(context: &mut S::Context) -> &mut PredicateEvaluator {
    S::get_evaluator(context).expect("only the flat space is pruned")
}

fn get_table<S: NodeSpace>(graph: &Graph<S>) -> Result<&FactTable> {
    (graph.facts.as_ref()).ok_or_else(|| create_internal_error("this member has no table of facts"))
}

/// Returns the fingerprints of the concatenated `states`, and starts to load their slots.
fn prefetch_states(table: &FactTable, states: &[u64], word_count: usize) -> Vec<Fingerprint> {
    let fingerprints = Vec::from_iter(states.chunks_exact(word_count).map(Fingerprint::new));
    table.prefetch_slots(fingerprints.iter().copied());
    fingerprints
}

/// Creates the table that the batches of the running round or the next need.
fn create_table<S: NodeSpace>(
    threads: &mut Threads<S>,
    environment: Environment<S>,
    graph: &mut Graph<S>,
    pruning: &Pruning,
) -> Result {
    let (slot_count, mut slots) = (FactTable::count_slots(pruning.state_count), Vec::new());
    (environment.host).reserve_memory(slot_count * size_of::<u32>())?;
    threads.extend_vector(&mut slots, slot_count)?;
    let (problem, properties) = (
        environment.space.get_problem(),
        pruning.pass.properties.clone(),
    );
    graph.facts = Some(FactTable::new(problem, properties, slots));
    Ok(())
}

/// Begins a pass, and keeps the table if an earlier epoch has filled it for the same one. Also returns whether the memory suffices.
fn start_pass<S: NodeSpace>(
    thread_count: usize,
    environment: Environment<S>,
    graph: &mut Graph<S>,
    (first_property, state_count): (usize, usize),
) -> Result<(Pruning, bool)> {
    let problem = environment.space.get_problem();
    let (pass, slot_count) = (
        Pass::new(problem, first_property),
        FactTable::count_slots(state_count),
    );
    let is_reusable = |it: &FactTable| {
        it.is_complete && it.properties == pass.properties && it.slots.len() == slot_count
    };
    if !graph.facts.as_ref().is_some_and(is_reusable) {
        graph.discard_facts(environment.host);
    }
    let table_bytes = graph
        .facts
        .as_ref()
        .map_or(slot_count * size_of::<u32>(), |_| 0);
    let max_state_count =
        (state_count / UNDECIDED_STATE_DIVISOR / thread_count).max(MIN_UNDECIDED_LIMIT);
    // A component may have more states than the search has orbits.
    let max_concrete_count = problem
        .canonicalizer
        .as_ref()
        .map_or(2 * state_count, |_| usize::MAX);
    let max_task_bytes =
        max_state_count.min(max_concrete_count) * subgraph::estimate_node_bytes(problem);
    let needed_bytes = table_bytes + thread_count * max_task_bytes;
    let get_share = || {
        let free_bytes = (environment.host).free_memory(needed_bytes);
        memory_shares::PRUNING.compute_bytes(free_bytes as u64) as usize
    };
    let min_bytes = needed_bytes.min(table_bytes + table_bytes / MIN_TASK_BYTES_DIVISOR);
    graph.spill_cores(environment.host, || get_share() >= min_bytes)?;
    let spare_bytes = get_share().checked_sub(table_bytes);
    let pruning = Pruning {
        pass,
        fairness: FairnessMasks::new(problem),
        state_count,
        max_task_bytes: max_task_bytes.min(spare_bytes.unwrap_or(0) / thread_count),
        remaining_block_count: graph.blocks.len(),
    };
    Ok((pruning, spare_bytes.is_some()))
}

pub fn run_operation<S: NodeSpace>(
    threads: &mut Threads<S>,
    environment: Environment<S>,
    (graph, pruning): (&mut Graph<S>, &mut Option<Pruning>),
    operation: &PruningOperation,
) -> Result<crate::Report> {
    if graph.blocks.is_empty() {
        return Ok(crate::Report::default());
    }
    let mut survey = None;
    if let PruningOperation::Survey {
        first_property,
        state_count,
    } = *operation
    {
        let pass = (first_property, state_count as usize);
        let (started, has_memory) =
            start_pass(threads.get_thread_count(), environment, graph, pass)?;
        (*pruning, survey) = (Some(started), Some(has_memory));
    }
    let pruning = pruning.as_mut().expect("a survey begins the pass");
    let list_peers = |members: &[u32]| {
        Vec::from_iter(
            members
                .iter()
                .copied()
                .filter(|&it| it != environment.member),
        )
    };
    match *operation {
        PruningOperation::InsertStates {
            piece,
            piece_count,
            ref members,
        } => {
            if piece == 0 {
                create_table(threads, environment, graph, pruning)?;
            }
            let [start, end] = [piece, piece + 1].map(|it| graph.blocks.len() * it / piece_count);
            exchange::insert_states(
                threads,
                environment.open_round(graph),
                start..end,
                &list_peers(members),
            )?;
        }
        PruningOperation::CopyFacts {
            sender,
            ref receivers,
        } => match graph.facts {
            None => create_table(threads, environment, graph, pruning)?,
            Some(ref table) if sender == environment.member => {
                exchange::send_table(environment, table, receivers)
            }
            Some(_) => {}
        },
        PruningOperation::DecideStates {
            min_position,
            ref members,
        } => {
            // This round has received the last states.
            graph
                .facts
                .iter_mut()
                .for_each(|table| table.is_complete = true);
            let end = pruning.remaining_block_count;
            let start = graph.blocks[..end].partition_point(|block| block.position < min_position);
            pruning.remaining_block_count = start;
            let blocks = Vec::from_iter((start..end).rev());
            decide_blocks(
                threads,
                environment.open_round(graph),
                pruning,
                &blocks,
                &list_peers(members),
            )?;
        }
        PruningOperation::Survey { .. } | PruningOperation::Finish => {}
    }
    let round = environment.open_round(graph);
    let mut findings = graph
        .facts
        .as_ref()
        .map(FactTable::get_findings)
        .unwrap_or_default();
    if matches!(operation, PruningOperation::Finish) {
        findings.entered_queries =
            test_start_states(threads, round, &pruning.pass, findings.entered_queries)?;
    }
    let mut report = threads.take_report(environment.space);
    if let Some(has_memory) = survey {
        report.graph.state_count = graph
            .blocks
            .iter()
            .map(|it| u128::from(it.node_count))
            .sum();
        report.pruning.lacks_memory = !has_memory;
        report.pruning.members = vec![(environment.member, graph.facts.is_some())];
    }
    report.pruning.findings = findings;
    report.pruning.next_position = propose_position(threads.get_thread_count(), round, pruning);
    Ok(report)
}

/// Returns the least position that the next round should take, unless no block remains.
fn propose_position<S: NodeSpace>(
    thread_count: usize,
    round: Round<S>,
    pruning: &Pruning,
) -> Option<u64> {
    let (blocks, remaining_count) = (&round.graph.blocks, pruning.remaining_block_count);
    let min_task_count = match round.is_single_member {
        true => MIN_SOLE_TASKS_PER_THREAD,
        false => MIN_TASKS_PER_THREAD,
    };
    let block_count =
        (blocks.len() / ROUND_COUNT).max(thread_count * min_task_count * BLOCKS_PER_TASK);
    (remaining_count > 0).then(|| {
        remaining_count
            .checked_sub(block_count)
            .map_or(0, |it| blocks[it].position)
    })
}

fn decide_blocks<S: NodeSpace>(
    threads: &mut Threads<S>,
    round: Round<S>,
    pruning: &Pruning,
    blocks: &[usize],
    peers: &[u32],
) -> Result {
    let shared = SharedState {
        problem: round.space.get_problem(),
        pass: &pruning.pass,
        fairness: &pruning.fairness,
        table: get_table(round.graph)?,
        max_task_bytes: pruning.max_task_bytes,
        peers,
    };
    let tasks = Vec::from_iter(blocks.chunks(BLOCKS_PER_TASK));
    let get_level = |block: usize| round.graph.blocks[block].get_level();
    let levels = tasks
        .iter()
        .map(|it| get_level(it[it.len() - 1])..=get_level(it[0]));
    let order = TaskOrder::new(levels.collect());
    threads.run_tasks(round, tasks.len(), |worker, task| {
        let running_task = order.start_task(task);
        let Worker {
            context, report, ..
        } = worker;
        report.pruning.taken_count += (tasks[task].iter())
            .map(|&it| u64::from(round.graph.blocks[it].node_count))
            .sum::<u64>();
        Task::new(
            shared,
            round,
            get_evaluator::<S>(context),
            &mut report.pruning.counts,
            &running_task,
        )
        .decide_blocks(tasks[task])
    })
}

/// Returns `entered_queries` without the anchored queries that no own start state may enter.
fn test_start_states<S: NodeSpace>(
    threads: &mut Threads<S>,
    round: Round<S>,
    pass: &Pass,
    entered_queries: Facts,
) -> Result<Facts> {
    let (problem, table) = (round.space.get_problem(), get_table(round.graph)?);
    let queries = pass.queries.iter();
    let queries =
        Vec::from_iter(queries.filter(|it| it.is_anchored && entered_queries & it.bit != 0));
    if queries.is_empty() {
        return Ok(entered_queries);
    }
    let result = std::sync::atomic::AtomicU16::new(
        queries
            .iter()
            .fold(entered_queries, |mask, it| mask & !it.bit),
    );
    let mut states = problem.list_start_states()?;
    (states.iter_mut()).for_each(|state| problem.canonicalize_state(state));
    let batches = Vec::from_iter(states.chunks(BATCH_LENGTH));
    threads.run_tasks(round, batches.len(), |worker, batch| {
        let (evaluator, states) = (
            get_evaluator::<S>(&mut worker.context),
            batches[batch].concat(),
        );
        let (owners, mut cache) = (
            round.find_owners(&states),
            vec![None; problem.get_description().predicates.len()],
        );
        for (index, fingerprint) in prefetch_states(table, &states, round.word_count)
            .into_iter()
            .enumerate()
        {
            let candidate_queries = match table.find_state(fingerprint)?.1 {
                _ if owners
                    .get(index)
                    .is_some_and(|&owner| owner != round.member) =>
                {
                    0
                }
                facts @ DECIDED.. => facts,
                _ => Facts::MAX,
            };
            for query in queries.iter().filter(|it| candidate_queries & it.bit != 0) {
                if evaluator.select_condition(&query.entry_condition, &states, &mut cache)? >> index
                    & 1
                    == 1
                {
                    result.fetch_or(query.bit, Relaxed);
                }
            }
        }
        Ok(())
    })?;
    Ok(result.into_inner())
}

/// Fills the candidates of the queries that `scope` leaves open, and the reached goals, from the table of the pass.
pub fn record_facts<S: NodeSpace>(
    threads: &mut Threads<S>,
    environment: Environment<S>,
    graph: &mut Graph<S>,
    (scope, pruning): (&LinkScope, Option<Pruning>),
) -> Result {
    let (
        Some(Pruning { pass, .. }),
        Some(FactTable {
            is_complete: true, ..
        }),
    ) = (pruning, &graph.facts)
    else {
        return Ok(());
    };
    let first_query = environment
        .space
        .get_problem()
        .get_description()
        .liveness
        .len();
    let queries = Vec::from_iter(
        pass.queries
            .iter()
            .filter(|it| scope.needs_edges(first_query + it.index)),
    );
    (environment.host).reserve_memory(queries.len() * graph.node_count / 8)?;
    for query in &queries {
        (graph.candidates.entry(query.index).or_default()).extend_nodes(graph.node_count);
    }
    let (round, table) = (environment.open_round(graph), get_table(graph)?);
    threads.run_tasks(round, graph.blocks.len(), |_, block| {
        let view = BlockView::new(round, graph.get_block_range(block).start);
        let fingerprints = prefetch_states(table, view.get_cores()?, round.word_count);
        let mut candidates = vec![Vec::new(); queries.len()];
        for (fingerprint, node) in fingerprints.into_iter().zip(view.first_node..) {
            let facts = match table.find_state(fingerprint)?.1 {
                0 | AMBIGUOUS => !pass.goal_mask,
                facts => facts,
            };
            if let Some(goals) = graph.reached_goals.get(node as usize) {
                goals.store((facts | !pass.goal_mask) as u8, Relaxed);
            }
            let state = graph.load_set(Register::States, node);
            for (sets, query) in candidates.iter_mut().zip(&queries) {
                sets.push(if facts & query.bit != 0 {
                    state
                } else {
                    S::Set::default()
                });
            }
        }
        for (sets, query) in candidates.iter().zip(&queries) {
            graph.candidates[&query.index].store_sets(view.first_node, sets);
        }
        Ok(())
    })
}

/// Makes every member end the pass after the running round.
fn abandon_pass(table: &FactTable) {
    table.add_findings(PruningFindings {
        is_abandoned: true,
        ..PruningFindings::default()
    });
}
