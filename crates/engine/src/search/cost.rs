//! Says how a search runs, and why it does not run in a faster way.

use fleetcheck_sets::SetError;

use super::Search;
use super::planning::decode_plan;
use crate::space::CompiledProblem;
use crate::{Execution, Space};

pub fn describe_execution(search: &Search, compiled: &CompiledProblem) -> Execution {
    let (balancer, planning) = (&search.balancer, &search.planning);
    let plan = decode_plan(&search.ledger.strategy);
    let is_forced = compiled.problem.tuning.space.is_some();
    let space_cause = match compiled.find_set_obstacle() {
        _ if plan.is_some() || is_forced => None,
        Some(obstacle) => Some(format!("sets cannot run: {obstacle}")),
        None if planning.has_large_trees => {
            Some(format!("sets cannot run: {}", SetError::LargeDecisionTrees))
        }
        None if planning.shortage_count > 0 => Some("sets did not fit in memory".into()),
        None if planning.lag_count > 0 => {
            Some("sets were tried, and found states more slowly".into())
        }
        None => (planning.planning_seconds > 0.0).then(|| "sets were slower in trials".into()),
    };
    // A search that has not planned is too short to have a cause.
    let is_long = planning.planning_seconds > 0.0 || search.ledger.elapsed_micros > 1_000_000;
    let thread_counts = balancer.capacities.iter().map(|member| member.thread_count);
    let width_cause = match &plan {
        None if search.ledger.sharding.width == 0 && thread_counts.sum::<u32>() > 1 => {
            Some("its levels are too small for more than one thread")
        }
        Some(plan) if !plan.has_key() && balancer.has_spare_member() => Some(
            "more workers would repeat each other's work: no fields that only move forward, such as \
             counters, divide the sets",
        ),
        _ => None,
    };
    let slow_paths = (is_long && plan.is_none()).then(|| compiled.problem.model.list_slow_paths());
    let causes = space_cause
        .into_iter()
        .chain(slow_paths.unwrap_or_default())
        .chain(width_cause.map(String::from));
    Execution {
        space: plan.map_or(Space::Flat, |_| Space::Sets),
        workers_used: balancer.used_count.max(1) as usize,
        workers_available: balancer.capacities.len().max(1),
        planning_ms: (1000.0 * planning.planning_seconds) as u64,
        causes: causes.filter(|_| is_long).collect(),
    }
}
