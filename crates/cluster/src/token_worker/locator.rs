//! Finds the leader for a worker that has no log.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use crate::log::Leader;
use crate::net::{Network, Service, split_into_frames};
use crate::session_messages::{LogStatus, SessionRequest};

/// The time from one probe to the next, unless the first fails sooner. It doubles, because thousands of
/// workers may search at once, and each probe costs a member a TLS handshake.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(1500);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(30);
const WARNING_INTERVAL: Duration = Duration::from_secs(30);
const MAX_ANSWER_BYTES: usize = 1 << 10;

/// Most members have refused the worker's token, build or cluster id.
#[derive(Debug, thiserror::Error)]
#[error("the cluster refuses this worker; {0}")]
pub struct WorkerRefused(String);

pub struct LeaderLocator {
    pub network: Network,
    /// Of the members.
    pub addresses: Vec<String>,
    pub leaders: watch::Sender<Option<Leader>>,
}

impl LeaderLocator {
    /// Probes the members whenever the worker has no session, or one with a leader without a quorum.
    pub async fn track_leader(
        &mut self,
        mut log_status: watch::Receiver<Option<LogStatus>>,
    ) -> WorkerRefused {
        let has_quorum =
            |status: &Option<LogStatus>| status.as_ref().is_some_and(|it| it.has_quorum);
        loop {
            self.addresses.shuffle(&mut rand::rng());
            tokio::select! {
                refusal = self.probe_members() => return refusal,
                () = async { _ = log_status.wait_for(has_quorum).await } => {}
            }
            if let Some(leader) = &*self.leaders.borrow() {
                tracing::info!(
                    leader = leader.address,
                    term = leader.term,
                    "joined the cluster"
                );
            }
            _ = log_status.wait_for(|status| !has_quorum(status)).await;
        }
    }

    /// Publishes each leader that a member names. A paused member delays the next probe only briefly.
    async fn probe_members(&self) -> WorkerRefused {
        let mut addresses = self.addresses.iter().cycle();
        let (mut probes, mut in_flight) = (FuturesUnordered::new(), HashSet::new());
        // One refusal proves little: that member may be upgraded first, or another cluster may have its address.
        let mut refusals = BTreeMap::new();
        let (mut probe_at, mut warn_at) = (Instant::now(), Instant::now() + 2 * MIN_PROBE_INTERVAL);
        let mut interval = MIN_PROBE_INTERVAL;
        loop {
            let (address, result) = tokio::select! {
                Some(answer) = probes.next() => answer,
                () = sleep_until(probe_at) => {
                    probe_at = Instant::now() + interval;
                    interval = (2 * interval).min(MAX_PROBE_INTERVAL);
                    if let Some(address) = addresses.next().filter(|&it| in_flight.insert(it)) {
                        probes.push(async move { (address, self.probe_member(address).await) });
                    }
                    continue;
                }
            };
            in_flight.remove(address);
            refusals.remove(address);
            let cause = match result {
                Ok(Some(leader)) => {
                    let cause = format!("it names the leader at {}", leader.address);
                    (self.leaders)
                        .send_if_modified(|it| it.replace(leader.clone()) != Some(leader));
                    cause
                }
                Ok(None) => "it knows no leader".to_owned(),
                Err(error) => {
                    interval = MIN_PROBE_INTERVAL;
                    probe_at = probe_at.min(Instant::now() + RETRY_DELAY);
                    refusals.extend(describe_refusal(&error).map(|cause| (address, cause)));
                    error.to_string()
                }
            };
            if 2 * refusals.len() > self.addresses.len() {
                return WorkerRefused(format!("{address}: {}", refusals[address]));
            }
            if Instant::now() >= warn_at {
                warn_at = Instant::now() + WARNING_INTERVAL;
                tracing::warn!("no session with a leader that has a quorum; {address}: {cause}");
            }
        }
    }

    async fn probe_member(&self, address: &str) -> io::Result<Option<Leader>> {
        let probe = async {
            let stream = self.network.connect(address, Service::Scheduler).await?;
            let (mut reader, mut writer) = split_into_frames(stream, MAX_ANSWER_BYTES);
            let previous = self.leaders.borrow().clone();
            (writer.send_message(&SessionRequest::LocateLeader { previous })).await?;
            reader.receive_message().await
        };
        timeout(PROBE_TIMEOUT, probe).await?
    }
}

/// Returns the cause of `error`, if a retry cannot remove it.
fn describe_refusal(error: &io::Error) -> Option<String> {
    match error.get_ref().and_then(|error| error.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(_)) => Some(format!(
            "it belongs to another cluster than the token ({error})"
        )),
        _ => (error.kind() == io::ErrorKind::PermissionDenied && error.raw_os_error().is_none())
            .then(|| error.to_string()),
    }
}
