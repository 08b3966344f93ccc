//! Small searches that stand for the whole one.
//!
//! A *submodel* is a state of a random walk together with the rules that the walk fired next. It has
//! all interleavings of one scenario. Every plan must find the same states in it, so the work that
//! plans need can be compared. The states that they find with equal work cannot be, because some
//! orders meet the easy states first.

use std::sync::Arc;

use fleetcheck_model::CancellationToken;

use crate::operations::action::{apply_action, create_set};
use crate::operations::counting::count_states;
use crate::operations::events::get_subset_events;
use crate::operations::saturation::saturate_set;
use crate::operations::{Local, Scope};
use crate::term::TermId;
use crate::{Plan, SetResult, SetSpace, SymbolicModel};

/// The work of one thread in a second, roughly.
pub const WORK_PER_SECOND: f64 = 30e6;
/// Counting the orbits of a larger group can cost far more than the search, so trials include it. For a learned model, the
/// import of those terms alone would take most of a trial.
const MAX_CHEAP_GROUP_ORDER: u128 = 24;

/// What all trials of a model have in common.
pub struct TrialSetup<'a> {
    pub model: &'a Arc<SymbolicModel>,
    pub memory_limit: u64,
    pub stop: &'a CancellationToken,
    /// The fields that every plan gets as its core. Empty if the model has no key.
    pub key: Vec<u32>,
}

pub struct Submodel {
    start_state: Vec<u64>,
    rules: Vec<usize>,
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
    /// Calls `search` on new sets under `plan` with the key.
    fn run_search<T>(
        &self,
        plan: &Plan,
        work_limit: u64,
        search: impl FnOnce(&mut Scope) -> SetResult<T>,
    ) -> Option<T> {
        let (model, stop) = (Arc::clone(self.model), self.stop.clone());
        let plan = plan.move_to_key(&model, &self.key);
        let tables = &SetSpace::create_tables(model, &plan, self.memory_limit, stop, 1);
        let local = &mut Local::default();
        local.work_limit = Some(work_limit);
        search(&mut Scope { tables, local }).ok()
    }

    /// Searches `submodel` under `plan`. Returns `None` if that takes more than `work_limit`.
    pub fn run_trial(
        &self,
        plan: &Plan,
        submodel: &Submodel,
        work_limit: u64,
    ) -> Option<Measurement> {
        let search =
            |scope: &mut Scope| self.search_rules(scope, &submodel.start_state, &submodel.rules);
        let (work, state_count) = self.run_search(plan, work_limit, search)?;
        Some(Measurement {
            work: work.max(1),
            rate: state_count as f64 / work.max(1) as f64 * WORK_PER_SECOND,
            is_cut_off: false,
        })
    }

    /// Returns the work of the search, and the states that it finds.
    fn search_rules(
        &self,
        scope: &mut Scope,
        start_state: &[u64],
        rules: &[usize],
    ) -> SetResult<(u64, u128)> {
        let events = get_subset_events(scope, rules);
        let states = create_set(scope, &[start_state], 0)?;
        let states = saturate_set(scope, events, states)?;
        if self.model.get_group_order() > MAX_CHEAP_GROUP_ORDER && self.model.version.is_none() {
            for class in &self.model.classes {
                apply_action(scope, scope.tables.import_term(class.is_fixed), states, 0)?;
            }
        }
        let work = scope.local.get_work();
        scope.local.work_limit = None;
        Ok((work, count_states(scope, TermId::TRUE, states, 0)?))
    }

    /// Returns a submodel with as many of the first `rules` as take about `target_work` under `plan`.
    ///
    /// If one rule makes the work jump past that, it is included, because it may show a flaw of `plan`.
    pub fn create_submodel(
        &self,
        plan: &Plan,
        (start_state, rules): (&[u64], &[usize]),
        target_work: u64,
    ) -> Option<(Submodel, Measurement)> {
        let create_prefix = |rule_count: usize| Submodel {
            start_state: start_state.to_vec(),
            rules: rules[..rule_count].to_vec(),
        };
        // The first `fitting` rules take at most twice `target_work`, and the first `excessive` more.
        let (mut fitting, mut excessive, mut last) = (0, None, None::<Measurement>);
        while fitting < rules.len() && last.is_none_or(|last| 2 * last.work < target_work) {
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
                None => rules
                    .len()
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
