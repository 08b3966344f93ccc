//! One seed of a campaign: a fresh cluster, clients and faults.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use fastrand::Rng;

use crate::campaign::{Campaign, Scenario};
use crate::client::Session;
use crate::cluster::{Cluster, Topology};
use crate::faults::FaultInjector;
use crate::history::Recorder;

/// Records a history in `directory`, beside the nodes' logs and disks, and returns its path.
///
/// The seed selects the topology, the faults and the clients' choices. It cannot fix the timing.
pub fn record_seed(campaign: &Campaign, seed: u64, directory: &Path) -> Result<PathBuf> {
    fs::create_dir_all(directory).with_context(|| format!("cannot create {directory:?}"))?;
    let history_path = directory.join("history.jsonl");
    let recorder = Recorder::create(&history_path)?;
    let mut rng = Rng::with_seed(seed);
    let topology = Topology::generate(&mut rng);
    let mut cluster = Cluster::start(campaign, topology, directory, &recorder)?;
    if cluster.wait_until_recovered()? {
        let (binary, option) = (
            cluster.client_binary.clone(),
            cluster.cluster_option.clone(),
        );
        let mut session = Session::new(&binary, &option, &campaign.workloads, &recorder);
        session.may_delete = campaign.scenario != Scenario::Backups;
        let client_seed = rng.u64(..);
        let mut injector = FaultInjector::new(&mut cluster, &session, rng);
        session.record_history(client_seed, || injector.run_episodes())?;
        cluster.record_exits()?;
        if campaign.scenario == Scenario::Backups {
            let backup = cluster.write_backup(&session, &["--seal"])?;
            drop(cluster);
            let directory = directory.join("successor");
            fs::create_dir(&directory)?;
            let successor = Cluster::start(campaign, topology, &directory, &recorder)?;
            successor.restore_files(&[backup])?;
            session.read_moved_runs(&successor.client_binary, &successor.cluster_option)?;
        }
    }
    Ok(history_path)
}
