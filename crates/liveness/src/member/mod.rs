//! Runs operations on one member's part of the graph.

mod block;
mod block_cache;
mod budget;
mod build;
mod components;
mod edges;
mod exchange;
mod facts;
mod flat_update;
mod graph;
mod host;
mod index;
mod link;
mod node;
mod obligations;
mod outbox;
mod pruning;
mod search;
mod selector;
mod solve;
mod steps;
mod sweep;
mod threads;
mod update;

use std::ops::Deref;

use parking_lot::Mutex;

use self::build::PendingBlock;
pub use self::facts::FactTable;
use self::graph::Graph;
pub use self::host::Host;
use self::index::NO_NODE;
use self::pruning::Pruning;
use self::threads::Threads;
use crate::operation::{PruningOperation, Register};
use crate::space::Column;
use crate::{NodeSpace, Operation, Report, Result, create_internal_error};

/// Bound on the bytes of the received batches that are in memory at once.
const RECEIVED_BYTES: usize = 2 << 20;

/// Reachable states, as concatenated cores with one non-empty set each.
#[derive(Default)]
struct Entries<Set> {
    pub cores: Vec<u64>,
    pub sets: Vec<Set>,
}

impl<Set> Entries<Set> {
    #[inline]
    pub fn push_entry(&mut self, core: &[u64], set: Set) {
        self.cores.extend(core.iter().copied());
        self.sets.push(set);
    }
}

struct Environment<'a, S: NodeSpace> {
    space: &'a S,
    host: &'a dyn Host<S::Set>,
    member: u32,
    is_single_member: bool,
    word_count: usize,
}

/// What the tasks of a round read.
struct Round<'a, S: NodeSpace> {
    environment: Environment<'a, S>,
    graph: &'a Graph<S>,
}

// Deriving these would require them of `S` too.
impl<S: NodeSpace> Clone for Environment<'_, S> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<S: NodeSpace> Copy for Environment<'_, S> {}

impl<S: NodeSpace> Clone for Round<'_, S> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<S: NodeSpace> Copy for Round<'_, S> {}

impl<'a, S: NodeSpace> Deref for Round<'a, S> {
    type Target = Environment<'a, S>;

    fn deref(&self) -> &Self::Target {
        &self.environment
    }
}

impl<'a, S: NodeSpace> Environment<'a, S> {
    fn open_round(self, graph: &'a Graph<S>) -> Round<'a, S> {
        Round {
            environment: self,
            graph,
        }
    }

    /// Returns nothing if this member is alone.
    fn find_owners(&self, cores: &[u64]) -> Vec<u32> {
        match self.is_single_member {
            true => Vec::new(),
            false => self.host.find_owners(cores),
        }
    }
}

impl<S: NodeSpace> Round<'_, S> {
    fn find_nodes<'c>(&self, cores: impl Iterator<Item = &'c [u64]> + Clone) -> Result<Vec<u32>> {
        let nodes = self.graph.index.find_nodes(cores);
        match nodes.contains(&NO_NODE) {
            true => Err(create_internal_error(
                "a successor is not among the states of the search",
            )),
            false => Ok(nodes),
        }
    }
}

/// One member's part of a check. After an error it must be replaced, on all members.
pub struct Member<S: NodeSpace> {
    space: S,
    threads: Threads<S>,
    graph: Graph<S>,
    /// The running pass, or the last one until the graph gets edges.
    pruning: Option<Pruning>,
    pending_blocks: Mutex<Vec<PendingBlock<S::Set>>>,
    /// Once the blocks are in the graph, their sets.
    block_sets: Option<Vec<Vec<S::Set>>>,
}

impl<S: NodeSpace> Member<S> {
    /// `entry_count` is the number of entries that [`Self::add_block`] will get. `facts` are from
    /// [`Self::into_facts`] in an earlier epoch of the same search.
    pub fn new(
        space: S,
        thread_count: usize,
        entry_count: usize,
        facts: Option<FactTable>,
        host: &dyn Host<S::Set>,
    ) -> Self {
        // The blocks leave room for what cannot be spilled.
        host.set_charged_bytes(facts.as_ref().map_or(
            build::count_initial_bytes::<S>(entry_count),
            FactTable::count_bytes,
        ));
        Self {
            graph: Graph {
                facts,
                ..build::create_graph(&space, entry_count, thread_count)
            },
            space,
            threads: Threads::new(thread_count),
            pruning: None,
            pending_blocks: Mutex::default(),
            block_sets: None,
        }
    }

    /// Returns what the check need not repeat in a later epoch, also after an error.
    pub fn into_facts(self) -> Option<FactTable> {
        self.graph.facts.filter(|table| table.is_complete)
    }

    pub fn get_max_block_length(&self) -> usize {
        1 << self.graph.block_shift
    }

