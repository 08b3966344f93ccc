//! Divides workers fairly between submitters, and then between the runs of each.

use std::collections::BTreeMap;

use crate::ClusterOptions;

/// What one run asks for.
pub struct Request<'a> {
    pub submitter: &'a str,
    pub priority: i8,
    /// The run keeps this many workers in any case.
    pub min_count: usize,
    pub max_count: usize,
}

/// Each step of the priority doubles the weight.
pub fn compute_weight(priority: i8) -> f64 {
    let limit = ClusterOptions::MAX_PRIORITY;
    2f64.powi(priority.clamp(-limit, limit).into())
}

/// Returns the worker count of each request. Each further worker goes to the submitter with the
/// fewest per weight, and then to that submitter's run with the fewest per weight. So a run without
/// a worker precedes every other run of its submitter. Ties go to the earlier request.
pub fn divide_workers(requests: &[Request], worker_count: usize) -> Vec<usize> {
    let mut counts: Vec<usize> = requests.iter().map(|request| request.min_count).collect();
    let mut groups = BTreeMap::<&str, Vec<usize>>::new();
    for (index, request) in requests.iter().enumerate() {
        groups.entry(request.submitter).or_default().push(index);
    }
    // The bits of a non-negative float have its order.
    let get_key = |count: usize, priority, index: usize| {
        ((count as f64 / compute_weight(priority)).to_bits(), index)
    };
    for _ in counts.iter().sum()..worker_count {
        let find_candidate = |group: &Vec<usize>| {
            let unsatisfied =
                (group.iter().copied()).filter(|&index| counts[index] < requests[index].max_count);
            let run = unsatisfied
                .min_by_key(|&index| get_key(counts[index], requests[index].priority, index))?;
            let total = group.iter().map(|&index| counts[index]).sum();
            let priority = group.iter().map(|&index| requests[index].priority).max()?;
            Some(get_key(total, priority, run))
        };
        let Some((_, run)) = groups.values().filter_map(find_candidate).min() else {
            break;
        };
        counts[run] += 1;
    }
    counts
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each run is `(submitter, priority, min_count, max_count)`.
    fn divide(runs: &[(&str, i8, usize, usize)], worker_count: usize) -> Vec<usize> {
        let requests = runs
            .iter()
            .map(|&(submitter, priority, min_count, max_count)| Request {
                submitter,
                priority,
                min_count,
                max_count,
            });
        divide_workers(&Vec::from_iter(requests), worker_count)
    }

    #[test]
    fn more_runs_give_a_submitter_no_more_workers() {
        let [many, one] = [("ci", 0, 0, 64), ("developer", 0, 0, 64)];
        assert_eq!(divide(&[many, many, many, many, one], 64), [8, 8, 8, 8, 32]);
    }

    #[test]
    fn a_priority_step_doubles_the_share_and_starves_nobody() {
        assert_eq!(divide(&[("a", 1, 0, 99), ("b", 0, 0, 99)], 60), [40, 20]);
        assert_eq!(divide(&[("a", 10, 0, 99), ("a", -10, 0, 99)], 60), [59, 1]);
    }

    #[test]
    fn limits_hold_and_unused_workers_go_to_the_others() {
        assert_eq!(divide(&[("a", 0, 0, 4), ("b", 0, 0, 99)], 64), [4, 60]);
        assert_eq!(divide(&[("a", 0, 50, 99), ("b", 0, 0, 99)], 64), [50, 14]);
        assert_eq!(divide(&[("a", 0, 0, 4), ("b", 0, 0, 4)], 64), [4, 4]);
    }
}
