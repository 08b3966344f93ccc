//! Migrates a database of format version 1, whose rows are postcard.
//!
//! The types here are frozen. Each row is decoded with one of them and written as JSON, which the
//! current type reads by field name.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use fleetcheck_engine::LedgerEntry;
use fleetcheck_job::{JobError, RunResult, RunSpec};
use redb::{ReadableTable, TableDefinition, WriteTransaction};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::store::row::{decode_postcard_row, encode_row};
use crate::store::tables::{ENTRIES, KEYS, RECORDS, RUNS, SUMMARIES};

const VERSION_1_KEYS: TableDefinition<&str, u64> = TableDefinition::new("keys");

pub fn migrate_version1_rows(transaction: &WriteTransaction) -> Result<()> {
    transcode_table::<Entry>(transaction, ENTRIES)?;
    transcode_table::<Run>(transaction, RUNS)?;
    transcode_table::<RunSummary>(transaction, SUMMARIES)?;
    transcode_record::<Vote>(transaction, "vote")?;
    transcode_record::<LogId>(transaction, "purged")?;
    transcode_record::<(SnapshotMeta, Applied)>(transaction, "snapshot")?;
    let mut keys = transaction.open_multimap_table(KEYS)?;
    for row in transaction.open_table(VERSION_1_KEYS)?.iter()? {
        let (key, id) = row?;
        keys.insert(key.value(), id.value())?;
    }
    transaction.delete_table(VERSION_1_KEYS)?;
    Ok(())
}

fn transcode_row<T: Serialize + DeserializeOwned>(row: &[u8]) -> Result<Vec<u8>> {
    encode_row(&decode_postcard_row::<T>(row)?)
}

fn transcode_table<T: Serialize + DeserializeOwned>(
    transaction: &WriteTransaction,
    definition: TableDefinition<u64, &[u8]>,
) -> Result<()> {
    let mut table = transaction.open_table(definition)?;
    let mut next_key = 0;
    loop {
        let Some((key, row)) = table
            .range(next_key..)?
            .next()
            .transpose()?
            .map(|(key, row)| (key.value(), transcode_row::<T>(row.value())))
        else {
            return Ok(());
        };
        let row = row.with_context(|| format!("cannot migrate row {key} of {definition}"))?;
        table.insert(key, &*row)?;
        next_key = key + 1;
    }
}

fn transcode_record<T: Serialize + DeserializeOwned>(
    transaction: &WriteTransaction,
    name: &str,
) -> Result<()> {
    let mut table = transaction.open_table(RECORDS)?;
    let row = table.get(name)?.map(|row| transcode_row::<T>(row.value()));
    if let Some(row) = row {
        let row = row.with_context(|| format!("cannot migrate the record {name:?}"))?;
        table.insert(name, &*row)?;
    }
    Ok(())
}

#[derive(Serialize, Deserialize)]
struct Run {
    id: u64,
    submission: Submission,
    epoch: u64,
    undecided_epoch: Option<u64>,
    members: Vec<u64>,
    ledger: Vec<LedgerEntry>,
    outcome: Option<Outcome>,
}

/// `RunSpec` and `RunResult` decode their own version 1.
#[derive(Serialize, Deserialize)]
struct Submission {
    key: String,
    spec: RunSpec,
    options: ClusterOptions,
    submitted_at_ms: u64,
}

#[derive(Serialize, Deserialize)]
struct ClusterOptions {
    grid_dimensions: Option<u8>,
    min_workers: usize,
    packet_bytes: Option<usize>,
}

#[derive(Serialize, Deserialize)]
enum Outcome {
    Result(Box<RunResult>),
    Incomplete(String),
    Failed(JobError),
    Cancelled,
}

#[derive(Serialize, Deserialize)]
struct RunSummary {
    id: u64,
    phase: RunPhase,
    model_file: String,
    constants: BTreeMap<String, String>,
    submitted_at_ms: u64,
    states: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum RunPhase {
    Queued,
    Running,
    Verified,
    Violation,
    Witness,
    Incomplete,
    Failed,
    Cancelled,
}

#[derive(Serialize, Deserialize)]
enum Command {
    Submit {
        submission: Box<Submission>,
    },
    Cancel {
        run: u64,
    },
    StartEpoch {
        run: u64,
        epoch: u64,
        members: Vec<u64>,
    },
    AppendLedger {
        run: u64,
        epoch: u64,
        update: LedgerUpdate,
    },
    FinishRun {
        run: u64,
        epoch: u64,
        outcome: Outcome,
    },
}

#[derive(Serialize, Deserialize)]
struct LedgerUpdate {
    first_level: u32,
    levels: Vec<LedgerEntry>,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    log_id: LogId,
    payload: EntryPayload,
}

#[derive(Serialize, Deserialize)]
enum EntryPayload {
    Blank,
    Normal(Payload),
    Membership(Membership),
}

#[derive(Serialize, Deserialize)]
enum Payload {
    Run(Command),
    RetireNode(u64),
}

#[derive(Serialize, Deserialize)]
struct LeaderId {
    term: u64,
    node_id: u64,
}

#[derive(Serialize, Deserialize)]
struct LogId {
    leader_id: LeaderId,
    index: u64,
}

#[derive(Serialize, Deserialize)]
struct Vote {
    leader_id: LeaderId,
    committed: bool,
}

#[derive(Serialize, Deserialize)]
struct Membership {
    members: Members,
    generation: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
struct Members {
    configs: Vec<Vec<u64>>,
    nodes: BTreeMap<u64, NodeConfig>,
}

#[derive(Serialize, Deserialize)]
struct NodeConfig {
    role: Role,
    address: String,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Role {
    Coordinator,
    Worker,
}

#[derive(Serialize, Deserialize)]
struct SnapshotMeta {
    last_log_id: Option<LogId>,
    last_membership: StoredMembership,
    snapshot_id: String,
}

#[derive(Serialize, Deserialize)]
struct StoredMembership {
    log_id: Option<LogId>,
    membership: Membership,
}

#[derive(Serialize, Deserialize)]
struct Applied {
    runs: LogState,
    retired_nodes: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
struct LogState {
    last_run_id: u64,
    queue: Vec<Run>,
}
