//! A member's part in the search for a plan: screenings beside the flat search, and planning rounds.

mod task;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use fleetcheck_model::{CancellationToken, memory_shares};
use fleetcheck_sets::{
    ClosureSample, Plan, PlanRecord, PlanRequest, Planner, PlannerOptions, Purpose,
};

use self::task::BackgroundTask;
use crate::search::Search;
use crate::search::planning::{PlanReport, Proposal, decode_plan};
use crate::search::step::RoundStep;
use crate::space::CompiledProblem;
use crate::store::memory::MemoryBudget;
use crate::{EngineError, Resources};

const KEY_HEADROOM: usize = 2;
/// A deeper search has a long counter, for which the analysis of cycles takes up to a second.
const MAX_KEYED_DEPTH: u32 = 400;
/// Each thread of the planner has uncharged memory, so it needs this much of the free memory.
const FREE_BYTES_PER_THREAD: u64 = 64 << 20;
/// What the planner needs beside the sets of its trials: samples, submodels and private caches.
const FIXED_BYTES: u64 = 8 << 20;
/// With less free memory, the search must not grow during a screening.
const MIN_BACKGROUND_FREE_BYTES: u64 = 512 << 20;
/// A screening takes one in this many of a member's threads.
const SCREENING_THREAD_DIVISOR: usize = 8;
/// The only thread of a search waits this long for its screening. That costs no processor time, and a
/// model that suits sets does not spread its flat search over the fleet in vain.
const SOLE_THREAD_TIMEOUT: Duration = Duration::from_millis(150);
/// In a planning round, all members but the proposer give up after this multiple of its budget and of
/// the work that no budget shortens.
const ROUND_TIMEOUT_FACTOR: f64 = 1.5;
const FIXED_ROUND_SECONDS: f64 = 0.15;
/// The first round for a separate model for sets is shortened to its budget, but not below this.
const MIN_TRIAL_ROUND_SECONDS: f64 = 0.04;
/// Probes and the later versions of a learned model take about this multiple of the time of its first.
const LEARNING_TIME_FACTOR: u32 = 2;

type PlanTask = BackgroundTask<Option<Proposal>>;

enum Screening {
    /// The move to sets is tentative, so it passes as soon as the model for sets is prepared.
    Preparing,
    /// With the time for which the search has waited for it.
    Running(PlanTask, Duration),
    Finished(PlanReport),
}

pub struct MemberPlanner {
    compiled: Arc<CompiledProblem>,
    budget: Arc<MemoryBudget>,
    thread_count: usize,
    plan_directory: Option<std::path::PathBuf>,
    /// Created by the first task, which translates the model.
    planner: Arc<OnceLock<Planner>>,
    screening: Option<Screening>,
}

impl MemberPlanner {
    pub fn new(
        compiled: &Arc<CompiledProblem>,
        resources: &Resources,
        budget: &Arc<MemoryBudget>,
    ) -> Self {
        Self {
            compiled: Arc::clone(compiled),
            budget: Arc::clone(budget),
            thread_count: resources.thread_count,
            plan_directory: resources.plan_directory.clone(),
            planner: Arc::default(),
            screening: None,
        }
    }

    /// Starts or cancels the screening of `member`, as `search` requires.
    pub fn update_screening(&mut self, search: &Search, member: u32) -> Result<(), EngineError> {
        // Until an inventory has succeeded, the members may disagree on who screens.
        if search.planning.get_screening_member(&search.ledger) != Some(member)
            || matches!(search.step, RoundStep::Inventory)
        {
            self.cancel_screening();
        } else if search.planning.task.is_tentative()
            && (search
                .planning
                .compute_trial_budget(&search.ledger, &self.compiled.problem))
            .is_some()
        {
            self.prepare_sets(search)?;
            self.screening = Some(Screening::Preparing);
        } else if self.screening.is_none() && self.prepare_sets(search)? {
            let timeout = match self.thread_count {
                _ if self.budget.get_free_bytes() < MIN_BACKGROUND_FREE_BYTES => Duration::MAX,
                1 if search.map.get_sole_owner().is_some() => SOLE_THREAD_TIMEOUT,
                _ => Duration::ZERO,
            };
            let start = Instant::now();
            let task = self.spawn_task(search, member, Purpose::Screening)?;
            let result = task.wait_for_result(timeout, &self.compiled.stop)?;
            let elapsed = start.elapsed();
            self.screening = Some(match result {
                Some(proposal) => Screening::Finished(PlanReport::new(proposal, elapsed)),
                None => Screening::Running(task, elapsed),
            });
        }
        Ok(())
    }

