//! Decides when a flat fixpoint changes from parallel sweeps to a sequential decomposition.
//!
//! Sweeps are slow on a deep graph, and the decomposition on a large component without locality,
//! where each step is a cache miss. So the first attempt ends at a large component, and the sweeps
//! then get much more time. An attempt on a spilled graph reads blocks for about as long as the sweeps
//! have taken, and is repeated whenever that time has doubled.

use super::graph::Graph;
use super::threads::Threads;
use crate::NodeSpace;
use crate::operation::Register;
use crate::space::Column;

/// With locality, the decomposition costs about this many visits of a sweep per node.
const VISITS_PER_NODE: usize = 10;
/// Without locality it costs this many times as much.
const SECOND_ATTEMPT_FACTOR: usize = 10;
/// Bound on the nodes of incomplete components in the first attempt.
const FIRST_STACK_LIMIT: usize = 1 << 16;

/// Reading a spilled block costs about this many visits.
const VISITS_PER_LOAD: usize = 512;

/// The limits at which a decomposition gives up.
#[derive(Clone, Copy)]
pub struct AttemptLimits {
    pub stack_length: usize,
    pub load_count: usize,
}

pub struct SweepBudget {
    /// The value of [`Threads::count_visits`] at which the next attempt is due.
    pub visit_limit: usize,
    /// The visits between the first attempt and the second, until the first.
    second_budget: Option<usize>,
    first_visit_count: usize,
    /// The expected visits of a decomposition.
    cost: usize,
}

impl SweepBudget {
    /// The fixpoint works on the nodes in `register`. If it `starts_with_sweeps`, one thread tries
    /// them too.
    pub fn new<S: NodeSpace>(
        threads: &mut Threads<S>,
        graph: &Graph<S>,
        register: Register,
        starts_with_sweeps: bool,
    ) -> Self {
        if !S::IS_FLAT {
            return Self {
                visit_limit: usize::MAX,
                second_budget: None,
                first_visit_count: 0,
                cost: 0,
            };
        }
        let node_count = graph
            .get_column(register)
            .iterate_nodes(0..graph.get_own_count())
            .count();
        let (cost, thread_count) = (
            VISITS_PER_NODE * node_count + graph.node_count / 8,
            threads.get_thread_count(),
        );
        Self {
            visit_limit: threads.count_visits()
                + (thread_count - usize::from(!starts_with_sweeps)) * cost,
            second_budget: Some(SECOND_ATTEMPT_FACTOR * thread_count * cost),
            first_visit_count: threads.count_visits(),
            cost,
        }
    }

    /// Returns the limits of an attempt, if one is due after `visit_count` visits.
    pub fn start_attempt(&mut self, visit_count: usize) -> Option<AttemptLimits> {
        (visit_count >= self.visit_limit).then_some(())?;
        let budget = self.second_budget.take();
        let spent_count = visit_count.saturating_sub(self.first_visit_count) + self.cost;
        self.visit_limit = visit_count + budget.unwrap_or(spent_count);
        Some(AttemptLimits {
            stack_length: budget.map_or(usize::MAX, |_| FIRST_STACK_LIMIT),
            load_count: spent_count.div_ceil(VISITS_PER_LOAD),
        })
    }
}
