//! The workers that the leader knows, and when each may be a member.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::NodeId;
use crate::message::{Hello, WorkerId};
use crate::status::{EvictionCause, WorkerMetrics};

const MAX_BACKOFF: Duration = Duration::from_secs(600);

pub struct Entry {
    pub hello: Hello,
    pub metrics: WorkerMetrics,
    pub is_connected: bool,
    pub last_received_at: Duration,
    /// The resident memory of the process, or 0 while it has no run.
    pub memory_bytes: u64,
    /// On the volume of the segments, if the worker has reported it.
    pub free_disk_bytes: Option<u64>,
    /// `None` before the node's first eviction.
    pub backoff: Option<Duration>,
    /// An earlier session has lasted for `backoff`.
    is_backoff_served: bool,
    evicted_at: Duration,
    pub connected_at: Duration,
}

impl Entry {
    /// Whether the node has been connected, without an eviction, for as long as its backoff.
    pub fn is_eligible(&self, now: Duration) -> bool {
        self.is_connected && self.has_served_backoff(now)
    }

    fn has_served_backoff(&self, now: Duration) -> bool {
        self.is_backoff_served
            || now >= self.connected_at.max(self.evicted_at) + self.backoff.unwrap_or_default()
            || now >= self.evicted_at + 2 * MAX_BACKOFF
    }

    /// Doubles the backoff. A node without an eviction in twice `MAX_BACKOFF` starts over.
    fn record_eviction(&mut self, cause: EvictionCause, now: Duration) {
        let min_backoff = match cause {
            // Reconnecting shows that the fault is over.
            EvictionCause::ConnectionClosed | EvictionCause::HeartbeatTimeout => Duration::ZERO,
            // Only another epoch can show it, and that epoch costs a timeout if the fault remains.
            EvictionCause::LinkFailure => Duration::from_secs(20),
            EvictionCause::Straggler => Duration::from_secs(60),
        };
        let previous = self
            .backoff
            .filter(|_| now < self.evicted_at + 2 * MAX_BACKOFF);
        let doubled = previous.map_or(Duration::ZERO, |backoff| {
            2 * backoff + Duration::from_secs(4)
        });
        self.backoff = Some(doubled.clamp(min_backoff, MAX_BACKOFF));
        (self.evicted_at, self.is_backoff_served) = (now, false);
    }
}

#[derive(Default)]
pub struct WorkerRegistry {
    pub entries: BTreeMap<NodeId, Entry>,
    /// When a worker last connected or disconnected.
    pub changed_at: Duration,
}

impl WorkerRegistry {
    pub fn connect_worker(&mut self, hello: Hello, now: Duration) {
        let node = hello.peer.id.node;
        let previous = self.entries.get(&node);
        let entry = Entry {
            hello,
            metrics: WorkerMetrics::default(),
            is_connected: true,
            last_received_at: now,
            memory_bytes: 0,
            free_disk_bytes: None,
            backoff: previous.and_then(|entry| entry.backoff),
            is_backoff_served: previous
                .is_some_and(|it| it.has_served_backoff(it.last_received_at)),
            evicted_at: previous.map_or(Duration::ZERO, |entry| entry.evicted_at),
            connected_at: now,
        };
        self.entries.insert(node, entry);
        self.changed_at = now;
    }

    pub fn record_eviction(&mut self, worker: WorkerId, cause: EvictionCause, now: Duration) {
        if let Some(entry) = self.entries.get_mut(&worker.node) {
            entry.record_eviction(cause, now);
        }
    }

    /// `worker` must have connected.
    pub fn get_hello(&self, worker: WorkerId) -> &Hello {
        &self.entries[&worker.node].hello
    }

    /// Returns the share of its memory limit that `worker` uses.
    pub fn compute_memory_use(&self, worker: WorkerId) -> f64 {
        let entry = &self.entries[&worker.node];
        entry.memory_bytes as f64 / entry.hello.memory_limit.max(1) as f64
    }

    /// Returns those of `nodes` that have under half of their median free disk space, or of a higher
    /// quantile if `max_fault_count` full disks would include the median.
    pub fn list_full_disks(&self, nodes: &BTreeSet<NodeId>, max_fault_count: usize) -> Vec<NodeId> {
        let get_disk = |&node: &NodeId| Some((self.entries.get(&node)?.free_disk_bytes?, node));
        let mut disks = Vec::from_iter(nodes.iter().filter_map(get_disk));
        disks.sort_unstable();
        let reference = disks
            .get(max_fault_count.max(disks.len() / 2))
            .or(disks.last());
        let reference_bytes = reference.map_or(0, |disk| disk.0);
        let full_disks = disks.iter().take_while(|disk| disk.0 < reference_bytes / 2);
        full_disks.map(|disk| disk.1).collect()
    }

    /// Returns a proper subset of `nodes`: those whose memory limit exceeds that of `reporter` by at most an
    /// eighth, since the default limits of equal machines differ slightly. If those are all, the least limit
    /// replaces that of `reporter`, because every member reports a shortage of the sets.
    pub fn list_small_workers(&self, nodes: &BTreeSet<NodeId>, reporter: NodeId) -> Vec<NodeId> {
        let get_limit = |node: &NodeId| Some(self.entries.get(node)?.hello.memory_limit);
        let select_nodes = |limit: u64| {
            let is_small = |node: &NodeId| get_limit(node) <= Some(limit.saturating_add(limit / 8));
            Vec::from_iter(nodes.iter().copied().filter(is_small))
        };
        let limits = [
            get_limit(&reporter),
            nodes.iter().filter_map(get_limit).min(),
        ];
        (limits.into_iter().flatten().map(select_nodes))
            .find(|small_nodes| small_nodes.len() < nodes.len())
            .unwrap_or_default()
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
        let connected = self.entries.values().filter(|entry| entry.is_connected);
        connected
            .min_by_key(|entry| entry.backoff)
            .map(|entry| entry.hello.peer.id)
            .into_iter()
            .collect()
    }

    /// Counts disconnected workers too, so that timeouts never shrink under a leader.
    pub fn get_worker_count(&self) -> u32 {
        self.entries.len() as u32
    }
}
