//! The format of a backup file.
//!
//! After [`MAGIC`] come rows, each behind its length: a header, the ended runs, the state of the log,
//! and last the SHA-256 of all earlier bytes. The state selects the runs, so one that was deleted
//! while the backup was written is not restored.

use std::io::{self, Read, Write};

use anyhow::{Context, Result, bail, ensure};
use redb::Durability;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{Store, decode_row, encode_row};
use crate::log::{LogState, Run};

pub(super) const MAGIC: &[u8] = b"fleetcheck backup\n";
const BACKUP_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
enum Record {
    Header {
        version: u32,
    },
    Run(Box<Run>),
    State {
        state: Box<LogState>,
        run_count: u64,
    },
    Checksum(String),
}

/// What a complete backup holds.
#[derive(Debug, Serialize)]
pub struct BackupSummary {
    /// Includes the unfinished runs.
    pub run_count: u64,
    pub unfinished_count: usize,
    pub checksum: String,
    pub is_sealed: bool,
}

pub struct BackupWriter<W> {
    output: W,
    hasher: Sha256,
}

impl<W: Write> BackupWriter<W> {
    pub fn new(mut output: W) -> Result<Self> {
        output.write_all(MAGIC)?;
        let hasher = Sha256::new_with_prefix(MAGIC);
        let mut writer = Self { output, hasher };
        let version = BACKUP_VERSION;
        writer.write_record(&Record::Header { version })?;
        Ok(writer)
    }

    fn write_record(&mut self, record: &Record) -> Result<()> {
        let row = encode_row(record)?;
        for bytes in [&(row.len() as u64).to_le_bytes()[..], &row] {
            self.hasher.update(bytes);
            self.output.write_all(bytes)?;
        }
        Ok(())
    }

    pub fn write_run(&mut self, run: Run) -> Result<()> {
        self.write_record(&Record::Run(run.into()))
    }

    /// Every run that has ended in `state` must have been written.
    pub fn finish(mut self, state: LogState) -> Result<BackupSummary> {
        let (unfinished_count, is_sealed) = (state.queue.len(), state.is_sealed);
        let run_count =
            (state.list_ended_ids().into_iter().flatten().count() + unfinished_count) as u64;
        let state = state.into();
        self.write_record(&Record::State { state, run_count })?;
        let checksum = format!("{:x}", self.hasher.clone().finalize());
        self.write_record(&Record::Checksum(checksum.clone()))?;
        self.output.flush()?;
        Ok(BackupSummary {
            run_count,
            unfinished_count,
            checksum,
            is_sealed,
        })
    }
}

fn read_record(input: &mut impl Read, hasher: &mut Sha256) -> Result<Record> {
    let mut read_bytes = |length: u64| {
        let mut bytes = Vec::new();
        input.take(length).read_to_end(&mut bytes)?;
        ensure!(
            bytes.len() as u64 == length,
            "it is truncated or damaged: it ends before its checksum"
        );
        hasher.update(&bytes);
        Ok(bytes)
    };
    let length = u64::from_le_bytes(read_bytes(8)?[..].try_into()?);
    decode_row(&read_bytes(length)?).context("it is damaged")
}

/// Verifies the backup that continues in `input` after [`MAGIC`], and inserts its runs into `store`.
pub(super) fn load_backup(mut input: impl Read, store: &Store) -> Result<LogState> {
    let mut hasher = Sha256::new_with_prefix(MAGIC);
    let Record::Header { version } = read_record(&mut input, &mut hasher)? else {
        bail!("it is damaged: it has no header");
    };
    ensure!(
        version == BACKUP_VERSION,
        "it has backup format version {version}, but this checker reads only version {BACKUP_VERSION}"
    );
    let (state, expected_count) = loop {
        match read_record(&mut input, &mut hasher)? {
            Record::Run(run) => store.insert_runs(&[*run], Durability::None)?,
            Record::State { state, run_count } => break (*state, run_count),
            _ => bail!("it is damaged: its records are out of order"),
        }
    };
    let actual = format!("{:x}", hasher.clone().finalize());
    ensure!(
        matches!(read_record(&mut input, &mut hasher)?, Record::Checksum(expected) if expected == actual),
        "it is damaged: it fails its checksum"
    );
    ensure!(
        io::copy(&mut input, &mut io::sink())? == 0,
        "it is damaged: bytes follow its checksum"
    );
    let run_count = (store.list_stored_ids(&state)?.len() + state.queue.len()) as u64;
    ensure!(
        run_count == expected_count,
        "it is damaged: it holds {run_count} runs instead of {expected_count}"
    );
    Ok(state)
}
