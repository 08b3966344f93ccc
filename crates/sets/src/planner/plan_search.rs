//! The best plan so far, and the challenges to it.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use parking_lot::Mutex;

use super::arrangement::Arrangement;
use super::candidates::Generator;
use super::trial::{Measurement, Submodel, TrialSetup, find_best_rate};
use crate::Plan;

/// A challenger may be behind by this logarithm of a ratio of work after its first submodel. The
/// margin shrinks to 0 by the last one.
const MARGIN: f64 = 0.45;
/// Every trial has about this much work that no plan saves. It damps the ratios of small ones.
const FIXED_WORK: u64 = 3000;
/// The weight of the logarithm of the static cost, relative to that of the work.
const STATIC_COST_WEIGHT: f64 = 1.5;

#[derive(Clone)]
pub struct BestPlan {
    pub plan: Plan,
    /// One per submodel.
    pub measurements: Vec<Measurement>,
    /// The static cost. It speaks for the fields that no submodel exercises.
    penalty: f64,
}

impl BestPlan {
    /// Returns the mean logarithm of the work, plus the penalty.
    fn compute_cost(&self) -> f64 {
        self.measurements.iter().map(compute_cost).sum::<f64>() / self.measurements.len() as f64
            + self.penalty
    }
}

fn compute_cost(measurement: &Measurement) -> f64 {
    ((measurement.work + FIXED_WORK) as f64).ln()
}

/// Threads may challenge the best plan at the same time.
struct PlanSearch<'a> {
    setup: &'a TrialSetup<'a>,
    submodels: Vec<Submodel>,
    best_plan: Mutex<BestPlan>,
}

impl PlanSearch<'_> {
    /// Runs `plan` on the submodels from `first` on, cyclically, until it falls too far behind.
    fn compare_with_best_plan(&self, plan: Plan, penalty: f64, first: usize) {
        let (count, mut measurements) = (self.submodels.len(), Vec::new());
        let best_plan = self.best_plan.lock().clone();
        let (reference, handicap) = (&best_plan.measurements, penalty - best_plan.penalty);
        let mut deficit = 0.0;
        for step in 0..count {
            let index = (first + step) % count;
            let margin = MARGIN * (count - 1 - step) as f64 / (count - 1).max(1) as f64;
            deficit += handicap;
            let max_cost = compute_cost(&reference[index]) + margin - deficit;
            let work_limit = (max_cost.exp() as u64).saturating_sub(FIXED_WORK);
            // Two plans that are both cut off are even.
            let cut_off = Some(reference[index])
                .filter(|reference| reference.is_cut_off && work_limit >= reference.work);
            let work_limit = cut_off.map_or(work_limit, |reference| reference.work);
            let Some(measurement) = self
                .setup
                .run_trial(&plan, &self.submodels[index], work_limit)
                .or(cut_off)
            else {
                return;
            };
            deficit += compute_cost(&measurement) - compute_cost(&reference[index]);
            measurements.push(measurement);
        }
        measurements.rotate_right(first % count);
        let (challenger, best_plan) = (
            BestPlan {
                plan,
                measurements,
                penalty,
            },
            &mut *self.best_plan.lock(),
        );
        if challenger.compute_cost() < best_plan.compute_cost() {
            *best_plan = challenger;
        }
    }
}

/// Challenges `initial`, which comes with its measurement of each submodel, on every thread of the
/// current pool until `deadline`. Returns the best plan, and how many times less work it needs.
pub fn search_plans(
    setup: &TrialSetup,
    generator: &Generator,
    (initial, trials): (Plan, Vec<(Submodel, Measurement)>),
    deadline: Instant,
) -> (BestPlan, f64) {
    let (submodels, measurements) = trials.into_iter().unzip();
    let costs = generator
        .affinities
        .draw_costs(&mut fastrand::Rng::with_seed(0));
    let compute_penalty = |plan: &Plan| {
        let order = plan.layers.iter().flatten().map(|&field| field as usize);
        let order = order.filter(|&field| field < generator.model.fields.len());
        STATIC_COST_WEIGHT
            * f64::from(
                Arrangement::new(&costs, order.collect())
                    .objective
                    .max(1e-6),
            )
            .ln()
    };
    let initial = BestPlan {
        penalty: compute_penalty(&initial),
        plan: initial,
        measurements,
    };
    let initial_cost = initial.compute_cost();
    let plan_search = PlanSearch {
        setup,
        submodels,
        best_plan: initial.into(),
    };
    let (challenge_count, duration) = (
        AtomicUsize::new(0),
        deadline.saturating_duration_since(Instant::now()),
    );
    rayon::broadcast(|context| {
        let mut generator = generator.fork_generator(context.index() as u64);
        while let Some(remaining) = deadline.checked_duration_since(Instant::now())
            && !setup.stop.is_cancelled()
        {
            // New plans come first, and variations of the best one later.
            let parent = plan_search.best_plan.lock().plan.clone();
            let plan = if generator.random.f32() < 1.2 * remaining.div_duration_f32(duration) - 0.2
            {
                generator.create_challenger(&parent)
            } else {
                generator.mutate_plan(&parent)
            };
            let penalty = compute_penalty(&plan);
            plan_search.compare_with_best_plan(
                plan,
                penalty,
                challenge_count.fetch_add(1, Relaxed),
            );
        }
    });
    let best_plan = plan_search.best_plan.into_inner();
    let work_ratio = (initial_cost - best_plan.compute_cost()).exp();
    tracing::debug!(
        ?duration,
        challenge_count = challenge_count.into_inner(),
        works = ?Vec::from_iter(best_plan.measurements.iter().map(|measurement| measurement.work)),
        work_ratio,
        rate = find_best_rate(&best_plan.measurements),
        "held a plan_search of plans"
    );
    (best_plan, work_ratio)
}
