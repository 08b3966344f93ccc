//! `fleetcheck cluster`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use fleetcheck_cluster::NodeId;
use fleetcheck_cluster::launcher::{LaunchOptions, LocalCluster};
use fleetcheck_cluster::net::{Principal, has_shared_credential, replace_credential};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use super::backup::{BackupArguments, RestoreArguments, run_backup, run_restore};
use super::cluster_arguments::{ClientArguments, ClusterFileArgument};
use super::cluster_shape::{ShapeArguments, create_cluster, load_or_create_cluster};
use super::pause::{PauseArguments, pause_queue, resume_queue};
use super::token::{RevokeTokenArguments, TokenArguments, issue_token, revoke_token};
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
    /// Start no further run, and wait for those that have started
    Pause(PauseArguments),
    /// Start runs again
    Resume(ClientArguments),
    /// Write all runs of a running cluster to a file
    Backup(BackupArguments),
    /// Add the runs of backups or old logs to a running cluster
    Restore(RestoreArguments),
    /// Write a token, with which any number of workers can join from any address
    Token(TokenArguments),
    /// Disconnect the workers of a token, and refuse it for good
    RevokeToken(RevokeTokenArguments),
    /// Issue a new credential for a node or for the clients
    Credential(CredentialArguments),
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
    #[arg(long, value_name = "FILE", conflicts_with_all = ["workers", "coordinators"])]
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
pub struct CredentialArguments {
    /// The index of a node, or `client`
    #[arg(value_name = "HOLDER", value_parser = parse_holder)]
    holder: Principal,
    #[command(flatten)]
    file: ClusterFileArgument,
}

fn parse_holder(text: &str) -> Result<Principal, &'static str> {
    match text.parse::<NodeId>() {
        Ok(node) => Ok(Principal::SingleNode(node)),
        Err(_) if text == "client" => Ok(Principal::Client),
        Err(_) => Err("expected the index of a node, or `client`"),
    }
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
        ClusterCommand::Pause(arguments) => pause_queue(arguments)?,
        ClusterCommand::Resume(arguments) => resume_queue(arguments)?,
        ClusterCommand::Up(arguments) => run_all_nodes(arguments)?,
        ClusterCommand::Token(arguments) => issue_token(arguments)?,
        ClusterCommand::RevokeToken(arguments) => revoke_token(arguments)?,
        ClusterCommand::Status(arguments) => {
            let mut status = arguments.client.create_client()?.get_status()?;
            status.live.remove_ledger_tails();
            print_value(&status, arguments.json, format_cluster_status)?;
        }
        ClusterCommand::Credential(arguments) => issue_credential(arguments)?,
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

fn issue_credential(arguments: &CredentialArguments) -> Result<()> {
    let (config, holder) = (arguments.file.load_config()?, arguments.holder);
    if let Principal::SingleNode(node) = holder {
        (config
            .get_node(node)
            .with_context(|| format!("the cluster file has no node {node}")))
        .map_err(mark_invalid)?;
    }
    let directory = config.get_directory();
    let previous = replace_credential(directory, holder).map_err(mark_invalid)?;
    print_stdout(&format!("wrote {}", holder.get_path(directory).display()))?;
    if let Some(fingerprint) = previous {
        print_stdout(&format!(
            "to revoke the previous credential, add \"{fingerprint}\" to revoked_credentials in every cluster file"
        ))?;
    }
    Ok(())
}