    /// Adds at most [`Self::get_max_block_length`] entries that this member owns, before the first round.
    /// In the flat space, `cores` has the form that [`Host::unpack_states`] takes. `level` is
    /// that of the first entry, and `rank` orders the blocks of a level: the check is fastest in breadth-first order.
    pub fn add_block(
        &self,
        (rank, level): (usize, u32),
        cores: &[u64],
        sets: Vec<S::Set>,
        host: &dyn Host<S::Set>,
    ) -> Result {
        assert!((1..=self.get_max_block_length()).contains(&sets.len()));
        let block = build::create_block::<S>((rank, level), cores, sets, host)?;
        self.pending_blocks.lock().push(block);
        Ok(())
    }

    /// Returns the report of the last of `operations`.
    pub fn run_round(
        &mut self,
        operations: &[Operation],
        host: &dyn Host<S::Set>,
    ) -> Result<Report> {
        let Self {
            space,
            threads,
            graph,
            pruning,
            pending_blocks,
            block_sets,
        } = self;
        let environment = Environment {
            space: &*space,
            host,
            member: host.get_member(),
            is_single_member: host.is_single_member(),
            word_count: space.get_problem().get_description().word_count,
        };
        if block_sets.is_none()
            || matches!(
                operations,
                [Operation::Prune(PruningOperation::Survey { .. })]
            )
        {
            block_sets.get_or_insert_with(|| {
                build::order_blocks(graph, std::mem::take(pending_blocks.get_mut()))
            });
            // The last round of the previous property may have sent updates.
            while host.receive_batch()?.is_some() {}
            host.set_charged_bytes(build::remove_edges(graph));
        }
        graph.version += 1;
        let continues = matches!(operations, [Operation::Visit { sources: None, .. }]);
        receive_batches(threads, environment.open_round(graph), continues)?;
        match (operations, &*block_sets) {
            ([Operation::Prune(operation)], _) => {
                return pruning::run_operation(threads, environment, (graph, pruning), operation);
            }
            ([Operation::Link(scope)], Some(sets)) => {
                build::build_graph(threads, environment, graph, sets, (scope, pruning.take()))?;
                return Ok(threads.take_report(space));
            }
            _ => {}
        }
        let mut report = Report::default();
        for operation in operations {
            report = run_operation(threads, environment, graph, operation)?;
        }
        let were_cleared = operations
            .iter()
            .any(|it| matches!(it, Operation::Restrict { .. }));
        exchange::update_replicas(threads, environment.open_round(graph), were_cleared)?;
        Ok(report)
    }
}

fn receive_batches<S: NodeSpace>(
    threads: &mut Threads<S>,
    round: Round<S>,
    continues: bool,
) -> Result {
    loop {
        let (mut batches, mut byte_count) = (Vec::new(), 0);
        while byte_count < RECEIVED_BYTES
            && let Some(batch) = round.host.receive_batch()?
        {
            byte_count += batch.len();
            batches.push(batch);
        }
        if batches.is_empty() {
            return Ok(());
        }
        threads.run_tasks(round, batches.len(), |worker, index| {
            exchange::receive_batch(worker, round, &batches[index], continues)
        })?;
    }
}

fn run_operation<S: NodeSpace>(
    threads: &mut Threads<S>,
    environment: Environment<S>,
    graph: &mut Graph<S>,
    operation: &Operation,
) -> Result<Report> {
    let round = environment.open_round(graph);
    match *operation {
        Operation::Link(_) | Operation::Prune(_) => {
            return Err(create_internal_error(
                "an operation needs a round of its own",
            ));
        }
        Operation::Save(register) => {
            (environment.host).reserve_memory(graph.extend_columns(register, graph.node_count))?;
            let region = graph.get_column(Register::Region);
            (graph.get_column(register)).copy_nodes(Some(region), 0..graph.node_count as u32);
        }
        Operation::Restrict { .. } | Operation::Open { .. } | Operation::Remove(_) => {
            sweep::run_pass(threads, round, operation)?
        }
        Operation::Close { is_first, .. } | Operation::Trim { is_first, .. } => {
            sweep::run_sweeps(threads, environment, graph, operation, is_first)?
        }
        Operation::Solve(query) => solve::solve_query(threads, environment, graph, query)?,
        Operation::Visit {
            ref sources,
            ref search,
        } => {
            if let Some(sources) = sources {
                search::start_search(threads, environment, graph, sources)?;
            }
            search::visit_level(threads, environment, graph, search)?;
            return Ok(threads.take_report(environment.space));
        }
        Operation::FindLeastState { level, ref search } => {
            search::find_least_state(threads, round, level, search)?;
            return Ok(threads.take_report(environment.space));
        }
        Operation::FindPredecessor {
            level,
            ref state,
            ref search,
        } => {
            search::find_predecessor(threads, round, level, state, search)?;
            return Ok(threads.take_report(environment.space));
        }
    }
    let column = graph.get_column(operation.get_result_register());
    Ok(Report {
        has_states: column
            .iterate_nodes(0..graph.get_own_count())
            .next()
            .is_some(),
        ..threads.take_report(environment.space)
    })
}
