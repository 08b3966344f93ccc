//! Decides when the members plan, and when a plan is abandoned for lack of memory.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::ledger::Ledger;
use super::placement::Capacity;
use crate::error::Interruption;
use crate::{EngineError, Hook, Problem, Reduction, SearchOrder, Space, Strategy};

/// A search that ends sooner never plans.
const FIRST_PLANNING_MICROS: u64 = 15_000;
/// A layered plan has won its trials, so it runs this long before the planner looks at it again.
const FIRST_REPLANNING_MICROS: u64 = 500_000;
/// The elapsed time grows by this factor between two planning rounds.
const PLANNING_INTERVAL_FACTOR: u64 = 4;
/// A level on sets is interrupted for a planning round once it has taken this many times as long
/// as the levels before it, and at least the minimum. Its memos make the repetition cheap.
const OVERRUN_FACTOR: u64 = 6;
const MIN_OVERRUN_MICROS: u64 = 1_000_000;
/// After this many abandoned plans, the search stays flat.
const MAX_ABANDONED_COUNT: u32 = 3;
/// The flat space takes over only if it could hold the states found so far, at one byte each, in
/// this multiple of the members' memory.
const MAX_SPILL_FACTOR: u128 = 4;

/// A plan that is worth a restart. The greatest proposal wins.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Proposal {
    pub score: u64,
    /// `None` returns to the flat space.
    pub plan: Option<Vec<u8>>,
}

/// Each member has its own copy, so an inventory takes the greatest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PlanningSchedule {
    /// The sequence number and elapsed time of the strategy at the last planning round.
    last_round: Option<(u32, u64)>,
    /// The sequence number and level count of the strategy when its sets last ran out of memory.
    last_shortage: Option<(u32, u32)>,
    abandoned_count: u32,
}

impl PlanningSchedule {
    /// Returns whether a planning round precedes the next level, and then counts it as done.
    pub fn take_due_round(&mut self, ledger: &Ledger, problem: &Problem) -> bool {
        let strategy = &ledger.strategy;
        let previous = self.last_round.filter(|last| last.0 == strategy.sequence);
        let is_due = match (problem.hooks.get_random_plans(), previous) {
            (Some(plans), _) => {
                previous.is_none()
                    && strategy.sequence < plans.plan_count
                    && ledger.get_level_count() >= plans.level_count
            }
            (None, None) if strategy.plan.is_none() && problem.tuning.space.is_some() => true,
            (None, Some((_, micros))) => ledger.elapsed_micros > PLANNING_INTERVAL_FACTOR * micros,
            (None, None) if strategy.plan.is_none() => {
                ledger.elapsed_micros > FIRST_PLANNING_MICROS
            }
            (None, None) => ledger.elapsed_micros > FIRST_REPLANNING_MICROS,
        };
        let is_due = is_due
            && self.abandoned_count < MAX_ABANDONED_COUNT
            && problem.tuning.space != Some(Space::Flat)
            && !matches!(problem.reduction, Reduction::Stubborn(_))
            && problem.model.get_program().is_some();
        if is_due {
            self.last_round = Some((strategy.sequence, ledger.elapsed_micros));
        }
        is_due
    }

    /// Returns the time after which a new level is interrupted, if a better plan could follow.
    pub fn get_level_timeout(&self, ledger: &Ledger, problem: &Problem) -> Option<Duration> {
        let micros = (OVERRUN_FACTOR.saturating_mul(ledger.elapsed_micros)).max(MIN_OVERRUN_MICROS);
        let micros = match problem.hooks.get_random_plans() {
            None => Some(micros),
            Some(_) => (problem.hooks.contains(Hook::InterruptLevels))
                .then_some(ledger.elapsed_micros / 16 + 1),
        };
        micros
            .filter(|_| ledger.strategy.plan.is_some())
            .map(Duration::from_micros)
    }

    /// Returns the order in which the search restarts with `proposal`.
    pub fn accept_proposal(
        &mut self,
        proposal: &Proposal,
        ledger: &Ledger,
        problem: &Problem,
    ) -> SearchOrder {
        if proposal.plan.is_some() {
            return select_order(&ledger.strategy, problem);
        }
        self.abandoned_count += 1;
        SearchOrder::Levels
    }

    /// Accounts for a level that overran, and abandons a plan whose sets keep running out of memory.
    pub fn handle_interruption(
        &mut self,
        interruption: Interruption,
        ledger: &mut Ledger,
        capacities: &[Capacity],
        problem: &Problem,
    ) -> Result<(), EngineError> {
        tracing::info!(?interruption, "rebuilding shards");
        if interruption == Interruption::Overrun {
            let timeout = self.get_level_timeout(ledger, problem);
            ledger.elapsed_micros += timeout.unwrap_or_default().as_micros() as u64;
        }
        let position = (ledger.strategy.sequence, ledger.get_level_count());
        if interruption != Interruption::OutOfMemory
            || self.last_shortage.replace(position) != Some(position)
        {
            return Ok(());
        }
        let memory_limit: u128 = (capacities.iter())
            .map(|member| u128::from(member.memory_limit))
            .sum();
        if ledger.convert_weight(ledger.state_weight) > MAX_SPILL_FACTOR * memory_limit
            || problem.tuning.space == Some(Space::Sets)
        {
            return Err(EngineError::Exhausted(format!(
                "out of memory: the sets of states need more than the memory limit, which is \
                 {memory_limit} bytes on all nodes together"
            )));
        }
        self.abandoned_count += 1;
        *ledger = ledger.create_successor(None, SearchOrder::Levels);
        Ok(())
    }
}

/// Returns the order of a layered strategy that follows `strategy`. The flat space has only levels.
pub fn select_order(strategy: &Strategy, problem: &Problem) -> SearchOrder {
    match problem.reduction {
        Reduction::Closure if strategy.plan.is_none() => problem.order,
        Reduction::Closure => strategy.order,
        Reduction::None | Reduction::Stubborn(_) => SearchOrder::Levels,
    }
}
