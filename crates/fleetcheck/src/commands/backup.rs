//! `fleetcheck cluster backup` and `fleetcheck cluster restore`.

use std::fs::File;
use std::io::BufWriter;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use fleetcheck_cluster::log::{RestoreAction, RunSummary};
use fleetcheck_cluster::{LogCopy, read_backup_cluster};
use serde::Serialize;
use tempfile::NamedTempFile;

use super::cluster_arguments::ClientArguments;
use crate::console::print_value;
use crate::exit::{CommandError, ExitStatus, mark_invalid};
use crate::output::status::format_table;

#[derive(Args, Debug)]
#[command(after_help = "Example:\n  fleetcheck cluster backup runs.backup --cluster cluster.toml")]
pub struct BackupArguments {
    /// The file to write. It replaces only an earlier backup of this cluster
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

/// Returns the file that `path` leads to, and a temporary file beside it.
fn prepare_output(path: &Path, cluster_id: &str) -> Result<(PathBuf, NamedTempFile)> {
    let mut target = path.to_owned();
    if let Ok(metadata) = path.metadata() {
        ensure!(metadata.is_file(), "it is not a regular file");
        // A scheduled backup of a new cluster must not replace the last one of a lost cluster.
        ensure!(
            metadata.len() == 0 || read_backup_cluster(path).is_ok_and(|id| id == cluster_id),
            "it exists, and is not a backup of this cluster; move it, or name another file"
        );
        target = path.canonicalize()?;
    }
    let file = NamedTempFile::with_prefix_in(".fleetcheck-", target.with_file_name("."))?;
    Ok((target, file))
}

pub fn run_backup(arguments: &BackupArguments) -> Result<ExitStatus> {
    let path = &arguments.path;
    let describe_failure = || format!("cannot write the backup {}", path.display());
    let cluster_id = arguments.client.file.load_config()?.cluster_id;
    let mut client = arguments.client.create_client()?;
    let (target, file) = (prepare_output(path, &cluster_id))
        .with_context(|| CommandError::Invalid(describe_failure()))?;
    if arguments.seal {
        client.seal_cluster()?;
    }
    let write_backup = || -> Result<_> {
        let summary = client.write_backup(BufWriter::new(file.as_file()), cluster_id)?;
        file.as_file().sync_all()?;
        file.persist(&target)?;
        File::open(target.with_file_name("."))?.sync_all()?;
        Ok(summary)
    };
    let summary = write_backup().with_context(|| CommandError::Incomplete(describe_failure()))?;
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
