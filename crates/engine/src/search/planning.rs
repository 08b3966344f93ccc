//! Records what a run has observed under all of its strategies, and applies the [policy](super::policy).

use std::time::Duration;

use fleetcheck_sets::{Plan, SetError, compute_rate_divisor};
use serde::{Deserialize, Serialize};

use super::forecast::{estimate_low_growth, estimate_steady_growth};
use super::ledger::Ledger;
use super::merge::Merge;
use super::placement::Capacity;
use super::policy::{
    Decision, Event, Fleet, Observation, PlanningTask, Position, Promise, TuningSchedule,
    select_space,
};
use crate::error::Interruption;
use crate::{EngineError, Hook, Problem, Reduction, SearchOrder, Strategy};

/// A separate model for sets is prepared once the flat search has its least state count, or this age.
const MIN_TRIAL_SECONDS: f64 = 2.0;
/// That and the first planning round may delay the flat search by these shares of its age, and of
/// the time that it is expected to need still.
const TRIAL_AGE_SHARE: f64 = 0.1;
const TRIAL_REMAINDER_SHARE: f64 = 0.25;
/// That expectation counts at most this much for a state, since sets gain little on few costly states.
const MAX_SECONDS_PER_STATE: f64 = 3e-6;
/// The age of the search grows by this factor before a postponed round is repeated.
const POSTPONEMENT_FACTOR: f64 = 1.15;

/// A level on sets is interrupted for a decision when a tuning is due, within these multiples of the time of the
/// levels before it, and after at least the minimum. Its memos make the repetition cheap.
const OVERRUN_FACTORS: (u64, u64) = (2, 6);
const MIN_OVERRUN_MICROS: u64 = 600_000;
/// A closure that has overrun is repeated after a search in level order for this part of its new timeout.
const SHALLOW_SEARCH_DIVISOR: u32 = 6;

/// The best plan of a member. The greatest proposal wins.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Proposal {
    pub has_key: bool,
    pub score: u64,
    /// These three are the fields of a [`Promise`].
    pub probe_rate: u128,
    pub trial_rate: u128,
    pub total_state_count: Option<u128>,
    /// Empty after a screening that only had to wait for the model for sets.
    pub plan: Vec<u8>,
    pub remembered_micros: u64,
}

impl Proposal {
    fn get_promise(&self) -> Promise {
        Promise {
            probe_rate: self.probe_rate as f64,
            trial_rate: self.trial_rate as f64,
            total_state_count: self.total_state_count.map(|count| count as f64),
            has_key: self.has_key,
        }
    }
}

/// The result of a planning round or of a screening.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct PlanReport {
    pub proposal: Option<Proposal>,
    /// The longest time for which a member stopped its search.
    pub elapsed: Duration,
    /// The model for sets is not prepared yet, so the round has not taken place.
    pub is_postponed: bool,
    /// The most states that a member has in its recent closures. No level holds those of an unfinished round.
    pub set_state_count: u128,
}

impl PlanReport {
    pub fn new(proposal: Option<Proposal>, elapsed: Duration) -> Self {
        Self {
            proposal,
            elapsed,
            ..Self::default()
        }
    }
}

impl Merge for PlanReport {
    fn merge(&mut self, other: Self) {
        self.proposal = self.proposal.take().max(other.proposal);
        self.elapsed = self.elapsed.max(other.elapsed);
        self.is_postponed |= other.is_postponed;
        self.set_state_count = self.set_state_count.max(other.set_state_count);
    }
}

/// One member looks for a promising plan in the background, while the flat search continues.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
enum Screening {
    #[default]
    None,
    Running {
        member: u32,
    },
    /// The plan awaits the decision before the next level, and then its planning round.
    Passed(Proposal),
}

/// What is known of the current strategy.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct StrategyHistory {
    sequence: u32,
    /// The last observed position.
    current: Position,
    /// Two earlier ones, each at least twice as old as the one before.
    milestones: [Position; 2],
    planned_seconds: Option<f64>,
    screening: Screening,
    has_overrun: bool,
    /// The level that last overran, and the time of the search before its repetition.
    last_overrun: Option<(u32, Duration)>,
    /// The level count when its sets last ran out of memory.
    shortage_level_count: Option<u32>,
}

