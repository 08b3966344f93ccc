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
use super::core_split::{select_key, split_core};
use super::key::find_main_counter;
use super::plan_search::search_plans;
use super::probe::Probe;
use super::sample::Sample;
use super::trial::{Measurement, Submodel, TrialSetup, WORK_PER_SECOND, find_best_rate};
use crate::{Plan, SetSpace, SymbolicModel};

const SAMPLE_SIZE: usize = 384;
/// For a model with native code, and for a learned one, whose walks interpret terms.
const SAMPLE_TIMEOUTS: [Duration; 2] = [Duration::from_millis(20), Duration::from_millis(80)];
/// In the time of a plan search, one thread can search a submodel this many times.
const TRIALS_PER_PLAN_SEARCH: f64 = 70.0;
const MIN_SUBMODEL_COUNT: usize = 3;
/// The bytes that a trial needs per unit of work.
const BYTES_PER_WORK: u64 = 12;
/// The core of a probe is the prefix for this many threads. It spreads the probe over the top layers.
pub const PROBE_THREAD_COUNT: usize = 2;
const MAX_PROBE_COUNT: usize = 8;
/// Probes of equally good orders differ by about this factor, because some meet the easy states first.
const MIN_KEYED_LEAD: u128 = 16;
const LARGE_SUBMODEL_FACTOR: f64 = 3.0;
/// The sizes of the submodels that precede a first plan search, relative to those of the plan search, each with
/// the nominal rate below which no larger size is tried.
const SCREENING_STAGES: [(f64, f64); 3] = [(0.3, 0.0), (1.0, 0.25e6), (3.0, 0.0)];

pub type Trials = Vec<(Submodel, Measurement)>;

pub struct Round<'a> {
    pub setup: TrialSetup<'a>,
    /// The model, with which probes learn. Trials use the version of `setup`.
    pub first_version: &'a Arc<SymbolicModel>,
    description: &'a Description,
    start_states: Vec<Vec<u64>>,
    pub sample: Sample,
    affinities: Affinities,
    /// Per rule, the declaration of which it is an instance.
    declarations: Vec<u32>,
    random: fastrand::Rng,
}

impl<'a> Round<'a> {
    /// Returns `None` for a model without a start state. `memory_limit` is that of all threads of
    /// the current pool.
    pub fn new(
        native: &'a dyn Model,
        [first_version, model]: [&'a Arc<SymbolicModel>; 2],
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
        let timeout = SAMPLE_TIMEOUTS[usize::from(model.version.is_some())];
        let limits = (Instant::now() + timeout, stop);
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
            first_version,
            description,
            start_states,
            sample,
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
        trials.collect()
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

    /// Returns a plan with parts and its probe, if that finds far more states than `rival`. That has done the first of `works`.
    pub fn find_keyed_plan(&self, rival: &mut Probe, works: [u64; 2]) -> Option<(Plan, Probe)> {
        (!rival.is_complete()).then_some(())?;
        let plans = self.create_generator(0).list_keyed_plans();
        let probes = plans.into_par_iter().map(|plan| {
            let mut probe = self.create_probe(&plan);
            probe.search_states(works[0]);
            (plan, probe)
        });
        let (plan, mut probe) = probes.max_by_key(|(_, probe)| probe.state_count)?;
        if probe.state_count > rival.state_count {
            probe.search_states(works[1]);
            rival.search_states(works[1]);
        }
        let counts = [probe.state_count, rival.state_count];
        tracing::debug!(
            ?counts,
            "compared the probes of plans with and without parts"
        );
        // A rival that hits a limit counts almost no states, so the lead must also hold over one state per unit of work.
        let baseline = counts[1].max(works[1].into());
        (counts[0] / MIN_KEYED_LEAD > baseline).then_some((plan, probe))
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
        let plan = split_core(
            self.setup.model,
            order,
            &self.sample.states,
            PROBE_THREAD_COUNT,
        );
        self.create_probe_with_core(&plan)
    }

    /// Chooses the key for `thread_count` threads on the states of `probe`. That of a learned model may have only a few
    /// hundred, in which no counter has advanced. If they give no key, the first states of the walks count too.
    pub fn select_key(&mut self, probe: &mut Probe, thread_count: Option<usize>) {
        let key = select_key(probe, &[], thread_count).or_else(|| {
            self.setup.model.version.as_ref()?;
            select_key(probe, &self.sample.list_early_states(), thread_count)
        });
        self.setup.key = key.unwrap_or_default();
        // Most states have its last value, so it divides them badly. But the rules are then learned on its small, early cores.
        let counter = (self.setup.model.version.is_some() && !self.setup.key.is_empty())
            .then(|| find_main_counter(&self.first_version.get_latest_version()));
        let counter = counter.flatten().filter(|it| !self.setup.key.contains(it));
        self.setup.key.extend(counter);
    }

    pub fn create_probe_with_core(&self, plan: &Plan) -> Probe {
        let (model, stop) = (self.first_version, self.setup.stop.clone());
        let thread_count = rayon::current_num_threads();
        let memory_limit = self.setup.memory_limit * thread_count.div_ceil(MAX_PROBE_COUNT) as u64;
        let space = SetSpace::new(Arc::clone(model), plan, memory_limit, stop, 1);
        Probe::new(
            space,
            &plan.get_core_mask(self.description),
            &self.start_states,
        )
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
