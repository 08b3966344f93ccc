//! Finds the leader, and repeats a request until a leader answers it.

use std::collections::HashSet;
use std::io;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tokio::time::{Instant, interval, sleep, timeout};

use super::ClientError;
use super::transfer::TransferMonitor;
use crate::api::{ATTEMPT_TIMEOUT, LOCATE_WAIT, MAX_RESPONSE_BYTES, Request, Response};
use crate::config::{ClusterConfig, Role};
use crate::net::{FrameReader, FrameWriter, Network, PING_BYTES, Service, split_into_frames};

const RETRY_DELAY: Duration = Duration::from_millis(20);
/// A search for the leader asks `PROBES_PER_INTERVAL` more nodes after each interval.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const PROBES_PER_INTERVAL: usize = 3;
/// A probe takes four round trips. Until a node answers, each timeout lengthens the next ones, up to this factor.
const MAX_PROBE_TIMEOUT_FACTOR: u32 = 3;
/// A leader that other nodes name, and that does not answer for this long, is asked to hand over.
const UNREACHABLE_LEADER_TIMEOUT: Duration = Duration::from_secs(8);
/// If no node has answered a large ping within this time, the fault is that of the client's own link.
const FIRST_PONG_TIMEOUT: Duration = Duration::from_secs(4);
/// It covers a handover. After it, a leader that answers only small requests is accepted again.
const MAX_PING_TIME: Duration = Duration::from_secs(20);

/// The time after a timeout in which a node counts as silent unless it answers a large ping.
#[derive(Default)]
struct PingPhase {
    started_at: Option<Instant>,
    has_pong: bool,
}

impl PingPhase {
    /// The first call starts the phase.
    fn is_active(&mut self) -> bool {
        let duration = if self.has_pong {
            MAX_PING_TIME
        } else {
            FIRST_PONG_TIMEOUT
        };
        self.started_at.get_or_insert_with(Instant::now).elapsed() < duration
    }
}

struct Connection {
    reader: FrameReader,
    writer: FrameWriter,
}

impl Connection {
    async fn call(&mut self, request: &Request) -> io::Result<Response> {
        self.writer.send_message(request).await?;
        self.reader.receive_message().await
    }
}

pub struct Session {
    network: Network,
    /// Coordinators first, then workers in random order.
    addresses: Vec<String>,
    config: ClusterConfig,
    leader: Option<Connection>,
    /// The last leader that a node has named, and since when it has not answered. It outlasts a request.
    silent_leader: Option<(String, Instant)>,
    /// It exists if the last request that was sent got neither a response nor an error in time.
    ping_phase: Option<PingPhase>,
    /// The most informative cause of the current request's failure.
    pub detail: Option<String>,
    /// A leader may have received a request that has had no answer since.
    pub has_unanswered_request: bool,
    pub transfers: TransferMonitor,
}

impl Session {
    pub fn new(config: &ClusterConfig, network: Network) -> Self {
        let mut session = Self {
            network,
            addresses: Vec::new(),
            config: config.clone(),
            leader: None,
            silent_leader: None,
            ping_phase: None,
            detail: None,
            has_unanswered_request: false,
            transfers: TransferMonitor::default(),
        };
        session.load_nodes();
        session
    }

    /// The cluster file may have changed since this client started.
    fn load_nodes(&mut self) {
        match self.config.reload() {
            Ok(current) => self.config = current,
            Err(error) => tracing::debug!("{error:#}"),
        }
        self.config.apply_revocations(&self.network);
        let mut nodes = Vec::from_iter(self.config.iter_nodes().map(|(_, node)| node));
        nodes.shuffle(&mut rand::rng());
        nodes.sort_by_key(|node| node.role != Role::Coordinator);
        self.addresses = nodes.iter().map(|node| node.address.clone()).collect();
    }

    /// Retries until `extract` accepts a response. A leader may take `wait` to answer.
    pub async fn call<T>(
        &mut self,
        request: &Request,
        wait: Duration,
        extract: fn(Response) -> Option<T>,
    ) -> Result<T, ClientError> {
        let mut attempt_timeout = ATTEMPT_TIMEOUT;
        loop {
            let mut leader = match self.leader.take() {
                Some(leader) => leader,
                None => self.find_leader().await,
            };
            self.has_unanswered_request = true;
            self.transfers.start_attempt();
            let response =
                (self.transfers).run_with_timeout(wait + attempt_timeout, leader.call(request));
            // The caller's own timeout may drop this future.
            self.ping_phase = Some(PingPhase::default());
            let response = response.await;
            self.ping_phase.take_if(|_| response.is_some());
            match response {
                Some(Ok(Response::Refused(message))) => return Err(ClientError::Refused(message)),
                Some(Ok(Response::Overloaded(message))) => {
                    return Err(ClientError::Overloaded(message));
                }
                Some(Ok(Response::LostRun(run))) => return Err(ClientError::LostRun(run)),
                Some(Ok(response)) => {
                    if let Some(value) = extract(response) {
                        (self.leader, self.has_unanswered_request) = (Some(leader), false);
                        return Ok(value);
                    }
                }
                Some(Err(error)) => tracing::debug!(%error, "the connection to the leader failed"),
                None => attempt_timeout *= 2,
            }
            self.detail = Some("the last leader did not complete the request".to_owned());
            sleep(RETRY_DELAY).await;
        }
    }

