//! A bounded breadth-first search for a safety violation that is closer than a known one.

use fleetcheck_engine::Counterexample;

use crate::search_tree::SearchTree;
use crate::stepper::Stepper;

/// Searches from state `start` of `path`, along the rules for which `is_followed` holds.
pub fn find_shortcut(
    stepper: &mut Stepper,
    path: &Counterexample,
    start: usize,
    is_followed: impl Fn(u32) -> bool,
    max_state_count: usize,
) -> Option<Counterexample> {
    let mut tree = SearchTree::default();
    tree.insert_state(&path.states[start], None, path.start_state);
    let mut shortcut = 'search: loop {
        let parent = tree.dequeue_state()?;
        let is_in_bounds = start + tree.get_depth(parent) + 1 < path.rules.len()
            && tree.count_states() < max_state_count;
        (is_in_bounds && stepper.check_stop().is_ok()).then_some(())?;
        if let Err(ending) = stepper.expand_state(tree.get_state(parent)) {
            break tree.create_path(parent, ending);
        }
        for (rule, successor) in stepper.list_steps(tree.get_state(parent)) {
            if is_followed(rule)
                && let Some(index) = tree.insert_state(&successor, Some(parent), rule)
                && let Err(ending) = stepper.check_state(tree.get_state(index))
            {
                break 'search tree.create_path(index, ending);
            }
        }
    };
    (shortcut.rules).splice(..0, path.rules[..start].iter().copied());
    (shortcut.states).splice(..0, path.states[..start].iter().cloned());
    Some(shortcut)
}
