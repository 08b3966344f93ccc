//! The image of a set under one action.
//!
//! An action passes through the layers from the top. At each edge, a *step* substitutes the label,
//! and gives the new label and the residual action for the child. If the new label depends on lower
//! layers, the step is *pending*: the child's states are asked for the values that they produce, and
//! each value gets a residual of its own, which requires it.

use fleetcheck_model::ir::Operator;

use super::Scope;
use super::algebra::{finish_unsorted_node, unite_sets};
use super::label_step::{LabelStep, PENDING};
use super::scope::create_key;
use crate::store::Operation;
use crate::term::{Shape, Support, TermId, Terms};
use crate::{SetId, SetResult};

#[inline(always)]
pub fn get_step(scope: &mut Scope, action: TermId, layer: usize, label: u32) -> LabelStep {
    let support = scope.get_terms().get_support(action);
    if usize::from(support.layer) > layer {
        return LabelStep {
            bits: 0,
            residual: action,
        };
    }
    get_local_step(scope, action, support, label)
}

/// `label` belongs to the layer of `support`, which is that of `action`.
#[inline(always)]
fn get_local_step(scope: &mut Scope, action: TermId, support: Support, label: u32) -> LabelStep {
    if !support.pattern.matches_label(label) {
        return LabelStep {
            bits: 0,
            residual: TermId::FALSE,
        };
    }
    let (layer, label) = (
        support.layer.into(),
        label & (support.read_mask | support.write_mask),
    );
    let key = create_key(action.0, label);
    let packed = match scope.local.steps.get_value(key) {
        Some(packed) => packed,
        None => compute_step(scope, action, layer, label),
    };
    LabelStep {
        bits: (packed >> 32) as u32,
        residual: TermId(packed as u32),
    }
}

#[inline(never)]
fn compute_step(scope: &mut Scope, action: TermId, layer: usize, label: u32) -> u64 {
    let key = create_key(action.0, label);
    if let Some((_, [packed, _])) = scope.get_wide_result(Operation::Step, key) {
        return scope.local.steps.insert_value(key, packed);
    }
    let terms = scope.get_terms();
    let mut residual = scope
        .local
        .substitution
        .substitute_label(terms, action, layer, label);
    let mut bits = 0;
    if usize::from(terms.get_support(residual).layer) == layer {
        let (guard, mut writes) = terms.split_action(residual);
        let mut pending = Vec::new();
        for (field, value) in take_writes(terms, &mut writes, layer) {
            let position = terms.get_position(field);
            match terms.get_constant(value) {
                Some(code) => bits |= ((code as u32) << position.shift ^ label) & position.mask,
                None => pending.push((field, value)),
            }
        }
        for (field, value) in pending {
            writes = terms.create_term(Shape::Write(field, value, writes));
            bits |= PENDING;
        }
        residual = terms.create_term(Shape::Guarded(guard, writes));
    }
    let packed = create_key(bits, residual.0);
    scope.insert_wide_result(Operation::Step, key, 0, [packed, 0]);
    scope.local.steps.insert_value(key, packed)
}

/// Removes the writes to `layer` from the start of `writes`, and returns each field and value.
fn take_writes(
    terms: &Terms,
    writes: &mut TermId,
    layer: usize,
) -> impl Iterator<Item = (u32, TermId)> {
    std::iter::from_fn(move || match terms.get_shape(*writes) {
        Shape::Write(field, value, rest)
            if usize::from(terms.get_position(field).layer) == layer =>
        {
            *writes = rest;
            Some((field, value))
        }
        _ => None,
    })
}

/// Returns the guard of a pending step, together with the term for its undecided bits.
pub fn create_query(scope: &mut Scope, step: LabelStep, layer: usize) -> TermId {
    let key = step.residual.0.into();
    if let Some(query) = scope.get_result(Operation::Query, key) {
        return TermId(query);
    }
    let terms = scope.get_terms();
    let (guard, mut writes) = terms.split_action(step.residual);
    let bits = take_writes(terms, &mut writes, layer).fold(TermId::FALSE, |sum, (field, value)| {
        let scale = TermId::from_code(1 << terms.get_position(field).shift);
        terms.create_binary(
            Operator::Add,
            sum,
            terms.create_binary(Operator::Multiply, value, scale),
        )
    });
    let query = terms.create_term(Shape::Query(guard, bits));
    scope.insert_result(Operation::Query, key, query.0);
    query
}

