//! Measures the volume of a worker's segments. Heartbeats do not touch it, so they show neither a
//! stalled nor a full disk.

use std::io;
use std::path::Path;
use std::time::Duration;

use fleetcheck_protocol::message::WorkerMessage;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

use super::Driver;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// It doubles after each stall, so that a disk which is only slow does not end every epoch.
pub(super) const INITIAL_STALL_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(160);
/// The leader is told of changes by more than one part in this many.
const CHANGE_DIVISOR: u64 = 8;

/// Returns the free bytes of `directory`, which need not exist yet, or 0 if it cannot take a file.
/// Blocks while the volume is stalled.
pub(super) fn probe_directory(directory: &Path) -> u64 {
    let path = (directory.ancestors().find(|path| path.exists())).unwrap_or(Path::new("."));
    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    match rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR) {
        Ok(_) | Err(Errno::OPNOTSUPP | Errno::ISDIR) => {
            rustix::fs::statvfs(path).map_or(0, |disk| disk.f_bavail.saturating_mul(disk.f_frsize))
        }
        Err(_) => 0,
    }
}

pub(super) async fn probe_segments(driver: &Driver) -> io::Result<u64> {
    let directory = driver.context.segment_directory.clone();
    Ok(tokio::task::spawn_blocking(move || probe_directory(&directory)).await?)
}

pub(super) fn report_free_space(driver: &Driver, free_bytes: u64) {
    if let Some(session) = &driver.state.lock().session {
        session.send_message(WorkerMessage::FreeDiskSpace(free_bytes));
    }
}

/// Passes the results of `probe` to `report`, and returns once one takes longer than `stall_timeout`.
pub(super) async fn monitor_disk<F: Future<Output = io::Result<u64>>>(
    mut probe: impl FnMut() -> F,
    mut report: impl FnMut(u64),
    stall_timeout: &mut Duration,
) -> io::Error {
    let mut reported_bytes: Option<u64> = None;
    loop {
        let free_bytes = match tokio::time::timeout(*stall_timeout, probe()).await {
            Ok(Ok(free_bytes)) => free_bytes,
            Ok(Err(error)) => return error,
            Err(error) => {
                tracing::warn!(
                    ?stall_timeout,
                    "the disk is stalled; leaving all runs until it responds"
                );
                *stall_timeout = (2 * *stall_timeout).min(MAX_STALL_TIMEOUT);
                return error.into();
            }
        };
        if reported_bytes.is_none_or(|bytes| bytes.abs_diff(free_bytes) > bytes / CHANGE_DIVISOR) {
            report(*reported_bytes.insert(free_bytes));
        }
        tokio::time::sleep(PROBE_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_monitor_reports_large_changes_and_ends_at_a_stall() {
        let (mut results, mut reports) = ([800, 790, 100].into_iter(), Vec::new());
        let probe = || {
            let result = results.next();
            async move {
                match result {
                    Some(free_bytes) => Ok(free_bytes),
                    None => std::future::pending().await,
                }
            }
        };
        let mut timeout = INITIAL_STALL_TIMEOUT;
        let error = monitor_disk(probe, |bytes| reports.push(bytes), &mut timeout).await;
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
        assert_eq!(
            (reports, timeout),
            (vec![800, 100], 2 * INITIAL_STALL_TIMEOUT)
        );
    }

    #[test]
    fn only_a_directory_that_cannot_take_a_file_has_no_free_space() {
        let file = tempfile::NamedTempFile::new().unwrap();
        assert!(probe_directory(&file.path().with_extension("missing")) > 0);
        assert_eq!(probe_directory(&file.path().join("segments")), 0);
    }
}
