//! `fleetcheck cluster pause` and `fleetcheck cluster resume`.

use std::time::Duration;

use anyhow::Result;
use clap::Args;

use super::cluster_arguments::ClientArguments;
use crate::console::{print_stderr, print_stdout};

const WAIT_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Args, Debug)]
pub struct PauseArguments {
    #[command(flatten)]
    client: ClientArguments,
    /// Return at once, instead of waiting for the runs that have started
    #[arg(long)]
    no_wait: bool,
}

pub fn pause_queue(arguments: &PauseArguments) -> Result<()> {
    let mut client = arguments.client.create_client()?;
    client.set_paused(true)?;
    let mut last_id = None;
    while !arguments.no_wait
        && let Some(run) =
            (client.get_status()?.queue.iter()).find(|run| run.started_at_ms.is_some())
    {
        if last_id.replace(run.id) != Some(run.id) {
            print_stderr(&format!("Waiting for run {}", run.handle));
        }
        client.wait_for_run(run.handle, WAIT_INTERVAL)?;
    }
    print_stdout("paused: new runs wait in the queue until `cluster resume`")
}

pub fn resume_queue(arguments: &ClientArguments) -> Result<()> {
    arguments.create_client()?.set_paused(false)?;
    print_stdout("resumed")
}
