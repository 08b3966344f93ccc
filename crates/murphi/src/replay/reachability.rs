//! The search that confirms a liveness violation.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use indexmap::IndexSet;
use rayon::prelude::*;
use rayon::{ThreadBuilder, ThreadPool, ThreadPoolBuilder};

use crate::interpreter::{Effect, Instantiation, Interpreter, Slot};
use crate::typed::Property;

/// States that are expanded in parallel between two checks of the state limit.
const BATCH_SIZE: usize = 1 << 14;

type PackedState = Box<[u64]>;

pub(super) enum Reachability {
    Reachable,
    Unreachable { state_count: usize },
    Undecided { reason: String },
}

/// Searches breadth-first from `origin` for a state that satisfies `goal`.
pub(super) fn search_for_goal(
    interpreter: &Interpreter,
    goal: &Instantiation<Property>,
    origin: &[Slot],
    state_limit: usize,
) -> Reachability {
    // The global pool's threads, and the memory that they cache, would outlive the run.
    let search = |pool: &ThreadPool| {
        pool.install(|| search_in_current_pool(interpreter, goal, origin, state_limit))
    };
    let result = ThreadPoolBuilder::new().build_scoped(ThreadBuilder::run, search);
    result.unwrap_or_else(|error| Reachability::Undecided {
        reason: format!("cannot start threads: {error}"),
    })
}

fn search_in_current_pool(
    interpreter: &Interpreter,
    goal: &Instantiation<Property>,
    origin: &[Slot],
    state_limit: usize,
) -> Reachability {
    let mut visited = IndexSet::from([pack_state(interpreter, origin)]);
    let mut expanded_count = 0;
    while expanded_count < visited.len() {
        if visited.len() > state_limit {
            let reason =
                format!("more than {state_limit} states are reachable from the last state");
            return Reachability::Undecided { reason };
        }
        let batch = expanded_count..visited.len().min(expanded_count + BATCH_SIZE);
        expanded_count = batch.end;
        // Only the first answer counts, and each later state could spend the whole step limit.
        let answer_index = AtomicUsize::new(usize::MAX);
        let expansions: Vec<_> = batch
            .into_par_iter()
            .filter(|&index| index < answer_index.load(Relaxed))
            .map(|index| {
                expand_state(interpreter, goal, &visited, index)
                    .inspect_err(|_| _ = answer_index.fetch_min(index, Relaxed))
            })
            .collect();
        for expansion in expansions {
            match expansion {
                Ok(successors) => visited.extend(successors),
                Err(answer) => return answer,
            }
        }
    }
    Reachability::Unreachable {
        state_count: visited.len(),
    }
}

/// Returns the unvisited successors of `visited[index]`, or the answer that ends the search.
fn expand_state(
    interpreter: &Interpreter,
    goal: &Instantiation<Property>,
    visited: &IndexSet<PackedState>,
    index: usize,
) -> Result<Vec<PackedState>, Reachability> {
    let report_failure = |message: String| Reachability::Undecided {
        reason: format!("the run-time failure {message:?} is reachable from the last state"),
    };
    let state = interpreter.layout.unpack_state(&visited[index]);
    if interpreter
        .evaluate_property(goal, &state)
        .map_err(|failure| report_failure(failure.message))?
    {
        return Err(Reachability::Reachable);
    }
    let mut successors = Vec::new();
    for rule in &interpreter.rules {
        match interpreter.fire_rule(rule, &state).effect {
            Effect::Fired(successor) => successors.push(pack_state(interpreter, &successor)),
            Effect::Failed(failure) => return Err(report_failure(failure.message)),
            Effect::Disabled | Effect::Pruned => {}
        }
    }
    successors.retain(|successor| !visited.contains(successor));
    Ok(successors)
}

fn pack_state(interpreter: &Interpreter, state: &[Slot]) -> PackedState {
    interpreter.layout.pack_state(state.iter().copied()).into()
}
