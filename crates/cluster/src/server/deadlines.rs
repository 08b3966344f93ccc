//! Ends the runs whose deadline has passed, whether or not their client is alive.

use std::time::Duration;

use fleetcheck_engine::is_timer_held;

use super::Server;
use crate::log::get_unix_time_ms;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

impl Server {
    pub async fn enforce_deadlines(&self) {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let (state, now_ms) = (self.get_state(), get_unix_time_ms());
            if self.member.is_leader() && !state.is_sealed && !is_timer_held("deadline") {
                let runs = (state.queue.iter()).filter(|run| run.submission.is_overdue(now_ms));
                // The next poll repeats a cancellation that fails.
                futures::future::join_all(runs.map(|run| self.cancel_run(run.get_handle()))).await;
            }
        }
    }
}
