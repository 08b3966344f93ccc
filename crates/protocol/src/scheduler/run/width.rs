//! Changes the number of a run's members.

use std::collections::BTreeSet;

use super::ActiveRun;
use crate::message::{LeaderMessage, WorkerId};
use crate::scheduler::context::{SchedulerContext, SchedulerOutput};
use crate::scheduler::resizing::Resizing;
use crate::scheduler::turnover::TURNOVER_WINDOW;
use crate::status::{EventKind, EvictionCause};

/// A run whose members use more of their memory or disk space takes every worker that it can get.
const MAX_RESOURCE_USE: f64 = 0.5;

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
    /// cannot hand over either, so it drops members, and recomputes their states.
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

    /// Adds the workers that the run was allotted, and lets the others hand over.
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
        if self.epochs.recovering_since.is_some() {
            // The survivors may have no room for the lost states. One join per failure cannot starve the recovery.
            if is_short_of_space && self.epochs.has_failed && !self.epochs.has_replacements {
                let joiners = self.resizing.take_replacements(&newcomers, now);
                if !joiners.is_empty() {
                    self.epochs.has_replacements = true;
                    self.start_epoch(&self.epochs.survivors | &joiners, context);
                }
            }
            return;
        }
        let forecast = self.create_forecast(now);
        let is_useful = |count| is_short_of_space || forecast.is_join_profitable(count);
        let joiners =
            (self.resizing).take_joiners(&newcomers, member_count, is_useful, epoch_age, now);
        let Resizing {
            leaving,
            handed_over,
            ..
        } = &mut self.resizing;
        let is_handover_complete = !leaving.is_empty() && leaving == handed_over;
        if !joiners.is_empty() || is_handover_complete {
            let leavers = match is_handover_complete {
                true => &*leaving - &self.claim.workers,
                false => BTreeSet::new(),
            };
            self.start_epoch(&(&self.epochs.survivors - &leavers) | &joiners, context);
            (leavers.into_iter()).for_each(|worker| self.release_standby(worker, context));
        } else if leaving.is_empty() && !self.epochs.survivors.is_disjoint(&self.claim.workers) {
            *leaving = &self.epochs.survivors - &self.claim.workers;
            let message = LeaderMessage::HandOver(self.epochs.run_epoch);
            let requests = leaving
                .iter()
                .map(|&worker| SchedulerOutput::Send(worker, message.clone()));
            context.outputs.extend(requests);
        }
    }
}
