//! The workers that the leader knows, and when each may be a member.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::backoff::{Backoff, compute_min_service_time};
use crate::message::{Hello, WorkerId};
use crate::status::{EvictionCause, WorkerMetrics};
use crate::{NodeId, Timeouts};

/// The backoffs of this many disconnected token workers are kept.
const MAX_DEPARTED_COUNT: usize = 1024;
/// The highest worker count is remembered for this long.
const PEAK_RETENTION: Duration = Duration::from_secs(60);

pub struct Entry {
    pub hello: Hello,
    pub metrics: WorkerMetrics,
    pub is_connected: bool,
    pub is_leaving: bool,
    /// A run has evicted the worker for its silence, and nothing has arrived since.
    pub is_suspected: bool,
    pub last_received_at: Duration,
    /// What the last acknowledgment told the worker.
    pub timeouts: Timeouts,
    /// The resident memory of the process, or 0 while it has no run.
    pub memory_bytes: u64,
    /// The files of the runs of which it is a member.
    pub disk_bytes: u64,
    /// On the volume of the segments, if the worker has reported it.
    pub free_disk_bytes: Option<u64>,
    pub connected_at: Duration,
    backoff: Backoff,
}

impl Entry {
    /// Whether the worker stays, and has been connected without an eviction for as long as its backoff.
    pub fn is_eligible(&self, now: Duration) -> bool {
        self.is_available() && self.backoff.is_served(self.connected_at, now)
    }

    fn is_available(&self) -> bool {
        self.is_connected && !self.is_leaving && !self.is_suspected
    }

    pub fn is_overdue(&self, now: Duration) -> bool {
        now > self.last_received_at + self.timeouts.overdue
    }

    pub fn is_token_worker(&self) -> bool {
        self.hello.token.is_some()
    }

    /// Returns the bytes that runs can store, or `u64::MAX` before the worker's first report.
    pub fn get_disk_capacity(&self) -> u64 {
        (self.free_disk_bytes.unwrap_or(u64::MAX)).saturating_add(self.disk_bytes)
    }

    /// Returns the backoff for the worker's next session.
    fn get_remaining_backoff(&self) -> Backoff {
        (self.backoff).end_session(self.connected_at, self.last_received_at)
    }
}

#[derive(Default)]
pub struct WorkerRegistry {
    /// The nodes of the cluster file that have had a session, and the token workers that have one now.
    pub entries: BTreeMap<NodeId, Entry>,
    /// When a node of the cluster file last connected or disconnected, or the workers exceeded their
    /// peak count. Token workers that only replace others leave it unchanged.
    pub changed_at: Duration,
    peak_count: usize,
    peak_at: Duration,
    /// Oldest first.
    departed_backoffs: VecDeque<(NodeId, Backoff)>,
}

impl WorkerRegistry {
    pub fn connect_worker(&mut self, hello: Hello, now: Duration) {
        let (node, is_token_worker) = (hello.peer.id.node, hello.token.is_some());
        let index = self.departed_backoffs.iter().position(|it| it.0 == node);
        let departed = index.and_then(|index| self.departed_backoffs.remove(index));
        let backoff = (self.entries.get(&node).map(Entry::get_remaining_backoff))
            .or(departed.map(|(_, backoff)| backoff));
        let entry = Entry {
            hello,
            metrics: WorkerMetrics::default(),
            is_connected: true,
            is_leaving: false,
            is_suspected: false,
            last_received_at: now,
            timeouts: Timeouts::for_worker_count(0),
            memory_bytes: 0,
            disk_bytes: 0,
            free_disk_bytes: None,
            connected_at: now,
            backoff: backoff.unwrap_or_default(),
        };
        self.entries.insert(node, entry);
        if !is_token_worker || self.entries.len() > self.get_peak_count(now) {
            self.changed_at = now;
        }
        self.record_peak(now);
    }

