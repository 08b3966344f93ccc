//! Runs the binary under audit.

use std::io::{self, Seek};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::Value;
use wait_timeout::ChildExt;

use crate::history::{Exit, Response};

/// Far above every `--timeout` that the audit passes, so that only a hung command reaches it.
pub(crate) const COMMAND_TIMEOUT: Duration = Duration::from_secs(300);

/// A program, and the process whose network namespace it runs in.
#[derive(Clone, Debug)]
pub struct Program {
    path: PathBuf,
    namespace_pid: Option<u32>,
}

impl Program {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self {
            path: path.into(),
            namespace_pid: None,
        }
    }

    pub(crate) fn with_namespace(&self, namespace_pid: Option<u32>) -> Self {
        Self {
            path: self.path.clone(),
            namespace_pid,
        }
    }

    pub(crate) fn build_command(&self) -> Command {
        let Some(pid) = self.namespace_pid else {
            return Command::new(&self.path);
        };
        let mut command = Command::new("nsenter");
        command
            .args(["--net", "--target", &pid.to_string()])
            .arg(&self.path);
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
            .with_context(|| format!("cannot start {:?}", self.path))?;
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

    /// Runs the program, and fails unless its exit code is 0.
    pub(crate) fn run_checked(&self, arguments: &[&str]) -> Result<()> {
        let response = self.run_command(arguments, COMMAND_TIMEOUT)?;
        anyhow::ensure!(
            response.exit == Exit::Code(0),
            "{:?} failed: {response:?}",
            self.path
        );
        Ok(())
    }
}

pub(crate) fn format_path(path: &Path) -> Result<&str> {
    path.to_str()
        .with_context(|| format!("the path {path:?} is not UTF-8"))
}
