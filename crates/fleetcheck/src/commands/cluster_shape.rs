//! Turns node counts or a hosts file into the configuration of a new cluster.

use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use clap::Args;
use clap::builder::RangedU64ValueParser;
use fleetcheck_cluster::config::{
    CLUSTER_FILE_NAME, ClusterConfig, NodeConfig, Role, validate_address,
};
use fleetcheck_cluster::launcher::{DEFAULT_COORDINATOR_COUNT, list_roles};

use crate::arguments::load_config;
use crate::arguments::{MAX_LOCAL_WORKER_COUNT, create_count_parser};
use crate::exit::{CommandError, mark_invalid};
use crate::files::read_text_file;

const DEFAULT_PORT: u16 = 7400;
const DEFAULT_WORKER_COUNT: usize = 4;
/// Below the ports that Linux gives to outgoing connections.
const LOOPBACK_PORTS: std::ops::Range<u16> = 10_000..32_768;

#[derive(Args, Debug)]
pub struct ShapeArguments {
    /// The number of coordinators [default: 3]
    #[arg(long, value_name = "N", value_parser = create_count_parser(100))]
    coordinators: Option<usize>,
    /// The number of workers on loopback [default: 4]
    #[arg(long, value_name = "N", value_parser = RangedU64ValueParser::<usize>::new().range(..=MAX_LOCAL_WORKER_COUNT))]
    workers: Option<usize>,
    /// Give all nodes one credential, which cannot be revoked for one machine
    #[arg(long)]
    shared_credential: bool,
    /// The default: each node has its own credential
    #[arg(long, hide = true, conflicts_with = "shared_credential")]
    per_node_credentials: bool,
}

pub fn load_or_create_cluster(directory: &Path, shape: &ShapeArguments) -> Result<ClusterConfig> {
    let path = directory.join(CLUSTER_FILE_NAME);
    if !path.exists() {
        return create_cluster(directory, None, shape);
    }
    let config = load_config(&path)?;
    let has_count = |role, expected: Option<usize>| {
        expected.is_none_or(|expected| config.count_nodes(role) == expected)
    };
    let is_match =
        has_count(Role::Coordinator, shape.coordinators) && has_count(Role::Worker, shape.workers);
    ensure!(
        is_match,
        CommandError::Invalid(format!(
            "{} describes a different cluster; omit the options or choose another --data-dir",
            path.display()
        ))
    );
    Ok(config)
}

pub fn create_cluster(
    directory: &Path,
    hosts_file: Option<&Path>,
    shape: &ShapeArguments,
) -> Result<ClusterConfig> {
    let coordinator_count = shape.coordinators.unwrap_or(DEFAULT_COORDINATOR_COUNT);
    let worker_count = shape.workers.unwrap_or(DEFAULT_WORKER_COUNT);
    let addresses = match hosts_file {
        Some(path) => read_hosts(path, coordinator_count),
        None => find_loopback_addresses(coordinator_count + worker_count),
    };
    let addresses = addresses.map_err(mark_invalid)?;
    let roles = list_roles(coordinator_count, addresses.len() - coordinator_count);
    let nodes = roles
        .zip(addresses)
        .map(|(role, address)| NodeConfig { role, address });
    ClusterConfig::create(directory, nodes.collect(), shape.shared_credential).map_err(mark_invalid)
}

fn read_hosts(path: &Path, coordinator_count: usize) -> Result<Vec<String>> {
    let text = read_text_file(path)?;
    let mut addresses = Vec::new();
    for (line, number) in text.lines().zip(1..) {
        let host = line.split('#').next().unwrap_or_default().trim();
        if host.is_empty() {
            continue;
        }
        let address = add_default_port(host);
        let location = format!("{}:{number}", path.display());
        validate_address(&address).with_context(|| {
            format!("{location}: expected one HOST or HOST:PORT, found {host:?}")
        })?;
        ensure!(
            !addresses.contains(&address),
            "{location}: {address} is listed twice"
        );
        addresses.push(address);
    }
    ensure!(
        addresses.len() >= coordinator_count,
        "{} lists {} hosts, but {coordinator_count} coordinators need more",
        path.display(),
        addresses.len()
    );
    Ok(addresses)
}

fn add_default_port(host: &str) -> String {
    if host.contains(':') && !host.ends_with(']') {
        host.to_owned()
    } else {
        format!("{host}:{DEFAULT_PORT}")
    }
}

/// Selects a random host and first port, so that another cluster rarely binds an address while its
/// node is not running. Only Linux routes all of 127.0.0.0/8 by default.
fn find_loopback_addresses(count: usize) -> Result<Vec<String>> {
    let host = if cfg!(target_os = "linux") {
        let [second, third] = [(); 2].map(|()| rand::random_range(1..u8::MAX));
        Ipv4Addr::new(127, second, third, 1)
    } else {
        Ipv4Addr::LOCALHOST
    };
    let first_port = rand::random_range(LOOPBACK_PORTS);
    let ports = (first_port..LOOPBACK_PORTS.end).chain(LOOPBACK_PORTS.start..first_port);
    let addresses = ports.map(|port| format!("{host}:{port}"));
    let free = addresses.filter(|address| TcpListener::bind(address).is_ok());
    let free: Vec<String> = free.take(count).collect();
    ensure!(free.len() == count, "fewer than {count} ports are free");
    Ok(free)
}
