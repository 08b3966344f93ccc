//! A *path*: the values that a random walk gives the key, one after another.
//!
//! Its search has all rules, but visits only those cores. It is a small part of the real search, so its
//! work predicts that of a plan better than a submodel's does.

use itertools::Itertools;

use crate::operations::Scope;
use crate::operations::action::{apply_action, create_set};
use crate::operations::algebra::unite_sets;
use crate::operations::cores::{get_lower_events, list_core_steps, read_labels};
use crate::operations::event_store::Source;
use crate::operations::saturation::saturate_set;
use crate::{RuleSelection, SetId, SetResult, SymbolicModel};

const ALL_RULES: Source = Source::Rules(RuleSelection::All);

/// Returns the first of `states` for each value of `key`.
pub fn create_path<'a>(
    model: &SymbolicModel,
    key: &[u32],
    states: impl Iterator<Item = &'a Vec<u64>>,
) -> Vec<Vec<u64>> {
    let read_key = |state: &&Vec<u64>| {
        key.iter()
            .map(|&field| model.fields[field as usize].get_code(state))
            .collect_vec()
    };
    states.unique_by(read_key).cloned().collect()
}

/// Searches the cores of `path` from its first state on, and adds 1 to `core_count` for each that it
/// finishes. The core of the plan in `scope` is the key.
pub fn search_path(scope: &mut Scope, path: &[Vec<u64>], core_count: &mut usize) -> SetResult<()> {
    let layer = scope.tables.plan.core_layer_count;
    let mut set = create_set(scope, &[&path[0]], layer)?;
    for (index, state) in path.iter().enumerate() {
        let labels = read_labels(scope, state);
        let events = get_lower_events(scope, ALL_RULES, &labels);
        let closed = saturate_set(scope, events, set)?;
        let target = path.get(index + 1).map(|next| read_labels(scope, next));
        set = SetId::EMPTY;
        for (labels, residual) in list_core_steps(scope, ALL_RULES, &labels, closed)? {
            if target.as_ref() == Some(&labels) {
                let image = apply_action(scope, residual, closed, layer)?;
                set = unite_sets(scope, set, image)?;
            }
        }
        *core_count += 1;
        if set.is_empty() {
            break;
        }
    }
    Ok(())
}
