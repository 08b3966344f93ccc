//! Improves a plan that has a key on *core samples*: sequences of cores from a start state on, each drawn
//! among the successors of the one before.
//!
//! The draws depend only on the key and a seed, so all plans search the same states, and their work can
//! be compared. The sets that a core sample finds are also the diagram on which fields are sifted.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::candidates::Generator;
use super::diagram::Diagram;
use super::sifting::{cut_layers, sift_fields};
use super::trial::TrialSetup;
use crate::operations::Scope;
use crate::operations::action::create_set;
use crate::operations::cores::{compute_core_successors, get_lower_events, read_labels};
use crate::operations::counting::count_states;
use crate::operations::event_store::Source;
use crate::operations::saturation::saturate_set;
use crate::store::mix_bits;
use crate::term::TermId;
use crate::{Plan, RuleSelection, SetId, SetResult};

const ALL_RULES: Source = Source::Rules(RuleSelection::All);
/// The core samples of a small model repeat each other, and would never use up their work.
const MAX_CORE_COUNT: usize = 2000;
/// A core is drawn in proportion to this power of the states that reach it. Large cores take most of a
/// search's work, but core samples through them alone are too short to exercise every field.
const WEIGHT_EXPONENT: f64 = 0.3;
/// A comparison on this many cores shows half of the logarithm of its ratio to be real.
const HALF_CONFIDENCE_CORE_COUNT: f64 = 16.0;

pub struct CoreSamples<'a> {
    pub setup: &'a TrialSetup<'a>,
    pub start_states: &'a [Vec<u64>],
    pub seed: u64,
}

/// A plan with what it has achieved on the core samples.
#[derive(Clone)]
pub struct Candidate {
    pub plan: Plan,
    /// The work so far after the closure of each core.
    works: Vec<u64>,
    diagram: Diagram,
}

impl Candidate {
    fn get_work(&self) -> u64 {
        self.works[self.works.len() - 1]
    }

    /// Returns how many times less work than `other` it needs for the cores that both have closed.
    pub fn compute_work_ratio(&self, other: &Self) -> f64 {
        let index = self.works.len().min(other.works.len()) - 1;
        other.works[index].max(1) as f64 / self.works[index].max(1) as f64
    }

    /// The same, but closer to 1 if those cores are few.
    pub fn estimate_work_ratio(&self, other: &Self) -> f64 {
        let core_count = self.works.len().min(other.works.len()) as f64;
        (self.compute_work_ratio(other))
            .powf(core_count / (core_count + HALF_CONFIDENCE_CORE_COUNT))
    }
}

impl CoreSamples<'_> {
    /// Searches as many cores as `max_work` allows. Returns `None` if that is none.
    pub fn measure_plan(&self, plan: &Plan, max_work: u64) -> Option<Candidate> {
        self.search_cores(plan, max_work, MAX_CORE_COUNT)
    }

    fn search_cores(&self, plan: &Plan, max_work: u64, core_count: usize) -> Option<Candidate> {
        let (mut random, mut closures) = (fastrand::Rng::with_seed(self.seed), Vec::new());
        let candidate = self.setup.run_search(plan, max_work, |scope| {
            while closures.len() < core_count
                && (self.search_core_sample(scope, &mut random, core_count, &mut closures)).is_ok()
            {
            }
            let (sets, works): (Vec<_>, _) = closures.into_iter().unzip();
            let plan = &scope.tables.plan;
            Ok((!sets.is_empty()).then(|| Candidate {
                diagram: Diagram::new(scope.tables, &sets, plan.core_layer_count),
                plan: plan.clone(),
                works,
            }))
        });
        candidate.flatten()
    }

    /// Appends the closed set of each core and the work so far to `closures`, up to `core_count`.
    fn search_core_sample(
        &self,
        scope: &mut Scope,
        random: &mut fastrand::Rng,
        core_count: usize,
        closures: &mut Vec<(SetId, u64)>,
    ) -> SetResult<()> {
        let layer = scope.tables.plan.core_layer_count;
        let state = &self.start_states[random.usize(..self.start_states.len())];
        let mut next = Some((
            read_labels(scope, state),
            create_set(scope, &[state], layer)?,
        ));
        while let Some((labels, arrivals)) = next.take() {
            let events = get_lower_events(scope, ALL_RULES, &labels);
            let closed = saturate_set(scope, events, arrivals)?;
            closures.push((closed, scope.local.get_work()));
            if closures.len() == core_count {
                break;
            }
            let (seed, mut least_value) = (random.u64(..), f64::INFINITY);
            for (labels, set) in compute_core_successors(scope, &labels, closed)? {
                // The order of the labels depends on the plan, but the bits of a core do not.
                let mut core = vec![0; state.len()];
                for (layer, &label) in scope.tables.layers.iter().zip(&labels) {
                    layer.toggle_label(label, &mut core);
                }
                let hash = core.iter().fold(seed, |hash, word| mix_bits(hash ^ word));
                let weight =
                    (count_states(scope, TermId::TRUE, set, layer)? as f64).powf(WEIGHT_EXPONENT);
                // The least of exponential variables falls to each in proportion to its rate.
                let value = -fastrand::Rng::with_seed(hash).f64().ln() / weight;
                if value < least_value {
                    (least_value, next) = (value, Some((labels, set)));
                }
            }
        }
        Ok(())
    }

    /// Returns `plan` as a candidate if it closes the cores of `best plan` with less work.
    fn compare_with_best_plan(&self, plan: &Plan, best_plan: &Candidate) -> Option<Candidate> {
        let core_count = best_plan.works.len();
        let challenger = self.search_cores(plan, best_plan.get_work(), core_count)?;
        (challenger.works.len() == core_count && challenger.get_work() < best_plan.get_work())
            .then_some(challenger)
    }

    /// Sifts the fields of the best plan and cuts its layers anew, on every thread of the current pool.
    /// Each sifts for `sifting_time` at a time, at least once, and starts no attempt after `deadline`.
    pub fn refine_plan(
        &self,
        initial: Candidate,
        generator: &Generator,
        (sifting_time, deadline): (Duration, Instant),
    ) -> Candidate {
        let (initial_work, best_plan) = (initial.get_work(), Mutex::new(initial));
        rayon::broadcast(|context| {
            let mut generator = generator.fork_generator(context.index() as u64);
            // New cuts alone nearly always gain.
            let mut is_sifting = context.index() > 0;
            loop {
                let parent = best_plan.lock().clone();
                let mut diagram = parent.diagram.clone();
                if std::mem::replace(&mut is_sifting, true) {
                    let costs = generator.affinities.draw_costs(&mut generator.random);
                    let deadline = Instant::now() + sifting_time;
                    diagram = sift_fields(diagram, &costs, &mut generator.random, deadline);
                }
                let mut plan = parent.plan.clone();
                plan.layers.truncate(plan.core_layer_count);
                (plan.layers).extend(
                    generator
                        .fit_layers(&cut_layers(&diagram, generator.model))
                        .layers,
                );
                if let Some(challenger) = self.compare_with_best_plan(&plan, &parent) {
                    let best_plan = &mut *best_plan.lock();
                    if challenger.get_work() < best_plan.get_work() {
                        *best_plan = challenger;
                    }
                }
                if Instant::now() >= deadline || self.setup.stop.is_cancelled() {
                    break;
                }
            }
        });
        let best_plan = best_plan.into_inner();
        let (core_count, work) = (best_plan.works.len(), best_plan.get_work());
        tracing::debug!(core_count, initial_work, work, "refined a plan");
        best_plan
    }
}
