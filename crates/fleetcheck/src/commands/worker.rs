//! `fleetcheck worker`, as a member of the cluster file or with a token.

use std::net::{Ipv4Addr, ToSocketAddrs};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Arg, Args};
use fleetcheck_cluster::config::{Role, validate_address};
use fleetcheck_cluster::node::bind_listener;
use fleetcheck_cluster::token::Token;
use fleetcheck_cluster::token_worker::{
    StartFailure, TokenWorkerOptions, WorkerRefused, run_token_worker,
};

use super::node::{NodeArguments, run_node};
use crate::arguments::get_default_data_directory;
use crate::exit::{ExitStatus, mark_invalid};

#[derive(Args, Debug)]
#[command(mut_args(relax_member_argument))]
#[command(mut_arg("listen", |argument| argument.help(
    "Listen here [default: the node's address, or with a token 0.0.0.0:0, or [::]:0 for IPv6]"
)))]
pub struct WorkerArguments {
    #[command(flatten)]
    node: NodeArguments,
    /// Join with this file of `cluster token`, without a log or a vote
    #[arg(long, value_name = "FILE", conflicts_with_all = ["cluster", "node", "http", "launcher_pid"])]
    token_file: Option<PathBuf>,
    /// With a token: the address at which other workers reach this one, such as behind NAT
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "cluster")]
    advertise: Option<String>,
}

fn relax_member_argument(argument: Arg) -> Arg {
    match argument.is_required_set() {
        true => (argument.required(false)).required_unless_present("token_file"),
        false => argument,
    }
}

pub fn run_worker(arguments: &WorkerArguments) -> Result<ExitStatus> {
    let Some(path) = &arguments.token_file else {
        return run_node(Role::Worker, &arguments.node);
    };
    let options = create_options(path, arguments).context(StartFailure);
    let probe = crate::health::start_health_server(arguments.node.health)?;
    match options.and_then(|options| run_token_worker(options, |it| _ = probe.set(it))) {
        Err(error) if error.is::<StartFailure>() || error.is::<WorkerRefused>() => {
            Err(mark_invalid(error))
        }
        result => result.map(|()| ExitStatus::Success),
    }
}

fn create_options(path: &Path, arguments: &WorkerArguments) -> Result<TokenWorkerOptions> {
    let (token, node) = (Token::load(path)?, &arguments.node);
    (arguments.advertise.as_deref().map(validate_address)).transpose()?;
    let address =
        (node.listen.as_deref()).unwrap_or_else(|| select_listen_address(&token.addresses));
    let listener = bind_listener(address)?;
    let host = listener.local_addr()?.ip();
    ensure!(
        arguments.advertise.is_some()
            || host != Ipv4Addr::UNSPECIFIED
            || !token.addresses.iter().all(|it| needs_ipv6(it)),
        "--listen {address} is IPv4, but the nodes have only IPv6 addresses; use [::]:PORT, or pass --advertise"
    );
    Ok(TokenWorkerOptions {
        zone: node.zone.clone(),
        data_directory: match &node.data_dir {
            Some(directory) => directory.clone(),
            None => get_default_data_directory()?
                .join(format!("cluster-{}/token-worker", token.cluster_id)),
        },
        token,
        build_id: crate::build_id::BUILD_ID,
        listener,
        advertised_address: arguments.advertise.clone(),
        thread_count: (node.resources.thread_count)
            .unwrap_or_else(fleetcheck_job::get_default_thread_count),
        memory_limit: (node.resources.memory_limit)
            .unwrap_or_else(fleetcheck_job::get_default_memory_limit),
    })
}

fn needs_ipv6(address: &str) -> bool {
    (address.to_socket_addrs()).is_ok_and(|mut resolved| resolved.all(|it| it.is_ipv6()))
}

/// Returns the unspecified address from which a route leads to each of `member_addresses`.
fn select_listen_address(member_addresses: &[String]) -> &'static str {
    match member_addresses.iter().any(|it| needs_ipv6(it)) {
        true => "[::]:0",
        false => "0.0.0.0:0",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_worker_listens_on_ipv6_if_a_member_needs_it() {
        let addresses = ["127.0.0.1:7400", "[::1]:7400"].map(String::from);
        assert_eq!(select_listen_address(&addresses[..1]), "0.0.0.0:0");
        assert_eq!(select_listen_address(&addresses), "[::]:0");
    }
}
