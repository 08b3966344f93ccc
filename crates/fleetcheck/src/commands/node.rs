//! `fleetcheck coordinator` and `fleetcheck worker`.

use std::os::fd::AsFd;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use fleetcheck_cluster::NodeId;
use fleetcheck_cluster::config::{ClusterConfig, Role};
use fleetcheck_cluster::launcher::bind_to_parent;
use fleetcheck_cluster::net::Principal;
use fleetcheck_cluster::node::{self, ClusterNode, LogFailure, NodeOptions};

use crate::arguments::{NodeResourceArguments, get_default_data_directory, load_config};
use crate::dashboard::{DashboardArguments, start_dashboard};
use crate::exit::{CommandError, ExitStatus};

#[derive(Args, Debug)]
#[command(after_help = "\
Example:
  fleetcheck coordinator --cluster /etc/fleetcheck/cluster.toml --node 0")]
pub struct NodeArguments {
    /// The cluster file
    #[arg(long, value_name = "FILE", required = true)]
    cluster: Option<PathBuf>,
    /// This node in the cluster file: its index, its HOST:PORT, or its HOST
    #[arg(long, required = true)]
    node: Option<String>,
    /// Directory for this node's log and segments [default: in the user's state directory]
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    /// Listen here instead of on the node's address, such as 0.0.0.0:7400 behind NAT
    #[arg(long, value_name = "HOST:PORT")]
    pub listen: Option<String>,
    /// The rack or zone of this machine; copies of its states go to other zones
    #[arg(long, value_name = "NAME")]
    pub zone: Option<String>,
    #[command(flatten)]
    pub resources: NodeResourceArguments,
    #[command(flatten)]
    dashboard: DashboardArguments,
    /// Serve /healthz and /readyz here, without a token
    #[arg(long, value_name = "IP:PORT")]
    pub health: Option<std::net::SocketAddr>,
    /// Standard input is the listening socket, and the node ends with this parent process
    #[arg(long, hide = true)]
    launcher_pid: Option<u32>,
}

pub fn run_node(role: Role, arguments: &NodeArguments) -> Result<ExitStatus> {
    arguments.launcher_pid.map(bind_to_parent).transpose()?;
    let config = load_config(arguments.cluster.as_ref().expect("--cluster is required"))?;
    let create_error = || CommandError::Invalid(format!("cannot start the {role}"));
    let options = create_options(role, config, arguments).with_context(create_error)?;
    let principal = Principal::select_for_node(options.config.get_directory(), options.node_id);
    start_dashboard(
        &arguments.dashboard,
        &options.config,
        principal,
        Some(options.memory_limit),
    )?;
    let probe = crate::health::start_health_server(arguments.health)?;
    let publish_probe = |node: &ClusterNode| _ = probe.set(node.create_readiness_probe());
    let result = ClusterNode::start(options).inspect(publish_probe);
    let node = result.map_err(|error| match error.is::<LogFailure>() {
        true => error.context(create_error().to_string()),
        false => error.context(create_error()),
    })?;
    node.run().map(|()| ExitStatus::Success)
}

fn create_options(
    role: Role,
    config: ClusterConfig,
    arguments: &NodeArguments,
) -> Result<NodeOptions> {
    let name = arguments.node.as_deref().expect("--node is required");
    let node_id = find_node(&config, role, name)?;
    let address = &config.nodes[node_id as usize].address;
    let listener = match arguments.launcher_pid {
        Some(_) => std::io::stdin().as_fd().try_clone_to_owned()?.into(),
        None => node::bind_listener(arguments.listen.as_ref().unwrap_or(address))?,
    };
    let data_directory = get_data_directory(&config, node_id, arguments)?;
    let resources = &arguments.resources;
    Ok(NodeOptions {
        zone: arguments.zone.clone(),
        data_directory,
        config,
        node_id,
        build_id: crate::build_id::BUILD_ID,
        log_schema_id: crate::build_id::LOG_SCHEMA_ID,
        listener,
        thread_count: (resources.thread_count)
            .unwrap_or_else(fleetcheck_job::get_default_thread_count),
        memory_limit: (resources.memory_limit)
            .unwrap_or_else(fleetcheck_job::get_default_memory_limit),
    })
}

/// Returns the one node with `role` whose index, address or host is `name`. Of several on a host, it is
/// the one whose credential is here.
fn find_node(config: &ClusterConfig, role: Role, name: &str) -> Result<NodeId> {
    let matches = config.iter_nodes().filter(|(id, node)| {
        node.role == role
            && (name.parse() == Ok(*id) || node.address == name || node.get_host() == Some(name))
    });
    let mut ids = Vec::from_iter(matches.map(|(id, _)| id));
    ensure!(!ids.is_empty(), "the cluster file has no {role} {name:?}");
    if ids.len() > 1 {
        ids.retain(|&id| config.has_credential(id));
    }
    match ids[..] {
        [id] => Ok(id),
        _ => bail!("the host {name:?} has several {role}s; pass an index or HOST:PORT"),
    }
}

fn get_data_directory(
    config: &ClusterConfig,
    node_id: NodeId,
    arguments: &NodeArguments,
) -> Result<PathBuf> {
    Ok(match &arguments.data_dir {
        Some(directory) => directory.clone(),
        None => get_default_data_directory()?
            .join(format!("cluster-{}/node-{node_id}", config.cluster_id)),
    })
}
