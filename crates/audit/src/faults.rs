//! Seeded faults of single nodes, their victims, and their removal.

use std::cmp::Reverse;
use std::fs::File;
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use fastrand::Rng;
use rustix::process::Signal;

use crate::client::Session;
use crate::cluster::Cluster;
use crate::history::Event;
use crate::status::Status;

/// The time that a node gets to exit after a write to its log has failed.
const EXIT_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Kill,
    Pause,
    /// The node runs for 5% of the time.
    Slow,
    Wipe,
    RollBack,
    /// The cluster file is rolled back with the data, as when a machine image is restored.
    RollBackImage,
    DamageSegments,
    FillDisk,
    Partition,
    DropIncoming,
    DropOutgoing,
    /// The node loses its links to only some of the others.
    PartialPartition,
    Throttle,
}

impl Fault {
    pub const PROCESS_FAULTS: [Self; 2] = [Self::Pause, Self::Slow];
    pub const CRASH_FAULTS: [Self; 4] =
        [Self::Kill, Self::Wipe, Self::RollBack, Self::DamageSegments];
    pub const NETWORK_FAULTS: [Self; 5] = [
        Self::Partition,
        Self::DropIncoming,
        Self::DropOutgoing,
        Self::PartialPartition,
        Self::Throttle,
    ];
}

struct FullDisk {
    node: usize,
    start: Instant,
    filler_file: File,
}

pub struct FaultInjector<'a, 'b> {
    pub cluster: &'a mut Cluster<'b>,
    pub session: &'a Session<'a>,
    pub rng: Rng,
    /// The node that is paused to keep a run in its phase.
    pub held_node: Option<usize>,
    slow_nodes: Vec<usize>,
    full_disks: Vec<FullDisk>,
}

impl<'a, 'b> FaultInjector<'a, 'b> {
    pub fn new(cluster: &'a mut Cluster<'b>, session: &'a Session<'a>, rng: Rng) -> Self {
        Self {
            cluster,
            session,
            rng,
            held_node: None,
            slow_nodes: Vec::new(),
            full_disks: Vec::new(),
        }
    }

    pub fn sleep_randomly(&mut self, milliseconds: Range<u64>) {
        thread::sleep(Duration::from_millis(self.rng.u64(milliseconds)));
    }

    /// Selects random nodes, the coordinators, or the owners of the most states; often the leader too.
    pub fn select_victims(&mut self, status: &Status) -> Vec<usize> {
        let mut nodes = self.cluster.list_nodes();
        self.rng.shuffle(&mut nodes);
        match self.rng.u8(..4) {
            0 => {}
            1 => nodes.sort_by_key(|&node| self.cluster.nodes[node].role),
            _ => nodes.sort_by_key(|&node| {
                Reverse(status.get_owned_state_count(&self.cluster.nodes[node].address))
            }),
        }
        if self.rng.bool() {
            nodes.sort_by_key(|&node| !status.is_leader(node));
        }
        self.take_third(nodes)
    }

    /// Returns the first of `nodes`: a third of the nodes, and at most a third of the voters.
    pub fn take_third(&self, mut nodes: Vec<usize>) -> Vec<usize> {
        let voters = self.cluster.list_voters();
        let mut voter_budget = 0..voters.len() / 3;
        nodes.retain(|node| !voters.contains(node) || voter_budget.next().is_some());
        nodes.truncate(self.cluster.list_nodes().len() / 3);
        nodes
    }

    pub fn release_held_node(&mut self) -> Result<()> {
        (self.cluster).signal_nodes(self.held_node.take().as_slice(), Signal::CONT)
    }

    /// Records a fault that is in effect, and lets a held run go on.
    pub fn record_fault(&mut self, kind: &str, nodes: &[usize], status: &Status) -> Result<()> {
        let pauses_nodes = matches!(kind, "Pause" | "RemoveQuorum");
        self.held_node
            .take_if(|node| pauses_nodes && nodes.contains(node));
        self.release_held_node()?;
        let is_leader = matches!(*nodes, [node] if status.is_leader(node));
        self.cluster.recorder.record_event(Event::Fault {
            kind: format!("{kind}{}", if is_leader { "Leader" } else { "" }),
            nodes: nodes.into(),
            active_run: status.get_active_run(),
            search_phase: status.get_search_phase().map(String::from),
        })
    }

