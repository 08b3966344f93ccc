//! Extends a learned model until it is exact on a set.

use std::time::Instant;

use itertools::Itertools;
use parking_lot::MutexGuard;

use super::Scope;
use super::cores::get_lower_events;
use super::event_store::Source;
use super::saturation::saturate_set;
use super::selection::select_states;
use crate::{Predicate, RuleSelection, SetId, SetResult};

/// The unknown states of a group are drawn until this many in a row teach nothing.
const QUIET_WITNESS_COUNT: usize = 256;
/// The result of a closure with this much work is kept until the next garbage collection, and so are this many first ones.
const MIN_LONG_CLOSURE_WORK: u64 = 1 << 20;
const MAX_SHORT_CLOSURE_COUNT: usize = 1 << 10;
/// Converts the time of learning, so that the work limit of a probe covers it.
const WORK_PER_SECOND: f64 = 5e5;

/// Makes the thread's version of the model exact on the states of `set` under the core with
/// `labels`.
#[inline]
pub fn learn_set(scope: &mut Scope, labels: &[u32], set: SetId) -> SetResult<()> {
    adopt_latest_version(scope);
    extend_model(scope, labels, set).map(drop)
}

/// The same. Returns whether the version that the thread had before already was exact.
fn extend_model(scope: &mut Scope, labels: &[u32], set: SetId) -> SetResult<bool> {
    let Some(learning) = &scope.tables.model.learning else {
        return Ok(true);
    };
    let (mut was_exact, is_probe) = (true, scope.local.work_limit.is_some());
    loop {
        let unknown_sets = select_unknown_states(scope, labels, set)?;
        if unknown_sets.is_empty() {
            return Ok(was_exact);
        }
        was_exact = false;
        let mut session = learning.lock_session();
        if adopt_latest_version(scope) {
            continue;
        }
        let start = Instant::now();
        let mut random = fastrand::Rng::with_seed(scope.local.get_work());
        for &(group, unknown) in &unknown_sets {
            let mut remaining_count = QUIET_WITNESS_COUNT;
            while remaining_count > 0 {
                remaining_count -= 1;
                if is_probe {
                    session.check_probe_capacity()?;
                }
                let state = draw_state(scope, labels, unknown, &mut random);
                // A probe cannot afford more witnesses.
                if session.learn_witness(&state, group, &scope.tables.stop)? && !is_probe {
                    remaining_count = QUIET_WITNESS_COUNT;
                }
            }
        }
        // The waiting threads learn their states too, so that one exploration and one version serve all.
        MutexGuard::bump(&mut session);
        let previous = scope.get_model();
        if adopt_latest_version(scope) {
            scope.local.learning_time += start.elapsed();
            continue;
        }
        session.explore_states(&scope.tables.stop)?;
        if !is_probe {
            session.complete_trees();
        }
        // The trees may have been discarded meanwhile.
        let state = draw_state(scope, labels, unknown_sets[0].1, &mut random);
        session.learn_states(&state, &scope.tables.stop)?;
        learning.publish_version(&mut session, &previous)?;
        adopt_latest_version(scope);
        assert_ne!(
            scope.get_model().get_unknown_groups(),
            previous.get_unknown_groups(),
            "the learner regards states as known that its trees do not cover"
        );
        scope.local.learning_time += start.elapsed();
        scope.add_work((start.elapsed().as_secs_f64() * WORK_PER_SECOND) as usize);
        scope.poll_limits()?;
    }
}

/// Returns each group of [`Predicate::Unknown`] that selects some states of `set`, with those.
fn select_unknown_states(
    scope: &mut Scope,
    labels: &[u32],
    set: SetId,
) -> SetResult<Vec<(usize, SetId)>> {
    let (model, mut subsets) = (scope.get_model(), Vec::new());
    for group in model
        .get_unknown_groups()
        .iter()
        .positions(|it| !it.is_empty())
    {
        let events = get_lower_events(scope, Source::Disjuncts(Predicate::Unknown(group)), labels);
        subsets.push((group, select_states(scope, events, set, false)?));
    }
    subsets.retain(|subset| !subset.1.is_empty());
    Ok(subsets)
}

/// Returns whether the thread had an older version. Threads share memos only within a version.
fn adopt_latest_version(scope: &mut Scope) -> bool {
    let learning = scope.tables.model.learning.as_ref();
    let latest = learning.and_then(|learning| learning.get_latest_version());
    let Some(latest) = latest.filter(|it| it.get_version_number() > scope.get_version_number())
    else {
        return false;
    };
    scope.local.version = Some(latest);
    scope.local.top_events.clear();
    true
}

/// Returns the least superset of `set` that is closed under the steps that keep `labels`.
pub fn close_set(scope: &mut Scope, labels: &[u32], set: SetId) -> SetResult {
    adopt_latest_version(scope);
    // A step is tested only against the conjuncts of the constraints that it affects.
    if (scope.tables.model.version.as_ref()).is_some_and(|version| version.has_constraints) {
        extend_model(scope, labels, set)?;
    }
    // A new version or an eviction may have removed the memos of an interrupted level.
    let (known_closures, key) = (&scope.tables.memos.known_closures, (labels.into(), set));
    let first_work = scope.local.get_work();
    let mut start = known_closures.read().get(&key).copied().unwrap_or(set);
    loop {
        let events = get_lower_events(scope, Source::Rules(RuleSelection::All), labels);
        let closed = saturate_set(scope, events, start)?;
        scope.tables.memos.record_closure(labels, closed);
        let was_exact = extend_model(scope, labels, closed)?;
        let is_sound = (scope.get_model().version.as_ref()).is_some_and(|version| version.is_sound);
        start = if was_exact || is_sound { closed } else { set };
        if scope.local.get_work() - first_work >= MIN_LONG_CLOSURE_WORK
            || known_closures.read().len() < MAX_SHORT_CLOSURE_COUNT
        {
            known_closures.write().insert(key.clone(), start);
        }
        if was_exact {
            return Ok(closed);
        }
    }
}

/// Returns a random state of the non-empty `set`.
fn draw_state(
    scope: &Scope,
    labels: &[u32],
    mut set: SetId,
    random: &mut fastrand::Rng,
) -> Vec<u64> {
    let tables = scope.tables;
    let mut state = vec![0; tables.model.word_count];
    for (index, layer) in tables.layers.iter().enumerate() {
        let label = labels.get(index).copied().unwrap_or_else(|| {
            let (label, child) =
                (random.choice(tables.nodes.get_edges(set))).expect("a node has an edge");
            set = child;
            label
        });
        layer.toggle_label(label, &mut state);
    }
    state
}