/// The fields are those of an [`Observation`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PlanningSchedule {
    strategy: StrategyHistory,
    flat: Position,
    max_set_state_count: f64,
    probe_rate: f64,
    /// The time of the strategies before the current one.
    earlier_seconds: f64,
    pub planning_seconds: f64,
    pub lag_count: u32,
    pub shortage_count: u32,
    needs_plan: bool,
    /// The learned rules have outgrown their limits, which grow with the age of the run.
    pub has_large_trees: bool,
    /// A search in closure order has met a violation, whose schedule is being sought.
    pub has_seen_violation: bool,
    lacks_key: bool,
    tuning: TuningSchedule,
    key_thread_count: Option<f64>,
    /// The screening or planning round that is due or running.
    pub task: PlanningTask,
    /// The age of the search when a round was last postponed.
    postponed_seconds: f64,
}

impl PlanningSchedule {
    /// Each member has its own copy, so an inventory takes the latest. The order of the arguments does
    /// not matter.
    pub fn select_latest(self, other: Self) -> Self {
        std::cmp::max_by_key(self, other, |schedule| {
            let seconds = schedule.strategy.current.seconds + schedule.planning_seconds;
            let bytes = postcard::to_stdvec(schedule).expect("a schedule is serializable");
            (schedule.strategy.sequence, seconds.to_bits(), bytes)
        })
    }

    fn record_position(&mut self, ledger: &Ledger, problem: &Problem) {
        if self.strategy.sequence != ledger.strategy.sequence {
            self.earlier_seconds += self.strategy.current.seconds;
            self.strategy = StrategyHistory {
                sequence: ledger.strategy.sequence,
                ..StrategyHistory::default()
            };
        }
        let is_on_sets = ledger.strategy.plan.is_some();
        let current = Position {
            seconds: ledger.elapsed_micros as f64 / 1e6,
            state_count: ledger.total.count as f64 / get_rate_divisor(ledger, problem),
            level_count: ledger.get_level_count(),
        };
        let history = &mut self.strategy;
        history.current = current;
        if current.seconds >= 2.0 * history.milestones[1].seconds {
            history.milestones = [history.milestones[1], current];
        }
        if is_on_sets {
            self.max_set_state_count = self.max_set_state_count.max(current.state_count);
        } else if current.seconds > self.flat.seconds && history.screening == Screening::None {
            self.flat = current;
        }
    }

