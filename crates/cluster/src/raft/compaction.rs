//! Takes snapshots, and purges the entries that they replace.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use tokio::sync::watch;
use tokio::time::sleep;

use super::disk::Disk;
use super::state_machine::Raft;
use crate::log::LogState;

/// A snapshot needs this many new entries, and as many entries before it are kept.
const MIN_ENTRY_COUNT: u64 = 64;
/// Fewer entries cause a snapshot if their JSON exceeds the queued models by this. A restart decodes them
/// all at once, but a snapshot holds those models too, and copies them several times.
const MAX_REPLAY_BYTES: usize = 4 << 20;
/// The limit on the entries that are kept for a slow follower.
const MAX_KEPT_ENTRY_COUNT: u64 = 1 << 14;
/// No entries are kept for a follower that has been silent for this long.
const FOLLOWER_TIMEOUT: Duration = Duration::from_secs(10);
/// A snapshot copies the queue, so it also needs this many new entries per queued run.
const ENTRIES_PER_QUEUED_RUN: u64 = 4;
/// Entries outlive their snapshot by this long, so that a follower that lags needs no snapshot.
const PURGE_DELAY: Duration = Duration::from_secs(1);

pub async fn compact_log(
    raft: &Raft,
    disk: &Disk,
    mut states: watch::Receiver<Arc<LogState>>,
) -> anyhow::Error {
    let mut deleted_runs = states.borrow().deleted_runs.clone();
    // The entries of a deleted run hold its model and its result. They stay only while a follower needs them.
    let mut has_deleted_entries = false;
    loop {
        let state = states.borrow_and_update().clone();
        let entry_count = get_applied_index(raft).saturating_sub(get_snapshot_index(raft));
        let has_deletion = state.deleted_runs != deleted_runs;
        let queue_cost = ENTRIES_PER_QUEUED_RUN * state.queue.len() as u64;
        let appended_bytes = disk.appended_bytes.load(Ordering::Relaxed);
        let has_large_entries = entry_count > 0
            && appended_bytes > MAX_REPLAY_BYTES
            && appended_bytes > MAX_REPLAY_BYTES + count_queued_bytes(&state);
        if has_deletion || has_large_entries || entry_count >= MIN_ENTRY_COUNT.max(queue_cost) {
            deleted_runs.clone_from(&state.deleted_runs);
            disk.appended_bytes.store(0, Ordering::Relaxed);
            _ = raft.trigger().snapshot().await;
        } else if !has_deleted_entries {
            // Entries that change no run count too.
            _ = tokio::time::timeout(PURGE_DELAY, states.changed()).await;
            continue;
        }
        sleep(PURGE_DELAY).await;
        has_deleted_entries |= has_deletion;
        let min_kept_count = if has_deleted_entries {
            0
        } else {
            MIN_ENTRY_COUNT
        };
        let kept_count = count_awaited_entries(raft).clamp(min_kept_count, MAX_KEPT_ENTRY_COUNT);
        if let Some(index) = get_snapshot_index(raft).checked_sub(kept_count) {
            _ = raft.trigger().purge_log(index).await;
        }
        if has_deletion || kept_count == 0 {
            has_deleted_entries = kept_count > 0;
            sleep(PURGE_DELAY).await;
            _ = disk.run_task(|store| store.shrink_file()).await;
        }
    }
}

fn count_queued_bytes(state: &LogState) -> usize {
    let texts = (state.queue.iter()).flat_map(|run| run.submission.spec.list_texts());
    texts.map(|text| text.len()).sum()
}

/// Returns the number of entries before the snapshot that a live follower lacks. Without them, a follower
/// whose transfer outlasts a snapshot would need the next snapshot, and never catch up.
fn count_awaited_entries(raft: &Raft) -> u64 {
    let metrics = raft.metrics().borrow_watched().clone();
    let matched = metrics.replication.unwrap_or_default();
    let live_nodes = (metrics.heartbeat.into_iter().flatten()).filter(|(_, time)| {
        time.is_some_and(|time| openraft::Instant::elapsed(&*time) < FOLLOWER_TIMEOUT)
    });
    let lengths = live_nodes.map(|(node, _)| matched.get(&node).copied().flatten().next_index());
    (lengths.min()).map_or(0, |length| {
        (get_snapshot_index(raft) + 1).saturating_sub(length)
    })
}

fn get_applied_index(raft: &Raft) -> u64 {
    let last_applied = raft.data_metrics().borrow_watched().last_applied;
    last_applied.map_or(0, |log_id| log_id.index)
}

fn get_snapshot_index(raft: &Raft) -> u64 {
    let snapshot = raft.data_metrics().borrow_watched().snapshot;
    snapshot.map_or(0, |log_id| log_id.index)
}
