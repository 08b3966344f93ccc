//! Chooses a plan by trials.
//!
//! Candidates are orders in which related fields lie close together, and guards and inputs lie above
//! what depends on them. They race on the real search: the states that a plan finds with a given
//! amount of work predict its total cost. The longer a search runs, the more work the races get.

mod affinity;
mod archive;
mod arrangement;
mod candidates;
mod core_split;
mod race;
mod sample;
mod trial;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use fleetcheck_model::{Model, Outcome};

use self::affinity::Affinities;
use self::candidates::Generator;
use self::race::{REDUCTION_FACTOR, advance_trials, retain_best, start_trials};
use self::sample::Sample;
use self::trial::{Trial, TrialSetup};
use crate::{Plan, SymbolicModel};

const STACK_SIZE: usize = 16 << 20;
const SAMPLE_SIZE: usize = 512;
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(8);
/// The work of one thread in a second, roughly.
const WORK_PER_SECOND: f64 = 30e6;
/// The share of a search's time that later planning rounds take.
const PLANNING_SHARE: f64 = 0.15;
/// A search that has run for longer gets no larger races.
const MAX_OBSERVED_SECONDS: f64 = 200.0;
/// The work of each trial in the first heat of the smallest race.
const MIN_TRIAL_WORK: u64 = 60_000;
/// The trials of the smallest race on one thread, and the fewest of any race.
const MIN_TRIAL_COUNT: usize = 12;
/// The bytes that a trial needs, per unit of work and at least.
const BYTES_PER_WORK: u64 = 12;
const MIN_TRIAL_BYTES: u64 = 3 << 20;
/// A plan replaces the flat search if it finds states this many times faster.
const MIN_SPEEDUP: f64 = 2.0;
/// A search in level order costs this many times more than a trial, which is in closure order.
const LEVEL_ORDER_COST: f64 = 6.0;
/// A plan replaces another one if its score is greater by this.
const MIN_SCORE_GAIN: f64 = 1.2;

#[derive(Clone, Debug, Default)]
pub struct PlannerOptions {
    /// Members with different seeds try different plans.
    pub seed: u64,
    /// The bytes that trials may use together.
    pub memory_limit: u64,
    /// The threads of all members, among which the cores are divided.
    pub cluster_thread_count: usize,
    /// Where plans are remembered across runs and edits of a model.
    pub plan_directory: Option<PathBuf>,
    pub is_level_order: bool,
}

/// How the running search has done since its plan was adopted.
#[derive(Clone, Debug, Default)]
pub struct Observation {
    /// `None` for the flat search.
    pub plan: Option<Plan>,
    /// Without symmetry reduction.
    pub state_count: u128,
    pub seconds: f64,
}

pub struct Proposal {
    /// `None` returns to the flat search.
    pub plan: Option<Plan>,
    /// Greater is better.
    pub score: u64,
}

pub struct Planner {
    native: Arc<dyn Model>,
    model: Arc<SymbolicModel>,
    options: PlannerOptions,
    random: fastrand::Rng,
    /// The best plan of the last race.
    champion: Option<Plan>,
    /// The states per second of the flat search.
    flat_rate: f64,
    /// A plan that was given up for the flat search had this rate in its trial.
    abandoned_rate: f64,
    /// The rate that the last proposal had in its trial.
    proposed_rate: f64,
}

impl Planner {
    /// `native` and `model` are two forms of one model.
    pub fn new(native: Arc<dyn Model>, model: Arc<SymbolicModel>, options: PlannerOptions) -> Self {
        Self {
            random: fastrand::Rng::with_seed(options.seed),
            champion: None,
            flat_rate: 0.0,
            abandoned_rate: 0.0,
            proposed_rate: 0.0,
            native,
            model,
            options,
        }
    }

    /// Returns a plan if it is worth a restart of the search.
    pub fn propose_plan(
        &mut self,
        current: Observation,
        thread_count: usize,
        stop: &Arc<AtomicBool>,
    ) -> Option<Proposal> {
        let rate = current.state_count as f64 / current.seconds.max(1e-6);
        if current.plan.is_none() {
            self.flat_rate = rate;
        } else if rate * MIN_SPEEDUP < self.flat_rate {
            self.abandoned_rate = self.proposed_rate;
            return Some(Proposal {
                plan: None,
                score: 0,
            });
        }
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .stack_size(STACK_SIZE);
        pool.build()
            .ok()?
            .install(|| self.run_race(&current, thread_count, stop))
    }

    /// Stores `plan`, under which a search has finished, as a candidate for later runs.
    pub fn remember_plan(&self, plan: &Plan) {
        if let Some(directory) = &self.options.plan_directory
            && let Err(error) = archive::store_plan(directory, &self.model, plan)
        {
            tracing::debug!("cannot store the plan in {}: {error}", directory.display());
        }
    }

    fn list_start_states(&self) -> Vec<Vec<u64>> {
        let description = self.native.get_description();
        let covers = &mut vec![0; description.covers.len()];
        let states = (0..description.start_states.len()).filter_map(|index| {
            let mut state = vec![0; description.word_count];
            (self.native.run_start_state(index, &mut state, covers) == Outcome::Fired)
                .then_some(state)
        });
        states.collect()
    }