    /// Lists the addresses of the nodes that do not answer within `max_wait`.
    pub async fn list_silent_addresses(&self, max_wait: Duration) -> Vec<String> {
        let probes = self.addresses.iter().map(async |address| {
            let probe = probe_node(&self.network, address, false, &self.transfers, None, false);
            let has_answered = matches!(timeout(max_wait, probe).await, Ok(Ok(_)));
            (!has_answered).then(|| address.clone())
        });
        join_all(probes).await.into_iter().flatten().collect()
    }

    /// Asks a growing number of nodes at once, so that dead and paused ones cost little time.
    async fn find_leader(&mut self) -> Connection {
        self.load_nodes();
        let may_bootstrap = self.config.get_bootstrap_path().exists();
        let ping_phase = &mut self.ping_phase;
        let (network, transfers) = (&self.network, &self.transfers);
        let probe =
            async |address: String, unreachable_leader, sends_large_ping: bool, factor: u32| {
                let probe = timeout(
                    LOCATE_WAIT + ATTEMPT_TIMEOUT * if sends_large_ping { 2 } else { factor },
                    probe_node(
                        network,
                        &address,
                        may_bootstrap,
                        transfers,
                        unreachable_leader,
                        sends_large_ping,
                    ),
                );
                let result = probe.await.unwrap_or_else(|elapsed| Err(elapsed.into()));
                (address, result, sends_large_ping)
            };
        let mut candidates = self.addresses.iter().cycle();
        let mut in_flight = HashSet::new();
        let mut probes = FuturesUnordered::new();
        let mut ticks = interval(PROBE_INTERVAL);
        let silent_leader = &mut self.silent_leader;
        let (mut is_reporting, mut has_seen_log) = (false, false);
        let mut timeout_factor = 1;
        let connection = loop {
            let addresses: Vec<String> = tokio::select! {
                _ = ticks.tick() => (&mut candidates).take(PROBES_PER_INTERVAL).cloned().collect(),
                Some((address, result, has_pinged)) = probes.next() => {
                    let address: String = address;
                    in_flight.remove(&address);
                    if io::Result::is_ok(&result) {
                        silent_leader.take_if(|(leader, _)| *leader == address);
                        if let Some(phase) = ping_phase {
                            phase.has_pong |= has_pinged;
                        }
                    }
                    match result {
                        Ok((connection, Response::IsLeader)) => break connection,
                        Ok((_, Response::NotLeader { leader_address })) => {
                            has_seen_log = true;
                            self.detail = Some(format!("{address} is up, but does not lead"));
                            if let Some(named) = &leader_address {
                                silent_leader.take_if(|(leader, _)| leader != named);
                                silent_leader.get_or_insert((named.clone(), Instant::now()));
                            }
                            leader_address.into_iter().collect()
                        }
                        Ok(_) if has_seen_log => Vec::new(),
                        Ok(_) => {
                            self.detail = Some(describe_missing_log(&address, &self.config, may_bootstrap));
                            Vec::new()
                        }
                        Err(error) => {
                            if error.kind() == io::ErrorKind::TimedOut && !has_seen_log {
                                timeout_factor = MAX_PROBE_TIMEOUT_FACTOR.min(timeout_factor + 1);
                            }
                            self.detail.get_or_insert(format!("{address}: {error}"));
                            Vec::new()
                        }
                    }
                }
            };
            let unreachable_leader = (silent_leader.as_ref())
                .filter(|(_, time)| time.elapsed() >= UNREACHABLE_LEADER_TIMEOUT)
                .map(|(leader, _)| leader);
            if unreachable_leader.is_some() && !is_reporting {
                // The coordinators come first.
                candidates = self.addresses.iter().cycle();
            }
            is_reporting = unreachable_leader.is_some();
            let sends_large_ping = ping_phase.as_mut().is_some_and(PingPhase::is_active);
            for address in addresses {
                if in_flight.insert(address.clone()) {
                    probes.push(probe(
                        address,
                        unreachable_leader.cloned(),
                        sends_large_ping,
                        timeout_factor,
                    ));
                }
            }
        };
        drop(probes);
        self.silent_leader = None;
        self.config.remove_bootstrap_file();
        connection
    }
}

fn describe_missing_log(address: &str, config: &ClusterConfig, may_bootstrap: bool) -> String {
    let advice = match may_bootstrap {
        true => "the log is created once a coordinator and two thirds of the nodes are up",
        false if config.legacy.is_some() => {
            "the cluster file is of an earlier release, so start the nodes with its logs, or else run `cluster init` again"
        }
        false => {
            "a new cluster needs one client command in the directory of `cluster init`; if every disk \
             is lost, create a new cluster and run `cluster restore`"
        }
    };
    format!("{address} is up, but has no log; {advice}")
}

async fn probe_node(
    network: &Network,
    address: &str,
    may_bootstrap: bool,
    transfers: &TransferMonitor,
    unreachable_leader: Option<String>,
    sends_large_ping: bool,
) -> io::Result<(Connection, Response)> {
    let stream = network.connect(address, Service::Client).await?;
    // Many probes must not add up to a transfer.
    transfers.start_attempt();
    let (reader, writer) = split_into_frames(transfers.monitor_stream(stream), MAX_RESPONSE_BYTES);
    let mut connection = Connection { reader, writer };
    // This is first, so that a node with the leader's fault does not ask for the leadership.
    if sends_large_ping {
        connection.call(&Request::Ping(vec![0; PING_BYTES])).await?;
    }
    let response = connection
        .call(&Request::LocateLeader {
            may_bootstrap,
            unreachable_leader,
        })
        .await?;
    Ok((connection, response))
}
