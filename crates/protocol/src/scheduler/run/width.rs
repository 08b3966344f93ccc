//! Changes the number of a run's members.

use std::collections::BTreeSet;
use std::time::Duration;

use super::ActiveRun;
use crate::message::{LeaderMessage, WorkerId};
use crate::scheduler::context::{SchedulerContext, SchedulerOutput};
use crate::scheduler::epochs::StopRequest;
use crate::scheduler::turnover::TURNOVER_WINDOW;
use crate::status::{EventKind, EvictionCause};

/// A run whose members use more of their memory or disk space takes every worker that it can get.
const MAX_RESOURCE_USE: f64 = 0.5;
/// A join that cannot wait for a commit aborts the round after `MAX_STOP_TIMEOUT`, or if it doubles
/// the members, after this share of the epoch's age. Some phases commit nothing for minutes.
const STOP_TIMEOUT_SHARE: f64 = 0.25;
const MAX_STOP_TIMEOUT: Duration = Duration::from_secs(5);
/// This many newcomers for each member repeat a round faster than the members complete it.
const ABORTING_GROWTH: usize = 3;

impl ActiveRun {
    /// A run that needs the memory or the disks of its workers keeps them, whatever their turnover costs.
    pub fn update_max_width(&mut self, context: &SchedulerContext) {
        let max_width = context.turnover.get_max_width();
        let Some(max_width) = max_width.filter(|_| !self.exhaustion.has_failed()) else {
            self.claim.max_width = usize::MAX;
            return;
        };
        let uses = (self.epochs.survivors.iter()).map(|&it| self.compute_resource_use(it, context));
        self.claim.max_width = (max_width + context.workers.len())
            .max((uses.sum::<f64>() / MAX_RESOURCE_USE).ceil() as usize)
            .max(self.record.options.min_workers);
    }

    /// A run normally narrows by not replacing its losses. One that they have kept from any progress
    /// cannot drain them either, so it drops members, and recomputes their states.
    pub(super) fn enforce_max_width(&mut self, context: &mut SchedulerContext) {
        let is_starved =
            (self.epochs.recovering_since).is_some_and(|it| context.now >= it + TURNOVER_WINDOW);
        let max_width = self.claim.max_width;
        if is_starved && self.epochs.survivors.len() / 2 >= max_width {
            self.record_event(EventKind::WidthLimited { max_width }, context);
            // The nodes of the cluster file have the lowest ids.
            for worker in self.epochs.survivors.clone().into_iter().skip(max_width) {
                self.evict_worker(worker, EvictionCause::WidthLimit, context);
                self.assign_standby(worker, context);
            }
            self.claim.workers.clone_from(&self.epochs.survivors);
        }
    }

    /// Returns the share of its memory or of its disk space that `worker` uses, whichever is higher.
    fn compute_resource_use(&self, worker: WorkerId, context: &SchedulerContext) -> f64 {
        let disk_use = (context.registry).compute_disk_use(worker, self.record.disk_limit);
        disk_use.max(context.registry.compute_memory_use(worker))
    }

    /// Adds the workers that the run was allotted, and drains the others. Both happen at a commit.
    pub(super) fn resize_run(&mut self, context: &mut SchedulerContext) {
        let (now, member_count) = (context.now, self.epochs.members.len());
        let epoch_age = now - self.epochs.started_at;
        let is_full = |&it: &WorkerId| self.compute_resource_use(it, context) > MAX_RESOURCE_USE;
        let is_short_of_space = self.claim.has_share && self.epochs.members.iter().any(is_full);
        (self.claim).update_demand(
            member_count,
            &self.status.progress,
            epoch_age,
            is_short_of_space,
            now,
        );
        let newcomers = &self.claim.workers - &self.epochs.survivors;
        (newcomers.iter()).for_each(|&worker| self.request_compilation(worker, context));
        if let Some(stop) = &self.epochs.stop
            && let Some(drained_count) = stop.drained_count
        {
            let drained = stop.leaving_members.iter().take(drained_count);
            let drained = BTreeSet::from_iter(drained.map(|&it| self.epochs.members[it as usize]));
            let leavers = &drained - &self.claim.workers;
            let joiners = self.resizing.list_prepared_workers(&newcomers);
            // A member that has not been asked to leave always remains.
            self.start_epoch(&(&self.epochs.survivors - &leavers) | &joiners, context);
            (leavers.into_iter()).for_each(|worker| self.release_standby(worker, context));
            return;
        }
        let joiners = self.resizing.list_ready_workers(&newcomers, now);
        let mut leaving_members =
            (self.epochs.stop.as_ref()).map_or_else(Vec::new, |stop| stop.leaving_members.clone());
        let requested_count = leaving_members.len();
        for (member, worker) in (0..).zip(&self.epochs.members) {
            if !self.claim.workers.contains(worker) && !leaving_members.contains(&member) {
                leaving_members.push(member);
            }
        }
        let needs_joiners = is_short_of_space || leaving_members.len() == member_count;
        if leaving_members.len() == member_count {
            leaving_members.truncate(requested_count);
        }
        let (forecast, is_doubling) = (self.create_forecast(now), joiners.len() >= member_count);
        let is_join_due = !joiners.is_empty()
            && (needs_joiners || forecast.is_join_profitable(joiners.len()))
            && (is_doubling || epoch_age >= forecast.get_min_join_interval());
        let timeout = match is_doubling {
            true => epoch_age.mul_f64(STOP_TIMEOUT_SHARE).min(MAX_STOP_TIMEOUT),
            false => MAX_STOP_TIMEOUT,
        };
        let has_timed_out =
            (self.epochs.stop.as_ref()).is_some_and(|it| now >= it.sent_at + timeout);
        let may_abort = joiners.len() >= ABORTING_GROWTH * member_count
            || has_timed_out && (is_doubling || needs_joiners);
        if is_join_due && may_abort {
            self.start_epoch(&self.epochs.survivors | &joiners, context);
        } else if leaving_members.len() > requested_count
            || is_join_due && self.epochs.stop.is_none()
        {
            self.request_stop(leaving_members, context);
        }
    }

    fn request_stop(&mut self, leaving_members: Vec<u32>, context: &mut SchedulerContext) {
        let message = LeaderMessage::StopAfterCommit {
            run_epoch: self.epochs.run_epoch,
            leaving_members: leaving_members.clone(),
        };
        let members = self.epochs.members.iter();
        (context.outputs)
            .extend(members.map(|&worker| SchedulerOutput::Send(worker, message.clone())));
        self.epochs.stop = Some(StopRequest {
            sent_at: self
                .epochs
                .stop
                .as_ref()
                .map_or(context.now, |it| it.sent_at),
            leaving_members,
            drained_count: None,
        });
    }
}
