//! Drives the schedulers, and models the replicated log.

use std::collections::BTreeMap;
use std::time::Duration;

use fleetcheck_protocol::message::{WorkerId, WorkerMessage};
use fleetcheck_protocol::{ClusterOptions, LogProposal, NodeId, RunId, Scheduler, SchedulerOutput};
use rand::Rng;

use crate::faults::PlantedFault;
use crate::network::{Channel, Endpoint, Frame, is_token_worker};
use crate::world::{Event, LoggedRun, World};

pub struct Leader {
    pub scheduler: Scheduler,
    /// The worker and the id of each node's current session.
    sessions: BTreeMap<NodeId, (WorkerId, u64)>,
}

fn create_channel(term: u64, (worker, session): (WorkerId, u64)) -> Channel {
    (Endpoint::Leader { term, session }, Endpoint::Worker(worker))
}

impl World {
    /// Starts the next term. An earlier leader continues without knowing it.
    pub fn elect_leader(&mut self) {
        self.term += 1;
        let term = self.term;
        let now = self.read_clock(self.find_leader_host(term));
        let runs = self.runs.values().filter(|run| run.saved_outcome.is_none());
        let mut scheduler = Scheduler::new(now, term, runs.map(|run| run.record.clone()).collect());
        let workers = (0..).take(self.scenario.count_file_workers()).collect();
        scheduler.set_nodes(workers, Default::default());
        self.leaders.insert(
            term,
            Leader {
                scheduler,
                sessions: BTreeMap::new(),
            },
        );
        self.schedule_event(Duration::ZERO, Event::LeaderTick { term });
    }

    pub fn stop_leader(&mut self, term: u64) {
        for session in self
            .leaders
            .remove(&term)
            .into_iter()
            .flat_map(|leader| leader.sessions.into_values())
        {
            self.close_connection(create_channel(term, session));
        }
    }

    pub fn tick_leader(&mut self, term: u64) {
        if self.drive_leader(term, Scheduler::handle_tick) {
            self.schedule_event(Scheduler::TICK_INTERVAL, Event::LeaderTick { term });
        }
    }

    /// Returns whether the session is open.
    pub fn deliver_to_leader(
        &mut self,
        term: u64,
        session: u64,
        sender: Endpoint,
        mut frame: Frame,
    ) -> bool {
        let (Some(leader), Endpoint::Worker(worker)) = (self.leaders.get_mut(&term), sender) else {
            return false;
        };
        self.leader_message_count += 1;
        if let Frame::FromWorker(WorkerMessage::Hello(hello)) = &mut frame {
            hello.token = is_token_worker(worker).then(String::new);
            leader.sessions.insert(worker.node, (worker, session));
        }
        if leader.sessions.get(&worker.node) != Some(&(worker, session)) {
            return false;
        }
        if let Frame::FromWorker(message) = frame {
            return self.drive_leader(term, |scheduler, now| {
                scheduler.handle_message(now, worker, message)
            });
        }
        leader.sessions.remove(&worker.node);
        self.drive_leader(term, |scheduler, now| {
            scheduler.handle_session_closed(now, worker)
        })
    }

    /// Returns whether the leader of `term` is running.
    fn drive_leader(&mut self, term: u64, input: impl FnOnce(&mut Scheduler, Duration)) -> bool {
        let now = self.read_clock(self.find_leader_host(term));
        let Some(mut leader) = self.leaders.remove(&term) else {
            return false;
        };
        input(&mut leader.scheduler, now);
        for output in leader.scheduler.take_outputs() {
            match output {
                SchedulerOutput::Send(worker, message) => {
                    self.leader_message_count += 1;
                    if let Some(&session) = leader
                        .sessions
                        .get(&worker.node)
                        .filter(|session| session.0 == worker)
                    {
                        self.send_frame(create_channel(term, session), Frame::FromLeader(message));
                    }
                }
                SchedulerOutput::CloseSession(worker) => {
                    if let Some(session) = leader.sessions.remove(&worker.node) {
                        self.close_connection(create_channel(term, session));
                    }
                }
                SchedulerOutput::Propose(proposal) => self.submit_proposal(term, proposal),
                SchedulerOutput::Log(event) => self.scheduler_events.push((self.now, event)),
            }
        }
        self.leaders.insert(term, leader);
        true
    }

    /// Proposals are reordered, and a few are lost.
    fn submit_proposal(&mut self, term: u64, proposal: LogProposal) {
        if let (
            LogProposal::EndRun {
                run_epoch, outcome, ..
            },
            Some(PlantedFault::ReportBeforeCommit),
        ) = (&proposal, self.scenario.planted_fault)
        {
            self.report_outcome(run_epoch.run, outcome.clone());
        }
        if self.scenario.faults.is_empty() || !self.random.random_ratio(1, 20) {
            let delay = Duration::from_millis(self.random.random_range(1..200));
            self.schedule_event(delay, Event::Commit { term, proposal });
        }
    }

    pub fn commit_proposal(&mut self, term: u64, proposal: LogProposal) {
        if term != self.term {
            return;
        }
        let (LogProposal::StartEpoch { run_epoch, .. }
        | LogProposal::AppendLedger { run_epoch, .. }
        | LogProposal::EndRun { run_epoch, .. }) = proposal;
        let Some(run) = self
            .runs
            .get_mut(&run_epoch.run)
            .filter(|run| run.saved_outcome.is_none())
        else {
            return;
        };
        let record = &mut run.record;
        match proposal {
            LogProposal::StartEpoch { run_epoch, members } if run_epoch.epoch > record.epoch => {
                (record.epoch, record.members) = (run_epoch.epoch, members);
            }
            LogProposal::AppendLedger { run_epoch, update } if run_epoch.epoch == record.epoch => {
                let overlap = &record.ledger[update.first_level as usize..];
                assert!(
                    overlap
                        .iter()
                        .zip(&update.levels)
                        .all(|(old, new)| old == new),
                    "a committed level changed"
                );
                record.ledger.extend(
                    update
                        .levels
                        .iter()
                        .skip(overlap.len())
                        .cloned()
                        .collect::<Vec<_>>(),
                );
            }
            LogProposal::EndRun {
                run_epoch, outcome, ..
            } if run_epoch.epoch == record.epoch => {
                run.saved_outcome = Some(outcome.clone());
                self.report_outcome(run_epoch.run, outcome);
                self.drive_leader(term, |scheduler, now| {
                    scheduler.handle_log_change(now, Vec::new(), &[run_epoch.run])
                });
                return;
            }
            _ => return,
        }
        self.publish_record(run_epoch.run);
    }

    pub fn submit_run(&mut self, id: RunId, submitter: &str, options: ClusterOptions) {
        let mut run = LoggedRun::default();
        (run.record.run, run.record.submitter, run.record.options) =
            (id, submitter.into(), options);
        self.runs.insert(id, run);
        self.publish_record(id);
    }

    fn publish_record(&mut self, run: RunId) {
        let records = vec![self.runs[&run].record.clone()];
        self.drive_leader(self.term, |scheduler, now| {
            scheduler.handle_log_change(now, records, &[])
        });
    }
}
