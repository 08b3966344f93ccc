//! Episodes of faults that stay within the fault model of `docs/faults.md`.
//!
//! An episode injects faults, removes them, and waits until every node has caught up. So at most a
//! third of the nodes have lost data at any time.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::process::Signal;

use crate::campaign::Scenario;
use crate::faults::{Fault, FaultInjector};
use crate::history::Event;
use crate::status::Status;

/// The longest wait for a result that is to trigger a fault.
const RESULT_TIMEOUT: Duration = Duration::from_secs(8);

/// The longest wait for a run to reach the state that is to trigger a fault.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Above the 10 s between checkpoints.
const CHECKPOINT_AGE: Duration = Duration::from_secs(12);

impl FaultInjector<'_, '_> {
    /// Runs the campaign's episodes. For a third of the seeds, then fails some nodes permanently.
    pub fn run_episodes(&mut self) -> Result<()> {
        let is_membership = self.get_scenario() == Scenario::Membership;
        for episode_index in 0..self.cluster.campaign.episode_count {
            for node in self.cluster.list_nodes() {
                if self.rng.u8(..4) == 0 || episode_index == 0 {
                    self.cluster.nodes[node].snapshot_disk()?;
                }
            }
            self.sleep_randomly(200..2500);
            match self.rng.u8(..10) {
                0..6 if is_membership && episode_index == 0 => self.isolate_old_members()?,
                4.. if is_membership => self.replace_nodes()?,
                3.. if self.get_scenario() == Scenario::Backups => self.back_up_and_restore()?,
                0 | 1 => self.kill_all_nodes()?,
                3..6 if self.get_scenario() == Scenario::Checkpoints => self.kill_all_nodes()?,
                2 => self.remove_quorum()?,
                _ => {
                    self.fail_third(&[])?;
                    self.keep_faults()?;
                }
            }
            if !self.remove_faults()? {
                return Ok(());
            }
        }
        if self.rng.u8(..3) == 0 {
            self.sleep_randomly(200..2500);
            self.fail_third(&[Fault::Slow, Fault::Throttle, Fault::FillDisk])?;
        }
        Ok(())
    }

    fn get_scenario(&self) -> Scenario {
        self.cluster.campaign.scenario
    }

    /// Returns the cluster's status once the active run is in the state that the scenario targets.
    /// If no run gets there in time, that is recorded, and fails the seed.
    fn wait_for_progress(&mut self) -> Result<Status> {
        let target = match self.get_scenario() {
            Scenario::Checkpoints => "checkpoint",
            Scenario::LatePhases if self.rng.bool() => "liveness",
            Scenario::LatePhases => "counterexample",
            _ => return self.cluster.get_status(),
        };
        let is_reached = |status: &Status| match target {
            "checkpoint" => status.get_run_age() > Some(CHECKPOINT_AGE),
            phase => status.get_search_phase() == Some(phase),
        };
        let start = Instant::now();
        while start.elapsed() < PROGRESS_TIMEOUT {
            let status = self.cluster.get_status()?.select_run_in_phase(target);
            if is_reached(&status) {
                // A status lags behind the run, so it is read again while the run cannot advance.
                let status = self
                    .get_status_of_paused_run(&status)?
                    .select_run_in_phase(target);
                if is_reached(&status) {
                    return Ok(status);
                }
                self.release_held_node()?;
            }
            thread::sleep(POLL_INTERVAL);
        }
        let event = Event::PhaseMissed {
            target: target.into(),
        };
        self.cluster.recorder.record_event(event)?;
        self.cluster.get_status()
    }

    /// Pauses the owner of the most states, for which every round waits, and returns the status then.
    /// It stays paused until the first fault has been injected.
    fn get_status_of_paused_run(&mut self, status: &Status) -> Result<Status> {
        let followers =
            (self.cluster.list_nodes().into_iter()).filter(|&node| !status.is_leader(node));
        self.held_node = followers
            .max_by_key(|&node| status.get_owned_state_count(&self.cluster.nodes[node].address));
        (self.cluster).signal_nodes(self.held_node.as_slice(), Signal::STOP)?;
        thread::sleep(POLL_INTERVAL);
        self.cluster.get_status()
    }

