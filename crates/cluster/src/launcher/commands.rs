//! The command lines of the nodes.

use std::fs::File;
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};

use super::{LaunchOptions, OUTPUT_FILE_NAME};
use crate::config::{ClusterConfig, Role};
use crate::scheduler::can_lose_every_worker;

/// What the command lines of a cluster's nodes have in common.
pub struct CommandFactory {
    config: ClusterConfig,
    nodes_directory: PathBuf,
    thread_count: usize,
    memory_limit: u64,
}

impl CommandFactory {
    pub fn new(config: &ClusterConfig, options: &LaunchOptions) -> Result<Self> {
        let worker_count = config.count_nodes(Role::Worker).max(1);
        Ok(Self {
            config: config.clone(),
            nodes_directory: std::path::absolute(&options.nodes_directory)?,
            thread_count: (options.thread_count)
                .unwrap_or_else(|| fleetcheck_job::get_default_thread_count() / worker_count)
                .max(1),
            memory_limit: (options.memory_limit).unwrap_or_else(|| {
                fleetcheck_job::get_default_memory_limit() / worker_count as u64
            }),
        })
    }

    pub fn get_directory(&self, id: usize) -> PathBuf {
        self.nodes_directory.join(format!("node-{id}"))
    }

    /// The node inherits `listener` as its standard input, so no other process can take its port.
    pub fn create_command(&self, id: usize, listener: TcpListener) -> Result<Command> {
        let directory = self.get_directory(id);
        std::fs::create_dir_all(&directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let role = self.config.nodes[id].role;
        let mut command = Command::new(std::env::current_exe()?);
        command
            .arg(role.to_string())
            .args(["--node", &id.to_string()])
            .args(["--launcher-pid", &std::process::id().to_string()])
            .arg("--cluster")
            .arg(&self.config.path)
            .arg("--data-dir")
            .arg(&directory)
            .stdin(OwnedFd::from(listener))
            .stdout(Stdio::null())
            .stderr(File::create(directory.join(OUTPUT_FILE_NAME))?)
            // Ctrl-C reaches only the launcher, which decides when the nodes stop.
            .process_group(0);
        let [worker_count, coordinator_count] =
            [Role::Worker, Role::Coordinator].map(|role| self.config.count_nodes(role));
        if role == Role::Worker || can_lose_every_worker(worker_count, coordinator_count) {
            command.args(["--threads", &self.thread_count.to_string()]);
            command.args(["--memory-limit", &self.memory_limit.to_string()]);
        }
        Ok(command)
    }
}
