//! What one planning round knows about a model, and the experiments that it runs.
//!
//! With equal seeds, members draw the same sample, initial plan and submodels, so the gains that
//! they report can be compared. Only their challengers differ.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fleetcheck_model::{CancellationToken, Description, Model, Outcome};
use itertools::Itertools;
use rayon::prelude::*;
use rustc_hash::FxHashSet;

use super::affinity::Affinities;
use super::candidates::Generator;
use super::core_split::split_core;
use super::path::create_path;
use super::plan_search::search_plans;
use super::probe::Probe;
use super::refinement::{Candidate, CoreSamples};
use super::sample::Sample;
use super::trial::{Measurement, Submodel, TrialSetup, WORK_PER_SECOND, find_best_rate};
use crate::{Plan, SetSpace, SymbolicModel};

const SAMPLE_SIZE: usize = 384;
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(20);
/// In the time of a plan search, one thread can search a submodel this many times.
const TRIALS_PER_PLAN_SEARCH: f64 = 70.0;
const MIN_SUBMODEL_COUNT: usize = 3;
/// The bytes that a trial needs per unit of work.
const BYTES_PER_WORK: u64 = 12;
/// The core of a probe is the prefix for this many threads. It spreads the probe over the top layers.
pub const PROBE_THREAD_COUNT: usize = 2;
const MIN_PATH_COUNT: f64 = 2.0;
/// A path may take this many times the work of another submodel.
const PATH_WORK_FACTOR: f64 = 3.0;
const MAX_PROBE_COUNT: usize = 8;
const LARGE_SUBMODEL_FACTOR: f64 = 3.0;
/// The sizes of the submodels that precede a first plan search, relative to those of the plan search, each with
/// the nominal rate below which no larger size is tried.
const SCREENING_STAGES: [(f64, f64); 3] = [(0.3, 0.0), (1.0, 0.25e6), (3.0, 0.0)];
const MAX_COMPARED_RATIO: u64 = 4;
/// The shares of a refinement for one search of the core samples, and for one sifting.
const CORE_SAMPLE_SHARE: f64 = 0.1;
const SIFTING_SHARE: f64 = 0.15;
/// With less work, a plan is fitted to a few cores, and is often worse on the others.
const CORE_SAMPLE_WORK_RANGE: (u64, u64) = (2_000_000, 20_000_000);
/// The memory of one thread for the least of that work.
pub const MIN_REFINEMENT_BYTES: u64 = 2 * BYTES_PER_WORK * CORE_SAMPLE_WORK_RANGE.0;

pub type Trials = Vec<(Submodel, Measurement)>;

pub struct Round<'a> {
    pub setup: TrialSetup<'a>,
    description: &'a Description,
    start_states: Vec<Vec<u64>>,
    pub sample: Sample,
    affinities: Affinities,
    /// Per rule, the declaration of which it is an instance.
    declarations: Vec<u32>,
    shared_seed: u64,
    random: fastrand::Rng,
}

impl<'a> Round<'a> {
    /// Returns `None` for a model without a start state. `memory_limit` is that of all threads of
    /// the current pool.
    pub fn new(
        (native, model): (&'a dyn Model, &'a Arc<SymbolicModel>),
        seed: u64,
        memory_limit: u64,
        stop: &'a CancellationToken,
    ) -> Option<Self> {
        let (mut random, description) = (fastrand::Rng::with_seed(seed), native.get_description());
        let covers = &mut vec![0; description.covers.len()];
        let start_states =
            Vec::from_iter((0..description.start_states.len()).filter_map(|index| {
                let mut state = vec![0; description.word_count];
                (native.run_start_state(index, &mut state, covers) == Outcome::Fired)
                    .then_some(state)
            }));
        start_states.first()?;
        let limits = (Instant::now() + SAMPLE_TIMEOUT, stop);
        let sample = Sample::collect_states(
            (native, model),
            &start_states,
            SAMPLE_SIZE,
            &mut random.fork(),
            limits,
        );
        Some(Self {
            setup: TrialSetup {
                model,
                memory_limit: memory_limit / rayon::current_num_threads() as u64,
                stop,
                key: Vec::new(),
            },
            affinities: Affinities::new(model, &sample),
            declarations: (0..model.rules.len())
                .map(|rule| {
                    description.rules[model.get_described_rule(rule)]
                        .instance
                        .declaration
                })
                .collect(),
            description,
            start_states,
            sample,
            shared_seed: seed,
            random,
        })
    }

