//! Seeded fault injection that stays within the fault model of `docs/faults.md`.
//!
//! An episode injects faults, removes them, and waits until every node has caught up. So at most a
//! third of the nodes have lost data at any time.

use std::cmp::Reverse;
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use fastrand::Rng;
use rustix::process::Signal;
use serde_json::Value;

use crate::client::Session;
use crate::cluster::Cluster;
use crate::history::{Event, Recorder, RunId};

/// The longest wait for a result that is to trigger a fault.
const TRIGGER_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Kill,
    Pause,
    /// The node runs for 5% of the time.
    Slow,
    Wipe,
    RollBack,
    DamageSegments,
    Partition,
    DropIncoming,
    DropOutgoing,
    /// The node loses its links to only some of the others.
    PartialPartition,
    Throttle,
}

impl Fault {
    const PROCESS_FAULTS: [Self; 2] = [Self::Pause, Self::Slow];
    const CRASH_FAULTS: [Self; 4] = [Self::Kill, Self::Wipe, Self::RollBack, Self::DamageSegments];
    const NETWORK_FAULTS: [Self; 5] = [
        Self::Partition,
        Self::DropIncoming,
        Self::DropOutgoing,
        Self::PartialPartition,
        Self::Throttle,
    ];
}

pub struct FaultInjector<'a, 'b> {
    pub cluster: &'a mut Cluster<'b>,
    pub session: &'a Session<'a>,
    pub recorder: &'a Recorder,
    pub rng: Rng,
    pub max_fault_duration: Duration,
}

impl FaultInjector<'_, '_> {
    /// Runs `episode_count` episodes. For a third of the seeds, then fails some nodes permanently.
    pub fn inject_faults(&mut self, episode_count: usize) -> Result<()> {
        for episode_index in 0..episode_count {
            for node in 0..self.cluster.topology.node_count {
                if self.rng.u8(..4) == 0 || episode_index == 0 {
                    self.cluster.snapshot_disk(node)?;
                }
            }
            self.sleep_randomly(200..2500);
            match self.rng.u8(..10) {
                0 | 1 => self.kill_all_nodes()?,
                2 => self.remove_quorum()?,
                _ => self.fail_third_temporarily()?,
            }
            if let Some(network) = &mut self.cluster.network {
                network.restore_links()?;
            }
            self.cluster.resume_nodes()?;
            self.recorder.record_event(Event::FaultsRemoved)?;
            if !self.cluster.wait_until_recovered()? {
                return Ok(());
            }
        }
        if self.rng.u8(..3) == 0 {
            self.sleep_randomly(200..2500);
            self.fail_third(&[Fault::Slow, Fault::Throttle])?;
        }
        Ok(())
    }

    fn sleep_randomly(&mut self, milliseconds: Range<u64>) {
        thread::sleep(Duration::from_millis(self.rng.u64(milliseconds)));
    }

    /// In half of the calls, returns as soon as a client receives a new saved result.
    fn wait_for_trigger(&mut self) {
        if self.rng.bool() {
            let (start, saved_count) = (Instant::now(), self.session.count_saved_runs());
            while self.session.count_saved_runs() == saved_count
                && start.elapsed() < TRIGGER_TIMEOUT
            {
                thread::sleep(Duration::from_millis(1));
            }
        }
    }

    /// Selects a third of the nodes, and at most a third of the voters.
    fn select_victims(&mut self, status: &Value) -> Vec<usize> {
        let topology = self.cluster.topology;
        let mut nodes: Vec<_> = (0..topology.node_count).collect();
        self.rng.shuffle(&mut nodes);
        match self.rng.u8(..4) {
            0 => {}
            1 => nodes.sort_by_key(|&node| node >= topology.coordinator_count),
            _ => nodes.sort_by_key(|&node| Reverse(get_owned_state_count(status, node))),
        }
        if self.rng.bool() {
            nodes.sort_by_key(|&node| !is_leader(status, node));
        }
        let mut voter_budget = 0..topology.voter_count / 3;
        nodes.retain(|&node| node >= topology.voter_count || voter_budget.next().is_some());
        nodes.truncate(topology.node_count / 3);
        nodes
    }

    fn record_fault(&self, kind: &str, nodes: &[usize], status: &Value) -> Result<()> {
        let (kind, nodes, active_run) = (kind.into(), nodes.into(), get_active_run(status));
        self.recorder.record_event(Event::Fault {
            kind,
            nodes,
            active_run,
        })
    }

