//! `fleetcheck cluster`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use fleetcheck_cluster::NodeId;
use fleetcheck_cluster::client::Client;
use fleetcheck_cluster::config::{ClusterConfig, NodeConfig, Role};
use fleetcheck_cluster::launcher::{LaunchOptions, LocalCluster};
use fleetcheck_cluster::net::{Principal, has_shared_credential, issue_node_credentials};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use super::backup::{BackupArguments, RestoreArguments, run_backup, run_restore};
use super::cluster_arguments::ClientArguments;
use super::cluster_shape::{
    ShapeArguments, add_default_port, create_cluster, load_or_create_cluster,
};
use super::token::{TokenArguments, issue_token};
use crate::arguments::{NodeResourceArguments, get_default_data_directory, load_config};
use crate::console::{print_stderr, print_stdout, print_value};
use crate::dashboard::{DashboardArguments, start_dashboard};
use crate::exit::{ExitStatus, mark_invalid};
use crate::output::status::format_cluster_status;

#[derive(Debug, Subcommand)]
#[command(after_help = "\
Examples:
  fleetcheck cluster up --data-dir demo --workers 4
  fleetcheck cluster init fleet --hosts hosts.txt --coordinators 5
  fleetcheck cluster status --cluster fleet/cluster.toml")]
pub enum ClusterCommand {
    /// Write the cluster file and the credentials of a new cluster
    Init(InitArguments),
    /// Run all nodes on this machine until interrupted
    Up(UpArguments),
    /// Show the leader, the queue and every node
    Status(StatusArguments),
    /// Write all runs of a running cluster to a file
    Backup(BackupArguments),
    /// Add the runs of backups or old logs to a running cluster
    Restore(RestoreArguments),
    /// Write a token, with which any number of workers can join from any address
    Token(TokenArguments),
    /// Add nodes to a running cluster and to its file; then start them
    Add(AddArguments),
    /// Remove a node from a running cluster for good
    Remove(RemoveArguments),
}

#[derive(Args, Debug)]
pub struct InitArguments {
    /// The directory that receives the files
    #[arg(value_name = "DIR", default_value = ".")]
    directory: PathBuf,
    /// A file with one HOST or HOST:PORT per line, coordinators first [default: loopback]
    #[arg(long, value_name = "FILE", conflicts_with = "workers")]
    hosts: Option<PathBuf>,
    #[command(flatten)]
    shape: ShapeArguments,
}

#[derive(Args, Debug)]
pub struct UpArguments {
    /// The cluster file [default: cluster.toml in the data directory, created if it is missing]
    #[arg(long, value_name = "FILE", conflicts_with_all = ["workers", "coordinators", "voters"])]
    cluster: Option<PathBuf>,
    /// Directory for nodes.json and the nodes [default: the cluster file's, or else in the user's state directory]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    #[command(flatten)]
    shape: ShapeArguments,
    #[command(flatten)]
    resources: NodeResourceArguments,
    #[command(flatten)]
    dashboard: DashboardArguments,
}

#[derive(Args, Debug)]
pub struct StatusArguments {
    #[command(flatten)]
    client: ClientArguments,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Args, Debug)]
pub struct AddArguments {
    /// The addresses of the new nodes
    #[arg(value_name = "HOST[:PORT]", required = true)]
    hosts: Vec<String>,
    /// Add coordinators instead of workers
    #[arg(long)]
    coordinator: bool,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(Args, Debug)]
pub struct RemoveArguments {
    /// The index of the node
    node: NodeId,
    #[command(flatten)]
    client: ClientArguments,
}

