//! Chooses a plan by trials.
//!
//! Candidates are orders in which related fields lie close together, and guards and inputs lie above
//! what depends on them. Each challenges the best plan so far on small submodels. The longer a
//! search runs, the larger the submodels become.

mod affinity;
mod archive;
mod arrangement;
mod candidates;
mod contest;
mod core_split;
mod sample;
mod trial;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use fleetcheck_model::{Model, Outcome};
use rayon::prelude::*;

use self::affinity::Affinities;
use self::candidates::Generator;
use self::contest::hold_contest;
use self::sample::Sample;
use self::trial::{Submodel, TrialSetup};
use crate::{Plan, SymbolicModel};

const STACK_SIZE: usize = 16 << 20;
const SAMPLE_SIZE: usize = 384;
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(15);
/// The work of one thread in a second, roughly.
const WORK_PER_SECOND: f64 = 30e6;
const MIN_CONTEST_SECONDS: f64 = 0.15;
/// A contest is held only if its initial plan comes within this factor of the required rate.
const MAX_CONTEST_GAIN: f64 = 3.0;
/// A model that takes at most this much work needs no contest.
const SMALL_MODEL_WORK: u64 = 400_000;
/// The share of a search's time that later contests take, and their longest duration.
const PLANNING_SHARE: f64 = 0.2;
const MAX_CONTEST_SECONDS: f64 = 40.0;
/// In the time of a contest, one thread can search a submodel this many times.
const TRIALS_PER_CONTEST: f64 = 100.0;
const MIN_SUBMODEL_COUNT: f64 = 3.0;
/// The bytes that a trial needs per unit of work.
const BYTES_PER_WORK: u64 = 12;
/// The flat search returns if it found states this many times faster than a plan does.
const MAX_SLOWDOWN: f64 = 2.0;
/// A search in level order costs this many times more than a trial, which is in closure order.
const LEVEL_ORDER_COST: f64 = 6.0;
/// A plan replaces another one if it needs this many times less work.
const MIN_WORK_RATIO: f64 = 1.8;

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
    /// The best plan of the last contest.
    champion: Option<Plan>,
    /// How long the last call took to find a plan.
    planning_seconds: f64,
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
            planning_seconds: 0.0,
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
        } else if rate * MAX_SLOWDOWN * (1.0 / current.seconds).max(1.0).sqrt() < self.flat_rate {
            // Sets start slowly, so a young search may lag further.
            self.abandoned_rate = self.proposed_rate;
            return Some(Proposal {
                plan: None,
                score: 0,
            });
        }
        if PLANNING_SHARE * current.seconds < self.planning_seconds {
            return None;
        }
        let start = Instant::now();
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .stack_size(STACK_SIZE);
        let proposal = pool
            .build()
            .ok()?
            .install(|| self.find_plan(&current, thread_count, stop));
        self.planning_seconds = start.elapsed().as_secs_f64();
        proposal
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
        (order_cost * self.flat_rate / parallel_speedup).max(4.0 * self.abandoned_rate)
    }

    fn find_plan(
        &mut self,
        current: &Observation,
        thread_count: usize,
        stop: &Arc<AtomicBool>,
    ) -> Option<Proposal> {
        let seconds =
            (PLANNING_SHARE * current.seconds).clamp(MIN_CONTEST_SECONDS, MAX_CONTEST_SECONDS);
        let (start, model) = (Instant::now(), &Arc::clone(&self.model));
        let start_states = Some(self.list_start_states()).filter(|states| !states.is_empty())?;
        let deadline = start + SAMPLE_TIMEOUT.max(Duration::from_secs_f64(seconds / 10.0));
        let sample = Sample::collect_states(
            &*self.native,
            &start_states,
            SAMPLE_SIZE,
            &mut self.random,
            (deadline, stop),
        );
        let mut generator = Generator {
            model,
            affinities: &Affinities::new(model, &sample),
            random: self.random.fork(),
        };
        let setup = TrialSetup {
            model,
            memory_limit: self.options.memory_limit / thread_count as u64,
            stop,
        };
        let initial = (current.plan.clone().or(self.champion.take()))
            .unwrap_or_else(|| self.recall_plan(&mut generator));
        let required_rate = if current.plan.is_none() {
            self.get_required_rate()
        } else {
            0.0
        };

        // More threads afford more submodels, and larger ones.
        let thread_factor = (thread_count as f64).powf(0.25);
        let target_work = (seconds * WORK_PER_SECOND * thread_factor / TRIALS_PER_CONTEST) as u64;
        let target_work = target_work.min(setup.memory_limit / BYTES_PER_WORK / 4);
        let seed = self.random.u64(..);
        let create_trial = |index: usize| {
            let steps = sample.iterate_steps(
                index % 3 == 2,
                &mut fastrand::Rng::with_seed(seed ^ index as u64),
            );
            setup.create_submodel(&initial, steps, target_work)
        };
        let submodel_count = (MIN_SUBMODEL_COUNT * thread_factor) as usize;
        let trials =
            Vec::from_par_iter((0..submodel_count).into_par_iter().filter_map(create_trial));
        trials
            .iter()
            .find(|trial| MAX_CONTEST_GAIN * trial.1.project_rate() > required_rate)?;

        let whole_model = Submodel {
            rules: (0..model.rules.len()).collect(),
            start_states,
        };
        let is_small = current.plan.is_none()
            && setup
                .run_trial(&initial, &whole_model, SMALL_MODEL_WORK)
                .is_some();
        let (plan, work_ratio) = if is_small {
            (initial, 1.0)
        } else {
            let deadline = start + Duration::from_secs_f64(seconds);
            let (champion, work_ratio) =
                hold_contest(&setup, &generator, (initial, trials), deadline);
            self.champion = Some(champion.plan.clone());
            if champion.project_rate() < required_rate
                || current.plan.is_some() && work_ratio < MIN_WORK_RATIO
            {
                return None;
            }
            self.proposed_rate = champion.project_rate();
            (champion.plan, work_ratio)
        };
        let thread_count = self.options.cluster_thread_count;
        Some(Proposal {
            plan: Some(core_split::split_core(
                model,
                &plan,
                &sample.states,
                thread_count,
            )),
            score: (work_ratio * 1024.0) as u64,
        })
    }

    /// Returns a remembered plan if one fits, and otherwise a new one.
    fn recall_plan(&self, generator: &mut Generator) -> Plan {
        let directory = self.options.plan_directory.as_ref();
        match directory.and_then(|directory| archive::recall_layers(directory, &self.model)) {
            Some(layers) => generator.complete_plan(layers),
            None => generator.create_plan(),
        }
    }
}