    pub fn inject_fault(&mut self, fault: Fault, node: usize, status: &Status) -> Result<()> {
        if Fault::CRASH_FAULTS.contains(&fault) || fault == Fault::RollBackImage {
            self.cluster.kill_nodes(&[node])?;
        }
        let disk = &self.cluster.nodes[node].disk;
        match fault {
            Fault::Kill => {}
            Fault::Pause => self.cluster.nodes[node].pause()?,
            Fault::Slow => self.slow_nodes.push(node),
            Fault::Wipe => disk.remove_data()?,
            Fault::RollBack => disk.restore_data()?,
            Fault::RollBackImage => disk.restore_data_and_configuration()?,
            Fault::DamageSegments => {
                let file_count = disk.damage_segments(&mut self.rng)?;
                let event = Event::SegmentsDamaged { file_count };
                self.cluster.recorder.record_event(event)?;
            }
            Fault::FillDisk => self.full_disks.push(FullDisk {
                node,
                start: Instant::now(),
                // With some free space, a segment can fail before the log does.
                filler_file: disk.fill_space(1 << self.rng.u8(10..25))?,
            }),
            _ => self.inject_network_fault(fault, node)?,
        }
        self.record_fault(&format!("{fault:?}"), &[node], status)
    }

    fn inject_network_fault(&mut self, fault: Fault, node: usize) -> Result<()> {
        let mut peers: Vec<_> = (0..self.cluster.nodes.len())
            .filter(|&peer| peer != node)
            .collect();
        let network = self.cluster.network.as_mut();
        let network = network.expect("network faults need a network");
        if fault == Fault::Throttle {
            return network.throttle_node(node);
        }
        if fault == Fault::PartialPartition {
            self.rng.shuffle(&mut peers);
            peers.truncate(self.rng.usize(1..peers.len()));
        }
        if fault != Fault::DropOutgoing {
            network.drop_packets(&peers, &[node])?;
        }
        if fault != Fault::DropIncoming {
            network.drop_packets(&[node], &peers)?;
        }
        Ok(())
    }

    /// Keeps the faults for a time that is below or above the failure detector's timeouts.
    pub fn keep_faults(&mut self) -> Result<()> {
        let divisor = if self.rng.u8(..4) == 0 { 10 } else { 1 };
        let max_duration = self.cluster.campaign.max_fault_duration;
        let end = Instant::now() + max_duration.mul_f64(self.rng.f64()) / divisor;
        while Instant::now() < end {
            for (signal, milliseconds) in [(Signal::STOP, 190), (Signal::CONT, 10)] {
                self.cluster.signal_nodes(&self.slow_nodes, signal)?;
                thread::sleep(Duration::from_millis(milliseconds));
            }
        }
        Ok(())
    }

    /// Removes every fault, and returns whether the nodes then recover in time.
    pub fn remove_faults(&mut self) -> Result<bool> {
        self.slow_nodes.clear();
        if let Some(network) = &mut self.cluster.network {
            network.restore_links()?;
        }
        while let Some(disk) = self.full_disks.pop() {
            // Like a service manager, first restart the node on its full disk.
            self.cluster.resume_nodes()?;
            thread::sleep(EXIT_DELAY);
            drop(disk.filler_file);
            thread::sleep(EXIT_DELAY);
            self.cluster.record_exits()?;
            let event = Event::DiskFull { node: disk.node };
            self.cluster.recorder.record_interval(disk.start, event)?;
        }
        self.cluster.resume_nodes()?;
        self.cluster.recorder.record_event(Event::FaultsRemoved)?;
        self.cluster.wait_until_recovered()
    }
}