    pub fn create_generator(&self, seed: u64) -> Generator<'_> {
        Generator {
            model: self.setup.model,
            affinities: &self.affinities,
            random: fastrand::Rng::with_seed(self.random.get_seed() ^ seed.rotate_left(32)),
        }
    }

    /// Returns submodels that suit a plan search of `seconds` on `thread_count` threads.
    pub fn create_trials(&mut self, plan: &Plan, seconds: f64, thread_count: usize) -> Trials {
        // More threads afford more submodels, and larger ones.
        let factor = (thread_count as f64).powf(0.25);
        let target_work = (seconds * WORK_PER_SECOND * factor / TRIALS_PER_PLAN_SEARCH) as u64;
        let target_work = target_work.min(self.setup.memory_limit / BYTES_PER_WORK / 6);
        let seed = self.random.u64(..);
        let indexes = 0..(MIN_SUBMODEL_COUNT as f64 * factor) as usize;
        let trials = indexes.into_par_iter().filter_map(|index| {
            let random = &mut fastrand::Rng::with_seed(seed ^ index as u64);
            let mut steps = self.sample.iterate_steps(index % 3 == 2, random).peekable();
            let start_state = steps.peek()?.0.clone();
            let mut rules = steps.map(|step| step.1).unique().collect_vec();
            // Alternatives come last, so that the submodel reaches further.
            let mut seen = FxHashSet::default();
            rules.sort_by_cached_key(|&rule| {
                let written = self.setup.model.rules[rule]
                    .writes
                    .iter()
                    .map(|write| write.0);
                !seen.insert((self.declarations[rule], written.collect_vec()))
            });
            (self.setup).create_submodel(plan, (&start_state, &rules), target_work)
        });
        let path_count = if self.setup.key.is_empty() {
            0
        } else {
            (MIN_PATH_COUNT * factor) as u64
        };
        let paths = (0..path_count).into_par_iter().filter_map(|index| {
            let states = self
                .sample
                .get_walk(seed.wrapping_add(index))
                .iter()
                .map(|step| &step.0);
            let path = create_path(self.setup.model, &self.setup.key, states);
            path.first()?;
            self.setup.create_path_submodel(
                plan,
                path,
                (PATH_WORK_FACTOR * target_work as f64) as u64,
            )
        });
        trials.chain(paths).collect()
    }

    /// Returns the best rate of `plan` on submodels that are larger than those of a plan search of
    /// `seconds`. If a model suits sets, the rate grows with their size.
    pub fn measure_large_rate(&mut self, plan: &Plan, seconds: f64, thread_count: usize) -> f64 {
        let trials = self.create_trials(plan, LARGE_SUBMODEL_FACTOR * seconds, thread_count);
        let rate = find_best_rate(trials.iter().map(|trial| &trial.1));
        tracing::debug!(rate, "measured a plan on large submodels");
        rate
    }

    /// Returns the best rate of `plan` on submodels that grow until it reaches `sufficient_rate` or is
    /// hopeless. This costs a small part of a plan search of `seconds`.
    pub fn screen_plan(&mut self, plan: &Plan, seconds: f64, sufficient_rate: f64) -> f64 {
        let mut rate = 0.0;
        for (size, min_rate) in SCREENING_STAGES {
            let trials = self.create_trials(plan, size * seconds, 1);
            rate = find_best_rate(trials.iter().map(|trial| &trial.1)).max(rate);
            tracing::debug!(size, rate, "screened a plan on submodels");
            if !(min_rate..sufficient_rate).contains(&rate) {
                break;
            }
        }
        rate
    }

    /// Probes `initial`, and a new order on each other thread. Returns the first that is complete, or the
    /// fastest. All members but the first probe only new orders.
    pub fn race_probes(
        &self,
        initial: &Plan,
        member_seed: u64,
        work: u64,
    ) -> Option<(Plan, Probe)> {
        let indexes = 0..rayon::current_num_threads().min(MAX_PROBE_COUNT) as u64;
        let probes = indexes.into_par_iter().map(|index| {
            let order = match member_seed + index {
                0 => initial.clone(),
                _ => self
                    .create_generator(member_seed)
                    .fork_generator(index + 1)
                    .create_plan(),
            };
            let mut probe = self.create_probe(&order);
            probe.search_states(work);
            (order, probe)
        });
        probes.min_by_key(|(_, probe)| {
            (!probe.is_complete()).then(|| Reverse(probe.get_rate() as u128))
        })
    }

    /// Returns a new order under which a probe finds all states with `work`, with that probe.
    pub fn find_complete_probe(&self, work: u64) -> Option<(Plan, Probe)> {
        let generator = self.create_generator(u64::MAX);
        let indexes = rayon::current_num_threads()..MAX_PROBE_COUNT;
        indexes.into_par_iter().find_map_any(|index| {
            (!self.setup.stop.is_cancelled()).then_some(())?;
            let order = generator.fork_generator(index as u64).create_plan();
            let mut probe = self.create_probe(&order);
            probe.search_states(work);
            probe.is_complete().then_some((order, probe))
        })
    }

    pub fn create_probe(&self, order: &Plan) -> Probe {
        let (model, stop) = (self.setup.model, self.setup.stop.clone());
        let plan = split_core(model, order, &self.sample.states, PROBE_THREAD_COUNT);
        let thread_count = rayon::current_num_threads();
        let memory_limit = self.setup.memory_limit * thread_count.div_ceil(MAX_PROBE_COUNT) as u64;
        let space = SetSpace::new(Arc::clone(model), &plan, memory_limit, stop, 1);
        Probe::new(
            space,
            &plan.get_core_mask(self.description),
            &self.start_states,
        )
    }

    /// Returns how many times less work the second of `plans` needs on new submodels, which no
    /// plan search has been fitted to. A submodel tends to show the flaws of the plan that it was made
    /// for, so each plan gets its own.
    pub fn compare_plans(&mut self, plans: [&Plan; 2], seconds: f64, thread_count: usize) -> f64 {
        let [loss, gain] = [0, 1].map(|side| {
            let trials = self.create_trials(plans[side], seconds, thread_count);
            let ratios = trials.par_iter().map(|(submodel, reference)| {
                let factor = if reference.is_cut_off {
                    1
                } else {
                    MAX_COMPARED_RATIO
                };
                let work_limit = factor * reference.work;
                let measurement = self.setup.run_trial(plans[1 - side], submodel, work_limit);
                (measurement.map_or(work_limit, |other| other.work) as f64 / reference.work as f64)
                    .ln()
            });
            ratios.sum::<f64>() / trials.len().max(1) as f64
        });
        let work_ratio = ((gain - loss) / 2.0).exp();
        tracing::debug!(work_ratio, "compared a plan with the running one");
        work_ratio
    }

    fn create_core_samples(&self, seed: u64) -> CoreSamples<'_> {
        CoreSamples {
            setup: &self.setup,
            start_states: &self.start_states,
            seed: self.shared_seed ^ seed,
        }
    }

    fn compute_core_sample_work(&self, seconds: f64) -> u64 {
        let work = (CORE_SAMPLE_SHARE * seconds * WORK_PER_SECOND) as u64;
        (work.clamp(CORE_SAMPLE_WORK_RANGE.0, CORE_SAMPLE_WORK_RANGE.1))
            .min(self.setup.memory_limit / BYTES_PER_WORK / 2)
    }

    /// Refines the best of `plans` for about `seconds`, with the key of the round.
    pub fn refine_plan(&self, plans: [&Plan; 2], member_seed: u64, seconds: f64) -> Option<Plan> {
        let (start, core_samples) = (Instant::now(), self.create_core_samples(0));
        let work = self.compute_core_sample_work(seconds);
        let candidates = plans
            .par_iter()
            .map(|plan| core_samples.measure_plan(plan, work));
        let candidates: Vec<_> = candidates.collect();
        let first = candidates[0].as_ref()?;
        let get_ratio = |candidate: &&Candidate| candidate.compute_work_ratio(first);
        let initial = (candidates.iter().flatten())
            .max_by(|left, right| get_ratio(left).total_cmp(&get_ratio(right)))?;
        let sifting_time = Duration::from_secs_f64(SIFTING_SHARE * seconds);
        let deadline = start
            + Duration::from_secs_f64((1.0 - SIFTING_SHARE - 2.0 * CORE_SAMPLE_SHARE) * seconds);
        let generator = self.create_generator(member_seed + 1);
        let best_plan =
            core_samples.refine_plan(initial.clone(), &generator, (sifting_time, deadline));
        Some(best_plan.plan)
    }

    /// Returns how many times less work the second of `plans` needs on core samples that no refinement of
    /// `seconds` has been fitted to.
    pub fn compare_on_core_samples(&self, plans: [&Plan; 2], seconds: f64) -> Option<f64> {
        let (core_samples, work) = (
            self.create_core_samples(1),
            self.compute_core_sample_work(2.0 * seconds),
        );
        let measure_plan = |index: usize| core_samples.measure_plan(plans[index], work);
        let (first, second) = rayon::join(|| measure_plan(0), || measure_plan(1));
        let work_ratio = second?.estimate_work_ratio(&first?);
        tracing::debug!(
            work_ratio,
            "compared a plan with the running one on core samples"
        );
        Some(work_ratio)
    }

    /// Returns the best plan found by `deadline`, how many times less work than `plan` it needs, and
    /// its best rate.
    pub fn improve_plan(
        &self,
        plan: Plan,
        trials: Trials,
        member_seed: u64,
        deadline: Instant,
    ) -> (Plan, f64, f64) {
        if trials.is_empty() {
            return (plan, 1.0, 0.0);
        }
        let generator = self.create_generator(member_seed + 1);
        let (best_plan, work_ratio) =
            search_plans(&self.setup, &generator, (plan, trials), deadline);
        let rate = find_best_rate(&best_plan.measurements);
        (best_plan.plan, work_ratio, rate)
    }
}
