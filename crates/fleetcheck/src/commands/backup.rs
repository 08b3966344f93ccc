//! `fleetcheck cluster backup` and `fleetcheck cluster restore`.

use std::fs::{File, Metadata};
use std::io::BufWriter;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use fleetcheck_cluster::LogCopy;
use fleetcheck_cluster::log::{RestoreAction, RunSummary};
use serde::Serialize;
use tempfile::NamedTempFile;

use super::cluster_arguments::ClientArguments;
use crate::console::print_value;
use crate::exit::{CommandError, ExitStatus, mark_invalid};
use crate::output::status::format_table;

#[derive(Args, Debug)]
#[command(after_help = "Example:\n  fleetcheck cluster backup runs.backup --cluster cluster.toml")]
pub struct BackupArguments {
    /// The file to write. It replaces a backup only if the cluster has, or has deleted, all its runs
    #[arg(id = "backup", value_name = "FILE")]
    path: PathBuf,
    /// First make the cluster refuse every change, for good, in order to move its runs to another one
    #[arg(long)]
    seal: bool,
    #[command(flatten)]
    client: ClientArguments,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Args, Debug)]
#[command(after_help = "\
A restore adds the runs that the cluster lacks, deleted ones included. It can be repeated.

Examples:
  fleetcheck cluster restore runs.backup --cluster cluster.toml
  fleetcheck cluster restore old-disk/log.redb --cluster cluster.toml --dry-run")]
pub struct RestoreArguments {
    /// Backups, logs of stopped nodes, or runs.redb files, of any release
    #[arg(value_name = "FILE", required = true)]
    paths: Vec<PathBuf>,
    /// List the runs that would be added, and change nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    client: ClientArguments,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

/// A new backup, which gets its name only once it is complete.
struct BackupOutput {
    /// With symbolic links resolved.
    path: PathBuf,
    temporary_file: NamedTempFile,
    previous_backup: Option<LogCopy>,
}

impl BackupOutput {
    fn create(path: &Path) -> Result<Self> {
        let path = path.canonicalize().unwrap_or_else(|_| path.to_owned());
        let directory = path.with_file_name(".");
        let metadata = path.metadata().ok();
        ensure!(
            metadata.iter().all(Metadata::is_file),
            "it is not a regular file"
        );
        let temporary_file = NamedTempFile::with_prefix_in(".fleetcheck-", &directory)?;
        let previous_backup = (metadata.filter(|metadata| metadata.len() > 0))
            .map(|_| LogCopy::open(&path, &directory))
            .transpose()
            .context("it exists; move it, or name another file")?;
        ensure!(
            previous_backup.iter().all(LogCopy::is_backup),
            "it is a log; name another file"
        );
        Ok(Self {
            path,
            temporary_file,
            previous_backup,
        })
    }

    /// After a disaster, a scheduled backup must not replace the only copy of the lost runs.
    fn verify_replacement(&self) -> Result<()> {
        let Some(previous) = &self.previous_backup else {
            return Ok(());
        };
        let current = LogCopy::open(self.temporary_file.path(), &self.path.with_file_name("."))?;
        let handles = previous.list_runs_missing_from(&current)?;
        ensure!(
            handles.is_empty(),
            "it holds {} runs that the cluster lacks and has not deleted, such as {}; restore it \
             first, or name another file",
            handles.len(),
            handles[0]
        );
        Ok(())
    }

    fn persist(self) -> Result<()> {
        self.temporary_file.as_file().sync_all()?;
        self.temporary_file.persist(&self.path)?;
        Ok(File::open(self.path.with_file_name("."))?.sync_all()?)
    }
}

pub fn run_backup(arguments: &BackupArguments) -> Result<ExitStatus> {
    let path = &arguments.path;
    let failure = format!("cannot write the backup {}", path.display());
    let create_invalid = || CommandError::Invalid(failure.clone());
    let create_incomplete = || CommandError::Incomplete(failure.clone());
    let mut client = arguments.client.create_client()?;
    let output = BackupOutput::create(path).with_context(create_invalid)?;
    if arguments.seal {
        client.seal_cluster()?;
    }
    let writer = BufWriter::new(output.temporary_file.as_file());
    let summary = client
        .write_backup(writer)
        .with_context(create_incomplete)?;
    output.verify_replacement().with_context(create_invalid)?;
    output.persist().with_context(create_incomplete)?;
    print_value(summary, arguments.json, |summary| {
        format!(
            "wrote {} runs, {} of them unfinished, to {} with checksum {}{}",
            summary.run_count,
            summary.unfinished_count,
            path.display(),
            summary.checksum,
            if summary.is_sealed {
                "; the cluster is sealed"
            } else {
                ""
            }
        )
    })?;
    Ok(ExitStatus::Success)
}

/// The output of `cluster restore --json`.
#[derive(Serialize)]
struct RestoreOutput {
    is_dry_run: bool,
    added_count: usize,
    completed_count: usize,
    skipped_count: usize,
    runs: Vec<RestoreRow>,
}

#[derive(Serialize)]
struct RestoreRow {
    action: RestoreAction,
    /// In the cluster.
    handle: Option<String>,
    source: RunSummary,
}

pub fn run_restore(arguments: &RestoreArguments) -> Result<ExitStatus> {
    let mut client = arguments.client.create_client()?;
    let paths = arguments.paths.iter();
    let sources = paths.map(|path| LogCopy::open(path, &std::env::temp_dir()));
    let sources: Vec<_> = sources.collect::<Result<_>>().map_err(mark_invalid)?;
    let reports = client.restore_runs(&sources, arguments.dry_run)?;
    let runs = Vec::from_iter(reports.into_iter().map(|(source, report)| RestoreRow {
        action: report.action,
        handle: report.handle.map(|handle| handle.to_string()),
        source,
    }));
    let count_runs = |action| runs.iter().filter(|run| run.action == action).count();
    let output = RestoreOutput {
        is_dry_run: arguments.dry_run,
        added_count: count_runs(RestoreAction::Added),
        completed_count: count_runs(RestoreAction::Completed),
        skipped_count: count_runs(RestoreAction::Skipped),
        runs,
    };
    print_value(&output, arguments.json, format_restore)?;
    Ok(ExitStatus::Success)
}

fn format_restore(output: &RestoreOutput) -> String {
    let changes = (output.runs.iter()).filter(|run| run.action != RestoreAction::Skipped);
    let rows = changes.map(|RestoreRow { handle, source, .. }| {
        vec![
            source.handle.to_string(),
            handle.clone().unwrap_or_default(),
            source.phase.to_string(),
            source.model_file.clone(),
        ]
    });
    let table = (output.skipped_count < output.runs.len())
        .then(|| format_table(&["IN THE FILE", "IN THE CLUSTER", "PHASE", "MODEL"], rows) + "\n\n");
    format!(
        "{}{}{} runs added, {} unfinished runs given their verdict, {} already in the cluster",
        table.unwrap_or_default(),
        if output.is_dry_run {
            "dry run, nothing changed: "
        } else {
            ""
        },
        output.added_count,
        output.completed_count,
        output.skipped_count
    )
}
