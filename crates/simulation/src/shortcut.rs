//! A bounded breadth-first search for a safety violation that is closer than a known one.

use fleetcheck_engine::Counterexample;
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;

use crate::stepper::{Ending, Stepper};

#[derive(Clone, Copy)]
struct Node {
    parent: usize,
    rule: u32,
    depth: usize,
}

/// Searches from state `start` of `path`, along the rules for which `is_followed` holds.
pub fn find_shortcut(
    stepper: &mut Stepper,
    path: &Counterexample,
    start: usize,
    is_followed: impl Fn(u32) -> bool,
    max_state_count: usize,
) -> Option<Counterexample> {
    let root = Node {
        parent: 0,
        rule: 0,
        depth: start,
    };
    let mut nodes = IndexMap::with_hasher(FxBuildHasher);
    nodes.insert(path.states[start].clone(), root);
    let mut parent = 0;
    let (last_index, ending) = 'search: loop {
        let (state, node) = nodes.get_index(parent)?;
        let depth = node.depth + 1;
        let is_in_bounds = depth < path.rules.len() && nodes.len() < max_state_count;
        (is_in_bounds && stepper.check_stop().is_ok()).then_some(())?;
        if let Err(ending) = stepper.expand_state(state) {
            break (parent, ending);
        }
        for (rule, successor) in stepper.list_steps(state) {
            if is_followed(rule) && !nodes.contains_key(&successor) {
                let result = stepper.check_state(&successor);
                let node = Node {
                    parent,
                    rule,
                    depth,
                };
                nodes.insert(successor, node);
                if let Err(ending) = result {
                    break 'search (nodes.len() - 1, ending);
                }
            }
        }
        parent += 1;
    };
    let indexes = std::iter::successors(Some(last_index), |&index| Some(nodes[index].parent));
    let indexes = Vec::from_iter(indexes.take_while(|&index| index > 0));
    let mut shortcut = Ending::from(path.kind).end_path(path, start + 1);
    for (state, node) in (indexes.into_iter().rev()).filter_map(|index| nodes.get_index(index)) {
        shortcut.rules.push(node.rule);
        shortcut.states.push(state.clone());
    }
    Some(ending.end_path(&shortcut, shortcut.states.len()))
}
