//! Decides between the flat space and sets, and when to plan. It is a pure function of what the run
//! has observed, and chooses only speed. See `journal/design/planner.md`.
//!
//! States are orbits, and rates are states per second.

use fleetcheck_sets::MAX_FLEET_GROWTH;

use crate::Space;

/// A search that ends sooner never plans.
const FIRST_PLANNING_SECONDS: f64 = 0.015;
/// The budget of the first planning round on several threads. On one it is twice as long.
const FIRST_BUDGET_SECONDS: f64 = 0.15;
/// All rounds of a flat search together get that first budget and this share of the run, which stays under a tenth of
/// any run of 5 s.
const PLANNING_SHARE: f64 = 0.07;
/// The share of the run for each round of a flat search, which has turned down a plan already.
const FLAT_PLANNING_SHARE: f64 = 0.02;
/// A search on sets first tunes its plan at this age, or at the second if a level overruns, for this share of its age.
const MIN_TUNING_AGES: [f64; 2] = [1.3, 0.5];
const TUNING_SHARE: f64 = 0.5;
/// A search with a new plan is tuned at this multiple of the age of the last, so that restarts end.
const RETUNING_FACTOR: f64 = 1.5;
/// The rest of a search with a key takes about this power of the growth of its cores per round, as a
/// multiple of its age.
const REMAINDER_EXPONENT: f64 = 2.5;
const MAX_REMAINDER: f64 = 10.0;
/// The first rounds leave most of a fleet idle, so that multiple falls with this power of its members.
const IDLENESS_EXPONENT: f64 = 0.25;
/// A restart with a tuned plan must be expected to end this many times sooner.
const RESTART_MARGIN: f64 = 1.1;
const MAX_BUDGET_SECONDS: f64 = 40.0;
/// The age of a search grows by this factor between two planning rounds.
const PLANNING_INTERVAL_FACTOR: f64 = 4.0;
/// Up to this age a flat search has little to lose, and its rate does not show all threads yet.
const YOUNG_SECONDS: f64 = 0.3;
/// Either space needs this long for each member to spread over a fleet, so sets are judged only later.
const SECONDS_PER_MEMBER: f64 = 0.005;
/// Up to this age, the mean rate of a flat search is far below what it will reach on its fleet.
const RAMP_SECONDS_PER_MEMBER: f64 = 0.04;
const MAX_RAMP_SECONDS: f64 = 5.0;
/// A young flat search occupies one more thread in each such period.
const SECONDS_PER_THREAD: f64 = 0.01;
/// A lower rate of one thread shows its start-up or a busy machine, not what it can do.
const MIN_THREAD_RATE: f64 = 300e3;
/// Submodels have fewer dependencies than their model, so they must be this much faster than a flat thread.
const TRIAL_MARGIN: f64 = 8.0;
/// Submodels of models that do not suit sets stay below this nominal rate.
const MIN_TRIAL_RATE: f64 = 10e6;
/// Submodels follow short walks, so they say nothing about a search of more levels than this.
const MAX_TRIAL_DEPTH: u32 = 400;
/// A probe must be this much faster than the flat search, and a running plan this much slower.
const PROBE_MARGIN: f64 = 2.0;
const LAG_MARGIN: f64 = 1.5;
/// The probes of one learned model differ a thousandfold. So it moves to sets *tentatively* if its submodels reach this share
/// of the flat rate, a flat thread is slower than this, and the search is expected to take this many times as long as a futile move.
const TENTATIVE_TRIAL_MARGIN: f64 = 0.1;
const SLOW_THREAD_RATE: f64 = 1.5e6;
const LONG_REMAINDER_FACTOR: f64 = 4.0;
/// New versions slow its first levels on sets, for about this multiple of the time of its planning.
const LEARNING_FACTOR: f64 = 3.0;
const MAX_LEARNING_SECONDS: f64 = 2.5;
/// Until this multiple of that age, they are given up only if they lag by the wider margin.
const LATE_LEARNING_FACTOR: f64 = 3.0;
const LEARNING_LAG_MARGIN: f64 = 10.0;
/// Sets of a deep model slow down as its counter grows, so a probe overrates them about this much.
const DEEP_PROBE_MARGIN: f64 = 8.0;
/// A plan that lags is kept if its trend overtakes the flat search by this multiple of its age.
const TREND_HORIZON: f64 = 8.0;
/// Level order on sets costs this many times more than trials and probes, which are in closure order.
const LEVEL_ORDER_COST: f64 = 6.0;
/// The flat space can hold a state for each byte in this multiple of the memory, since it spills.
const MAX_SPILL_FACTOR: f64 = 4.0;
/// The buffers of a flat search leave little of a smaller limit to spill with, so slower sets are preferred.
const MIN_FLAT_MEMBER_BYTES: f64 = (32 << 20) as f64;
/// A run tries this many other plans when its sets do not fit, and only the first if it can go flat.
const MAX_SHORTAGE_COUNT: u32 = 6;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Event {
    #[default]
    LevelClosed,
    /// A round on sets has taken far longer than all before it, and was interrupted.
    LevelOverran,
    /// A screening has a plan with this promise.
    PlanScreened(Promise),
    /// A planning round has a plan with this promise.
    PlanProposed(Promise),
    /// The sets do not fit, even after a garbage collection.
    OutOfMemory,
}

