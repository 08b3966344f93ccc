//! One node's process.

use std::fs::File;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use crate::disk::Disk;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Coordinator,
    Worker,
    TokenWorker,
}

pub struct NodeProcess {
    pub role: Role,
    /// Where the other nodes reach it.
    pub address: String,
    pub disk: Disk,
    /// Only a token worker can leave for good.
    pub is_removed: bool,
    command: Command,
    process: Option<Child>,
}

impl NodeProcess {
    /// Prepares a node that is not running. It appends its standard error to `log_path`.
    pub fn new(
        role: Role,
        address: String,
        disk: Disk,
        mut command: Command,
        log_path: PathBuf,
    ) -> Result<Self> {
        command
            .stdin(Stdio::null())
            .stderr(File::options().create(true).append(true).open(log_path)?);
        Ok(Self {
            role,
            address,
            disk,
            is_removed: false,
            command,
            process: None,
        })
    }

    /// Starts the node if it is down, and continues it if it is paused.
    pub fn resume(&mut self) -> Result<()> {
        if self.process.is_none() {
            self.process = Some(self.command.spawn().context("cannot start a node")?);
        }
        self.send_signal(Signal::CONT)
    }

    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        if let Some(process) = &self.process {
            kill_process(Pid::from_child(process), signal)?;
        }
        Ok(())
    }

    /// Returns once every thread of the node has stopped.
    pub fn pause(&self) -> Result<()> {
        self.send_signal(Signal::STOP)?;
        if let Some(process) = &self.process {
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            waitid(WaitId::Pid(Pid::from_child(process)), options)?;
        }
        Ok(())
    }

    /// Returns once the process has ended.
    pub fn kill(&mut self) -> Result<()> {
        if let Some(mut process) = self.process.take() {
            process.kill()?;
            process.wait()?;
        }
        Ok(())
    }

    /// Returns the exit status, once, if the process has ended without being killed.
    pub fn take_exit_status(&mut self) -> Result<Option<ExitStatus>> {
        let status = self.process.as_mut().map(Child::try_wait).transpose()?;
        Ok(status.flatten().inspect(|_| self.process = None))
    }

    /// Copies the disk of the running node, as a crash at this moment would leave it.
    pub fn snapshot_disk(&self) -> Result<()> {
        self.pause()?;
        self.disk.save_snapshot()?;
        self.send_signal(Signal::CONT)
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        // An error means that the process is already gone.
        let _ = self.kill();
    }
}
