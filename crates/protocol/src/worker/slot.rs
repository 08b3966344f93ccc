//! One run on one worker: its search, and its member if the worker is in an epoch.

use std::sync::Arc;
use std::time::Duration;

use fleetcheck_engine::{CancellationToken, EngineError, Participant, Progress, catch_panic};

use super::effects::{BatchRefusal, Effects};
use super::member::EpochMember;
use super::task::{CopyTask, Search, StepResult, Work, WorkResult};
use crate::message::{Outcome, Role, RunEpoch, RunMetrics, WorkerMessage};
use crate::{Epoch, RunId};

/// A slot runs at most one task at a time.
#[derive(Default)]
pub struct RunSlot {
    pub effects: Effects,
    pub member: Option<EpochMember>,
    run: RunId,
    /// The specification that the leader expects a search of.
    spec: Option<Arc<[u8]>>,
    /// The result of compiling `spec`.
    search: Option<Result<Arc<dyn Search>, Outcome>>,
    /// Set once `search`, or the compilation that is running, is obsolete.
    stop: CancellationToken,
    /// `Some` until an obsolete search is dropped. The value says whether the files go too.
    pending_release: Option<bool>,
    has_files: bool,
    is_task_running: bool,
    is_copy_task_running: bool,
    is_releasing: bool,
}

impl RunSlot {
    pub fn new(run: RunId, now: Duration) -> Self {
        Self {
            run,
            has_files: true,
            effects: Effects {
                now,
                ..Effects::default()
            },
            ..Self::default()
        }
    }

    pub fn assume_role(&mut self, epoch: Epoch, role: Role) {
        self.abort_epoch();
        self.member = None;
        let (spec, keeps_files) = match &role {
            Role::Release { keeps_files } => (None, *keeps_files),
            Role::Standby { spec } => (Some(spec.clone()), true),
            Role::Member(assignment) => (Some(assignment.spec.clone()), true),
        };
        // A run that restarts has another specification.
        if !keeps_files || self.spec.is_some() && self.spec != spec {
            self.stop.cancel();
            self.pending_release = Some(!keeps_files);
        }
        self.spec = spec;
        match role {
            Role::Member(assignment) => {
                let (run, checksum) = (self.run, assignment.checksum);
                self.member = Some(EpochMember::new(
                    RunEpoch {
                        run,
                        checksum,
                        epoch,
                    },
                    assignment,
                    &self.effects,
                ));
                self.report_preparation();
            }
            Role::Standby { .. } => self.report_preparation(),
            Role::Release { .. } => {}
        }
    }

    /// Tells the leader that a standby can join at once, or that a member cannot compile the run.
    fn report_preparation(&mut self) {
        match (&self.search, &self.member) {
            _ if self.pending_release.is_some() => {}
            (Some(_), None) => (self.effects).send_to_leader(WorkerMessage::Prepared(self.run)),
            (Some(Err(outcome)), Some(_)) => self.end_run(outcome.clone()),
            _ => {}
        }
    }

    /// Whether nothing of the run remains on this worker.
    pub fn is_vacant(&self) -> bool {
        !self.has_files && !self.is_active()
    }

    pub fn is_releasing(&self) -> bool {
        self.is_releasing || self.pending_release.is_some() && !self.is_task_running
    }

    /// Whether the slot has or needs a compute thread.
    pub fn is_active(&self) -> bool {
        self.spec.is_some() || self.pending_release.is_some() || self.is_task_running
    }

    /// Whether [`Self::take_work`] would return work. Without `may_prepare`, no search is created.
    pub fn has_task(&self, may_prepare: bool) -> bool {
        let has_step = |member: &EpochMember| member.outcome.is_none() && member.has_step();
        !self.is_task_running
            && match &self.search {
                // The search must be dropped before its files are removed or opened again.
                _ if self.pending_release.is_some() => !self.is_copy_task_running,
                None => may_prepare && self.spec.is_some(),
                Some(_) => self.member.as_ref().is_some_and(has_step),
            }
    }

