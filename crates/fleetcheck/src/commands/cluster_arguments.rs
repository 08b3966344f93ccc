//! Argument groups that the cluster commands share.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use fleetcheck_cluster::client::Client;
use fleetcheck_cluster::config::ClusterConfig;

use crate::arguments::load_config;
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
    pub timeout: TimeoutArgument,
}

impl ClusterFileArgument {
    pub fn load_config(&self) -> Result<ClusterConfig> {
        load_config(&self.cluster)
    }
}

impl ClientArguments {
    pub fn create_client(&self) -> Result<Client> {
        connect_client(&self.file.cluster, self.timeout.timeout)
    }
}
