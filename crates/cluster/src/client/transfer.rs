//! Tells a slow transfer from a silent leader.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::io::{InspectReader, InspectWriter};

use crate::api::ATTEMPT_TIMEOUT;
use crate::net::Stream;

/// Fewer bytes than one TLS record are no sign of a long transfer.
const MIN_TRANSFER_BYTES: usize = 16 << 10;

/// Counts the bytes of the current attempt of a request. Clones share the count.
#[derive(Clone, Default)]
pub struct TransferMonitor(Arc<Mutex<Attempt>>);

#[derive(Default)]
struct Attempt {
    index: u64,
    byte_count: usize,
    transferred_at: Option<Instant>,
}

impl TransferMonitor {
    pub fn monitor_stream(&self, stream: Stream) -> Stream {
        let monitor = self.clone();
        let count_bytes = move |bytes: &[u8]| {
            let mut attempt = monitor.0.lock();
            attempt.byte_count += bytes.len();
            attempt.transferred_at = (attempt.byte_count >= MIN_TRANSFER_BYTES).then(Instant::now);
        };
        let reader = InspectReader::new(stream, count_bytes.clone());
        Box::new(InspectWriter::new(reader, count_bytes))
    }

    pub fn start_attempt(&self) {
        let mut attempt = self.0.lock();
        *attempt = Attempt {
            index: attempt.index + 1,
            ..Attempt::default()
        };
    }

    /// Returns `None` if `future` outlasts `timeout`, and the attempt of that time stops transferring.
    pub async fn run_with_timeout<F: Future>(
        &self,
        timeout: Duration,
        future: F,
    ) -> Option<F::Output> {
        let wait_for_silence = async {
            sleep(timeout).await;
            let index = self.0.lock().index;
            let get_deadline = || {
                let attempt = self.0.lock();
                let deadline = attempt.transferred_at? + timeout.min(ATTEMPT_TIMEOUT);
                (attempt.index == index && deadline > Instant::now()).then_some(deadline)
            };
            while let Some(deadline) = get_deadline() {
                sleep_until(deadline).await;
            }
        };
        tokio::select! {
            biased;
            output = future => Some(output),
            () = wait_for_silence => None,
        }
    }
}