/// Returns the step that a pending `step` at `label` takes where its undecided bits become `value`.
pub fn resolve_step(
    scope: &mut Scope,
    step: LabelStep,
    layer: usize,
    label: u32,
    value: u32,
) -> LabelStep {
    let terms = scope.get_terms();
    let write_mask = terms.get_support(step.residual).write_mask;
    let bits = step.get_change() | (label ^ value) & write_mask;
    let key = create_key(step.residual.0, value & write_mask);
    if let Some(residual) = scope.get_result(Operation::Constrain, key) {
        let residual = TermId(residual);
        return LabelStep { bits, residual };
    }
    let (mut guard, mut writes) = terms.split_action(step.residual);
    for (field, written) in take_writes(terms, &mut writes, layer) {
        let position = terms.get_position(field);
        let code = TermId::from_code((value & position.mask) >> position.shift);
        guard = terms.conjoin_terms(terms.create_binary(Operator::Equal, written, code), guard);
        scope.local.substitution.work += 2;
    }
    let residual = terms.create_term(Shape::Guarded(guard, writes));
    scope.insert_result(Operation::Constrain, key, residual.0);
    LabelStep { bits, residual }
}

/// Returns a node whose labels include the value of `query` in each state of `set` that satisfies
/// its guard.
pub fn list_values(scope: &mut Scope, query: TermId, set: SetId, layer: usize) -> SetResult {
    let terms = scope.get_terms();
    let Shape::Query(_, bits) = terms.get_shape(query) else {
        return Ok(SetId::EMPTY);
    };
    if let Some(value) = terms.get_constant(bits) {
        return scope.create_single_edge(value as u32 & !PENDING, SetId::UNIT);
    }
    scope.memoize_set(Operation::ListValues, create_key(query.0, set.0), |scope| {
        let start = scope.begin_node();
        let mut previous = None;
        for (label, child) in scope.get_edges(set) {
            let residual = get_step(scope, query, layer, label).residual;
            if residual != TermId::FALSE
                && previous.replace((residual, child)) != Some((residual, child))
            {
                let values = list_values(scope, residual, child, layer + 1)?;
                if !values.is_empty() {
                    (scope.get_edges(values))
                        .for_each(|(value, unit)| scope.push_edge(value, unit));
                }
            }
        }
        finish_unsorted_node(scope, start)
    })
}

/// Calls `visit` with the changed bits and the residual of each way in which `step` can proceed
/// from the edge with `label` and `child`.
#[inline(always)]
pub fn visit_outcomes(
    scope: &mut Scope,
    step: LabelStep,
    (label, child): (u32, SetId),
    layer: usize,
    mut visit: impl FnMut(&mut Scope, u32, TermId) -> SetResult<()>,
) -> SetResult<()> {
    if step.residual == TermId::FALSE {
        return Ok(());
    }
    if !step.is_pending() {
        return visit(scope, step.bits, step.residual);
    }
    let query = create_query(scope, step, layer);
    let values = list_values(scope, query, child, layer + 1)?;
    if !values.is_empty() {
        for (value, _) in scope.get_edges(values) {
            let step = resolve_step(scope, step, layer, label, value);
            visit(scope, step.bits, step.residual)?;
        }
    }
    Ok(())
}

/// Returns the successors of `set` under `action`. For a condition, that is the subset where it holds.
#[inline]
pub fn apply_action(scope: &mut Scope, action: TermId, set: SetId, layer: usize) -> SetResult {
    match action {
        TermId::TRUE => Ok(set),
        TermId::FALSE => Ok(SetId::EMPTY),
        _ => apply_to_node(scope, action, set, layer),
    }
}

fn apply_to_node(scope: &mut Scope, action: TermId, node: SetId, layer: usize) -> SetResult {
    scope.memoize_set(
        Operation::ApplyAction,
        create_key(action.0, node.0),
        |scope| {
            let support = scope.get_terms().get_support(action);
            if usize::from(support.layer) > layer {
                return scope.map_children(node, |scope, _, child| {
                    apply_to_node(scope, action, child, layer + 1)
                });
            }
            if support.write_mask == 0 {
                return scope.map_children(node, |scope, label, child| {
                    let residual = get_local_step(scope, action, support, label).residual;
                    apply_action(scope, residual, child, layer + 1)
                });
            }
            let start = scope.begin_node();
            for (label, child) in scope.get_edges(node) {
                let step = get_local_step(scope, action, support, label);
                visit_outcomes(
                    scope,
                    step,
                    (label, child),
                    layer,
                    |scope, change, residual| {
                        let image = apply_action(scope, residual, child, layer + 1)?;
                        scope.push_edge(label ^ change, image);
                        Ok(())
                    },
                )?;
            }
            finish_unsorted_node(scope, start)
        },
    )
}

/// Returns the set of the `states` in the layers from `layer` down.
pub fn create_set(scope: &mut Scope, states: &[&[u64]], layer: usize) -> SetResult {
    states.iter().try_fold(SetId::EMPTY, |set, state| {
        let mut layers = scope.tables.layers[layer..].iter();
        let singleton = layers.try_rfold(SetId::UNIT, |child, layer| {
            scope.create_single_edge(layer.read_label(state), child)
        })?;
        unite_sets(scope, set, singleton)
    })
}
