//! `fleetcheck cluster token`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use fleetcheck_cluster::token::Token;

use super::cluster_arguments::ClusterFileArgument;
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

pub fn issue_token(arguments: &TokenArguments) -> Result<()> {
    let token = Token::issue(&arguments.cluster.load_config()?).map_err(mark_invalid)?;
    token.save(&arguments.path).map_err(mark_invalid)?;
    let path = arguments.path.display();
    print_stdout(&format!("wrote token {} to {path}", token.id))
}
