//! Runs operations on one member's part of the graph.

mod build;
mod exchange;
mod graph;
mod index;
mod link;
mod node;
mod search;
mod sweep;
mod threads;

use std::ops::Deref;

use self::graph::Graph;
use self::sweep::List;
use self::threads::Threads;
use crate::{Error, NodeSpace, Operation, Report, Result, create_internal_error};

/// The changed nodes whose replicas one task updates.
const UPDATE_TASK_LENGTH: usize = 4096;

/// What a member needs from its surroundings during a round.
pub trait Host<Set>: Sync {
    /// Returns the index of this member.
    fn get_member(&self) -> u32;
    /// Whether this member owns every node.
    fn is_alone(&self) -> bool;
    /// Returns the member that owns the node of `core`. All members agree, in every round.
    fn find_owner(&self, core: &[u64]) -> u32;
    /// Delivers `batch` to another member, exactly once, as an input of its next round.
    fn send_batch(&self, member: u32, batch: Vec<u8>);
    /// Records that the graph has `byte_count` bytes apart from its sets. Returns
    /// [`Error::Exhausted`] if that is too much.
    fn reserve_memory(&self, byte_count: usize) -> Result;
    /// Whether to call `collect_garbage` once the running tasks have ended.
    fn should_collect_garbage(&self) -> bool;
    /// Frees the sets that neither `roots` nor the host refer to, but keeps the labels of edges
    /// valid. No other thread runs meanwhile.
    fn collect_garbage(&self, roots: Vec<Set>);
}

/// Reachable states, as concatenated cores with one non-empty set each.
#[derive(Default)]
pub struct Entries<Set> {
    /// Orders the nodes. The fixpoints are fastest if it is the level of a breadth-first search.
    pub level: u32,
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
    is_alone: bool,
}

/// What the tasks of a round read.
struct Round<'a, S: NodeSpace> {
    environment: Environment<'a, S>,
    graph: &'a Graph<S::Set>,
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
    fn open_round(self, graph: &'a Graph<S::Set>) -> Round<'a, S> {
        Round {
            environment: self,
            graph,
        }
    }

    fn get_word_count(&self) -> usize {
        self.space.get_problem().get_description().word_count
    }

    /// Returns the owner of `core`, unless it is this member.
    #[inline]
    fn find_remote_owner(&self, core: &[u64]) -> Option<u32> {
        let owner = (!self.is_alone).then(|| self.host.find_owner(core));
        owner.filter(|&owner| owner != self.member)
    }
}

fn create_missing_node_error() -> Error {
    create_internal_error("a successor is not among the states of the search")
}

/// One member's part of a check. After an error it must be replaced, on all members.
pub struct Member<S: NodeSpace> {
    space: S,
    threads: Threads<S>,
    graph: Graph<S::Set>,
}

impl<S: NodeSpace> Member<S> {
    /// The `entries` of all members together hold every reachable state.
    pub fn new(space: S, thread_count: usize, entries: Vec<Entries<S::Set>>) -> Self {
        let graph = Graph {
            entries: entries.into(),
            ..Graph::default()
        };
        Self {
            space,
            threads: Threads::new(thread_count),
            graph,
        }
    }

    /// `batches` are those that other members sent in the previous round.
    pub fn run_operation(
        &mut self,
        operation: &Operation,
        batches: &[Vec<u8>],
        host: &dyn Host<S::Set>,
    ) -> Result<Report> {
        let Self {
            space,
            threads,
            graph,
        } = self;
        let environment = Environment {
            space: &*space,
            host,
            member: host.get_member(),
            is_alone: host.is_alone(),
        };
        graph.version += 1;
        let continues = matches!(operation, Operation::Visit { sources: None, .. });
        let round = environment.open_round(graph);
        threads.run_tasks(round, batches.len(), |worker, index| {
            exchange::receive_batch(worker, round, &batches[index], continues)
        })?;
        threads.gather_list(&mut graph.subscriptions, |worker| &mut worker.subscriptions)?;

        dispatch_operation(threads, environment, graph, operation)?;

        let mut changed_nodes = Vec::new();
        threads.gather_list(&mut changed_nodes, |worker| &mut worker.changed_nodes)?;
        let (round, tasks) = (
            environment.open_round(graph),
            Vec::from_iter(changed_nodes.chunks(UPDATE_TASK_LENGTH)),
        );
        threads.run_tasks(round, tasks.len(), |worker, task| {
            exchange::update_replicas(worker, round, tasks[task])
        })?;
        let mut report = Report::default();
        for worker in threads.iterate_workers() {
            let work = space.get_work(&worker.context);
            worker.report.work =
                work.saturating_sub(std::mem::replace(&mut worker.reported_work, work));
            report.merge(std::mem::take(&mut worker.report));
        }
        if matches!(operation, Operation::Link) {
            report.fairness_depths = space.list_fairness_depths();
        }
        Ok(report)
    }
}

fn dispatch_operation<S: NodeSpace>(
    threads: &mut Threads<S>,
    environment: Environment<S>,
    graph: &mut Graph<S::Set>,
    operation: &Operation,
) -> Result {
    let round = environment.open_round(graph);
    match *operation {
        Operation::Distribute => build::distribute_states(threads, round),
        Operation::Link => build::build_graph(threads, environment, graph),
        Operation::Restrict {
            ref predicates,
            saves_cycles,
        } => {
            if saves_cycles {
                sweep::save_cycles(threads, round)?;
            }
            sweep::restrict_region(threads, round, predicates)
        }
        Operation::Open { ref target, steps } => sweep::open_states(threads, round, target, steps),
        Operation::Close { steps, is_first } => sweep::run_sweeps(
            threads,
            environment,
            graph,
            (List::Open, is_first),
            |visitor, min_version| visitor.close_states(steps, min_version),
        ),
        Operation::Remove { fairness } => sweep::remove_states(threads, round, fairness),
        Operation::Trim {
            steps,
            may_stutter,
            is_first,
        } => sweep::run_sweeps(
            threads,
            environment,
            graph,
            (List::Region, is_first),
            |visitor, min_version| visitor.trim_states(steps, may_stutter, min_version),
        ),
        Operation::Test { ref target } => sweep::test_region(threads, round, target),
        Operation::Visit {
            ref sources,
            ref search,
        } => {
            if let Some(sources) = sources {
                search::start_search(threads, environment, graph, sources)?;
            }
            search::visit_level(threads, environment, graph, search)
        }
        Operation::FindPredecessor {
            level,
            ref state,
            ref search,
        } => search::find_predecessor(threads, round, level, state, search),
    }
}
