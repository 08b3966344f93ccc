//! Backups and restores by command. The clients' history must not show that they took place.

use std::path::PathBuf;

use anyhow::{Context, Result};

use crate::client::Session;
use crate::cluster::{ADMIN_TIMEOUT_OPTION, Cluster};
use crate::command::format_path;
use crate::faults::FaultInjector;
use crate::history::Event;

impl Cluster<'_> {
    /// Writes a backup, and records whether it has the runs that `session` knew before.
    pub fn write_backup(&self, session: &Session, options: &[&str]) -> Result<PathBuf> {
        let (path, known_run_count) = (
            self.directory.join("runs.backup"),
            session.count_known_runs(),
        );
        let arguments = [
            "backup",
            format_path(&path)?,
            "--json",
            ADMIN_TIMEOUT_OPTION,
        ];
        let output = self.run_cluster_command(&[&arguments, options].concat())?;
        let run_count = output["run_count"].as_u64();
        self.recorder.record_event(Event::Backup {
            known_run_count,
            run_count: run_count.context("the backup reports no run_count")? as usize,
        })?;
        Ok(path)
    }

    pub fn restore_files(&self, paths: &[PathBuf]) -> Result<()> {
        let mut arguments = vec!["restore", ADMIN_TIMEOUT_OPTION];
        for path in paths {
            arguments.push(format_path(path)?);
        }
        self.run_cluster_command(&arguments).map(drop)
    }
}

impl FaultInjector<'_, '_> {
    /// While a third of the nodes fail, writes a backup, and later restores it and a member's old log twice.
    pub fn back_up_and_restore(&mut self) -> Result<()> {
        let status = self.cluster.get_status()?;
        let victims = self.select_victims(&status);
        let (early_victims, late_victims) = victims.split_at(self.rng.usize(..=victims.len()));
        self.fail_nodes(early_victims, &[], &status)?;
        let mut paths = vec![self.cluster.write_backup(self.session, &[])?];
        let member = self.rng.usize(..self.cluster.list_voters().len());
        paths.extend(self.cluster.nodes[member].disk.list_old_logs()?);
        self.fail_nodes(late_victims, &[], &status)?;
        for _ in 0..2 {
            self.keep_faults()?;
            self.rng.shuffle(&mut paths);
            self.cluster.restore_files(&paths)?;
            self.record_fault("Restore", &[], &status)?;
        }
        Ok(())
    }
}