    /// Goes on with the preparation of a separate model for sets, in the background if there is a
    /// second thread and enough memory. Returns whether it has ended, and the budget also covers a plan.
    fn prepare_sets(&self, search: &Search) -> Result<bool, EngineError> {
        let (compiled, preparation) = (&self.compiled, &self.compiled.preparation);
        let Some(budget) =
            (search.planning).compute_trial_budget(&search.ledger, &compiled.problem)
        else {
            return Ok(true);
        };
        let thread_count = match self.budget.get_free_bytes() < MIN_BACKGROUND_FREE_BYTES {
            true => 1,
            false => self.thread_count as u32,
        };
        let plan_search_time =
            Duration::from_secs_f64(search.planning.task.seconds.min(MIN_TRIAL_ROUND_SECONDS));
        let budget = (budget.saturating_mul(thread_count)).saturating_sub(plan_search_time);
        if (compiled.problem.set_model.as_ref()).is_some_and(|it| budget < it.min_budget) {
            return Ok(false);
        }
        if let Some(factory) = &compiled.problem.set_model
            && preparation.get_outcome().is_none()
        {
            if !preparation.has_started() && self.budget.get_free_bytes() < factory.min_free_bytes {
                return Ok(false);
            }
            (self.budget.lease).attach_optional_work(&preparation.get_cancellation_token());
        }
        preparation.set_budget(compiled, budget);
        if thread_count == 1 {
            preparation.wait_until_idle(compiled)?;
        }
        Ok(match preparation.get_outcome() {
            Some(Ok(prepared)) => LEARNING_TIME_FACTOR * prepared.learning_time < budget,
            outcome => outcome.is_some(),
        })
    }

    pub fn cancel_screening(&mut self) {
        self.screening = None;
    }

    /// Returns the report of the screening if it has ended.
    pub fn take_screening_report(&mut self) -> Result<Option<PlanReport>, EngineError> {
        Ok(match self.screening.take() {
            None => None,
            Some(Screening::Preparing) => self.compiled.preparation.get_outcome().map(|outcome| {
                let proposal = outcome.ok().map(|_| Proposal {
                    trial_rate: u128::MAX,
                    ..Proposal::default()
                });
                PlanReport::new(proposal, Duration::ZERO)
            }),
            Some(Screening::Finished(report)) => Some(report),
            Some(Screening::Running(task, elapsed)) => {
                let result = task.wait_for_result(Duration::ZERO, &self.compiled.stop)?;
                self.screening = result.is_none().then(|| Screening::Running(task, elapsed));
                result.map(|proposal| PlanReport::new(proposal, elapsed))
            }
        })
    }

    /// Does the part of `member` in a planning round.
    pub fn run_round(&self, search: &Search, member: u32) -> Result<PlanReport, EngineError> {
        if !self.prepare_sets(search)? {
            return Ok(PlanReport {
                is_postponed: true,
                ..PlanReport::default()
            });
        }
        let (problem, seconds) = (&self.compiled.problem, search.planning.task.seconds);
        let timeout = match search.select_proposer(problem) {
            proposer if proposer == member || problem.hooks.get_random_plans().is_some() => {
                Duration::MAX
            }
            _ if search.balancer.is_slow(member as usize) => return Ok(PlanReport::default()),
            _ => Duration::from_secs_f64(ROUND_TIMEOUT_FACTOR * (seconds + FIXED_ROUND_SECONDS)),
        };
        let screened = (search.planning.get_screened_proposal()).filter(|it| !it.plan.is_empty());
        let purpose = match screened.map(decode_proposal).transpose()? {
            Some(proposal) => Purpose::ImproveScreenedPlan(proposal),
            None if search.planning.task.needs_new_key => Purpose::FirstPlan,
            None => decode_plan(&search.ledger.strategy)
                .map_or(Purpose::FirstPlan, Purpose::ReplacePlan),
        };
        let start = Instant::now();
        let running_sets = self.compiled.running_sets.lock().upgrade();
        let set_state_count =
            running_sets.and_then(|sets| sets.create_context().count_recent_states().ok());
        let task = self.spawn_task(search, member, purpose)?;
        let result = task.wait_for_result(timeout, &self.compiled.stop)?;
        Ok(PlanReport {
            set_state_count: set_state_count.unwrap_or(0),
            ..PlanReport::new(result.flatten(), start.elapsed())
        })
    }

