//! Decides what happens to a run that lacks memory or disk space.
//!
//! An attempt that had its whole allocation to itself shows that the capacity of that allocation is too
//! small. The run is repeated if its attempt showed nothing, or if an allocation exceeds every capacity
//! that was too small. See `journal/design/exhausted-runs.md`.

use std::time::Duration;

use super::capacity::{Allocation, Capacity};
use super::claim::{Claim, Class};
use super::context::SchedulerContext;
use super::registry::Entry;
use crate::NodeId;
use crate::status::RetryCause;

/// While workers are still missing, a run restarts once no other has returned for this long.
const QUIET_TIME: Duration = Duration::from_secs(5);
/// A run waits this long for the replacements of token workers. For the nodes of the cluster file, it
/// waits without a limit.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(60);
/// Under constant turnover every attempt loses a token worker, so only this many are repeated for that.
const MAX_TURNOVER_RETRY_COUNT: u32 = 2;
/// The attempts of an exclusive run that may fail because of contention with other runs. The next one has
/// its workers to itself, although small runs must then wait.
const MAX_CONTENTION_COUNT: u32 = 3;
/// No other run starts this soon after such an attempt, because a full process stops its newest run.
const MIN_ISOLATION_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Exhaustion {
    allocation: Allocation,
    /// Whether this attempt has lost a worker, so that the others may hold more than their share.
    has_lost_node: bool,
    has_lost_token_worker: bool,
    /// The smallest epoch since the run last lost its files. States that were placed then may not have moved.
    min_member_count: Option<usize>,
    insufficient_capacities: Vec<Capacity>,
    /// Of `allocation`, when it was adopted.
    initial_capacity: Option<Capacity>,
    has_failed: bool,
    contention_count: u32,
    turnover_retry_count: u32,
    wait: Option<Wait>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Decision {
    Retry {
        cause: RetryCause,
        keeps_files: bool,
    },
    /// Missing workers may provide a better allocation.
    Wait,
    End,
}

struct Wait {
    shortage: String,
    /// Until then, token workers are expected.
    deadline: Duration,
}

impl Exhaustion {
    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    pub fn is_waiting(&self) -> bool {
        self.wait.is_some()
    }

    /// Whether the run has failed beside another run although it had every worker.
    pub fn excludes_time_sliced_runs(&self) -> bool {
        self.contention_count > 0
    }

    /// Whether small runs must avoid the workers of an attempt of `age`.
    pub fn excludes_small_runs(&self, age: Duration) -> bool {
        self.contention_count >= MAX_CONTENTION_COUNT
            || self.excludes_time_sliced_runs() && age < MIN_ISOLATION_TIME
    }

    pub fn may_use(&self, entry: &Entry) -> bool {
        self.allocation.includes(entry)
    }

    pub fn record_epoch(&mut self, member_count: usize) {
        let min_count = self.min_member_count.get_or_insert(member_count);
        *min_count = member_count.min(*min_count);
    }

    /// Records that the attempt has lost a member, or may have under an earlier leader.
    pub fn record_loss(&mut self, is_token_worker: bool) {
        self.has_lost_node |= !is_token_worker;
        self.has_lost_token_worker |= is_token_worker;
    }

    /// Ends the attempt in which the member `reporter` has reported `shortage`.
    pub fn record_failure(
        &mut self,
        claim: &Claim,
        reporter: NodeId,
        shortage: &str,
        context: &SchedulerContext,
    ) -> Decision {
        self.has_failed = true;
        let capacity = self.allocation.measure_capacity(context);
        let had_every_worker = self.min_member_count >= capacity.map(|it| it.stable_worker_count);
        let interference = self.find_interference(claim, had_every_worker);
        let mut deadline = context.now;
        let decision = if let Some(cause) = interference {
            // A checkpoint would keep the states on the workers that were too few for them.
            let keeps_files = cause == RetryCause::SharedWorker && had_every_worker;
            Decision::Retry { cause, keeps_files }
        } else {
            self.contention_count = self.contention_count.min(1);
            let measured = capacity.map(|it| it.with_disk_space_of(self.initial_capacity));
            self.insufficient_capacities.extend(measured);
            if context.registry.is_below_peak(context.now) || context.has_only_fallback_workers() {
                deadline += REPLACEMENT_TIMEOUT;
            }
            let alternatives = self.allocation.list_alternatives(reporter, context);
            self.decide_retry(alternatives, deadline, context)
        };
        if !matches!(
            decision,
            Decision::Retry {
                keeps_files: true,
                ..
            }
        ) {
            self.min_member_count = None;
        }
        self.wait = (decision == Decision::Wait).then(|| Wait {
            shortage: shortage.to_owned(),
            deadline,
        });
        decision
    }

    /// Returns why the attempt says nothing about its allocation, if such attempts are still repeated.
    fn find_interference(&mut self, claim: &Claim, had_every_worker: bool) -> Option<RetryCause> {
        let has_turnover = std::mem::take(&mut self.has_lost_token_worker)
            && self.turnover_retry_count < MAX_TURNOVER_RETRY_COUNT;
        self.turnover_retry_count += u32::from(has_turnover);
        if std::mem::take(&mut self.has_lost_node) || has_turnover {
            return Some(RetryCause::LostWorker);
        }
        self.contention_count += u32::from(claim.class == Class::Exclusive);
        if claim.has_shared_worker {
            return Some(RetryCause::SharedWorker);
        }
        (!had_every_worker && self.contention_count <= MAX_CONTENTION_COUNT + 1)
            .then_some(RetryCause::UnusedWorkers)
    }

    /// Adopts the first of `alternatives`, or else all workers, if that exceeds every insufficient capacity.
    fn decide_retry(
        &mut self,
        mut alternatives: Vec<(RetryCause, Allocation)>,
        deadline: Duration,
        context: &SchedulerContext,
    ) -> Decision {
        alternatives.push((RetryCause::MoreCapacity, Allocation::default()));
        let is_better = |capacity: &Capacity| {
            (self.insufficient_capacities.iter()).all(|other| capacity.exceeds_capacity(other))
        };
        let better = alternatives.into_iter().find(|(_, allocation)| {
            (allocation.measure_capacity(context).as_ref()).is_some_and(is_better)
        });
        match better {
            Some((cause, allocation)) => {
                self.initial_capacity = allocation.measure_capacity(context);
                self.allocation = allocation;
                let keeps_files = false;
                Decision::Retry { cause, keeps_files }
            }
            None if context.has_missing_workers() || context.now < deadline => Decision::Wait,
            None => Decision::End,
        }
    }

    /// Returns the decision and the shortage of a run that has waited for missing workers.
    pub fn poll_wait(&mut self, context: &SchedulerContext) -> Option<(Decision, String)> {
        if self.allocation != Allocation::default()
            && self.allocation.measure_capacity(context).is_none()
        {
            self.allocation = Allocation::default();
        }
        let deadline = self.wait.as_ref()?.deadline;
        let expects_workers = context.has_missing_workers() || context.now < deadline;
        if expects_workers && context.now < context.registry.changed_at + QUIET_TIME {
            return None;
        }
        let decision = self.decide_retry(Vec::new(), deadline, context);
        let wait = self.wait.take_if(|_| decision != Decision::Wait)?;
        Some((decision, wait.shortage))
    }
}
