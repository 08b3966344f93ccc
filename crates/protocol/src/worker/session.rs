//! A worker's session with the leader.

use std::time::Duration;

use fleetcheck_engine::Progress;

use super::{Worker, WorkerOutput};
use crate::Timeouts;
use crate::message::{Heartbeat, Hello, LeaderMessage, WorkerMessage};

pub struct Session {
    timeouts: Timeouts,
    last_sent_at: Duration,
    /// When the oldest heartbeat without an answer was sent.
    unanswered_since: Option<Duration>,
}

impl Worker {
    /// Starts a session on a new connection, and repeats whatever an earlier leader may have lost.
    pub fn open_session(&mut self, now: Duration) {
        self.advance_time(now);
        let worker_count = self
            .member
            .as_ref()
            .map_or(0, |member| member.assignment.worker_count);
        let timeouts = Timeouts::for_worker_count(worker_count);
        self.session = Some(Session {
            timeouts,
            last_sent_at: now,
            unanswered_since: None,
        });
        let run_epoch = self.member.as_ref().map(|member| member.run_epoch);
        self.effects.send_to_leader(WorkerMessage::Hello(Hello {
            run_epoch,
            ..self.hello.clone()
        }));
        if let Some(member) = &mut self.member {
            member.links.report_failures(&mut self.effects);
            if let Some(reporter) = &mut member.reporter {
                reporter.reset_session();
            }
        }
        self.report_outcome();
    }

    pub fn handle_leader_message(&mut self, now: Duration, message: LeaderMessage) {
        self.advance_time(now);
        let Some(session) = &mut self.session else {
            return;
        };
        session.unanswered_since = None;
        match message {
            LeaderMessage::Acknowledgment {
                sent_at,
                worker_count,
            } => {
                session.timeouts = Timeouts::for_worker_count(worker_count);
                self.effects.metrics.round_trip_time = now.saturating_sub(sent_at);
            }
            LeaderMessage::Directive(directive) if !directive.is_valid() => self.close_session(),
            LeaderMessage::Directive(directive) => {
                let was_member = self.member.is_some();
                self.apply_directive(*directive);
                if was_member && self.active_run.is_none() {
                    // The final counters of the run.
                    self.send_heartbeat();
                }
            }
        }
    }

    /// The epoch continues without a session, so a leader change costs no progress.
    pub fn handle_session_closed(&mut self) {
        self.session = None;
    }

    fn close_session(&mut self) {
        self.session = None;
        self.effects.outputs.push(WorkerOutput::CloseSession);
    }

    pub(super) fn check_session(&mut self) {
        let Some(Session {
            timeouts,
            last_sent_at,
            unanswered_since,
        }) = self.session
        else {
            return;
        };
        if unanswered_since.is_some_and(|since| self.effects.now >= since + timeouts.session) {
            self.close_session();
        } else if self.effects.now >= last_sent_at + timeouts.heartbeat_interval {
            self.send_heartbeat();
        }
    }

    /// Sends a heartbeat, followed by the outcome of the current epoch if there is one.
    pub(super) fn report_outcome(&mut self) {
        self.send_heartbeat();
        if let Some(member) = &self.member
            && let Some(outcome) = member.outcome.clone()
        {
            self.effects.send_to_leader(WorkerMessage::RunEnded {
                run_epoch: member.run_epoch,
                outcome,
            });
        }
    }

    fn send_heartbeat(&mut self) {
        let Some(session) = &mut self.session else {
            return;
        };
        session.last_sent_at = self.effects.now;
        session.unanswered_since.get_or_insert(self.effects.now);
        let progress = self.sample_progress();
        let run_update = self
            .member
            .as_mut()
            .zip(progress)
            .and_then(|(member, progress)| {
                Some(
                    member
                        .reporter
                        .as_mut()?
                        .take_update(member.run_epoch, progress),
                )
            });
        let heartbeat = Heartbeat {
            sent_at: self.effects.now,
            metrics: self.effects.metrics.clone(),
            run_update,
        };
        self.effects
            .send_to_leader(WorkerMessage::Heartbeat(Box::new(heartbeat)));
    }

    /// Copies the engine's counters into the metrics.
    pub(super) fn sample_progress(&mut self) -> Option<Progress> {
        let progress = self.get_participant()?.get_progress();
        let metrics = &mut self.effects.metrics;
        metrics.owned_state_count = progress.owned_state_count;
        metrics.memory_bytes = progress.memory_bytes;
        metrics.disk_bytes = progress.disk_bytes;
        Some(progress)
    }
}
