//! Runs the binary under audit.

use std::ffi::OsString;
use std::io::{self, Seek};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::Value;
use wait_timeout::ChildExt;

use crate::history::{Exit, Response};

/// Far above every `--timeout` that the audit passes, so that only a hung command reaches it.
pub(crate) const COMMAND_TIMEOUT: Duration = Duration::from_secs(300);

/// A program, with the wrapper that starts it, if any.
#[derive(Clone, Debug)]
pub struct Program {
    command_line: Vec<OsString>,
}

impl Program {
    pub fn new(path: impl Into<OsString>) -> Self {
        Self {
            command_line: vec![path.into()],
        }
    }

    pub(crate) fn with_prefix(&self, prefix: &[&str]) -> Self {
        let prefix = prefix.iter().map(OsString::from);
        Self {
            command_line: prefix.chain(self.command_line.clone()).collect(),
        }
    }

    pub(crate) fn build_command(&self) -> Command {
        let mut command = Command::new(&self.command_line[0]);
        command.args(&self.command_line[1..]);
        command
    }

    /// Runs the program, and kills it after `timeout`.
    pub(crate) fn run_command(&self, arguments: &[&str], timeout: Duration) -> Result<Response> {
        let (mut stdout, mut stderr) = (tempfile::tempfile()?, tempfile::tempfile()?);
        let mut child = self
            .build_command()
            .args(arguments)
            .stdin(Stdio::null())
            .stdout(stdout.try_clone()?)
            .stderr(stderr.try_clone()?)
            .spawn()
            .with_context(|| format!("cannot start {:?}", self.command_line))?;
        let exit = match child.wait_timeout(timeout)? {
            Some(status) => status.code().map_or(Exit::Signal, Exit::Code),
            None => {
                child.kill()?;
                child.wait()?;
                Exit::TimedOut
            }
        };
        stdout.rewind()?;
        stderr.rewind()?;
        let text = io::read_to_string(stdout)?;
        Ok(Response {
            arguments: arguments.iter().map(|&argument| argument.into()).collect(),
            exit,
            output: serde_json::from_str(&text).unwrap_or(Value::String(text)),
            stderr: io::read_to_string(stderr)?,
            schedule_file: None,
        })
    }

    /// Runs the program, and fails unless its exit code is 0. Returns its output.
    pub(crate) fn run_checked(&self, arguments: &[&str]) -> Result<Value> {
        let response = self.run_command(arguments, COMMAND_TIMEOUT)?;
        anyhow::ensure!(
            response.exit == Exit::Code(0),
            "{:?} failed: {response:?}",
            self.command_line
        );
        Ok(response.output)
    }
}

pub fn format_cluster_option(cluster_file: &Path) -> Result<String> {
    Ok(format!("--cluster={}", format_path(cluster_file)?))
}

pub(crate) fn format_path(path: &Path) -> Result<&str> {
    path.to_str()
        .with_context(|| format!("the path {path:?} is not UTF-8"))
}
