//! One seed of a campaign: a fresh cluster, clients and faults.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::ValueEnum;
use fastrand::Rng;

use crate::client::Session;
use crate::cluster::{Cluster, Topology};
use crate::command::Program;
use crate::faults::FaultInjector;
use crate::history::Recorder;
use crate::workload::Workloads;

/// Selects the episodes of a seed, and when their faults start.
#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Scenario {
    /// Faults at random times, or directly after a saved result
    Standard,
    /// Nodes are also added and removed, and founders return with disks from before that
    Membership,
    /// The data directories are small file systems, and victims' disks fill up; needs root
    FullDisk,
    /// Faults start during the liveness check or the search for a counterexample
    LatePhases,
    /// Faults start once the active run has written a checkpoint
    Checkpoints,
}

pub struct Campaign {
    pub binary: Program,
    pub workloads: Workloads,
    pub scenario: Scenario,
    pub episode_count: usize,
    pub max_fault_duration: Duration,
    /// Puts each node in a network namespace and adds network faults. It needs root.
    pub has_partitions: bool,
}

impl Campaign {
    /// Records a history in `directory`, beside the nodes' logs and disks, and returns its path.
    ///
    /// The seed selects the topology, the faults and the clients' choices. It cannot fix the timing.
    pub fn record_seed(&self, seed: u64, directory: &Path) -> Result<PathBuf> {
        fs::create_dir_all(directory).with_context(|| format!("cannot create {directory:?}"))?;
        let history_path = directory.join("history.jsonl");
        let recorder = Recorder::create(&history_path)?;
        let mut rng = Rng::with_seed(seed);
        let worker_counts = match self.scenario {
            // Few founders, so that most of them fit into a third of the grown cluster.
            Scenario::Membership => 2..=3,
            _ => 3..=6,
        };
        let topology = Topology::generate(&mut rng, worker_counts);
        let mut cluster = Cluster::start(self, topology, directory, &recorder)?;
        if cluster.wait_until_recovered()? {
            let (binary, option) = (
                cluster.client_binary.clone(),
                cluster.cluster_option.clone(),
            );
            let session = Session::new(&binary, &option, &self.workloads, &recorder);
            let client_seed = rng.u64(..);
            let mut injector = FaultInjector::new(&mut cluster, &session, rng);
            session.record_history(client_seed, || injector.run_episodes())?;
            cluster.record_exits()?;
        }
        Ok(history_path)
    }
}
