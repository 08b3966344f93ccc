//! Argument groups that the cluster commands share.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use fleetcheck_cluster::client::Client;
use fleetcheck_cluster::config::ClusterConfig;

use crate::exit::CommandError;
use crate::runner::connect_client;

#[derive(Args, Debug)]
pub struct ClusterFileArgument {
    /// The cluster file
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
}

#[derive(Args, Debug)]
pub struct TimeoutArgument {
    /// Give up when no leader has answered for this long
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = humantime::parse_duration)]
    pub timeout: Duration,
}

#[derive(Args, Debug)]
pub struct ClientArguments {
    #[command(flatten)]
    pub file: ClusterFileArgument,
    #[command(flatten)]
    timeout: TimeoutArgument,
}

#[derive(Args, Debug)]
pub struct WorkerResourceArguments {
    /// Threads per worker [default: its share of the cores]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: Option<u16>,
    /// Memory per worker, such as 512MiB [default: its share of 80% of the machine or cgroup]
    #[arg(long, value_name = "SIZE")]
    memory_limit: Option<ByteSize>,
}

impl ClusterFileArgument {
    pub fn load_config(&self) -> Result<ClusterConfig> {
        load_config(&self.cluster)
    }
}

impl TimeoutArgument {
    pub fn create_client(&self, cluster_file: &Path) -> Result<Client> {
        let mut client = connect_client(cluster_file)?;
        client.set_timeout(self.timeout);
        Ok(client)
    }
}

impl ClientArguments {
    pub fn create_client(&self) -> Result<Client> {
        self.timeout.create_client(&self.file.cluster)
    }
}

impl WorkerResourceArguments {
    pub fn get_thread_count(&self) -> Option<usize> {
        self.threads.map(usize::from)
    }

    pub fn get_memory_limit(&self) -> Option<u64> {
        self.memory_limit.map(|size| size.as_u64())
    }
}

pub fn load_config(path: &Path) -> Result<ClusterConfig> {
    ClusterConfig::load(path).map_err(mark_invalid)
}

/// Gives `error` the exit code of invalid usage.
pub fn mark_invalid(error: anyhow::Error) -> anyhow::Error {
    CommandError::Invalid(format!("{error:#}")).into()
}
