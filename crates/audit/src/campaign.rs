//! One seed of a campaign: a fresh cluster, clients and faults.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use fastrand::Rng;

use crate::client::Session;
use crate::cluster::{Cluster, Topology};
use crate::command::Program;
use crate::faults::FaultInjector;
use crate::history::Recorder;
use crate::workload::Workloads;

pub struct Campaign {
    pub binary: Program,
    pub workloads: Workloads,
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
        let topology = Topology::generate(&mut rng);
        let mut cluster = Cluster::start(
            &self.binary,
            topology,
            self.has_partitions,
            directory,
            &recorder,
        )?;
        if cluster.wait_until_recovered()? {
            let (binary, cluster_file) = (cluster.binary.clone(), cluster.cluster_file.clone());
            let session = Session::new(&binary, &cluster_file, &self.workloads, &recorder)?;
            let client_seed = rng.u64(..);
            let mut injector = FaultInjector {
                cluster: &mut cluster,
                session: &session,
                recorder: &recorder,
                rng,
                max_fault_duration: self.max_fault_duration,
            };
            session.record_history(client_seed, || injector.inject_faults(self.episode_count))?;
            cluster.record_exits()?;
        }
        Ok(history_path)
    }
}
