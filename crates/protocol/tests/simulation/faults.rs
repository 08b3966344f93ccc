//! The faults that a scenario injects.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;

use crate::network::{Endpoint, Host, Partition};
use crate::world::{COORDINATOR_COUNT, Event, World};

/// A deliberate bug, to show that the checks can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedFault {
    DropStolenChunk,
    KeepAbortedInserts,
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
    Pause {
        host: Host,
        duration: Duration,
    },
    Slow {
        host: Host,
        extra_compute_factor: u32,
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
                    self.scenario
                        .workload
                        .damage_disk(host, fault, &mut self.random);
                }
                if self.processes[host].is_none() {
                    self.start_process(host);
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

/// Returns a few faults within `window`. Up to a third of the workers never recover from theirs.
pub fn generate_faults(
    random: &mut ChaCha8Rng,
    worker_count: usize,
    window: Duration,
) -> Vec<(Duration, Fault)> {
    let expendable_hosts = (0..worker_count).choose_multiple(random, worker_count / 3);
    let mut faults = Vec::new();
    let mut time = Duration::ZERO;
    for _ in 0..random.random_range(1..=6) {
        // Half of the faults hit the recovery from the previous one.
        time = if random.random() {
            window.mul_f64(random.random())
        } else {
            time + generate_duration(random) / 4
        };
        let host = random.random_range(0..worker_count);
        let is_permanent = expendable_hosts.contains(&host) && random.random();
        let (onset, recovery) = generate_fault(random, worker_count, host, is_permanent);
        let recovery_time = time + generate_duration(random);
        faults.extend(onset.into_iter().map(|fault| (time, fault)));
        faults.extend(recovery.into_iter().map(|fault| (recovery_time, fault)));
    }
    faults
}

/// Log-uniform from 10 ms to 20 s, which spans every timeout.
fn generate_duration(random: &mut ChaCha8Rng) -> Duration {
    Duration::from_millis(10).mul_f64(2000f64.powf(random.random()))
}

/// Returns the faults of the onset and of the recovery.
fn generate_fault(
    random: &mut ChaCha8Rng,
    worker_count: usize,
    host: Host,
    is_permanent: bool,
) -> (Vec<Fault>, Vec<Fault>) {
    let generate_start = |random: &mut ChaCha8Rng, host| {
        let disk_faults = [
            DiskFault::Wipe,
            DiskFault::TruncateFile,
            DiskFault::FlipBit,
            DiskFault::RemoveFile,
            DiskFault::CopyOtherDisk,
            DiskFault::FailWrites,
        ];
        Fault::Start {
            host,
            disk_fault: disk_faults.get(random.random_range(0..8)).copied(),
        }
    };
    let duration = generate_duration(random);
    let (onset, recovery) = match random.random_range(0..15) {
        0..=2 => (
            vec![Fault::Crash {
                host,
                is_power_loss: random.random(),
            }],
            vec![generate_start(random, host)],
        ),
        3 => (
            vec![Fault::Pause {
                host,
                duration: if is_permanent {
                    Duration::from_secs(1 << 20)
                } else {
                    duration
                },
            }],
            vec![],
        ),
        4 => {
            let slow = Fault::Slow {
                host,
                extra_compute_factor: random.random_range(0..30),
                extra_latency: duration / 40,
            };
            (
                vec![slow],
                vec![Fault::Slow {
                    host,
                    extra_compute_factor: 0,
                    extra_latency: Duration::ZERO,
                }],
            )
        }
        5..=7 => {
            let mut minority = BTreeSet::from([host]);
            if !is_permanent {
                let extra_count = random.random_range(0..=worker_count / 2);
                minority.extend((0..worker_count).choose_multiple(random, extra_count));
            }
            let host_count = worker_count
                + if random.random() {
                    COORDINATOR_COUNT
                } else {
                    0
                };
            let others = (0..host_count)
                .filter(|other| !minority.contains(other))
                .collect();
            let direction_count = random.random_range(1..=2);
            let partitions = create_partitions(minority, others);
            let partitions = partitions.choose_multiple(random, direction_count);
            partitions
                .map(|partition| {
                    (
                        Fault::Partition(partition.clone()),
                        Fault::Heal(partition.clone()),
                    )
                })
                .unzip()
        }
        8 => (
            vec![Fault::ResetLink {
                host,
                is_silent: random.random(),
            }],
            vec![],
        ),
        9 => (vec![Fault::ResetSession { host }], vec![]),
        10 => (
            vec![Fault::CrashLeader {
                election_time: duration / 4,
            }],
            vec![],
        ),
        11 => (vec![Fault::PauseLeader { duration }], vec![]),
        12 => (vec![Fault::ElectLeader], vec![]),
        13 => (vec![generate_start(random, host)], vec![]),
        _ => {
            let crashes = (0..worker_count).map(|host| Fault::Crash {
                host,
                is_power_loss: true,
            });
            let onset = crashes
                .chain([Fault::CrashLeader {
                    election_time: duration,
                }])
                .collect();
            return (
                onset,
                (0..worker_count)
                    .map(|host| generate_start(random, host))
                    .collect(),
            );
        }
    };
    (onset, if is_permanent { Vec::new() } else { recovery })
}
