//! What the searches of a run have achieved, from which the choice between sets and flat follows.

use super::{Observation, PlannerOptions};

/// The flat search returns if it finds states this many times faster than a plan does.
const MAX_SLOWDOWN: f64 = 2.0;
/// A lower rate of the flat search shows its start-up or a busy machine, not what it can do.
const MIN_FLAT_RATE: f64 = 300e3;
/// A search in level order costs this many times more than a trial, which is in closure order.
const LEVEL_ORDER_COST: f64 = 6.0;
/// A young flat search occupies one more thread in each such period.
const SECONDS_PER_THREAD: f64 = 0.01;
/// A submodel has fewer dependencies than its model, so its rate must be this much higher than needed.
const SUBMODEL_MARGIN: f64 = 8.0;
/// Once a plan has been given up, the next one must promise this much more.
const RETRY_MARGIN: f64 = 10.0;
/// Rates vary between submodels, so a running plan may fall this far short of the required one.
const HYSTERESIS: f64 = 3.0;

#[derive(Default)]
pub struct Record {
    /// The states per second of one thread of the flat search.
    flat_rate: f64,
    /// The best rate that a search on sets has had, on all threads.
    layered_rate: f64,
    /// A plan was given up for the flat search.
    has_abandoned: bool,
}

impl Record {
    pub fn add_observation(&mut self, current: &Observation, options: &PlannerOptions) {
        let rate = current.state_count as f64 / current.seconds.max(1e-6);
        if current.plan.is_some() {
            self.layered_rate = self.layered_rate.max(rate);
        } else {
            let thread_rate =
                rate / (current.seconds / SECONDS_PER_THREAD).clamp(1.0, count_threads(options));
            self.flat_rate = thread_rate.max(MIN_FLAT_RATE);
        }
    }

    /// Returns the states per second that a plan needs on a submodel to replace the flat
    /// search, which gains more from further threads.
    pub fn get_required_rate(&self, options: &PlannerOptions) -> f64 {
        let order_cost = if options.is_level_order {
            LEVEL_ORDER_COST
        } else {
            1.0
        };
        let caution = if self.has_abandoned {
            RETRY_MARGIN
        } else {
            1.0
        };
        SUBMODEL_MARGIN
            * order_cost
            * caution
            * self.flat_rate
            * (count_threads(options).sqrt() / 2.0).max(1.0)
    }

    /// Returns whether no search on sets has kept up with the flat one. A young search may lag further.
    pub fn is_lagging(&self, current: &Observation, options: &PlannerOptions) -> bool {
        let tolerance = MAX_SLOWDOWN * current.seconds.recip().max(1.0).sqrt();
        current.plan.is_some()
            && self.layered_rate * tolerance < self.flat_rate * count_threads(options).powf(0.8)
    }

    /// Returns whether to give up a lagging plan that has `trial_rate` on submodels. They count too,
    /// because an unfinished round has no states yet, and some plans find most of theirs last.
    pub fn decide_abandonment(&mut self, trial_rate: f64, options: &PlannerOptions) -> bool {
        let is_abandoned = HYSTERESIS * trial_rate < self.get_required_rate(options);
        self.has_abandoned |= is_abandoned;
        is_abandoned
    }
}

fn count_threads(options: &PlannerOptions) -> f64 {
    options.cluster_thread_count.max(1) as f64
}
