//! The record of a session: one JSON object per line, in order of completion.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;

const FORMAT_VERSION: u32 = 1;

pub type RunId = u64;

/// One line of a history. Times are measured on one monotonic clock, from the start of the history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub start: Duration,
    pub end: Duration,
    pub event: Event,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Header {
        version: u32,
    },
    Command {
        request: Request,
        response: Response,
    },
    /// A fault was injected while the leader reported `active_run` as running in `search_phase`.
    Fault {
        kind: String,
        nodes: Vec<usize>,
        active_run: Option<RunId>,
        search_phase: Option<String>,
    },
    /// No run reached the phase or age `target`, at which the next faults were to start.
    PhaseMissed {
        target: String,
    },
    SegmentsDamaged {
        file_count: usize,
    },
    /// The disk of `node` was full, or nearly so, in the interval of the entry.
    DiskFull {
        node: usize,
    },
    /// A backup has `run_count` runs. Clients knew `known_run_count` before it began, and delete none.
    Backup {
        known_run_count: usize,
        run_count: usize,
    },
    FaultsRemoved,
    /// Half of the voters or more were stopped for the whole interval of the entry.
    NoQuorum,
    /// A node ended although it was not killed.
    NodeExited {
        node: usize,
        status: String,
    },
    /// With no active fault, `cluster status` did not show the expected members and token workers in time.
    RecoveryTimedOut {
        last_status: Value,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    Submit { key: String, workload: String },
    Status { run: RunId },
    Wait { run: RunId },
    Cancel { run: RunId },
    Delete { run: RunId },
    List,
    Replay { workload: String, schedule: String },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Response {
    pub arguments: Vec<String>,
    pub exit: Exit,
    /// Standard output: its JSON value, or a string if it is not JSON.
    pub output: Value,
    pub stderr: String,
    /// The file that `--schedule-out` wrote.
    pub schedule_file: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Exit {
    Code(i32),
    /// A signal that the audit did not send ended the command.
    Signal,
    /// The client killed the command on purpose, so its effect is unknown.
    Interrupted,
    /// The command did not end, long after its own timeout.
    TimedOut,
}

/// Returns the id in a result, a submission's reply or a row of `runs`.
pub fn get_run_id(output: &Value) -> Option<RunId> {
    output["id"].as_u64().or(output["run_id"].as_u64())
}

/// Returns the phase that a result or a row of `runs` states, or `None` if no leader answered.
pub fn get_phase(output: &Value) -> Option<&str> {
    if output["saved"] == true {
        output["verdict"].as_str()
    } else if output["incomplete_reason"] == "the run was cancelled" {
        Some("cancelled")
    } else {
        output["phase"].as_str()
    }
}

/// Whether `output` says that the requested run was deleted.
pub fn is_deletion_error(output: &Value) -> bool {
    (output["error"].as_str()).is_some_and(|error| error.ends_with("was deleted"))
}

pub fn is_final_phase(phase: &str) -> bool {
    !matches!(phase, "queued" | "running")
}

/// Appends entries to a history file from any thread.
pub struct Recorder {
    origin: Instant,
    file: Mutex<File>,
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create_new(path).with_context(|| format!("cannot create {path:?}"))?;
        let recorder = Self {
            origin: Instant::now(),
            file: Mutex::new(file),
        };
        recorder.record_event(Event::Header {
            version: FORMAT_VERSION,
        })?;
        Ok(recorder)
    }

    pub fn record_event(&self, event: Event) -> Result<()> {
        self.record_interval(Instant::now(), event)
    }

    /// Records an event that lasted from `start` until now.
    pub fn record_interval(&self, start: Instant, event: Event) -> Result<()> {
        let entry = Entry {
            start: start - self.origin,
            end: self.origin.elapsed(),
            event,
        };
        let line = serde_json::to_string(&entry)? + "\n";
        let mut file = self.file.lock().expect("no writer panics");
        Ok(file.write_all(line.as_bytes())?)
    }
}

pub fn read_history(path: &Path) -> Result<Vec<Entry>> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
    let entries: Vec<Entry> = serde_json::Deserializer::from_str(&text)
        .into_iter()
        .collect::<Result<_, _>>()
        .with_context(|| format!("cannot parse {path:?}"))?;
    let header = entries.first().map(|entry| &entry.event);
    ensure!(
        matches!(
            header,
            Some(Event::Header {
                version: FORMAT_VERSION
            })
        ),
        "{path:?} is not a history of format version {FORMAT_VERSION}"
    );
    Ok(entries)
}