    fn apply_policy(
        &mut self,
        event: Event,
        ledger: &Ledger,
        capacities: &[Capacity],
        problem: &Problem,
    ) -> Decision {
        self.record_position(ledger, problem);
        let thread_counts = capacities
            .iter()
            .map(|member| f64::from(member.thread_count));
        let [previous, last] = ledger.levels.last_chunk().copied().unwrap_or_default();
        let observation = Observation {
            event,
            forced_space: problem.tuning.space,
            fleet: Fleet {
                max_thread_count: thread_counts.clone().fold(1.0, f64::max),
                total_thread_count: thread_counts.sum(),
                total_memory_limit: capacities
                    .iter()
                    .map(|member| member.memory_limit as f64)
                    .sum(),
            },
            is_on_sets: ledger.strategy.plan.is_some(),
            is_level_order: select_order(&ledger.strategy, problem) == SearchOrder::Levels,
            current: self.strategy.current,
            earlier: self.strategy.milestones[0],
            planned_seconds: self.strategy.planned_seconds,
            lacks_key: self.lacks_key,
            tuning: self.tuning,
            key_thread_count: self.key_thread_count,
            has_key: decode_plan(&ledger.strategy).is_some_and(|plan| plan.has_key()),
            entry_growth: last.entry_count as f64 / previous.entry_count as f64,
            last_level_share: last.count_checksum.count as f64 / ledger.total.count as f64,
            flat: self.flat,
            max_set_state_count: self.max_set_state_count,
            probe_rate: self.probe_rate,
            run_seconds: self.earlier_seconds
                + self.strategy.current.seconds
                + self.planning_seconds,
            planning_seconds: self.planning_seconds,
            learned_growth: (problem.set_model.as_ref())
                .map_or(0.0, |_| estimate_steady_growth(ledger, problem.max_depth)),
            is_learning: problem.model.has_learner(),
            lag_count: self.lag_count,
            shortage_count: self.shortage_count,
            needs_plan: self.needs_plan || self.is_first_round(ledger) && prefers_sets(problem),
        };
        let decision = match (problem.hooks.get_random_plans(), event) {
            (None, _) => select_space(&observation),
            (Some(_), Event::PlanProposed(_)) => Decision::AdoptPlan,
            (Some(_), Event::OutOfMemory) => Decision::ReturnToFlat,
            (Some(plans), _)
                if problem.tuning.space != Some(crate::Space::Flat)
                    && ledger.strategy.sequence < plans.plan_count
                    && ledger.get_level_count() >= plans.level_count
                    && observation.planned_seconds.is_none() =>
            {
                Decision::Plan(PlanningTask::default())
            }
            (Some(_), _) => Decision::Continue,
        };
        if decision != Decision::Continue || event != Event::LevelClosed {
            tracing::debug!(?decision, ?observation, "applied the policy");
        }
        decision
    }

    /// Returns the member that screens plans beside the search of `ledger`, if one does.
    pub fn get_screening_member(&self, ledger: &Ledger) -> Option<u32> {
        match self.strategy.screening {
            Screening::Running { member } if self.strategy.sequence == ledger.strategy.sequence => {
                Some(member)
            }
            _ => None,
        }
    }

    pub fn get_screened_proposal(&self) -> Option<&Proposal> {
        match &self.strategy.screening {
            Screening::Passed(proposal) => Some(proposal),
            _ => None,
        }
    }

    pub fn finish_screening(&mut self, report: PlanReport) {
        self.planning_seconds += report.elapsed.as_secs_f64();
        self.strategy.planned_seconds = Some(self.strategy.current.seconds);
        self.strategy.screening = report.proposal.map_or(Screening::None, Screening::Passed);
    }

    pub fn cancel_screening(&mut self) {
        self.strategy.screening = Screening::None;
    }

    /// Ends the screening whose plan the policy has adopted, and returns that plan.
    pub fn take_screened_plan(&mut self) -> Option<Vec<u8>> {
        let proposal = self.get_screened_proposal()?.clone();
        self.cancel_screening();
        self.probe_rate = proposal.probe_rate as f64;
        Some(proposal.plan)
    }

    fn is_first_round(&self, ledger: &Ledger) -> bool {
        ledger.strategy.sequence == 0 && self.planning_seconds == 0.0
    }

    /// Whether the search has a separate model for sets, and no evidence yet that it repays its cost.
    fn is_trial_due(&self, ledger: &Ledger, problem: &Problem) -> bool {
        problem.set_model.is_some()
            && self.is_first_round(ledger)
            && !prefers_sets(problem)
            && problem.hooks.get_random_plans().is_none()
    }

    /// Returns the time by which that model and its first planning may delay the search.
    pub fn compute_trial_budget(&self, ledger: &Ledger, problem: &Problem) -> Option<Duration> {
        self.is_trial_due(ledger, problem).then(|| {
            let age = ledger.elapsed_micros as f64 / 1e6;
            let max_age = MAX_SECONDS_PER_STATE * ledger.total.count as f64;
            let remainder = estimate_low_growth(ledger, problem.max_depth) * age.min(max_age);
            Duration::from_secs_f64(TRIAL_AGE_SHARE * age + TRIAL_REMAINDER_SHARE * remainder)
        })
    }