    /// Returns the states per second that a trial must exceed to replace the flat search.
    fn get_required_rate(&self) -> f64 {
        let order_cost = if self.options.is_level_order {
            LEVEL_ORDER_COST
        } else {
            1.0
        };
        let parallel_speedup = (self.options.cluster_thread_count.max(1) as f64).sqrt();
        (MIN_SPEEDUP * order_cost * self.flat_rate / parallel_speedup)
            .max(4.0 * self.abandoned_rate)
    }

    fn run_race(
        &mut self,
        current: &Observation,
        thread_count: usize,
        stop: &Arc<AtomicBool>,
    ) -> Option<Proposal> {
        let start = Instant::now();
        let start_states = self.list_start_states();
        start_states.first()?;
        let seconds = current.seconds.min(MAX_OBSERVED_SECONDS);
        let deadline = start + SAMPLE_TIMEOUT.max(Duration::from_secs_f64(seconds / 50.0));
        let sample = Sample::collect_states(
            &*self.native,
            &start_states,
            SAMPLE_SIZE,
            &mut self.random,
            (deadline, stop),
        );
        let affinities = Affinities::new(&self.model, &sample);

        // Half of the growth of the budget goes to more trials, and half to longer ones.
        let minimum_work = (REDUCTION_FACTOR * MIN_TRIAL_COUNT) as f64 * MIN_TRIAL_WORK as f64;
        let growth = (PLANNING_SHARE * seconds * WORK_PER_SECOND / minimum_work).max(1.0);
        let mut work_limit =
            (MIN_TRIAL_WORK as f64 * growth.powf(0.75) * (thread_count as f64).powf(0.25)) as u64;
        let trial_count =
            (MIN_TRIAL_COUNT as f64 * growth.powf(0.25) * (thread_count as f64).sqrt()) as usize;
        let affordable_count =
            self.options.memory_limit / (MIN_TRIAL_BYTES + BYTES_PER_WORK * work_limit);
        let trial_count = trial_count.min(affordable_count as usize);
        let setup = TrialSetup {
            model: &self.model,
            start_states: &start_states,
            memory_limit: self.options.memory_limit / REDUCTION_FACTOR as u64,
            stop,
        };

        let seed = self.random.u64(..);
        let recalled = (self
            .options
            .plan_directory
            .as_ref()
            .filter(|_| self.champion.is_none()))
        .and_then(|directory| archive::recall_layers(directory, &self.model));
        let parent = current.plan.as_ref().or(self.champion.as_ref());
        let create_plan = |index: usize| {
            let mut generator = Generator {
                model: &self.model,
                affinities: &affinities,
                random: fastrand::Rng::with_seed(seed.wrapping_add(index as u64)),
            };
            match (index, parent, &recalled) {
                (0, Some(parent), _) => parent.clone(),
                (0, _, Some(layers)) => generator.complete_plan(layers.clone()),
                (_, Some(parent), _) if index.is_multiple_of(2) => generator.mutate_plan(parent),
                _ => generator.create_plan(),
            }
        };

        // A few trials show whether the model suits sets at all, or is already finished.
        let probe_count = trial_count.min(thread_count.max(2));
        let mut trials = start_trials(&setup, probe_count, work_limit, create_plan);
        let get_rate = |trial: &Trial| trial.state_count as f64 / trial.seconds;
        retain_best(&mut trials, usize::MAX);
        let is_promising = growth > 1.0
            || trials
                .iter()
                .any(|trial| 2.0 * get_rate(trial) > self.get_required_rate());
        if is_promising && !trials.first().is_some_and(|best| best.is_complete) {
            trials.extend(start_trials(
                &setup,
                trial_count - probe_count,
                work_limit,
                |index| create_plan(probe_count + index),
            ));
        }
        let mut survivor_count = trials.len();
        let mut incumbent = None;
        loop {
            survivor_count = survivor_count.div_ceil(REDUCTION_FACTOR);
            let is_current = |trial: &Trial| Some(trial.get_plan()) == current.plan.as_ref();
            incumbent = incumbent.or(trials
                .iter()
                .position(is_current)
                .map(|index| trials.remove(index)));
            retain_best(&mut trials, survivor_count);
            if survivor_count <= 1 || !is_promising || trials.first()?.is_complete {
                break;
            }
            work_limit *= REDUCTION_FACTOR as u64;
            trials.extend(incumbent.take());
            advance_trials(&mut trials, work_limit);
        }

        let best = trials.first()?;
        tracing::debug!(
            milliseconds = start.elapsed().as_millis(),
            trial_count,
            work = best.get_work(),
            best.state_count,
            best.is_complete,
            score = best.compute_score(),
            current_score = incumbent.as_ref().map(Trial::compute_score),
            rate = get_rate(best),
            required_rate = self.get_required_rate(),
            "finished a race of plans"
        );
        self.champion = Some(best.get_plan().clone());
        let is_better = match (&current.plan, incumbent) {
            (None, _) => get_rate(best) > self.get_required_rate(),
            (Some(_), None) => true,
            (Some(_), Some(incumbent)) => {
                best.is_complete && best.seconds < current.seconds / 2.0
                    || best.compute_score() > incumbent.compute_score() + MIN_SCORE_GAIN
            }
        };
        is_better.then(|| {
            self.proposed_rate = get_rate(best);
            let thread_count = self.options.cluster_thread_count;
            Proposal {
                plan: Some(core_split::split_core(
                    &self.model,
                    best.get_plan(),
                    &sample.states,
                    thread_count,
                )),
                score: ((best.compute_score() + 64.0) * 1024.0) as u64,
            }
        })
    }
}
