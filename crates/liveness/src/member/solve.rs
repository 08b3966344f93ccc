//! Runs a whole fairness fixpoint on one member, which holds every cycle through its nodes.

use parking_lot::Mutex;

use super::block::BlockView;
use super::budget::SweepBudget;
use super::graph::Graph;
use super::node::{Visitor, is_empty};
use super::threads::{Threads, Worker};
use super::update::update_node;
use super::{Environment, Round, components, run_operation};
use crate::check::Next;
use crate::check::fixpoint::{Fixpoint, get_cyclic_steps};
use crate::operation::{Operation, Register, Report};
use crate::space::Column;
use crate::{NodeSpace, Result};

/// A fixpoint with the operation that it waits for, if any.
#[derive(Clone)]
struct Solver {
    fixpoint: Fixpoint,
    operation: Option<Operation>,
}

impl Solver {
    fn advance(&mut self, operation: &Operation, report: &Report) {
        self.operation = match self.fixpoint.advance(operation, report) {
            Next::Run(mut operations) => operations.pop(),
            Next::Finished(_) => None,
        };
    }
}

pub fn solve_query<S: NodeSpace>(
    threads: &mut Threads<S>,
    environment: Environment<S>,
    graph: &mut Graph<S>,
    index: usize,
) -> Result {
    let (space, problem) = (environment.space, environment.space.get_problem());
    let query = &problem.get_description().cycle_queries[index];
    let mut solver = Solver {
        fixpoint: Fixpoint::new(problem, query, &space.list_fairness_depths()),
        operation: None,
    };
    let report = Report {
        has_states: true,
        ..Report::default()
    };
    solver.advance(&Operation::load_register(Register::States), &report);
    if !S::IS_FLAT && !graph.has_cyclic_edges {
        return solve_nodes(threads, environment.open_round(graph), &solver);
    }
    // The turns are parallel, but there may be as many as the graph is deep.
    let mut budget = SweepBudget::new(threads, graph, Register::Region, false);
    let (obligations, steps) = (problem.list_obligations(query), get_cyclic_steps(query));
    while let Some(operation) = solver.operation.take() {
        let round = environment.open_round(graph);
        if let Some(limits) = budget.start_attempt(threads.count_visits())
            && components::remove_unfair_states(threads, round, &steps, limits, &obligations)?
        {
            break;
        }
        threads.visit_limit = budget.visit_limit;
        solver.advance(
            &operation,
            &run_operation(threads, environment, graph, &operation)?,
        );
    }
    threads.visit_limit = usize::MAX;
    Ok(())
}

/// Runs the fixpoint of each node by itself. A node's task ends early for a garbage collection.
fn solve_nodes<S: NodeSpace>(threads: &mut Threads<S>, round: Round<S>, first: &Solver) -> Result {
    let nodes =
        (round.graph.get_column(Register::Region)).iterate_nodes(0..round.graph.get_own_count());
    let mut tasks = Vec::from_iter(nodes.map(|node| (node, Mutex::new(None))));
    while !tasks.is_empty() {
        threads.run_tasks(round, tasks.len(), |worker, task| {
            let (node, slot) = (tasks[task].0, &mut *tasks[task].1.lock());
            let solver = slot.get_or_insert_with(|| Box::new(first.clone()));
            while let Some(operation) = solver.operation.clone() {
                solver.advance(
                    &operation,
                    &update_single_node(worker, round, node, &operation)?,
                );
                if round.host.should_collect_garbage() {
                    return Ok(());
                }
            }
            *slot = None;
            Ok(())
        })?;
        tasks.retain_mut(|(_, slot)| slot.get_mut().is_some());
    }
    Ok(())
}

fn update_single_node<S: NodeSpace>(
    worker: &mut Worker<S>,
    round: Round<S>,
    node: u32,
    operation: &Operation,
) -> Result<Report> {
    let (view, first_work) = (
        BlockView::new(round, node),
        round.space.get_work(&worker.context),
    );
    worker.report = Report::default();
    loop {
        round.space.get_problem().check_stop()?;
        worker.has_changed = false;
        update_node(&mut Visitor::new(worker, round, &view, node), operation, 0)?;
        if !(worker.has_changed && matches!(operation, Operation::Trim { .. })) {
            break;
        }
    }
    Ok(Report {
        has_states: !is_empty(round.graph.load_set(operation.get_result_register(), node)),
        work: (round.space.get_work(&worker.context)).saturating_sub(first_work),
        ..std::mem::take(&mut worker.report)
    })
}