    /// Decides what precedes the next level. A new screening runs on `proposer`. A running one moves there
    /// if its member has left, or if only `proposer` runs rounds because it `is_sole_owner`.
    pub fn decide_before_level(
        &mut self,
        ledger: &Ledger,
        capacities: &[Capacity],
        (proposer, is_sole_owner): (u32, bool),
        problem: &Problem,
    ) -> Decision {
        let age = ledger.elapsed_micros as f64 / 1e6;
        let min_state_count = problem
            .set_model
            .as_ref()
            .map_or(0, |it| it.min_state_count);
        let is_early = ledger.total.count < min_state_count && age < MIN_TRIAL_SECONDS
            || age < POSTPONEMENT_FACTOR * self.postponed_seconds;
        if !problem.may_use_sets() || is_early && self.is_trial_due(ledger, problem) {
            return Decision::Continue;
        }
        self.record_position(ledger, problem);
        let event = match &mut self.strategy.screening {
            Screening::Running { member } => {
                if is_sole_owner || *member as usize >= capacities.len() {
                    *member = proposer;
                }
                return Decision::Continue;
            }
            Screening::Passed(proposal) => Event::PlanScreened(proposal.get_promise()),
            Screening::None if std::mem::take(&mut self.strategy.has_overrun) => {
                Event::LevelOverran
            }
            Screening::None => Event::LevelClosed,
        };
        let decision = self.apply_policy(event, ledger, capacities, problem);
        match decision {
            Decision::Plan(task) => self.task = task,
            Decision::Screen(task) => {
                self.task = task;
                self.strategy.screening = Screening::Running { member: proposer };
            }
            Decision::Continue => self.cancel_screening(),
            Decision::ReturnToFlat => self.lag_count += 1,
            _ => {}
        }
        decision
    }

    /// Ends a planning round, and returns the plan with which the search restarts, if it does.
    pub fn accept_proposal(
        &mut self,
        report: PlanReport,
        ledger: &Ledger,
        capacities: &[Capacity],
        problem: &Problem,
    ) -> Option<Vec<u8>> {
        if report.is_postponed {
            self.postponed_seconds = self.strategy.current.seconds;
            return None;
        }
        let set_state_count = report.set_state_count as f64 / get_rate_divisor(ledger, problem);
        self.max_set_state_count = self.max_set_state_count.max(set_state_count);
        self.planning_seconds += report.elapsed.as_secs_f64();
        self.strategy.planned_seconds = Some(self.strategy.current.seconds);
        let proposal = report.proposal.filter(|proposal| {
            self.lacks_key = !proposal.has_key;
            let event = Event::PlanProposed(proposal.get_promise());
            self.apply_policy(event, ledger, capacities, problem) == Decision::AdoptPlan
        });
        if ledger.strategy.plan.is_none() || self.task.needs_new_key {
            let thread_counts = capacities
                .iter()
                .map(|member| f64::from(member.thread_count));
            self.key_thread_count = Some(thread_counts.sum());
        }
        if ledger.strategy.plan.is_some() && !self.task.needs_new_key {
            self.tuning
                .record_round(self.strategy.current.seconds, proposal.is_some());
        }
        self.needs_plan = false;
        self.cancel_screening();
        // A tuned plan has no probe of its own.
        let previous_rate = ledger
            .strategy
            .plan
            .as_ref()
            .map_or(0.0, |_| self.probe_rate);
        self.probe_rate = previous_rate.max(proposal.as_ref()?.probe_rate as f64);
        let proposal = proposal?;
        (self.tuning).record_remembered_run(proposal.remembered_micros as f64 / 1e6);
        Some(proposal.plan)
    }

    /// Returns the time after which a new level is interrupted, if a better plan could follow.
    pub fn get_level_timeout(&self, ledger: &Ledger, problem: &Problem) -> Option<Duration> {
        let (age, (min_factor, max_factor)) = (ledger.elapsed_micros, OVERRUN_FACTORS);
        let micros = ((1e6 * self.tuning.min_age) as u64).saturating_sub(age);
        let micros = (micros.clamp(
            age.saturating_mul(min_factor),
            age.saturating_mul(max_factor),
        ))
        .max(MIN_OVERRUN_MICROS);
        let micros = match problem.hooks.get_random_plans() {
            None => Some(micros),
            Some(_) => (problem.hooks.contains(Hook::InterruptLevels))
                .then_some(ledger.elapsed_micros / 16 + 1),
        };
        micros
            .filter(|_| ledger.strategy.plan.is_some())
            .map(Duration::from_micros)
    }