    /// Injects one fault into each victim, and returns the nodes that are to be slow.
    fn fail_third(&mut self, excluded_faults: &[Fault]) -> Result<Vec<usize>> {
        let mut faults = [&Fault::PROCESS_FAULTS[..], &Fault::CRASH_FAULTS].concat();
        if self.cluster.network.is_some() {
            faults.extend(Fault::NETWORK_FAULTS);
        }
        faults.retain(|fault| !excluded_faults.contains(fault));
        let status = self.cluster.get_status()?;
        let victims = self.select_victims(&status);
        // A delay lets a fault hit the recovery from the previous one.
        let max_delay = if self.rng.bool() { 1 } else { 1500 };
        let mut slow_nodes = Vec::new();
        self.wait_for_trigger();
        for node in victims {
            let fault = faults[self.rng.usize(..faults.len())];
            self.apply_fault(fault, node)?;
            let target = if is_leader(&status, node) {
                "Leader"
            } else {
                ""
            };
            self.record_fault(&format!("{fault:?}{target}"), &[node], &status)?;
            slow_nodes.extend((fault == Fault::Slow).then_some(node));
            self.sleep_randomly(0..max_delay);
        }
        Ok(slow_nodes)
    }

    /// Keeps the faults for a time that is below or above the failure detector's timeouts.
    fn fail_third_temporarily(&mut self) -> Result<()> {
        let slow_nodes = self.fail_third(&[])?;
        let divisor = if self.rng.u8(..4) == 0 { 10 } else { 1 };
        let end = Instant::now() + self.max_fault_duration.mul_f64(self.rng.f64()) / divisor;
        while Instant::now() < end {
            for (signal, milliseconds) in [(Signal::STOP, 190), (Signal::CONT, 10)] {
                slow_nodes
                    .iter()
                    .try_for_each(|&node| self.cluster.signal_node(node, signal))?;
                thread::sleep(Duration::from_millis(milliseconds));
            }
        }
        Ok(())
    }

    fn apply_fault(&mut self, fault: Fault, node: usize) -> Result<()> {
        if Fault::CRASH_FAULTS.contains(&fault) {
            self.cluster.kill_nodes(&[node])?;
        }
        match fault {
            Fault::Kill | Fault::Slow => Ok(()),
            Fault::Pause => self.cluster.pause_node(node),
            Fault::Wipe => self.cluster.get_disk(node).remove_data(),
            Fault::RollBack => self.cluster.get_disk(node).restore_snapshot(),
            Fault::DamageSegments => self.cluster.get_disk(node).damage_segments(&mut self.rng),
            _ => self.apply_network_fault(fault, node),
        }
    }

    fn apply_network_fault(&mut self, fault: Fault, node: usize) -> Result<()> {
        let mut peers: Vec<_> = (0..self.cluster.topology.node_count)
            .filter(|&peer| peer != node)
            .collect();
        let network = self
            .cluster
            .network
            .as_mut()
            .expect("network faults need a network");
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

    /// Kills every node at once. Up to a third of them return with a wiped, old or damaged disk.
    fn kill_all_nodes(&mut self) -> Result<()> {
        let status = self.cluster.get_status()?;
        let victims = self.select_victims(&status);
        let nodes: Vec<_> = (0..self.cluster.topology.node_count).collect();
        self.wait_for_trigger();
        self.cluster.kill_nodes(&nodes)?;
        self.record_fault("KillAll", &nodes, &status)?;
        for node in victims {
            let fault = Fault::CRASH_FAULTS[self.rng.usize(..Fault::CRASH_FAULTS.len())];
            self.apply_fault(fault, node)?;
            self.record_fault(&format!("{fault:?}AfterKillAll"), &[node], &status)?;
        }
        self.sleep_randomly(0..1000);
        Ok(())
    }

    /// Pauses half of the voters, coordinators first, so that the leader cannot commit. Then wipes
    /// the leader, which discards whatever it has reported without a commit.
    fn remove_quorum(&mut self) -> Result<()> {
        let status = self.cluster.get_status()?;
        let voter_count = self.cluster.topology.voter_count;
        let (leaders, mut followers): (Vec<_>, Vec<_>) =
            (0..voter_count).partition(|&node| is_leader(&status, node));
        followers.truncate(voter_count.div_ceil(2));
        followers
            .iter()
            .try_for_each(|&node| self.cluster.pause_node(node))?;
        let start = Instant::now();
        self.record_fault("RemoveQuorum", &followers, &status)?;
        self.sleep_randomly(1000..6000);
        self.recorder.record_interval(start, Event::NoQuorum)?;
        for leader in leaders {
            self.apply_fault(Fault::Wipe, leader)?;
            self.record_fault("WipeLeader", &[leader], &status)?;
        }
        Ok(())
    }
}

fn is_leader(status: &Value, node: usize) -> bool {
    status["leader"]["node_id"] == node
}

fn get_active_run(status: &Value) -> Option<RunId> {
    status["queue"][0]["id"].as_u64()
}

fn get_owned_state_count(status: &Value, node: usize) -> Option<u64> {
    let workers = status["live"]["workers"].as_array()?;
    workers.iter().find(|worker| worker["node"] == node)?["metrics"]["owned_state_count"].as_u64()
}
