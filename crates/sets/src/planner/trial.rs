//! Small searches that stand for the whole one.
//!
//! A *submodel* is a state of a random walk together with the rules that the walk fired next. It has
//! all interleavings of one scenario. Every plan must find the same states in it, so the work that
//! plans need can be compared. The states that they find with equal work cannot be, because some
//! orders meet the easy states first.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use itertools::Itertools;

use super::round::WORK_PER_SECOND;
use crate::operations::action::{apply_action, create_set};
use crate::operations::counting::count_states;
use crate::operations::events::get_subset_events;
use crate::operations::saturation::saturate_set;
use crate::operations::{Local, Scope};
use crate::term::TermId;
use crate::{Plan, SetId, SetResult, SetSpace, SymbolicModel};

/// Counting the orbits of a larger group can cost far more than the search, so trials include it.
const MAX_CHEAP_GROUP_ORDER: u128 = 24;

/// What all trials of a model have in common.
pub struct TrialSetup<'a> {
    pub model: &'a Arc<SymbolicModel>,
    pub memory_limit: u64,
    pub stop: &'a Arc<AtomicBool>,
}

pub struct Submodel {
    pub start_states: Vec<Vec<u64>>,
    pub rules: Vec<usize>,
}

/// What the search of a submodel took.
#[derive(Clone, Copy)]
pub struct Measurement {
    pub work: u64,
    /// States per second at a nominal speed, so that the load of the machine does not matter.
    pub rate: f64,
    /// The search did not finish, and `work` is a lower bound.
    pub is_cut_off: bool,
}

/// Returns the highest rate among `measurements`.
pub fn find_best_rate<'a>(measurements: impl IntoIterator<Item = &'a Measurement>) -> f64 {
    (measurements.into_iter().map(|measurement| measurement.rate)).fold(0.0, f64::max)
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
        let search_states = |scope: &mut Scope| -> SetResult<SetId> {
            let states = submodel
                .start_states
                .iter()
                .map(Vec::as_slice)
                .collect_vec();
            let states = create_set(scope, &states, 0)?;
            let states = saturate_set(scope, events, states)?;
            if self.model.get_group_order() > MAX_CHEAP_GROUP_ORDER {
                for class in &self.model.classes {
                    apply_action(scope, tables.import_term(class.is_fixed), states, 0)?;
                }
            }
            Ok(states)
        };
        let states = search_states(scope).ok()?;
        let work = scope.local.get_work().max(1);
        scope.local.work_limit = None;
        let state_count = count_states(scope, TermId::TRUE, states, 0).ok()?;
        Some(Measurement {
            work,
            rate: state_count as f64 / work as f64 * WORK_PER_SECOND,
            is_cut_off: false,
        })
    }

    /// Returns `candidate` with as many of its first rules as take about `target_work` under `plan`.
    ///
    /// If one rule makes the work jump past that, it is included, because it may show a flaw of `plan`.
    pub fn create_submodel(
        &self,
        plan: &Plan,
        candidate: &Submodel,
        target_work: u64,
    ) -> Option<(Submodel, Measurement)> {
        let create_prefix = |rule_count: usize| Submodel {
            start_states: candidate.start_states.clone(),
            rules: candidate.rules[..rule_count].to_vec(),
        };
        // The first `fitting` rules take at most twice `target_work`, and the first `excessive` more.
        let (mut fitting, mut excessive, mut last) = (0, None, None::<Measurement>);
        while fitting < candidate.rules.len() && last.is_none_or(|last| 2 * last.work < target_work)
        {
            if excessive == Some(fitting + 1) {
                let (submodel, work) = (create_prefix(fitting + 1), 4 * target_work);
                let cut_off = last.map(|last| Measurement {
                    work,
                    is_cut_off: true,
                    ..last
                });
                let measurement = self.run_trial(plan, &submodel, work).or(cut_off)?;
                return Some((submodel, measurement));
            }
            let is_small = last.is_none_or(|last| 16 * last.work < target_work);
            let rule_count = match excessive {
                Some(excessive) => fitting.midpoint(excessive),
                None => (candidate.rules.len())
                    .min(fitting + 2 + fitting / if is_small { 2 } else { 5 }),
            };
            match self.run_trial(plan, &create_prefix(rule_count), 2 * target_work) {
                Some(measurement) => (fitting, last) = (rule_count, Some(measurement)),
                None => excessive = Some(rule_count),
            }
        }
        Some((create_prefix(fitting), last?))
    }
}
