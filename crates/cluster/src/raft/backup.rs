//! Distinguishes a restored backup from a log that only lags.
//!
//! Their contents can be equal. But a backup is a copy of the log alone, so its data directory lacks
//! the marker file that a node keeps beside a log that it has used.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use tokio::time::timeout;

use super::membership::MembershipEdit;
use super::replica::Replica;
use crate::generation::RestoreId;
use crate::log::get_unix_time_ms;
use crate::store::Store;

pub fn get_marker_path(log_path: &Path) -> PathBuf {
    log_path.with_extension("used")
}

pub fn has_marker(store: &Store) -> io::Result<bool> {
    get_marker_path(store.get_path()).try_exists()
}

/// Gives the log a new [`RestoreId`]. Returns whether that is committed.
async fn commit_restore(replica: &Replica) -> bool {
    let edit = MembershipEdit::RecordRestore(RestoreId::create_random(), get_unix_time_ms());
    let result = replica.raft.change_membership(edit, true).await;
    result
        .inspect(|_| tracing::info!("restored the log from a backup"))
        .is_ok()
}

/// Creates the marker file, for a restored log only once a quorum holds a log. Returns on failure.
pub async fn mark_log_as_used(replica: &Replica) -> anyhow::Error {
    let mut leader = replica.watch_leader();
    while replica.is_backup() {
        _ = timeout(replica.timing.heartbeat, leader.changed()).await;
        let current_leader = leader.borrow().clone();
        if current_leader.is_some()
            && replica.is_restore_pending.load(Ordering::Relaxed)
            && (!replica.is_self(&current_leader) || commit_restore(replica).await)
        {
            replica.is_restore_pending.store(false, Ordering::Relaxed);
        }
    }
    let create_marker = |store: &Store| {
        if !has_marker(store)? {
            File::create(get_marker_path(store.get_path()))?;
            File::open(store.get_path().with_file_name("."))?.sync_all()?;
        }
        Ok(())
    };
    match replica.disk.run_task(create_marker).await {
        Ok(()) => std::future::pending().await,
        Err(error) => error.into(),
    }
}
