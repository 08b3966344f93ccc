//! Distinguishes a restored backup from a log that only lags.
//!
//! Their contents can be equal. But a backup is a copy of the log alone, so its data directory lacks
//! the marker file that a node keeps beside a log that it has used.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use tokio::time::sleep;

use super::replica::Replica;
use crate::store::Store;

pub fn get_marker_path(log_path: &Path) -> PathBuf {
    log_path.with_extension("used")
}

pub fn has_marker(store: &Store) -> io::Result<bool> {
    get_marker_path(store.get_path()).try_exists()
}

/// Creates the marker file, for a restored log only after this node's admission. Returns on failure.
pub async fn mark_log_as_used(replica: &Replica) -> anyhow::Error {
    while replica.is_backup() {
        sleep(replica.timing.heartbeat).await;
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
