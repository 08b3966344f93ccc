//! The subcommands, one module each.

mod check;

use anyhow::Result;
use clap::{Parser, Subcommand};

use crate::exit::ExitStatus;

/// A distributed explicit-state model checker for Murphi models
#[derive(Debug, Parser)]
#[command(name = "fleetcheck", version)]
pub struct CommandLine {
    #[command(subcommand)]
    pub command: Command,
}

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Check a model and save the verdict
    Check(Box<check::CheckArguments>),
}

pub fn run_command(command: Command) -> Result<ExitStatus> {
    match command {
        Command::Check(arguments) => check::run_check(&arguments),
    }
}
