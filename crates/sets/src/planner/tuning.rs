//! Improves the plan of a running search on that search's own states. See `journal/design/plan-tuning.md`.
//!
//! Each thread sifts a diagram of those states. The old and the new plan then compute the successors of the same
//! states, so their work can be compared.

use std::time::{Duration, Instant};

use rayon::prelude::*;

use super::PlanRequest;
use super::core_split::split_core;
use super::diagram::Diagram;
use super::round::Round;
use super::sifting::{measure_diagram, sift_diagram};
use super::trial::WORK_PER_SECOND;
use crate::operations::event_store::Source;
use crate::operations::events::get_top_events;
use crate::operations::saturation::apply_events;
use crate::operations::{Local, Scope};
use crate::{Plan, RuleSelection, SetSpace};

/// The edges of a sample, per second of its round. A larger one would not be sifted twice.
pub const SAMPLE_EDGES_PER_SECOND: f64 = 120e3;
/// A probe draws another sample if that of the search has less than this share of those edges.
const MIN_SAMPLE_SHARE: f64 = 0.1;
/// The shares of a round for that probe, and for sifting. Only a promising plan is measured, in the rest.
const PROBE_SHARE: f64 = 0.25;
const SIFTING_SHARE: f64 = 0.6;
/// Without a key, the probe has the core for this many threads, so that some of its closures end.
const PROBE_THREAD_COUNT: usize = 8;
/// A plan with a smaller diagram is rejected if its step takes this many times more work.
const MAX_WORK_RATIO: f64 = 1.3;

/// Returns the work of one step of all rules from the states of `diagram`, unless that exceeds `max_work`.
fn measure_step(round: &Round, diagram: &Diagram, max_work: u64) -> Option<u64> {
    let plan = Plan {
        layers: diagram.list_layers(),
        core_layer_count: 0,
        has_key: false,
    };
    let (model, stop) = (
        round.first_version.get_latest_version(),
        round.setup.stop.clone(),
    );
    let tables = &SetSpace::create_tables(model, &plan, round.setup.memory_limit, stop, 1);
    let local = &mut Local::default();
    local.work_limit = Some(max_work);
    let scope = &mut Scope { tables, local };
    let set = diagram.create_set(scope).ok()?;
    let events = get_top_events(scope, Source::Rules(RuleSelection::All));
    apply_events(scope, events, set).ok()?;
    Some(scope.local.get_work().max(1))
}

/// Returns the sample of the search, unless a probe finds a larger one.
fn select_sample(round: &Round, request: &PlanRequest, plan: &Plan) -> Option<Diagram> {
    let min_edge_count = (MIN_SAMPLE_SHARE * SAMPLE_EDGES_PER_SECOND * request.seconds) as usize;
    let own = request.sample.as_ref().map(|sample| sample.0.clone());
    if own
        .as_ref()
        .is_some_and(|it| it.count_edges() >= min_edge_count)
    {
        return own;
    }
    let mut probe = round.create_probe_with_core(&match plan.has_key {
        true => plan.clone(),
        false => split_core(
            round.setup.model,
            plan,
            &round.sample.states,
            PROBE_THREAD_COUNT,
        ),
    });
    let work = (PROBE_SHARE * request.seconds * WORK_PER_SECOND) as u64;
    probe.dive_through_cores(work, &mut fastrand::Rng::with_seed(request.shared_seed));
    own.into_iter()
        .chain(probe.copy_diagram())
        .max_by_key(Diagram::count_edges)
}

/// Returns a plan with the key of `plan`, if that has one, and how many times better it is.
pub fn tune_plan(round: &Round, request: &PlanRequest, plan: &Plan) -> Option<(Plan, f64)> {
    let sample = select_sample(round, request, plan)?;
    let key_layer_count = plan.core_layer_count * usize::from(plan.has_key);
    let deadline = Instant::now() + Duration::from_secs_f64(SIFTING_SHARE * request.seconds);
    let generator = round.create_generator(request.member_seed + 1);
    let diagrams = (0..rayon::current_num_threads() as u64)
        .into_par_iter()
        .map(|index| {
            let generator = &mut generator.fork_generator(index);
            sift_diagram(
                &sample,
                key_layer_count,
                generator,
                (deadline, round.setup.stop),
            )
        });
    let sifted =
        diagrams.min_by(|left, right| measure_diagram(left).total_cmp(&measure_diagram(right)))?;
    let size_ratio = f64::from(measure_diagram(&sample) / measure_diagram(&sifted));
    let edge_count = sample.count_edges();
    tracing::debug!(edge_count, size_ratio, "sifted a sample");
    (size_ratio > request.min_work_ratio).then_some(())?;
    // The step under a bad plan may take far longer than the round.
    let max_work = (request.seconds * WORK_PER_SECOND) as u64;
    let work_ratio = match measure_step(round, &sifted, max_work) {
        Some(work) => {
            let max_old_work = (size_ratio * work as f64) as u64;
            measure_step(round, &sample, max_old_work.min(2 * work))
                .map_or(size_ratio, |it| it as f64 / work as f64)
        }
        None => measure_step(round, &sample, max_work).map_or(size_ratio, |_| 0.0),
    };
    tracing::debug!(work_ratio, "compared a plan with the running one");
    let tuned = Plan {
        layers: sifted.list_layers(),
        core_layer_count: key_layer_count,
        has_key: plan.has_key,
    };
    // A small sample overstates the work on terms, which no order saves.
    (MAX_WORK_RATIO * work_ratio > 1.0).then_some((tuned, (size_ratio * work_ratio).sqrt()))
}