    /// Stores the plan of `search`, whose exploration has ended, and what this member has learned, for later runs.
    pub fn remember_plan(&self, search: &Search) -> Result<(), EngineError> {
        let ledger = &search.ledger;
        let Some(plan) = decode_plan(&ledger.strategy).filter(|_| self.plan_directory.is_some())
        else {
            return Ok(());
        };
        let compiled = self.compiled.select_problem(&ledger.strategy)?;
        if let Some(model) = compiled.get_symbolic_model()? {
            let options = PlannerOptions {
                plan_directory: self.plan_directory.clone(),
            };
            let native = Arc::clone(&compiled.problem.model);
            let record = PlanRecord {
                state_count: ledger.total.count,
                elapsed_micros: ledger.elapsed_micros,
                thread_count: count_key_threads(search),
            };
            (self
                .planner
                .get_or_init(|| Planner::new(native, model, options)))
            .remember_plan(&plan, record);
        }
        Ok(())
    }

    fn spawn_task(
        &self,
        search: &Search,
        member: u32,
        purpose: Purpose,
    ) -> Result<PlanTask, EngineError> {
        let (compiled, planner) = (Arc::clone(&self.compiled), Arc::clone(&self.planner));
        let mut request = self.create_request(search, member, purpose);
        // The search may go on before the task ends, so the task must not use its sets.
        let running_sets = compiled.running_sets.lock().upgrade();
        if let (Purpose::ReplacePlan(plan), Some(sets)) = (&request.purpose, running_sets) {
            let context = &mut sets.create_context();
            request.sample =
                ClosureSample::new(context, plan, request.seconds, request.shared_seed);
        }
        let options = PlannerOptions {
            plan_directory: self.plan_directory.clone(),
        };
        let sequence = search.ledger.strategy.sequence;
        let lease = Arc::downgrade(&self.budget.lease);
        BackgroundTask::spawn(move |stop: &CancellationToken| {
            lease
                .upgrade()
                .inspect(|lease| lease.attach_optional_work(stop));
            let Some(compiled) = compiled.get_set_problem()? else {
                return Ok(None);
            };
            let Some(model) = compiled.get_symbolic_model()? else {
                return Ok(None);
            };
            if let Some(plans) = compiled.problem.hooks.get_random_plans() {
                let seed = plans.seed ^ u64::from(member) << 32 ^ u64::from(sequence);
                let seed = fastrand::Rng::with_seed(seed).u64(..);
                let plan = (compiled.problem.hooks.get_fixed_plan())
                    .unwrap_or_else(|| Plan::create_random(&model, seed));
                return Ok(Some(Proposal {
                    score: seed,
                    plan: encode_plan(&plan),
                    ..Proposal::default()
                }));
            }
            let native = Arc::clone(&compiled.problem.model);
            let planner = planner.get_or_init(|| Planner::new(native, model, options));
            let is_screening = matches!(request.purpose, Purpose::Screening);
            let thread_count = usize::from(is_screening) * request.thread_count;
            (compiled.screening_thread_count).fetch_add(thread_count, Relaxed);
            let proposal = planner.propose_plan(&request, stop);
            (compiled.screening_thread_count).fetch_sub(thread_count, Relaxed);
            compiled.check_abort()?;
            Ok(proposal.as_ref().map(encode_proposal))
        })
    }