pub fn run_cluster(command: &ClusterCommand) -> Result<ExitStatus> {
    match command {
        ClusterCommand::Backup(arguments) => return run_backup(arguments),
        ClusterCommand::Restore(arguments) => return run_restore(arguments),
        ClusterCommand::Init(arguments) => {
            let hosts = arguments.hosts.as_deref();
            let config = create_cluster(&arguments.directory, hosts, &arguments.shape)?;
            let (path, node_count) = (config.path.display(), config.nodes.len());
            print_stdout(&format!("wrote {path} with {node_count} nodes"))?;
            if !has_shared_credential(config.get_directory()) {
                print_stderr(
                    "Give each machine only cluster.toml, ca.pem and its own node-INDEX.pem.",
                );
            }
        }
        ClusterCommand::Up(arguments) => run_all_nodes(arguments)?,
        ClusterCommand::Token(arguments) => issue_token(arguments)?,
        ClusterCommand::Status(arguments) => {
            let mut status = arguments.client.create_client()?.get_status()?;
            status.live.remove_ledger_tails();
            print_value(&status, arguments.json, format_cluster_status)?;
        }
        ClusterCommand::Add(arguments) => add_nodes(arguments)?,
        ClusterCommand::Remove(arguments) => {
            let config = arguments.client.file.load_config()?;
            let generation = (arguments.client.create_client()?).remove_node(arguments.node)?;
            config.record_change(&generation, &[].into(), &[arguments.node].into())?;
            print_stdout(&format!("removed node {}", arguments.node))?;
            if has_shared_credential(config.get_directory()) {
                print_stderr(
                    "warning: the node still holds node.pem, which all nodes share and trust; \
                     replace the credentials",
                );
            }
        }
    }
    Ok(ExitStatus::Success)
}

fn run_all_nodes(arguments: &UpArguments) -> Result<()> {
    let (config, data_directory) = match (&arguments.cluster, arguments.data_dir.clone()) {
        (Some(path), data_directory) => {
            let config = load_config(path)?;
            let data_directory = data_directory.unwrap_or_else(|| config.get_directory().into());
            (config, data_directory)
        }
        (None, data_directory) => {
            let directory = data_directory.map_or_else(get_default_data_directory, Ok)?;
            (
                load_or_create_cluster(&directory, &arguments.shape)?,
                directory,
            )
        }
    };
    let options = LaunchOptions {
        nodes_directory: data_directory.clone(),
        data_directory,
        thread_count: arguments.resources.thread_count,
        memory_limit: arguments.resources.memory_limit,
    };
    let cluster = LocalCluster::start(config, &options).map_err(mark_invalid)?;
    start_dashboard(
        &arguments.dashboard,
        &cluster.config,
        Principal::Client,
        options.memory_limit,
    )?;
    let mut signals = Signals::new([SIGINT, SIGTERM]).context("cannot handle signals")?;
    print_stdout(&format!(
        "{} nodes are up; use them with --cluster {}, and stop them with Ctrl-C",
        cluster.nodes.len(),
        cluster.config.path.display()
    ))?;
    signals.forever().next();
    Ok(())
}

/// Returns the nodes of `arguments` by id, and issues the credentials of those that `config` lacks.
fn prepare_nodes(
    mut config: ClusterConfig,
    arguments: &AddArguments,
) -> Result<BTreeMap<NodeId, NodeConfig>> {
    let first_index = config.nodes.len();
    let role = if arguments.coordinator {
        Role::Coordinator
    } else {
        Role::Worker
    };
    let mut nodes = BTreeMap::new();
    for address in arguments.hosts.iter().map(|host| add_default_port(host)) {
        let node = NodeConfig { role, address };
        // The file lists the node if the command is repeated.
        let index = config.nodes[..first_index]
            .iter()
            .position(|listed| *listed == node);
        nodes.insert(index.unwrap_or(config.nodes.len()) as NodeId, node.clone());
        config.nodes.extend(index.is_none().then_some(node));
    }
    config.validate()?;
    // A node that cannot get a credential must not become a voter.
    let ids = first_index as NodeId..config.nodes.len() as NodeId;
    issue_node_credentials(config.get_directory(), ids)?;
    Ok(nodes)
}

fn add_nodes(arguments: &AddArguments) -> Result<()> {
    let config = arguments.client.file.load_config()?;
    let mut nodes = prepare_nodes(config.clone(), arguments).map_err(mark_invalid)?;
    let mut client = Client::with_principal(&config, Principal::Operator).map_err(mark_invalid)?;
    client.set_timeout(arguments.client.timeout.timeout);
    // Any request adds the ids of removed nodes to the cluster file.
    client.get_status()?;
    let current = arguments.client.file.load_config()?;
    if current.nodes != config.nodes {
        nodes = prepare_nodes(current, arguments).map_err(mark_invalid)?;
    }
    let generation = client.add_nodes(nodes.clone())?;
    config.record_change(&generation, &nodes, &[].into())?;
    for (id, NodeConfig { role, address }) in nodes {
        print_stdout(&format!("node {id} is the {role} at {address}"))?;
    }
    Ok(())
}
