//! Small searches that stand for the whole one.
//!
//! A *submodel* is a state of a random walk together with the rules that the walk fired next. It has
//! all interleavings of one scenario. Every plan must find the same states in it, so the work that
//! plans need can be compared. The states that they find with equal work cannot be, because some
//! orders meet the easy states first.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

use itertools::Itertools;

use super::sample::Step;
use crate::operations::action::create_set;
use crate::operations::counting::count_states;
use crate::operations::events::get_subset_events;
use crate::operations::saturation::saturate_set;
use crate::operations::{Local, Scope};
use crate::term::TermId;
use crate::{Plan, SetId, SetResult, SetSpace, SymbolicModel};

/// The rules that a submodel may leave out because each would make it too large.
const MAX_SKIPPED_COUNT: usize = 1;
const LONG_SEARCH_WORK: f64 = 2e6;
const MIN_PROJECTED_WORK: u64 = 30_000;

/// What all trials of a model have in common.
pub struct TrialSetup<'a> {
    pub model: &'a Arc<SymbolicModel>,
    pub memory_limit: u64,
    pub stop: &'a Arc<AtomicBool>,
}

#[derive(Clone)]
pub struct Submodel {
    pub start_states: Vec<Vec<u64>>,
    pub rules: Vec<usize>,
}

/// What the search of a submodel took.
#[derive(Clone, Copy)]
pub struct Measurement {
    pub work: u64,
    /// States per second.
    pub rate: f64,
}

impl Measurement {
    /// Estimates the rate of a long search. Sets share more of their work as they grow.
    pub fn project_rate(&self) -> f64 {
        self.rate
            * (LONG_SEARCH_WORK / self.work.max(MIN_PROJECTED_WORK) as f64)
                .max(1.0)
                .powf(0.6)
    }
}

impl TrialSetup<'_> {
    /// Searches `submodel` under `plan`. Returns `None` if that takes more than `work_limit`.
    pub fn run_trial(
        &self,
        plan: &Plan,
        submodel: &Submodel,
        work_limit: u64,
    ) -> Option<Measurement> {
        let (model, stop) = (Arc::clone(self.model), Arc::clone(self.stop));
        let tables = &SetSpace::create_tables(model, plan, self.memory_limit, stop, 1);
        let scope = &mut Scope {
            tables,
            local: &mut Local::default(),
        };
        scope.local.work_limit = Some(work_limit);
        let events = get_subset_events(scope, &submodel.rules);
        let start = Instant::now();
        let search_states = |scope: &mut Scope| -> SetResult<SetId> {
            let states = submodel
                .start_states
                .iter()
                .map(Vec::as_slice)
                .collect_vec();
            let states = create_set(scope, &states, 0)?;
            saturate_set(scope, events, states)
        };
        let states = search_states(scope).ok()?;
        let (work, seconds) = (scope.local.get_work(), start.elapsed().as_secs_f64());
        scope.local.work_limit = None;
        let state_count = count_states(scope, TermId::TRUE, states, 0).ok()?;
        Some(Measurement {
            work: work.max(1),
            rate: state_count as f64 / seconds,
        })
    }

    /// Returns a submodel that starts at the first of `steps`, has the rules of as many of them as
    /// it can, and takes about `target_work` under `plan`.
    pub fn create_submodel<'s>(
        &self,
        plan: &Plan,
        steps: impl Iterator<Item = &'s Step>,
        target_work: u64,
    ) -> Option<(Submodel, Measurement)> {
        let mut steps = steps.peekable();
        let start_states = vec![steps.peek()?.0.clone()];
        let mut rules = steps.map(|step| step.1).unique().collect_vec();
        // The first `fitting` rules take at most twice `target_work`, and the first `excessive` more.
        let (mut fitting, mut excessive, mut skipped_count) = (0, None, 0);
        let mut best = None::<(Submodel, Measurement)>;
        while fitting < rules.len()
            && best
                .as_ref()
                .is_none_or(|best| 2 * best.1.work < target_work)
        {
            if excessive
                .take_if(|excessive| *excessive == fitting + 1)
                .is_some()
            {
                rules.remove(fitting);
                skipped_count += 1;
                if skipped_count > MAX_SKIPPED_COUNT || fitting == rules.len() {
                    break;
                }
            }
            let is_small = best
                .as_ref()
                .is_none_or(|best| 16 * best.1.work < target_work);
            let count = match excessive {
                Some(excessive) => fitting.midpoint(excessive),
                None => rules
                    .len()
                    .min(fitting + 2 + fitting / if is_small { 2 } else { 5 }),
            };
            let submodel = Submodel {
                start_states: start_states.clone(),
                rules: rules[..count].to_vec(),
            };
            match self.run_trial(plan, &submodel, 2 * target_work) {
                Some(measurement) => (fitting, best) = (count, Some((submodel, measurement))),
                None => excessive = Some(count),
            }
        }
        best
    }
}