    /// `worker` must have a session.
    pub fn disconnect_worker(&mut self, worker: WorkerId, now: Duration) {
        self.record_peak(now);
        let entry = (self.find_connected(worker)).expect("the worker has a session");
        entry.is_connected = false;
        if !entry.is_token_worker() {
            self.changed_at = now;
            return;
        }
        let backoff = entry.get_remaining_backoff();
        self.entries.remove(&worker.node);
        if backoff.get_duration().is_some() {
            self.departed_backoffs.push_back((worker.node, backoff));
            if self.departed_backoffs.len() > MAX_DEPARTED_COUNT {
                self.departed_backoffs.pop_front();
            }
        }
    }

    fn get_peak_count(&self, now: Duration) -> usize {
        usize::from(now < self.peak_at + PEAK_RETENTION) * self.peak_count
    }

    fn record_peak(&mut self, now: Duration) {
        if self.entries.len() >= self.get_peak_count(now) {
            (self.peak_count, self.peak_at) = (self.entries.len(), now);
        }
    }

    /// Whether token workers have vanished recently, and are not all replaced.
    pub fn is_below_peak(&self, now: Duration) -> bool {
        self.entries.len() < self.get_peak_count(now)
    }

    pub fn record_eviction(&mut self, worker: WorkerId, cause: EvictionCause, now: Duration) {
        let min_service_time = compute_min_service_time(self.entries.len());
        if let Some(entry) = self.entries.get_mut(&worker.node) {
            // A worker that has served for long does not fail in a loop.
            let eligible_at = entry.connected_at + entry.backoff.get_duration().unwrap_or_default();
            if cause.is_loss() && now >= eligible_at + min_service_time {
                entry.backoff = Backoff::default();
            }
            entry.backoff.record_eviction(cause, now);
        }
    }

    /// `worker` must be connected.
    pub fn get_hello(&self, worker: WorkerId) -> &Hello {
        &self.entries[&worker.node].hello
    }

    /// Returns the share of its memory limit that `worker` uses.
    pub fn compute_memory_use(&self, worker: WorkerId) -> f64 {
        self.entries.get(&worker.node).map_or(0.0, |entry| {
            entry.memory_bytes as f64 / entry.hello.memory_limit.max(1) as f64
        })
    }

    /// Returns the share of the available disk space that `worker` uses, if a run may store `limit` bytes.
    pub fn compute_disk_use(&self, worker: WorkerId, limit: Option<u64>) -> f64 {
        self.entries.get(&worker.node).map_or(0.0, |entry| {
            let capacity = (entry.get_disk_capacity()).min(limit.unwrap_or(u64::MAX));
            entry.disk_bytes as f64 / capacity.max(1) as f64
        })
    }

    /// Returns the entry of `worker`, if it is the node's current process and has a session.
    pub fn find_connected(&mut self, worker: WorkerId) -> Option<&mut Entry> {
        self.entries
            .get_mut(&worker.node)
            .filter(|entry| entry.is_connected && entry.hello.peer.id == worker)
    }

    /// Returns the workers for which `predicate` holds, by node id.
    pub fn list_workers(&self, predicate: impl Fn(&Entry) -> bool) -> Vec<WorkerId> {
        self.entries
            .values()
            .filter(|entry| predicate(entry))
            .map(|entry| entry.hello.peer.id)
            .collect()
    }

    pub fn list_connected_workers(&self) -> Vec<WorkerId> {
        self.list_workers(|entry| entry.is_connected)
    }

    /// Returns the workers that may be members. Backoffs are ignored if they exclude every
    /// connected worker; then the worker with the shortest one is the only candidate.
    pub fn list_candidates(&self, now: Duration) -> Vec<WorkerId> {
        let eligible = self.list_workers(|entry| entry.is_eligible(now));
        if !eligible.is_empty() {
            return eligible;
        }
        let connected = (self.entries.values()).filter(|it| it.is_available());
        connected
            .min_by_key(|entry| entry.backoff.get_duration())
            .map(|entry| entry.hello.peer.id)
            .into_iter()
            .collect()
    }

    /// Counts the disconnected nodes of the cluster file too, which are expected to return.
    pub fn get_worker_count(&self) -> u32 {
        self.entries.len() as u32
    }
}