    /// In half of the calls, returns as soon as a client receives a new saved result, unless the
    /// scenario targets the active run.
    pub fn wait_for_result(&mut self) {
        let scenario = self.get_scenario();
        if self.rng.bool() && !matches!(scenario, Scenario::LatePhases | Scenario::Checkpoints) {
            let (start, saved_count) = (Instant::now(), self.session.count_saved_runs());
            while self.session.count_saved_runs() == saved_count && start.elapsed() < RESULT_TIMEOUT
            {
                thread::sleep(Duration::from_millis(1));
            }
        }
    }

    fn fail_third(&mut self, excluded_faults: &[Fault]) -> Result<()> {
        let status = self.wait_for_progress()?;
        let victims = self.select_victims(&status);
        self.fail_nodes(&victims, excluded_faults, &status)?;
        self.release_held_node()
    }

    /// Injects one random fault into each of `victims`.
    pub fn fail_nodes(
        &mut self,
        victims: &[usize],
        excluded_faults: &[Fault],
        status: &Status,
    ) -> Result<()> {
        let mut faults = [&Fault::PROCESS_FAULTS[..], &Fault::CRASH_FAULTS].concat();
        if self.cluster.network.is_some() {
            faults.extend(Fault::NETWORK_FAULTS);
        }
        match self.get_scenario() {
            Scenario::FullDisk => faults.resize(faults.len() * 3, Fault::FillDisk),
            Scenario::Membership => faults.push(Fault::RollBackImage),
            _ => {}
        }
        faults.retain(|fault| !excluded_faults.contains(fault));
        // A delay lets a fault hit the recovery from the previous one.
        let max_delay = if self.rng.bool() { 1 } else { 1500 };
        self.wait_for_result();
        for &node in victims {
            let fault = faults[self.rng.usize(..faults.len())];
            self.inject_fault(fault, node, status)?;
            self.sleep_randomly(0..max_delay);
        }
        Ok(())
    }

    /// Kills every node at once. Up to a third of them return with a wiped, old or damaged disk.
    fn kill_all_nodes(&mut self) -> Result<()> {
        let status = self.wait_for_progress()?;
        let victims = self.select_victims(&status);
        let nodes = self.cluster.list_nodes();
        self.wait_for_result();
        self.cluster.kill_nodes(&nodes)?;
        self.record_fault("KillAll", &nodes, &status)?;
        for &node in &victims {
            let fault = Fault::CRASH_FAULTS[self.rng.usize(..Fault::CRASH_FAULTS.len())];
            self.inject_fault(fault, node, &status)?;
        }
        if self.get_scenario() == Scenario::Checkpoints {
            // Segments are derived data, so their damage is not limited to a third of the nodes.
            for node in nodes.into_iter().filter(|node| !victims.contains(node)) {
                if self.rng.bool() {
                    self.inject_fault(Fault::DamageSegments, node, &status)?;
                }
            }
        }
        self.sleep_randomly(0..1000);
        Ok(())
    }

    /// Pauses half of the voters, coordinators first, so that the leader cannot commit. Then wipes
    /// the leader, which discards whatever it has reported without a commit.
    fn remove_quorum(&mut self) -> Result<()> {
        let status = self.wait_for_progress()?;
        let voters = self.cluster.list_voters();
        let (leaders, mut followers): (Vec<_>, Vec<usize>) =
            voters.iter().partition(|&&node| status.is_leader(node));
        followers.truncate(voters.len().div_ceil(2));
        followers
            .iter()
            .try_for_each(|&node| self.cluster.nodes[node].pause())?;
        let start = Instant::now();
        self.record_fault("RemoveQuorum", &followers, &status)?;
        self.sleep_randomly(1000..6000);
        self.cluster
            .recorder
            .record_interval(start, Event::NoQuorum)?;
        leaders
            .into_iter()
            .try_for_each(|leader| self.inject_fault(Fault::Wipe, leader, &status))
    }
}
