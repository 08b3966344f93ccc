//! Selects the next task of the compute thread, and takes its result.

use std::time::Duration;

use super::task::{Task, TaskResult, Work, WorkResult};
use super::{Worker, find_member};

impl Worker {
    /// Whether [`Self::poll_task`] would return a task.
    pub fn has_task(&self) -> bool {
        let has_step = self
            .member
            .as_ref()
            .is_some_and(|member| member.outcome.is_none() && member.has_step());
        !self.is_task_running && (self.needs_release || has_step)
    }

    pub fn poll_task(&mut self, now: Duration) -> Option<Task> {
        if !self.has_task() {
            return None;
        }
        self.advance_time(now);
        let work = self.take_work()?;
        self.is_task_running = true;
        // A thief requests its next chunk while it expands this one.
        self.make_progress();
        Some(Task(work))
    }

    pub(super) fn has_run_restarted(&self) -> bool {
        (self.member.as_ref().zip(self.prepared_spec.as_ref()))
            .is_some_and(|(member, spec)| member.assignment.spec != *spec)
    }

    fn take_work(&mut self) -> Option<Work> {
        if std::mem::take(&mut self.needs_release) {
            let has_restarted = self.has_run_restarted();
            let search =
                (self.search).take_if(|(run, _)| Some(*run) != self.active_run || has_restarted);
            return Some(Work::Release {
                search: search.map(|(_, search)| search),
                active_run: self.active_run,
            });
        }
        let member = self.member.as_mut()?;
        let run_epoch = member.run_epoch;
        Some(match &self.search {
            None => Work::Prepare {
                run: run_epoch.run,
                spec: (self.prepared_spec.insert(member.assignment.spec.clone())).clone(),
            },
            Some((_, search)) => Work::Step {
                run_epoch,
                search: search.clone(),
                step: member.take_step(&mut self.effects)?,
            },
        })
    }

    pub fn complete_task(&mut self, now: Duration, result: TaskResult) {
        self.advance_time(now);
        self.is_task_running = false;
        match result.0 {
            WorkResult::Released => {}
            WorkResult::Prepared(run, Ok(search)) => self.search = Some((run, search)),
            WorkResult::Prepared(run, Err(outcome)) => {
                if self.active_run == Some(run) {
                    self.end_run(outcome);
                }
            }
            WorkResult::Stepped(run_epoch, result) => {
                if let Some(member) = find_member(&mut self.member, run_epoch) {
                    match result.and_then(|result| member.complete_step(result, &self.effects)) {
                        Ok(None) => {}
                        Ok(Some(outcome)) => self.end_run(outcome),
                        Err(error) => self.end_run(error.into()),
                    }
                }
            }
        }
        self.make_progress();
    }
}