    fn create_request(&self, search: &Search, member: u32, purpose: Purpose) -> PlanRequest {
        let (ledger, planning) = (&search.ledger, &search.planning);
        let capacities = &search.balancer.capacities;
        let thread_counts = capacities.iter().map(|member| member.thread_count as usize);
        let total_thread_count = thread_counts.clone().sum::<usize>();
        let is_screening = matches!(purpose, Purpose::Screening);
        let thread_count = match is_screening {
            true => self.thread_count.div_ceil(SCREENING_THREAD_DIVISOR),
            false => self.thread_count,
        };
        let free_bytes = self.budget.get_free_bytes();
        let is_deep = ledger.get_level_count() >= MAX_KEYED_DEPTH;
        let is_full_width = self.compiled.problem.full_width || planning.shortage_count > 0;
        PlanRequest {
            purpose,
            seconds: (planning.compute_trial_budget(ledger, &self.compiled.problem))
                .map_or(f64::INFINITY, |budget| {
                    budget.as_secs_f64() * self.thread_count as f64
                })
                .min(planning.task.seconds),
            shared_seed: ledger.elapsed_micros ^ planning.planning_seconds.to_bits(),
            member_seed: if is_screening { 0 } else { member.into() },
            min_work_ratio: planning.task.min_work_ratio,
            sample: None,
            min_probe_rate: planning.task.min_probe_rate,
            min_trial_rate: planning.task.min_trial_rate,
            is_tentative: planning.task.is_tentative(),
            // Trials are not charged, so they must fit beside the shards.
            memory_limit: memory_shares::PLANNER_TRIALS
                .compute_bytes(free_bytes.saturating_sub(FIXED_BYTES))
                .max(
                    memory_shares::MIN_PLANNER_TRIALS
                        .compute_bytes(self.budget.get_available_bytes()),
                ),
            thread_count: ((free_bytes / FREE_BYTES_PER_THREAD) as usize).clamp(1, thread_count),
            is_deep,
            key_thread_count: (!is_deep && !is_screening).then(|| count_key_threads(search)),
            is_full_width,
            prefix_thread_count: match is_full_width {
                true => total_thread_count,
                false => thread_counts.max().unwrap_or(1),
            },
        }
    }
}

fn count_key_threads(search: &Search) -> usize {
    let capacities = &search.balancer.capacities;
    let thread_count: usize = capacities
        .iter()
        .map(|member| member.thread_count as usize)
        .sum();
    // Members differ in speed, and more may join. Smaller cores leave less garbage.
    match capacities.len() > 1 || search.planning.shortage_count > 0 {
        true => KEY_HEADROOM * thread_count,
        false => thread_count,
    }
}

fn encode_plan(plan: &Plan) -> Vec<u8> {
    postcard::to_stdvec(plan).expect("a plan is serializable")
}

fn encode_proposal(proposal: &fleetcheck_sets::Proposal) -> Proposal {
    Proposal {
        has_key: proposal.plan.has_key(),
        score: (1024.0 * proposal.work_ratio) as u64,
        // Rounding down could take a rate below the minimum that it has reached.
        probe_rate: proposal.probe_rate.ceil() as u128,
        trial_rate: proposal.trial_rate.ceil() as u128,
        total_state_count: proposal.total_state_count,
        plan: encode_plan(&proposal.plan),
        remembered_micros: proposal.remembered_micros,
    }
}

fn decode_proposal(proposal: &Proposal) -> Result<fleetcheck_sets::Proposal, EngineError> {
    Ok(fleetcheck_sets::Proposal {
        plan: postcard::from_bytes(&proposal.plan)
            .map_err(crate::error::describe_error("malformed plan"))?,
        work_ratio: proposal.score as f64 / 1024.0,
        probe_rate: proposal.probe_rate as f64,
        trial_rate: proposal.trial_rate as f64,
        total_state_count: proposal.total_state_count,
        remembered_micros: proposal.remembered_micros,
    })
}
