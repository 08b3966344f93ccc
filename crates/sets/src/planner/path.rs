//! A *path*: a sequence of values of the key, each of which a step reaches from the one before.
//!
//! Its search has all rules, but visits only those cores. It is a small part of the real search, so its
//! work predicts that of a plan better than a submodel's does. See `journal/set-keys.md`.

use crate::operations::Scope;
use crate::operations::action::{apply_action, create_set};
use crate::operations::algebra::unite_sets;
use crate::operations::cores::{Labels, get_lower_events, list_core_steps, read_labels};
use crate::operations::counting::count_states;
use crate::operations::events::Source;
use crate::operations::saturation::saturate_set;
use crate::term::TermId;
use crate::{RuleSelection, SetId, SetResult};

const ALL_RULES: Source = Source::Rules(RuleSelection::All);

/// Extends `path`, which holds a start state, until its last core has no successor. A successor is drawn
/// in proportion to the states that reach it, because the large cores take most of a search's work. The
/// core of the plan in `scope` is the key. After an error, the last core of `path` is unfinished.
pub fn draw_path(
    scope: &mut Scope,
    path: &mut Vec<Vec<u64>>,
    random: &mut fastrand::Rng,
) -> SetResult<()> {
    let (layer, mut state) = (scope.tables.plan.core_layer_count, path[0].clone());
    let mut set = create_set(scope, &[&state], layer)?;
    loop {
        let labels = read_labels(scope, &state);
        let closed = close_core(scope, &labels, set)?;
        let (mut target, mut total_weight) = (None, 0.0);
        for (successor, residual) in list_core_steps(scope, ALL_RULES, &labels, closed)? {
            let image = apply_action(scope, residual, closed, layer)?;
            let weight = count_states(scope, TermId::TRUE, image, layer)? as f64;
            total_weight += weight;
            if random.f64() * total_weight < weight {
                target = Some(successor);
            }
        }
        let Some(target) = target else {
            return Ok(());
        };
        set = compute_arrivals(scope, (&labels, closed), &target)?;
        for (index, (old, new)) in labels.iter().zip(&target).enumerate() {
            scope.tables.layers[index].toggle_label(old ^ new, &mut state);
        }
        path.push(state.clone());
    }
}

/// Searches the cores of `path` from its first state on. The core of the plan in `scope` is the key.
pub fn search_path(scope: &mut Scope, path: &[Vec<u64>]) -> SetResult<()> {
    let mut labels = read_labels(scope, &path[0]);
    let start = create_set(scope, &[&path[0]], scope.tables.plan.core_layer_count)?;
    let mut closed = close_core(scope, &labels, start)?;
    for state in &path[1..] {
        let target = read_labels(scope, state);
        let arrivals = compute_arrivals(scope, (&labels, closed), &target)?;
        if arrivals.is_empty() {
            break;
        }
        closed = close_core(scope, &target, arrivals)?;
        labels = target;
    }
    Ok(())
}

fn close_core(scope: &mut Scope, labels: &Labels, set: SetId) -> SetResult {
    let events = get_lower_events(scope, ALL_RULES, labels);
    saturate_set(scope, events, set)
}

/// Returns the successors of `set` that lie in the core `target`.
fn compute_arrivals(
    scope: &mut Scope,
    (labels, set): (&Labels, SetId),
    target: &Labels,
) -> SetResult {
    let layer = scope.tables.plan.core_layer_count;
    let steps = list_core_steps(scope, ALL_RULES, labels, set)?;
    let mut steps = steps.into_iter().filter(|step| step.0 == *target);
    steps.try_fold(SetId::EMPTY, |union, (_, residual)| {
        let image = apply_action(scope, residual, set, layer)?;
        unite_sets(scope, union, image)
    })
}
