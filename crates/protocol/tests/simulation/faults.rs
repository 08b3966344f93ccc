//! The faults that a scenario injects.

use std::collections::BTreeSet;
use std::time::Duration;

use fleetcheck_engine::Hook;
use fleetcheck_protocol::message::WorkerMessage;
use rand::seq::IndexedRandom;

use crate::network::{Endpoint, Frame, Host, Partition};
use crate::world::{Event, World};

/// A deliberate bug, to show that the checks can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedFault {
    DropStolenChunk,
    /// One of the engine, such as a defect of `models/protocol.m`.
    Engine(Hook),
    AcceptStaleEpoch,
    ReportBeforeCommit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    Wipe,
    TruncateFile,
    FlipBit,
    RemoveFile,
    /// The files of another host replace this one's, so two hosts claim the same states.
    CopyOtherDisk,
    /// Every later write fails, as on a full disk.
    FailWrites,
}

#[derive(Clone, Debug)]
pub enum Fault {
    /// Ends the process. After a power loss, its connections are not closed.
    Crash {
        host: Host,
        is_power_loss: bool,
    },
    /// Damages the disk, even under a running process, and starts a process unless one is running.
    Start {
        host: Host,
        disk_fault: Option<DiskFault>,
    },
    /// SIGTERM: the process tells the leader, and ends with its session.
    Terminate {
        host: Host,
    },
    Pause {
        host: Host,
        duration: Duration,
    },
    Slow {
        host: Host,
        extra_compute_factor: u32,
        extra_latency: Duration,
    },
    /// Delays each copy task.
    SlowDisk {
        host: Host,
        extra_latency: Duration,
    },
    Partition(Partition),
    Heal(Partition),
    /// Loses the messages in transit on a random link. If silently, neither end is told.
    ResetLink {
        host: Host,
        is_silent: bool,
    },
    ResetSession {
        host: Host,
    },
    /// The leader ends, and the next one is elected after `election_time`.
    CrashLeader {
        election_time: Duration,
    },
    /// The leader pauses for `duration`, and is replaced while it still runs.
    PauseLeader {
        duration: Duration,
    },
    ElectLeader,
}

impl World {
    pub fn inject_fault(&mut self, fault: Fault) {
        match fault {
            Fault::Crash {
                host,
                is_power_loss,
            } => {
                if let Some(process) = self.processes[host].take().filter(|_| !is_power_loss) {
                    for remote in process
                        .peers
                        .iter()
                        .copied()
                        .map(Endpoint::Worker)
                        .chain(process.session)
                    {
                        self.close_connection((Endpoint::Worker(process.id), remote));
                    }
                }
            }
            Fault::Start { host, disk_fault } => {
                if let Some(fault) = disk_fault {
                    for &run in self.runs.keys() {
                        self.scenario
                            .get_workload(run)
                            .damage_disk(host, fault, &mut self.random);
                    }
                }
                if self.processes[host].is_none() {
                    self.start_process(host);
                }
            }
            Fault::Terminate { host } => {
                if let Some(process) = &mut self.processes[host] {
                    process.is_leaving = true;
                    if let (id, Some(session)) = (process.id, process.session) {
                        let frame = Frame::FromWorker(WorkerMessage::Leaving);
                        self.send_frame((Endpoint::Worker(id), session), frame);
                    }
                }
            }
            Fault::Pause { host, duration } => self.hosts[host].paused_until = self.now + duration,
            Fault::Slow {
                host,
                extra_compute_factor,
                extra_latency,
            } => {
                self.hosts[host].extra_compute_factor = extra_compute_factor;
                self.hosts[host].extra_latency = extra_latency;
            }
            Fault::SlowDisk {
                host,
                extra_latency,
            } => self.hosts[host].extra_disk_latency = extra_latency,
            Fault::Partition(partition) => self.network.partitions.push(partition),
            Fault::Heal(partition) => self.network.partitions.retain(|other| *other != partition),
            Fault::ResetLink { host, is_silent } => {
                let Some(process) = &self.processes[host] else {
                    return;
                };
                let Some(&peer) = process.peers.choose(&mut self.random) else {
                    return;
                };
                let channel = (Endpoint::Worker(process.id), Endpoint::Worker(peer));
                self.network.discard_frames(channel);
                if !is_silent {
                    self.close_connection(channel);
                }
            }
            Fault::ResetSession { host } => {
                if let Some((id, Some(session))) = self.processes[host]
                    .as_ref()
                    .map(|process| (process.id, process.session))
                {
                    self.close_connection((session, Endpoint::Worker(id)));
                }
            }
            Fault::CrashLeader { election_time } => {
                self.stop_leader(self.term);
                self.schedule_event(election_time, Event::Inject(Fault::ElectLeader));
            }
            Fault::PauseLeader { duration } => {
                self.inject_fault(Fault::Pause {
                    host: self.find_leader_host(self.term),
                    duration,
                });
                self.schedule_event(duration / 2, Event::Inject(Fault::ElectLeader));
            }
            Fault::ElectLeader => self.elect_leader(),
        }
    }
}

/// Returns the faults that separate `minority` from `others` in both directions.
pub fn create_partitions(minority: BTreeSet<Host>, others: BTreeSet<Host>) -> [Partition; 2] {
    [
        Partition {
            senders: minority.clone(),
            receivers: others.clone(),
        },
        Partition {
            senders: others,
            receivers: minority,
        },
    ]
}
