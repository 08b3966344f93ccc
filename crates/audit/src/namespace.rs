//! Anonymous Linux namespaces, so that no network interface or mount outlives the audit.

use std::io::{Read, Write};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};

use crate::command::Program;

/// A process that keeps a namespace alive until its standard input closes.
pub struct Namespace {
    process: Child,
    /// The option of `unshare` and `nsenter` that selects the type, such as `--net`.
    type_option: &'static str,
}

impl Namespace {
    pub fn create(type_option: &'static str) -> Result<Self> {
        let mut process = Command::new("unshare")
            .args([type_option, "cat"])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .context("cannot start unshare")?;
        // The echo proves that the process has left the host's namespace.
        let stdin = process.stdin.as_mut().expect("stdin is piped");
        let stdout = process.stdout.as_mut().expect("stdout is piped");
        stdin
            .write_all(b"\n")
            .and_then(|()| stdout.read_exact(&mut [0]))
            .with_context(|| format!("`unshare {type_option}` failed; it needs root"))?;
        Ok(Self {
            process,
            type_option,
        })
    }

    pub fn get_pid(&self) -> u32 {
        self.process.id()
    }

    /// Returns a program that runs `program` in the namespace.
    pub fn wrap_program(&self, program: &Program) -> Program {
        let target = format!("--target={}", self.get_pid());
        program.with_prefix(&["nsenter", self.type_option, &target, "--wd"])
    }

    /// Runs `program` in the namespace, with `arguments` split at spaces.
    pub fn run_program(&self, program: &str, arguments: &str) -> Result<()> {
        let arguments: Vec<_> = arguments.split(' ').collect();
        self.wrap_program(&Program::new(program))
            .run_checked(&arguments)
            .map(drop)
    }
}

impl Drop for Namespace {
    fn drop(&mut self) {
        // `wait` closes standard input first. An error means that the process is already gone.
        let _ = self.process.wait();
    }
}
