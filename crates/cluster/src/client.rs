//! A blocking client of a cluster. It finds the leader, and retries across leader changes.

use std::collections::HashSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tokio::runtime::Runtime;
use tokio::time::{Instant, interval, sleep, timeout, timeout_at};

use crate::api::{
    ClusterStatus, LOCATE_WAIT, MAX_REQUEST_MIB, MAX_RESPONSE_BYTES, Request, Response, RunStatus,
};
use crate::config::{ClusterConfig, NodeConfig, Role};
use crate::log::{RunSummary, Submission};
use crate::net::{
    FrameReader, FrameWriter, Network, Principal, Service, TlsNetwork, split_into_frames,
};
use crate::{NodeId, RunId};

pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// The leader is looked for again after this time without an answer. It doubles with each attempt.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(20);
/// A search for the leader asks `PROBES_PER_INTERVAL` more nodes after each interval.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const PROBES_PER_INTERVAL: usize = 3;

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The request may still take effect.
    #[error("no leader with a quorum answered within {timeout:?}; {detail}")]
    Unavailable { timeout: Duration, detail: String },
    /// The request is invalid, and had no effect.
    #[error("{0}")]
    Refused(String),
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

pub struct Client {
    runtime: Runtime,
    session: Session,
    timeout: Duration,
}

struct Session {
    network: TlsNetwork,
    /// Coordinators first, then workers in random order.
    addresses: Vec<String>,
    generation: u64,
    leader: Option<Connection>,
    /// The most informative cause of the current request's failure.
    detail: Option<String>,
}

impl Client {
    /// Loads the client credential. The first request connects.
    pub fn new(config: &ClusterConfig) -> anyhow::Result<Self> {
        Self::with_principal(config, Principal::Client)
    }

    /// Loads the credential of `principal`, for a machine that has only the node credential.
    pub fn with_principal(config: &ClusterConfig, principal: Principal) -> anyhow::Result<Self> {
        let mut nodes = config.nodes.clone();
        nodes.shuffle(&mut rand::rng());
        nodes.sort_by_key(|node| node.role != Role::Coordinator);
        Ok(Self {
            runtime: (tokio::runtime::Builder::new_current_thread().enable_all()).build()?,
            session: Session {
                network: TlsNetwork::load(config.get_directory(), principal)?,
                addresses: nodes.into_iter().map(|node| node.address).collect(),
                generation: config.generation,
                leader: None,
                detail: None,
            },
            timeout: DEFAULT_TIMEOUT,
        })
    }

    /// Sets the time after which a request fails with [`ClientError::Unavailable`].
    pub fn set_timeout(&mut self, timeout: Duration) {
        self.timeout = timeout;
    }

    /// Creates a run, or returns the run that already has the key of `submission`.
    pub fn submit_run(&mut self, submission: &Submission) -> Result<RunId, ClientError> {
        let request = Request::Submit(Arc::new(submission.clone()));
        if !postcard::to_stdvec(&request).is_ok_and(|bytes| bytes.len() <= MAX_REQUEST_MIB << 20) {
            let message = format!("the submission exceeds the limit of {MAX_REQUEST_MIB} MiB");
            return Err(ClientError::Refused(message));
        }
        self.call(request, |response| match response {
            Response::Submitted(id) => Some(id),
            _ => None,
        })
    }

    /// Returns the run as soon as it has ended, or else after `wait`.
    pub fn wait_for_run(&mut self, id: RunId, wait: Duration) -> Result<RunStatus, ClientError> {
        self.call(Request::GetRun { id, wait }, extract_run)
    }

    /// Ends the run unless it has ended already, and returns it.
    pub fn cancel_run(&mut self, id: RunId) -> Result<RunStatus, ClientError> {
        self.call(Request::Cancel(id), extract_run)
    }

    /// Returns the last `max_count` runs, newest first.
    pub fn list_runs(&mut self, max_count: usize) -> Result<Vec<RunSummary>, ClientError> {
        self.call(Request::ListRuns { max_count }, |response| match response {
            Response::Runs(runs) => Some(runs),
            _ => None,
        })
    }

    pub fn get_status(&mut self) -> Result<ClusterStatus, ClientError> {
        self.call(Request::GetStatus, |response| match response {
            Response::Status(status) => Some(*status),
            _ => None,
        })
    }

