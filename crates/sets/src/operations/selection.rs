//! The subset of a set in which one of many conditions holds, or none does.

use super::Scope;
use super::events::{get_dispatch, get_events};
use super::scope::create_key;
use crate::store::Operation;
use crate::{SetId, SetResult};

/// Returns the states of `set` in which a condition of `events` holds, or with `is_negative` none.
pub fn select_states(scope: &mut Scope, events: u32, set: SetId, is_negative: bool) -> SetResult {
    let conditions = get_events(scope, events);
    if conditions.is_always_true || conditions.is_empty {
        let is_kept = conditions.is_always_true != is_negative;
        return Ok(if is_kept { set } else { SetId::EMPTY });
    }
    let operation = if is_negative {
        Operation::SelectNone
    } else {
        Operation::SelectAny
    };
    scope.memoize_set(operation, create_key(events, set.0), |scope| {
        scope.map_children(set, |scope, label, child| {
            let lower = get_dispatch(scope, events, label).lower;
            select_states(scope, lower, child, is_negative)
        })
    })
}
