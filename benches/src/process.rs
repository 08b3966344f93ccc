//! Runs a child process and measures it.

use std::io::{Read, Seek};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::sys::resource::{UsageWho, getrusage};
use wait4::Wait4;

/// Unit of `ru_oublock`.
const BLOCK_BYTES: u64 = 512;

#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub wall_time: Duration,
    /// Peak resident size of the largest process in the child's process tree.
    pub peak_memory_bytes: u64,
    pub written_bytes: u64,
}

fn get_bytes_written_by_children() -> Result<u64> {
    let block_count = getrusage(UsageWho::RUSAGE_CHILDREN)?.block_writes();
    Ok(u64::try_from(block_count)? * BLOCK_BYTES)
}

fn read_from_start(mut file: impl Read + Seek) -> Result<String> {
    file.rewind()?;
    Ok(std::io::read_to_string(file)?)
}

/// Runs `command` and returns its standard output and usage. A nonzero exit status is an error.
pub fn run_command(command: &mut Command) -> Result<(String, Usage)> {
    let (stdout, stderr) = (tempfile::tempfile()?, tempfile::tempfile()?);
    command
        .stdout(stdout.try_clone()?)
        .stderr(stderr.try_clone()?);
    let previously_written_bytes = get_bytes_written_by_children()?;
    let start = Instant::now();
    let exit = command
        .spawn()
        .with_context(|| format!("cannot start {command:?}"))?
        .wait4()?;
    let usage = Usage {
        wall_time: start.elapsed(),
        peak_memory_bytes: exit.rusage.maxrss,
        written_bytes: get_bytes_written_by_children()? - previously_written_bytes,
    };
    let output = read_from_start(stdout)?;
    ensure!(
        exit.status.success(),
        "{command:?} failed with {}\n{output}{}",
        exit.status,
        read_from_start(stderr)?
    );
    Ok((output, usage))
}