    /// Adds `nodes` with consecutive ids from `first_id`. Returns the new generation.
    pub fn add_nodes(
        &mut self,
        first_id: NodeId,
        nodes: &[NodeConfig],
    ) -> Result<u64, ClientError> {
        let nodes = (first_id..).zip(nodes.iter().cloned());
        self.call(Request::AddNodes(nodes.collect()), extract_generation)
    }

    /// Removes `node` from the cluster for good. Returns the new generation.
    pub fn remove_node(&mut self, node: NodeId) -> Result<u64, ClientError> {
        self.call(Request::RemoveNode(node), extract_generation)
    }

    fn call<T>(
        &mut self,
        request: Request,
        extract: fn(Response) -> Option<T>,
    ) -> Result<T, ClientError> {
        let wait = match request {
            Request::GetRun { wait, .. } => wait,
            _ => Duration::ZERO,
        };
        let session = &mut self.session;
        session.detail = None;
        let deadline = Instant::now() + wait + self.timeout;
        let call = async { timeout_at(deadline, session.call(&request, wait, extract)).await };
        self.runtime.block_on(call).unwrap_or_else(|_| {
            let detail = self.session.detail.take();
            Err(ClientError::Unavailable {
                timeout: self.timeout,
                detail: detail.unwrap_or_else(|| "no node answered".to_owned()),
            })
        })
    }
}

fn extract_run(response: Response) -> Option<RunStatus> {
    match response {
        Response::Run(status) => Some(*status),
        _ => None,
    }
}

fn extract_generation(response: Response) -> Option<u64> {
    match response {
        Response::Generation(generation) => Some(generation),
        _ => None,
    }
}

impl Session {
    async fn call<T>(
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
            match timeout(wait + attempt_timeout, leader.call(request)).await {
                Ok(Ok(Response::Refused(message))) => return Err(ClientError::Refused(message)),
                Ok(Ok(response)) => {
                    if let Some(value) = extract(response) {
                        self.leader = Some(leader);
                        return Ok(value);
                    }
                }
                Ok(Err(error)) => tracing::debug!(%error, "the connection to the leader failed"),
                Err(_) => attempt_timeout *= 2,
            }
            self.detail = Some("the last leader did not complete the request".to_owned());
            sleep(RETRY_DELAY).await;
        }
    }

    /// Asks a growing number of nodes at once, so that dead and paused ones cost little time.
    async fn find_leader(&mut self) -> Connection {
        let (network, generation) = (&self.network, self.generation);
        let probe = async |address: String| {
            let probe = timeout(
                LOCATE_WAIT + ATTEMPT_TIMEOUT,
                probe_node(network, &address, generation),
            );
            let result = probe.await.unwrap_or_else(|elapsed| Err(elapsed.into()));
            (address, result)
        };
        let mut candidates = self.addresses.iter().cycle();
        let mut in_flight = HashSet::new();
        let mut probes = FuturesUnordered::new();
        let mut ticks = interval(PROBE_INTERVAL);
        loop {
            let addresses: Vec<String> = tokio::select! {
                _ = ticks.tick() => (&mut candidates).take(PROBES_PER_INTERVAL).cloned().collect(),
                Some((address, result)) = probes.next() => {
                    in_flight.remove(&address);
                    match result {
                        Ok((connection, Response::IsLeader)) => return connection,
                        Ok((_, Response::NotLeader { leader_address })) => {
                            self.detail = Some(format!("{address} is up, but does not lead"));
                            leader_address.into_iter().collect()
                        }
                        Ok(_) => {
                            self.detail = Some(format!("{address} leads an outdated log"));
                            Vec::new()
                        }
                        Err(error) => {
                            self.detail.get_or_insert(format!("{address}: {error}"));
                            Vec::new()
                        }
                    }
                }
            };
            for address in addresses {
                if in_flight.insert(address.clone()) {
                    probes.push(probe(address));
                }
            }
        }
    }
}

async fn probe_node(
    network: &TlsNetwork,
    address: &str,
    generation: u64,
) -> io::Result<(Connection, Response)> {
    let stream = network.connect(address, Service::Client).await?;
    let (reader, writer) = split_into_frames(stream, MAX_RESPONSE_BYTES);
    let mut connection = Connection { reader, writer };
    let response = connection
        .call(&Request::LocateLeader { generation })
        .await?;
    Ok((connection, response))
}