    pub fn take_work(&mut self) -> Option<Work> {
        let work = if let Some(removes_files) = self.pending_release.take() {
            self.is_releasing = true;
            self.has_files &= !removes_files;
            Work::Release {
                search: self.search.take().and_then(Result::ok),
                removes_files,
            }
        } else if let Some(search) = &self.search {
            let member = self.member.as_mut()?;
            Work::Step {
                run_epoch: member.run_epoch,
                search: search.clone().ok()?,
                step: member.take_step(&mut self.effects)?,
            }
        } else {
            (self.stop, self.has_files) = (CancellationToken::default(), true);
            Work::Prepare {
                spec: self.spec.clone()?,
                stop: self.stop.clone(),
            }
        };
        self.is_task_running = true;
        // A thief requests its next chunk while it expands this one.
        self.make_progress();
        Some(work)
    }

    pub fn complete_task(&mut self, result: WorkResult) {
        (self.is_task_running, self.is_releasing) = (false, false);
        match result {
            WorkResult::Released => {}
            WorkResult::Prepared(search) => {
                self.search = Some(search);
                self.report_preparation();
            }
            // After `reset_epochs`, the epoch of an obsolete search may be that of the new member.
            WorkResult::Stepped(..) if self.pending_release.is_some() => {}
            WorkResult::Stepped(run_epoch, result) => {
                let has_begun = matches!(result, Ok(StepResult::EpochBegun));
                if let Some(member) = find_member(&mut self.member, run_epoch) {
                    match result.and_then(|result| member.complete_step(result, &self.effects)) {
                        Ok(None) => self.report_stop(),
                        Ok(Some(outcome)) => self.end_run(outcome),
                        Err(error) => self.end_run(error.into()),
                    }
                }
                if has_begun {
                    self.forward_stop_request();
                }
            }
        }
        self.make_progress();
    }

    pub fn send_batch(
        &mut self,
        run_epoch: RunEpoch,
        destination: usize,
        batch: Vec<u8>,
    ) -> Result<(), BatchRefusal> {
        let member = find_member(&mut self.member, run_epoch)
            .filter(|_| self.pending_release.is_none())
            .ok_or(BatchRefusal::EpochEnded)?;
        if !member.has_capacity() {
            return Err(BatchRefusal::NoCredit(batch));
        }
        match member.send_batch(destination, batch) {
            Ok(()) => self.make_progress(),
            Err(error) => self.end_run(error.into()),
        }
        Ok(())
    }

    pub fn is_send_blocked(&self) -> bool {
        (self.member.as_ref())
            .is_some_and(|member| member.outcome.is_none() && !member.has_capacity())
    }

    /// Attributes the time since the last input to computation or to waiting.
    pub fn advance_time(&mut self, now: Duration) {
        let elapsed = now.saturating_sub(self.effects.now);
        self.effects.now += elapsed;
        let is_computing = self.is_task_running && !self.is_send_blocked();
        match &mut self.member {
            None => {}
            Some(_) if is_computing => self.effects.metrics.compute_time += elapsed,
            Some(member) => {
                self.effects.metrics.wait_time += elapsed;
                member.record_wait(elapsed);
            }
        }
    }

    pub fn make_progress(&mut self) {
        if let (Some(member), Some(Ok(search))) = (&mut self.member, &self.search)
            && member.has_begun
            && member.outcome.is_none()
            && let Err(error) = catch_panic::<_, EngineError>(|| {
                member.make_progress(search.get_participant(), &mut self.effects)
            })
        {
            self.end_run(error.into());
        }
    }

    /// Whether [`Self::take_copy_task`] would return a task.
    pub fn has_copy_task(&self) -> bool {
        let is_copying = |member: &EpochMember| {
            member.outcome.is_none() && member.assignment.grid.get_member_count() > 1
        };
        !self.is_copy_task_running
            && self.pending_release.is_none()
            && self.member.as_ref().is_some_and(is_copying)
            && (self.get_participant()).is_some_and(|it| it.get_copy_stream().is_some())
    }

    pub fn take_copy_task(&mut self) -> Option<CopyTask> {
        let search = self.search.clone().filter(|_| self.has_copy_task())?.ok()?;
        self.is_copy_task_running = true;
        Some(CopyTask(search))
    }

    pub fn complete_copy_task(&mut self, mut result: Result<(), EngineError>) {
        self.is_copy_task_running = false;
        if self.pending_release.is_some() {
            return;
        }
        if let (Some(member), Some(Ok(search))) = (&mut self.member, &self.search)
            && member.has_begun
        {
            result = result
                .and_then(|()| member.send_copies(search.get_participant(), &mut self.effects));
        }
        if let Err(error) = result {
            self.end_run(error.into());
        }
    }