    /// Returns the time for which a member looks for a violation near the start states before it repeats
    /// `level`. A closure is checked only at its end, which may never come.
    pub fn get_shallow_search_time(&self, ledger: &Ledger, level: u32) -> Option<Duration> {
        let (overrun_level, time) = self.strategy.last_overrun?;
        let is_due = self.strategy.sequence == ledger.strategy.sequence
            && ledger.strategy.order == SearchOrder::Closure
            && overrun_level == level;
        is_due.then_some(time)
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
        self.record_position(ledger, problem);
        if interruption == Interruption::Overrun {
            let timeout = self.get_level_timeout(ledger, problem);
            ledger.elapsed_micros += timeout.unwrap_or_default().as_micros() as u64;
            self.strategy.has_overrun = true;
            let (level, timeout) = (
                ledger.get_level_count(),
                self.get_level_timeout(ledger, problem),
            );
            self.strategy.last_overrun = timeout.map(|it| (level, it / SHALLOW_SEARCH_DIVISOR));
        }
        if let Interruption::CountOverflow | Interruption::ShallowViolation = interruption {
            self.has_seen_violation |= interruption == Interruption::ShallowViolation;
            *ledger = ledger.create_successor(ledger.strategy.plan.clone(), SearchOrder::Levels);
            return Ok(());
        }
        if interruption == Interruption::LargeDecisionTrees {
            if problem.tuning.space.is_some() {
                let cause = SetError::LargeDecisionTrees;
                return Err(EngineError::LimitReached(format!(
                    "--space sets cannot go on: {cause}; use --space auto"
                )));
            }
            self.has_large_trees = true;
            self.lag_count += 1;
            *ledger = ledger.create_successor(None, SearchOrder::Levels);
            return Ok(());
        }
        let level_count = ledger.get_level_count();
        if interruption != Interruption::OutOfMemory
            || self.strategy.shortage_level_count.replace(level_count) != Some(level_count)
        {
            return Ok(());
        }
        let decision = self.apply_policy(Event::OutOfMemory, ledger, capacities, problem);
        if decision == Decision::GiveUp {
            let memory_limit: u128 = (capacities.iter())
                .map(|member| u128::from(member.memory_limit))
                .sum();
            return Err(EngineError::Exhausted(format!(
                "out of memory: the sets of states need more than the memory limit, which is \
                 {memory_limit} bytes on all nodes together"
            )));
        }
        self.shortage_count += 1;
        self.needs_plan = decision == Decision::ReplacePlan;
        *ledger = ledger.create_successor(None, SearchOrder::Levels);
        Ok(())
    }
}

/// The layered space stores all states of an orbit.
fn get_rate_divisor(ledger: &Ledger, problem: &Problem) -> f64 {
    let is_learned = problem.model.get_program().is_none();
    (ledger.strategy.plan.as_ref()).map_or(1.0, |_| {
        compute_rate_divisor(ledger.weight_divisor.max(1), is_learned)
    })
}

fn prefers_sets(problem: &Problem) -> bool {
    (problem.set_model.as_ref()).is_some_and(|factory| factory.min_state_count == 0)
}

pub fn decode_plan(strategy: &Strategy) -> Option<Plan> {
    postcard::from_bytes(strategy.plan.as_ref()?).ok()
}

/// Returns the order of a layered strategy that follows `strategy`. The flat space has only levels.
pub fn select_order(strategy: &Strategy, problem: &Problem) -> SearchOrder {
    match problem.reduction {
        Reduction::Closure if strategy.plan.is_none() => problem.order,
        Reduction::Closure => strategy.order,
        Reduction::None | Reduction::Stubborn(_) => SearchOrder::Levels,
    }
}