/// What a plan has achieved on one thread of the planner.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Promise {
    /// On the whole model.
    pub probe_rate: f64,
    /// On submodels, at a nominal speed.
    pub trial_rate: f64,
    /// The states of the model, if the probe has found all.
    pub total_state_count: Option<f64>,
    pub has_key: bool,
}

/// How far a search has come under one strategy.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Position {
    pub seconds: f64,
    pub state_count: f64,
    pub level_count: u32,
}

/// When a search on sets may tune its plan again.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct TuningSchedule {
    pub min_age: f64,
    /// The rounds since the last one that found a better plan. Each halves the share of the next.
    failure_count: i32,
}

impl TuningSchedule {
    /// Records that an earlier run has ended after `seconds` under the new plan.
    pub fn record_remembered_run(&mut self, seconds: f64) {
        self.min_age = self
            .min_age
            .max(RETUNING_FACTOR * seconds.min(MAX_BUDGET_SECONDS));
    }

    /// Records a round in a search of `age`, which restarts if it `has_succeeded`.
    pub fn record_round(&mut self, age: f64, has_succeeded: bool) {
        (self.min_age, self.failure_count) = match has_succeeded {
            true => (RETUNING_FACTOR * age, 0),
            false => (PLANNING_INTERVAL_FACTOR * age, self.failure_count + 1),
        };
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Fleet {
    /// Those of the member with the most.
    pub max_thread_count: f64,
    pub total_thread_count: f64,
    pub total_memory_limit: f64,
}

impl Fleet {
    fn is_too_small_for_flat_search(&self) -> bool {
        self.total_memory_limit < MIN_FLAT_MEMBER_BYTES * self.count_members()
    }

    /// Returns how many members with `max_thread_count` threads the fleet is worth.
    fn count_members(&self) -> f64 {
        self.total_thread_count / self.max_thread_count
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Observation {
    pub event: Event,
    pub forced_space: Option<Space>,
    pub fleet: Fleet,
    pub is_on_sets: bool,
    pub has_key: bool,
    /// The threads of the run when its last key was chosen.
    pub key_thread_count: Option<f64>,
    /// The last planning round found no key.
    pub lacks_key: bool,
    pub tuning: TuningSchedule,
    /// The order that a search on sets has, or would have.
    pub is_level_order: bool,
    pub current: Position,
    /// The same search at no more than half of its age, and when its last planning round or screening ended.
    pub earlier: Position,
    pub planned_seconds: Option<f64>,
    /// The entries of its last level divided by those of the level before, and the last level's
    /// share of its states.
    pub entry_growth: f64,
    pub last_level_share: f64,
    /// If the rules are learned, the expected remainder of the search as a multiple of its age.
    pub learned_growth: f64,
    /// The running search on sets learns its rules.
    pub is_learning: bool,
    /// The flat search that has come furthest, which may be the current one. It stands still during a
    /// screening, whose plan is thus judged by the rates that it was asked for.
    pub flat: Position,
    /// The most states that a search on sets has found, and the probe rate of the latest plan.
    pub max_set_state_count: f64,
    pub probe_rate: f64,
    /// All searches and all planning of the run, and the time for which planning stopped the search.
    pub run_seconds: f64,
    pub planning_seconds: f64,
    /// The plans that were given up as slow, and for lack of memory.
    pub lag_count: u32,
    pub shortage_count: u32,
    /// The last plan did not fit, and another one is to replace it.
    pub needs_plan: bool,
}

/// What a planning round may spend, and what its plan must promise to have a chance.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct PlanningTask {
    pub seconds: f64,
    pub min_probe_rate: f64,
    /// Infinite if trials do not count.
    pub min_trial_rate: f64,
    /// How many times better than the running plan it must be.
    pub min_work_ratio: f64,
    /// The key of the running plan has too few values for the fleet, so any new plan replaces it.
    pub needs_new_key: bool,
}

impl PlanningTask {
    /// Whether nearly any plan will do, because the search on sets itself measures it.
    pub fn is_tentative(&self) -> bool {
        self.min_trial_rate < self.min_probe_rate
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Decision {
    Continue,
    /// Let one member look for a promising plan in the background.
    Screen(PlanningTask),
    /// Hold a planning round. The search keeps its states meanwhile.
    Plan(PlanningTask),
    AdoptPlan,
    ReturnToFlat,
    /// Drop the sets, and plan again.
    ReplacePlan,
    /// End the run as out of memory.
    GiveUp,
}

pub fn select_space(observation: &Observation) -> Decision {
    match observation.event {
        _ if observation.forced_space == Some(Space::Flat) => Decision::Continue,
        Event::PlanProposed(promise) if is_worth_restart(observation, promise) => {
            Decision::AdoptPlan
        }
        Event::PlanProposed(_) => Decision::Continue,
        Event::PlanScreened(promise) => evaluate_plan_sample(observation, promise),
        Event::OutOfMemory => handle_shortage(observation),
        Event::LevelClosed | Event::LevelOverran if is_lagging(observation) => {
            Decision::ReturnToFlat
        }
        Event::LevelClosed | Event::LevelOverran => {
            schedule_planning(observation).unwrap_or(Decision::Continue)
        }
    }
}

impl Observation {
    fn requires_sets(&self) -> bool {
        self.forced_space == Some(Space::Sets) || self.needs_plan
    }

    fn get_order_cost(&self) -> f64 {
        if self.is_level_order {
            LEVEL_ORDER_COST
        } else {
            1.0
        }
    }

    /// Estimates how many times faster than one thread the fleet is.
    fn estimate_speedup(&self, uses_all_members: bool) -> f64 {
        self.fleet.max_thread_count.powf(0.9)
            * if uses_all_members {
                self.fleet.count_members().powf(0.7)
            } else {
                1.0
            }
    }

    fn estimate_flat_thread_rate(&self) -> f64 {
        let thread_count =
            (self.flat.seconds / SECONDS_PER_THREAD).clamp(1.0, self.fleet.max_thread_count);
        (self.flat.state_count / self.flat.seconds / thread_count).max(MIN_THREAD_RATE)
    }

    fn estimate_flat_rate(&self) -> f64 {
        let mean_rate = self.flat.state_count / self.flat.seconds;
        let ramp_seconds =
            (RAMP_SECONDS_PER_MEMBER * (self.fleet.count_members() - 1.0)).min(MAX_RAMP_SECONDS);
        match self.flat.seconds < YOUNG_SECONDS {
            true => self.estimate_flat_thread_rate() * self.estimate_speedup(true),
            false if self.flat.seconds < ramp_seconds => {
                mean_rate.max(MIN_THREAD_RATE * self.estimate_speedup(true))
            }
            false => mean_rate,
        }
    }

    /// Returns a low estimate of the time that sets still need, as a multiple of their age, unless it
    /// is too short to repay a restart. The rounds of a key follow a bell curve in their cores, and
    /// find most states after its peak.
    fn estimate_remainder(&self) -> Option<f64> {
        match self.entry_growth {
            _ if self.event == Event::LevelOverran => Some(4.0),
            _ if !self.has_key || self.is_level_order => {
                (self.last_level_share > 0.2).then_some(2.0)
            }
            growth @ 1.4.. => Some(
                growth.powf(REMAINDER_EXPONENT).min(MAX_REMAINDER)
                    / self.fleet.count_members().powf(IDLENESS_EXPONENT),
            ),
            _ => None,
        }
    }

    /// Whether the fleet has outgrown the key before the widest round.
    fn needs_new_key(&self) -> bool {
        self.has_key
            && (self.entry_growth > 1.0 || self.event == Event::LevelOverran)
            && (self.key_thread_count)
                .is_some_and(|count| self.fleet.total_thread_count >= MAX_FLEET_GROWTH * count)
    }

    fn can_flat_space_hold_states(&self) -> bool {
        self.forced_space.is_none()
            && self.max_set_state_count <= MAX_SPILL_FACTOR * self.fleet.total_memory_limit
    }

    /// Returns what a plan must promise to replace the search, if it `has_key` or not.
    fn compute_min_rates(&self, has_key: bool) -> (f64, f64) {
        let prefers_sets = self.shortage_count == 0 && self.fleet.is_too_small_for_flat_search();
        if self.is_on_sets || self.requires_sets() || prefers_sets {
            return (0.0, 0.0);
        }
        let is_long = self.learned_growth * self.current.seconds
            > LONG_REMAINDER_FACTOR * (self.current.seconds + YOUNG_SECONDS);
        let is_slow = self.estimate_flat_thread_rate() < SLOW_THREAD_RATE;
        let is_first_move = self.lag_count + self.shortage_count == 0;
        let is_shallow = self.flat.level_count < MAX_TRIAL_DEPTH;
        let flat_rate = self.estimate_flat_rate() / self.estimate_speedup(has_key);
        if is_long && is_slow && is_first_move && is_shallow && !self.is_level_order {
            return (flat_rate, TENTATIVE_TRIAL_MARGIN * flat_rate);
        }
        let probe_rate = PROBE_MARGIN * flat_rate;
        let trusts_trials = self.flat.seconds < YOUNG_SECONDS && is_first_move;
        // Sets without a key stay on one member, but suitable ones run far faster than their trials.
        let fleet_margin = (self.estimate_speedup(true) / self.estimate_speedup(has_key)).sqrt();
        let trial_rate = match trusts_trials {
            true => {
                (TRIAL_MARGIN * fleet_margin * self.estimate_flat_thread_rate()).max(MIN_TRIAL_RATE)
            }
            false => f64::INFINITY,
        };
        // Each plan that was given up has had a good probe too.
        let caution = f64::from(1 + self.lag_count + self.shortage_count).powi(2);
        // Neither space of a deep search is likely to gain from more threads.
        if !is_shallow {
            let margin = self.get_order_cost() * caution * PROBE_MARGIN * DEEP_PROBE_MARGIN;
            let flat_rate = self.flat.state_count / self.flat.seconds;
            return (margin * flat_rate, f64::INFINITY);
        }
        // Without a key, sets gain less from threads than the flat search does.
        let thread_margin = if has_key {
            1.0
        } else {
            (self.fleet.max_thread_count.sqrt() / 2.0).max(1.0)
        };
        let margin = self.get_order_cost() * thread_margin;
        (margin * caution * probe_rate, margin * trial_rate)
    }

    fn get_first_budget(&self) -> f64 {
        FIRST_BUDGET_SECONDS * (2.0 / self.fleet.max_thread_count).max(1.0)
    }

    /// Returns the budget of a screening or of a planning round that follows the first.
    fn get_flat_budget(&self) -> f64 {
        (FLAT_PLANNING_SHARE * self.run_seconds).clamp(FIRST_BUDGET_SECONDS, MAX_BUDGET_SECONDS)
    }

    fn create_task(&self, seconds: f64) -> PlanningTask {
        let (min_probe_rate, min_trial_rate) = self.compute_min_rates(!self.lacks_key);
        PlanningTask {
            seconds,
            min_probe_rate,
            min_trial_rate,
            needs_new_key: self.needs_new_key(),
            min_work_ratio: RESTART_MARGIN
                * (1.0 + self.estimate_remainder().map_or(1.0, f64::recip)),
        }
    }
}

fn is_worth_restart(observation: &Observation, promise: Promise) -> bool {
    let (min_probe_rate, min_trial_rate) = observation.compute_min_rates(promise.has_key);
    let is_nearly_finished = !observation.is_on_sets
        && !observation.requires_sets()
        && (promise.total_state_count)
            .is_some_and(|total| 2.0 * observation.current.state_count > total);
    !is_nearly_finished
        && (promise.probe_rate >= min_probe_rate || promise.trial_rate >= min_trial_rate)
}

/// A screening selects no key and has few threads, so all members improve its plan, unless its probe
/// has found all states.
fn evaluate_plan_sample(observation: &Observation, promise: Promise) -> Decision {
    let is_complete = promise.total_state_count.is_some();
    let has_key = !is_complete && !observation.lacks_key;
    let seconds = (observation.get_first_budget()).max(observation.get_flat_budget());
    match is_worth_restart(observation, Promise { has_key, ..promise }) {
        true if is_complete => Decision::AdoptPlan,
        true => Decision::Plan(observation.create_task(seconds)),
        false => Decision::Continue,
    }
}

/// Whether the flat search would have found more states than the sets, now and by their trend.
fn is_lagging(observation: &Observation) -> bool {
    let Observation {
        current, earlier, ..
    } = *observation;
    let state_count = match observation.event {
        // One closure can fill a round, and shows no states until it ends.
        Event::LevelOverran => (current.state_count)
            .max(current.seconds * observation.probe_rate / observation.get_order_cost()),
        _ => current.state_count,
    };
    let exponent =
        (state_count / earlier.state_count).ln() / (current.seconds / earlier.seconds).ln();
    let trend = TREND_HORIZON.powf(exponent - 1.0).max(1.0);
    let learning_seconds = match observation.is_learning {
        true => (LEARNING_FACTOR * observation.planning_seconds).min(MAX_LEARNING_SECONDS),
        false => 0.0,
    };
    let margin = match current.seconds < LATE_LEARNING_FACTOR * learning_seconds {
        true => LEARNING_LAG_MARGIN,
        false => LAG_MARGIN,
    };
    let min_seconds = (YOUNG_SECONDS * observation.get_order_cost()).max(learning_seconds)
        + SECONDS_PER_MEMBER * (observation.fleet.count_members() - 1.0);
    observation.is_on_sets
        && !observation.needs_new_key()
        && observation.can_flat_space_hold_states()
        && !observation.fleet.is_too_small_for_flat_search()
        && current.seconds >= min_seconds
        && margin * (trend * state_count).max(observation.max_set_state_count)
            < observation.estimate_flat_rate() * current.seconds
}

fn schedule_planning(observation: &Observation) -> Option<Decision> {
    let age = observation.current.seconds;
    let is_flat = !observation.is_on_sets;
    if is_flat && observation.requires_sets() && observation.planned_seconds.is_none() {
        let seconds = observation.get_first_budget() * f64::from(1 + observation.shortage_count);
        return Some(Decision::Plan(observation.create_task(seconds)));
    }
    if observation.needs_new_key() {
        return Some(Decision::Plan(
            observation.create_task(observation.get_first_budget()),
        ));
    }
    if !is_flat {
        return schedule_tuning(observation);
    }
    let is_first = observation.planning_seconds == 0.0;
    let min_age = match observation.planned_seconds {
        None if is_first => FIRST_PLANNING_SECONDS,
        previous => PLANNING_INTERVAL_FACTOR * previous.unwrap_or(0.0).max(YOUNG_SECONDS / 2.0),
    };
    if age <= min_age {
        return None;
    }
    // A screening stops nobody, so it needs no allowance, and one unlucky screening decides nothing.
    // On a single thread, the first one ends before more members join, which would abort a round.
    let is_first_of_program = is_first && observation.learned_growth == 0.0;
    if observation.fleet.total_thread_count > 1.0 || is_first_of_program {
        let seconds = match observation.fleet.total_thread_count > 1.0 {
            true => observation.get_flat_budget(),
            false => observation.get_first_budget(),
        };
        return Some(Decision::Screen(observation.create_task(seconds)));
    }
    let expected_seconds = observation.run_seconds + observation.learned_growth * age;
    let allowance =
        FIRST_BUDGET_SECONDS + PLANNING_SHARE * expected_seconds - observation.planning_seconds;
    let seconds = match is_first {
        true => observation.get_first_budget(),
        false => Some(observation.get_flat_budget()).filter(|&it| it <= allowance)?,
    };
    Some(Decision::Plan(observation.create_task(seconds)))
}

fn schedule_tuning(observation: &Observation) -> Option<Decision> {
    let (age, tuning) = (observation.current.seconds, observation.tuning);
    let first_age = MIN_TUNING_AGES[usize::from(observation.event == Event::LevelOverran)]
        * observation.fleet.count_members().powf(IDLENESS_EXPONENT);
    observation
        .estimate_remainder()
        .filter(|_| age >= first_age.max(tuning.min_age))?;
    let seconds = TUNING_SHARE * age / 2_f64.powi(tuning.failure_count);
    Some(Decision::Plan(
        observation.create_task(seconds.min(MAX_BUDGET_SECONDS)),
    ))
}

fn handle_shortage(observation: &Observation) -> Decision {
    match observation.shortage_count {
        1.. if observation.can_flat_space_hold_states() => Decision::ReturnToFlat,
        MAX_SHORTAGE_COUNT.. => Decision::GiveUp,
        _ => Decision::ReplacePlan,
    }
}

#[cfg(test)]
mod tests;