    pub fn request_stop(&mut self, run_epoch: RunEpoch, leaving_members: Vec<u32>) {
        if let Some(member) = find_member(&mut self.member, run_epoch) {
            member.stop_request = Some(leaving_members);
            self.forward_stop_request();
        }
    }

    /// Passes the leader's request on, once the epoch has begun.
    fn forward_stop_request(&self) {
        let request = self.member.as_ref().and_then(|it| it.stop_request.as_ref());
        if let Some((leaving_members, participant)) = request.zip(self.get_participant()) {
            participant.request_stop(leaving_members);
        }
    }

    /// Tells the leader if the last round has stopped the epoch.
    fn report_stop(&mut self) {
        if let Some(member) = &mut self.member
            && let Some(drained_count) = member.drained_count.take()
        {
            let run_epoch = member.run_epoch;
            self.report_update();
            self.effects.send_to_leader(WorkerMessage::Stopped {
                run_epoch,
                drained_count,
            });
        }
    }

    /// Returns the engine, if this worker is a member for which `begin_epoch` has returned.
    fn get_participant(&self) -> Option<&dyn Participant> {
        let search = self.search.as_ref()?.as_ref().ok()?;
        (self.member.as_ref()?.has_begun).then(|| search.get_participant())
    }

    fn abort_epoch(&mut self) {
        self.sample_progress();
        if let Some(participant) = self.get_participant() {
            participant.abort_epoch();
        }
    }

    /// Reports the first outcome of the current epoch.
    fn end_run(&mut self, outcome: Outcome) {
        if let Some(member) = &mut self.member
            && member.outcome.is_none()
        {
            member.outcome = Some(outcome);
            self.report_outcome();
            self.abort_epoch();
        }
    }

    /// Repeats whatever an earlier leader may have lost.
    pub fn report_to_new_session(&mut self) {
        if let Some(member) = &mut self.member {
            member.links.report_failures(&mut self.effects);
            if let Some(reporter) = &mut member.reporter {
                reporter.reset_session();
            }
        }
        self.report_outcome();
    }

    /// Sends an update, followed by the outcome of the current epoch if there is one.
    fn report_outcome(&mut self) {
        self.report_update();
        if let Some(member) = &self.member
            && let Some(outcome) = member.outcome.clone()
        {
            self.effects.send_to_leader(WorkerMessage::RunEnded {
                run_epoch: member.run_epoch,
                outcome,
            });
        }
    }

    /// Sends what member 0 has learned since its last update.
    pub fn report_update(&mut self) {
        let is_reporter = (self.member.as_ref()).is_some_and(|member| member.reporter.is_some());
        if is_reporter
            && let Some(progress) = self.sample_progress()
            && let Some(member) = &mut self.member
            && let Some(reporter) = &mut member.reporter
        {
            let update = reporter.take_update(member.run_epoch, progress);
            (self.effects).send_to_leader(WorkerMessage::RunUpdate(Box::new(update)));
        }
    }

    /// Returns the counters of a member.
    pub fn sample_metrics(&mut self) -> Option<RunMetrics> {
        self.sample_progress();
        let member = self.member.as_mut()?;
        Some(RunMetrics {
            run_epoch: member.run_epoch,
            waits: member.take_waits(),
            metrics: self.effects.metrics.clone(),
        })
    }

    /// Copies the engine's counters into the metrics.
    fn sample_progress(&mut self) -> Option<Progress> {
        let progress = self.get_participant()?.get_progress();
        let metrics = &mut self.effects.metrics;
        metrics.owned_state_count = progress.owned_state_count;
        metrics.memory_bytes = progress.memory_bytes;
        metrics.memory_limit = progress.memory_limit;
        metrics.disk_bytes = progress.disk_bytes;
        metrics.disk_limit = progress.disk_limit;
        Some(progress)
    }
}

/// Returns the member of `run_epoch`, unless it has an outcome.
fn find_member(member: &mut Option<EpochMember>, run_epoch: RunEpoch) -> Option<&mut EpochMember> {
    member
        .as_mut()
        .filter(|member| member.run_epoch == run_epoch && member.outcome.is_none())
}
