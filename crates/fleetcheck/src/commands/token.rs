//! `fleetcheck cluster token` and `fleetcheck cluster revoke-token`.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::Args;
use fleetcheck_cluster::net::TokenId;
use fleetcheck_cluster::token::Token;

use super::cluster_arguments::{ClientArguments, ClusterFileArgument};
use crate::console::print_stdout;
use crate::exit::mark_invalid;

#[derive(Args, Debug)]
pub struct TokenArguments {
    /// The new token file
    #[arg(value_name = "FILE")]
    path: PathBuf,
    #[command(flatten)]
    cluster: ClusterFileArgument,
}

#[derive(Args, Debug)]
pub struct RevokeTokenArguments {
    /// The token's file, or its id as `cluster token` and `cluster status` print it
    token: PathBuf,
    #[command(flatten)]
    client: ClientArguments,
}

pub fn issue_token(arguments: &TokenArguments) -> Result<()> {
    let token = Token::issue(&arguments.cluster.load_config()?).map_err(mark_invalid)?;
    token.save(&arguments.path).map_err(mark_invalid)?;
    let path = arguments.path.display();
    print_stdout(&format!("wrote token {} to {path}", token.id))
}

pub fn revoke_token(arguments: &RevokeTokenArguments) -> Result<()> {
    let config = arguments.client.file.load_config()?;
    let id = find_token_id(&arguments.token, &config.cluster_id).map_err(mark_invalid)?;
    arguments.client.create_client()?.revoke_token(id)?;
    print_stdout(&format!("revoked token {id}"))
}

fn find_token_id(argument: &Path, cluster_id: &str) -> Result<TokenId> {
    if let Some(id) = argument
        .to_str()
        .and_then(|text| text.parse::<TokenId>().ok())
    {
        ensure!(
            id.has_valid_checksum(),
            "the token id {id} is mistyped: its checksum does not match"
        );
        return Ok(id);
    }
    let token = Token::load(argument)?;
    ensure!(
        token.cluster_id == cluster_id,
        "{} belongs to cluster {}, not to cluster {cluster_id}",
        argument.display(),
        token.cluster_id
    );
    Ok(token.id)
}
