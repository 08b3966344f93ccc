//! Passes actions through the layers of one core, which are a single path and have no nodes.

use super::Scope;
use super::action::{apply_action, create_query, get_step, list_values, resolve_step};
use super::algebra::unite_sets;
use super::event_store::Source;
use super::events::{get_dispatch, get_top_events};
use super::label_step::LabelStep;
pub use super::scope::Labels;
use crate::term::TermId;
use crate::{RuleSelection, SetId, SetResult};

pub fn read_labels(scope: &Scope, core: &[u64]) -> Labels {
    let layers = &scope.tables.layers[..scope.tables.plan.core_layer_count];
    layers.iter().map(|layer| layer.read_label(core)).collect()
}

/// Returns the event set of the actions that leave the core with `labels` unchanged.
pub fn get_lower_events(scope: &mut Scope, source: Source, labels: &[u32]) -> u32 {
    let top = get_top_events(scope, source);
    (labels.iter()).fold(top, |events, &label| {
        get_dispatch(scope, events, label).lower
    })
}

/// Returns what remains of a `term` without writes below the core's layers from `layer` on.
pub fn get_lower_term(scope: &mut Scope, term: TermId, labels: &[u32], layer: usize) -> TermId {
    (layer..labels.len()).fold(term, |term, layer| {
        get_step(scope, term, layer, labels[layer]).residual
    })
}

/// Lists the steps that change the core with `labels` in some state of `set`, and perhaps others.
/// Each is the new labels, and the residual action for `set`.
pub fn list_core_steps(
    scope: &mut Scope,
    source: Source,
    labels: &[u32],
    set: SetId,
) -> SetResult<Vec<(Labels, TermId)>> {
    let mut walk = CoreWalk {
        labels,
        set,
        new_labels: labels.into(),
        steps: Vec::new(),
    };
    let mut events = get_top_events(scope, source);
    for (layer, &label) in labels.iter().enumerate() {
        let dispatch = get_dispatch(scope, events, label);
        for &step in &dispatch.changes {
            walk.take_step(scope, step, layer, true)?;
        }
        walk.new_labels[layer] = label;
        events = dispatch.lower;
    }
    Ok(walk.steps)
}

/// Returns each other core that a rule takes states of `set` to, in ascending order, with the successors.
pub fn compute_core_successors(
    scope: &mut Scope,
    labels: &[u32],
    set: SetId,
) -> SetResult<Vec<(Labels, SetId)>> {
    let mut steps = list_core_steps(scope, Source::Rules(RuleSelection::All), labels, set)?;
    steps.sort_unstable();
    let mut successors = Vec::new();
    for steps in steps.chunk_by(|left, right| left.0 == right.0) {
        let union = steps
            .iter()
            .try_fold(SetId::EMPTY, |union, (_, residual)| {
                let image = apply_action(scope, *residual, set, labels.len())?;
                unite_sets(scope, union, image)
            })?;
        successors.extend((!union.is_empty()).then(|| (steps[0].0.clone(), union)));
    }
    Ok(successors)
}

struct CoreWalk<'a> {
    labels: &'a [u32],
    set: SetId,
    new_labels: Labels,
    steps: Vec<(Labels, TermId)>,
}

impl CoreWalk<'_> {
    fn take_step(
        &mut self,
        scope: &mut Scope,
        step: LabelStep,
        layer: usize,
        must_change: bool,
    ) -> SetResult<()> {
        let label = self.labels[layer];
        if step.is_pending() {
            let query = create_query(scope, step, layer);
            let query = get_lower_term(scope, query, self.labels, layer + 1);
            let values = list_values(scope, query, self.set, self.labels.len())?;
            if !values.is_empty() {
                for (value, _) in scope.get_edges(values) {
                    let step = resolve_step(scope, step, layer, label, value);
                    self.take_step(scope, step, layer, must_change)?;
                }
            }
            return Ok(());
        }
        if step.residual == TermId::FALSE || must_change && step.get_change() == 0 {
            return Ok(());
        }
        self.new_labels[layer] = label ^ step.get_change();
        let Some(&next_label) = self.labels.get(layer + 1) else {
            self.steps.push((self.new_labels.clone(), step.residual));
            return Ok(());
        };
        let next_step = get_step(scope, step.residual, layer + 1, next_label);
        self.take_step(scope, next_step, layer + 1, false)
    }
}

/// Returns the node of `layer` for sorted `entries`, whose labels above it are equal.
pub fn join_cores(scope: &mut Scope, entries: &[(Labels, SetId)], layer: usize) -> SetResult {
    if let [(labels, set)] = entries
        && layer == labels.len()
    {
        return Ok(*set);
    }
    let start = scope.begin_node();
    for entries in entries.chunk_by(|left, right| left.0[layer] == right.0[layer]) {
        let child = join_cores(scope, entries, layer + 1)?;
        scope.push_edge(entries[0].0[layer], child);
    }
    scope.finish_node(start)
}
