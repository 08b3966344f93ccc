//! The allocations that an exhausted run can get, and what each of them provides.

use std::collections::BTreeSet;

use super::context::SchedulerContext;
use super::registry::Entry;
use crate::NodeId;
use crate::status::RetryCause;

/// Memory counts as more if it exceeds another amount by this part of it. The default limits of equal
/// machines differ slightly, and the number of token workers fluctuates.
const MARGIN_DIVISOR: u64 = 8;
/// Disk space counts as more beyond this factor, because it is measured while runs write.
const DISK_FACTOR: u64 = 2;

/// Selects among the workers that may be members. The default selects all.
#[derive(Clone, Default, PartialEq)]
pub struct Allocation {
    min_memory_limit: u64,
    excluded_nodes: BTreeSet<NodeId>,
}

#[derive(Clone, Copy)]
pub struct Capacity {
    /// Without the part of the token workers that turnover may take.
    pub stable_worker_count: usize,
    total_memory: u64,
    token_worker_memory: u64,
    /// One member confirms a counterexample, and may hold all sets.
    min_memory: u64,
    min_disk: u64,
    has_coordinator: bool,
    /// The leader's answers to clients take memory that no run can spill.
    has_leader: bool,
}

fn add_margin(bytes: u64) -> u64 {
    bytes.saturating_add(bytes / MARGIN_DIVISOR)
}

impl Capacity {
    /// Whether this is better than `other` in any respect.
    pub fn exceeds_capacity(&self, other: &Self) -> bool {
        let margin = other.token_worker_memory / MARGIN_DIVISOR;
        self.total_memory > other.total_memory.saturating_add(margin)
            || self.min_memory > add_margin(other.min_memory)
            || self.min_disk > other.min_disk.saturating_mul(DISK_FACTOR)
            || !self.has_coordinator && other.has_coordinator
            || !self.has_leader && other.has_leader
    }

    /// A member that fills its disk reports its files late, so its disk seems to grow once they are deleted.
    /// Returns this capacity with at least the disk space of `initial`, which was measured without them.
    pub fn with_disk_space_of(self, initial: Option<Self>) -> Self {
        let min_disk = self.min_disk.max(initial.map_or(0, |it| it.min_disk));
        Self { min_disk, ..self }
    }
}

impl Allocation {
    pub fn includes(&self, entry: &Entry) -> bool {
        entry.hello.memory_limit >= self.min_memory_limit
            && !self.excluded_nodes.contains(&entry.hello.peer.id.node)
    }

    fn list_entries<'a>(&self, context: &'a SchedulerContext) -> Vec<&'a Entry> {
        let candidates = context.registry.list_candidates(context.now).into_iter();
        let entries = candidates.map(|worker| &context.registry.entries[&worker.node]);
        entries.filter(|entry| self.includes(entry)).collect()
    }

    /// Returns `None` if the allocation has no worker.
    pub fn measure_capacity(&self, context: &SchedulerContext) -> Option<Capacity> {
        let entries = self.list_entries(context);
        let get_memory = |entry: &&Entry| entry.hello.memory_limit.max(1);
        let token_workers = entries.iter().filter(|entry| entry.is_token_worker());
        let mut nodes = entries.iter().map(|entry| entry.hello.peer.id.node);
        Some(Capacity {
            stable_worker_count: entries.len()
                - token_workers.clone().count() / MARGIN_DIVISOR as usize,
            total_memory: entries.iter().map(get_memory).fold(0, u64::saturating_add),
            token_worker_memory: token_workers.map(get_memory).fold(0, u64::saturating_add),
            min_memory: entries.iter().map(get_memory).min()?,
            min_disk: entries.iter().map(|it| it.get_disk_capacity()).min()?,
            has_coordinator: nodes.clone().any(|it| context.coordinators.contains(&it)),
            has_leader: nodes.any(|node| Some(node) == context.leader_node),
        })
    }

    /// Returns the allocations without the workers that may have caused the shortage of `reporter` in
    /// this one, most likely first.
    pub fn list_alternatives(
        &self,
        reporter: NodeId,
        context: &SchedulerContext,
    ) -> Vec<(RetryCause, Self)> {
        let entries = self.list_entries(context);
        let exclude_nodes = |nodes: &BTreeSet<NodeId>| Self {
            excluded_nodes: &self.excluded_nodes | nodes,
            ..self.clone()
        };
        let mut alternatives = vec![(
            RetryCause::FallbackWorker,
            exclude_nodes(&context.coordinators),
        )];
        let max_fault_count = (context.workers.len() + context.coordinators.len()) / 3;
        let full_nodes = list_full_disks(&entries, max_fault_count);
        if full_nodes.contains(&reporter) {
            alternatives.push((RetryCause::FullDisk, exclude_nodes(&full_nodes)));
        }
        if context.leader_node == Some(reporter) {
            alternatives.push((RetryCause::BusyLeader, exclude_nodes(&[reporter].into())));
        }
        // Every member reports a shortage of the sets, whichever has caused it.
        let limits = [
            (context.registry.entries.get(&reporter)).map(|entry| entry.hello.memory_limit),
            entries.iter().map(|entry| entry.hello.memory_limit).min(),
        ];
        for excluded_nodes in [&self.excluded_nodes, &BTreeSet::new()] {
            alternatives.extend(limits.iter().flatten().map(|&limit| {
                let allocation = Self {
                    min_memory_limit: add_margin(limit).saturating_add(1),
                    excluded_nodes: excluded_nodes.clone(),
                };
                (RetryCause::SmallWorker, allocation)
            }));
        }
        // An exclusion that removes no worker is no alternative.
        alternatives.retain(|(_, it)| !entries.iter().all(|entry| it.includes(entry)));
        alternatives
    }
}

/// Returns those of `entries` that have under half of their median free disk space, or of a higher
/// quantile if `max_fault_count` full disks would include the median.
fn list_full_disks(entries: &[&Entry], max_fault_count: usize) -> BTreeSet<NodeId> {
    let get_disk = |entry: &&Entry| Some((entry.free_disk_bytes?, entry.hello.peer.id.node));
    let mut disks = Vec::from_iter(entries.iter().filter_map(get_disk));
    disks.sort_unstable();
    let reference = (disks.get(max_fault_count.max(disks.len() / 2))).or(disks.last());
    let max_bytes = reference.map_or(0, |disk| disk.0 / DISK_FACTOR);
    let full_disks = disks.iter().take_while(|disk| disk.0 < max_bytes);
    full_disks.map(|disk| disk.1).collect()
}
