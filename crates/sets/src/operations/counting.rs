//! Counts, checksums and members of sets.

use std::ops::ControlFlow;

use fleetcheck_model::{add_checksums, multiply_checksums};
use rustc_hash::FxHashMap;

use super::Scope;
use super::action::get_step;
use super::scope::create_key;
use crate::store::Operation;
use crate::term::TermId;
use crate::{SetError, SetId, SetResult};

/// Counts the states of `set` in which `condition` holds.
pub fn count_states(
    scope: &mut Scope,
    condition: TermId,
    set: SetId,
    layer: usize,
) -> SetResult<u128> {
    if set.is_empty() || condition == TermId::FALSE {
        return Ok(0);
    }
    if set == SetId::UNIT {
        return Ok(1);
    }
    scope.memoize_number(Operation::Count, create_key(condition.0, set.0), |scope| {
        scope
            .get_edges(set)
            .try_fold(0_u128, |sum, (label, child)| {
                let residual = get_step(scope, condition, layer, label).residual;
                let count = count_states(scope, residual, child, layer + 1)?;
                sum.checked_add(count).ok_or(SetError::CountOverflow)
            })
    })
}

/// Returns the checksum of the states of the non-empty `set`, with all higher layers 0.
pub fn compute_checksum(scope: &mut Scope, set: SetId, layer: usize) -> SetResult<u128> {
    scope.memoize_number(Operation::Checksum, set.0.into(), |scope| {
        scope.get_edges(set).try_fold(0, |sum, (label, child)| {
            let mut checksum = compute_label_term(scope, label, layer)?;
            if child != SetId::UNIT {
                checksum = multiply_checksums(checksum, compute_checksum(scope, child, layer + 1)?);
            }
            Ok(add_checksums(sum, checksum))
        })
    })
}

fn compute_label_term(scope: &mut Scope, label: u32, layer: usize) -> SetResult<u128> {
    scope.memoize_number(
        Operation::LabelTerm,
        create_key(layer as u32, label),
        |scope| {
            let tables = scope.tables;
            let mut state = vec![0; tables.model.word_count];
            tables.layers[layer].toggle_label(label, &mut state);
            Ok(tables.model.checksum.compute_term(&state))
        },
    )
}

/// Returns the least state of the non-empty `set` with its rank,
/// with all higher layers 0. Layers have no bit in common, and ranks add, so the least state below
/// an edge does not depend on the path to it.
pub fn find_least_state(
    scope: &mut Scope,
    set: SetId,
    layer: usize,
    compute_rank: &impl Fn(&[u64]) -> i64,
    memo: &mut FxHashMap<SetId, (i64, Vec<u64>)>,
) -> (i64, Vec<u64>) {
    if set == SetId::UNIT {
        return (0, vec![0; scope.tables.model.word_count]);
    }
    if let Some(least) = memo.get(&set) {
        return least.clone();
    }
    let states = scope.get_edges(set).map(|(label, child)| {
        let (_, mut state) = find_least_state(scope, child, layer + 1, compute_rank, memo);
        scope.tables.layers[layer].toggle_label(label, &mut state);
        (compute_rank(&state), state)
    });
    let least = states.min().expect("a node has an edge");
    memo.insert(set, least.clone());
    least
}

/// Calls `visit` on each state of the non-empty `set`, combined with the higher layers in `state`.
pub fn visit_states(
    scope: &mut Scope,
    set: SetId,
    layer: usize,
    state: &mut [u64],
    visit: &mut impl FnMut(&[u64]) -> ControlFlow<()>,
) -> SetResult<ControlFlow<()>> {
    if set == SetId::UNIT {
        return Ok(visit(state));
    }
    scope.poll_limits()?;
    for (label, child) in scope.get_edges(set) {
        scope.tables.layers[layer].toggle_label(label, state);
        let flow = visit_states(scope, child, layer + 1, state, visit)?;
        scope.tables.layers[layer].toggle_label(label, state);
        if flow.is_break() {
            return Ok(flow);
        }
    }
    Ok(ControlFlow::Continue(()))
}
