//! openraft's network interface.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{AnyError, RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use super::admission::Issuer;
use super::disk::Disk;
use super::messages::{Generations, Message, Reply, Request, Target};
use super::router::Router;
use super::state_machine::read_snapshot;
use super::timing::Timing;
use super::types::{Applied, Snapshot, Types, Vote};
use crate::NodeId;
use crate::config::NodeConfig;
use crate::store::Store;

/// A longer request would delay the heartbeats behind it on a slow link.
const MAX_SMALL_REQUEST_BYTES: usize = 16 << 10;
const SNAPSHOT_CHUNK_BYTES: usize = 1 << 20;
const SNAPSHOT_CHUNK_TIMEOUT: Duration = Duration::from_secs(20);
/// The timeout of a request with entries, which may be large and need an fsync, in failure timeouts.
const APPEND_TIMEOUT_FACTOR: u32 = 8;

pub struct Transport {
    pub own_address: String,
    pub router: Router,
    pub issuer: Issuer,
    pub generations: watch::Sender<Generations>,
    /// The followers whose last answer said that their disk is nearly full, unless a request has failed since.
    pub low_disk_nodes: Mutex<BTreeSet<NodeId>>,
    /// The round-trip time of each follower's last request with entries, unless a request has failed since.
    pub append_times: Mutex<BTreeMap<NodeId, Duration>>,
    /// The followers whose last request with entries had no answer, although heartbeats may have one.
    pub failed_appends: Mutex<BTreeSet<NodeId>>,
    /// The followers whose last answer asked for the leadership.
    pub leadership_requests: Mutex<BTreeSet<NodeId>>,
    /// The vote of a leadership that this node has given up. It replicates nothing under that vote.
    pub resigned_vote: Mutex<Option<Vote>>,
    pub disk: Disk,
    pub timing: Arc<Timing>,
}

impl Transport {
    pub fn create_target(&self, node_id: NodeId, address: &str) -> Target {
        Target {
            node_id,
            address: address.to_owned(),
            admission: self.issuer.get_admission(node_id),
        }
    }

    pub fn create_message(&self, request: Request) -> Arc<Message> {
        self.create_leader_message(None, request)
    }

    fn create_leader_message(&self, leader: Option<Vote>, request: Request) -> Arc<Message> {
        let has_payload = match &request {
            Request::Append { request, .. } => !request.entries.is_empty(),
            Request::StoreRuns(..) | Request::InstallSnapshot(..) | Request::Import(_) => true,
            _ => false,
        };
        Arc::new(Message {
            sender_generations: self.generations.borrow().clone(),
            leader,
            is_large: has_payload
                && postcard::to_slice(&request, &mut [0; MAX_SMALL_REQUEST_BYTES]).is_err(),
            request,
        })
    }
}

impl RaftNetworkFactory<Types> for Arc<Transport> {
    type Network = Peer;

    async fn new_client(&mut self, node_id: NodeId, node: &NodeConfig) -> Peer {
        Peer {
            transport: self.clone(),
            node_id,
            address: node.address.clone(),
        }
    }
}

/// Returns the vote that the sender of `own` may adopt from a reply with `received`.
///
/// An old disk can hold a vote for this node from a lost history. openraft would resume that leadership
/// without an election, and give its log ids to other entries.
fn disown_vote(own: Vote, received: Vote) -> Vote {
    let (own, leader_id) = (own.leader_id, received.leader_id);
    match leader_id.node_id == own.node_id && leader_id.term > own.term {
        true => Vote::new(leader_id.term, NodeId::MAX),
        false => received,
    }
}

pub struct Peer {
    transport: Arc<Transport>,
    node_id: NodeId,
    address: String,
}

impl Peer {
    async fn call(&self, request: Request, timeout: Duration) -> Option<Reply> {
        (self.send_message(self.transport.create_message(request), timeout)).await
    }

    /// Sends a request that replicates the log of the leader `vote`.
    async fn replicate(&self, vote: Vote, request: Request, timeout: Duration) -> Option<Reply> {
        if *self.transport.resigned_vote.lock() == Some(vote) {
            return None;
        }
        let create_message = |request| self.transport.create_leader_message(Some(vote), request);
        let message = create_message(request);
        match self.send_message(message.clone(), timeout).await? {
            Reply::UnverifiedLeader => {}
            reply => return Some(reply),
        }
        let summary = self.transport.disk.history.read_summary().await?;
        let verification = create_message(Request::VerifyLeader(summary));
        match self.send_message(verification, timeout).await? {
            Reply::Done => self.send_message(message, timeout).await,
            reply => Some(reply),
        }
    }

    async fn send_message(&self, message: Arc<Message>, timeout: Duration) -> Option<Reply> {
        let target = self.transport.create_target(self.node_id, &self.address);
        let router = &self.transport.router;
        match message.request {
            Request::Append { .. }
            | Request::VerifyLeader(_)
            | Request::Vote(_)
            | Request::TransferLeader(_) => router.call(target, message, timeout).await,
            _ => router.links.call_directly(target, message, timeout).await,
        }
    }

    fn update_set(&self, nodes: &Mutex<BTreeSet<NodeId>>, contains_peer: bool) {
        match contains_peer {
            true => nodes.lock().insert(self.node_id),
            false => nodes.lock().remove(&self.node_id),
        };
    }

    /// Converts an unexpected reply into an error.
    fn create_error(&self, reply: Option<Reply>) -> Unreachable<Types> {
        if let Some(Reply::NotAdmitted(incarnation)) = reply {
            self.transport.issuer.add_waiting(self.node_id, incarnation);
        }
        Unreachable::new(&AnyError::error(format!("the reply is {reply:?}")))
    }

    async fn read_store<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Store) -> anyhow::Result<T> + Send + 'static,
    ) -> Result<T, Unreachable<Types>> {
        let result = self.transport.disk.run_task(read).await;
        result.map_err(|error| Unreachable::new(&AnyError::error(error)))
    }

    async fn send_snapshot(
        &self,
        vote: Vote,
        Snapshot { meta, snapshot }: Snapshot,
    ) -> Result<SnapshotResponse<Types>, Unreachable<Types>> {
        let call = |request| self.replicate(vote, request, SNAPSHOT_CHUNK_TIMEOUT);
        let mut own = self.read_store(Store::list_checksums).await?;
        own.retain(|run| snapshot.runs.has_ended_run(run.0));
        let (stored, transfer) = match call(Request::ListRuns).await {
            Some(Reply::StoredRuns(stored, transfer)) => (stored, transfer),
            reply => return Err(self.create_error(reply)),
        };
        let (mut copied, mut missing) = (BTreeSet::new(), Vec::new());
        for run in own.into_iter().rev() {
            match stored.binary_search(&run) {
                Ok(_) => _ = copied.insert(run.0),
                Err(_) => missing.push(run.0),
            }
        }
        while !missing.is_empty() {
            let read = move |store: &Store| {
                Ok((
                    store.take_runs(&mut missing, SNAPSHOT_CHUNK_BYTES)?,
                    missing,
                ))
            };
            let runs;
            (runs, missing) = self.read_store(read).await?;
            copied.extend(runs.iter().map(|run| run.id));
            match call(Request::StoreRuns(runs, transfer)).await {
                Some(Reply::Done) => {}
                reply => return Err(self.create_error(reply)),
            }
        }
        // A later snapshot may have removed rows that the entries after this one depend on.
        let current = self.read_store(|store| Ok(read_snapshot(store)?)).await?;
        let deleted_runs = current.unwrap_or_default().1.runs.deleted_runs.clone();
        let is_missing = |id| snapshot.runs.has_ended_run(id) && !copied.contains(&id);
        if (deleted_runs.iter()).any(|ids| {
            snapshot
                .runs
                .deleted_runs
                .gaps(ids)
                .flatten()
                .any(is_missing)
        }) {
            return Err(Unreachable::new(&AnyError::error(
                "the snapshot is outdated",
            )));
        }
        let request = Request::InstallSnapshot(vote, meta, snapshot, transfer);
        match call(request).await {
            Some(Reply::SnapshotInstalled(received)) => {
                Ok(SnapshotResponse::new(disown_vote(vote, received)))
            }
            reply => Err(self.create_error(reply)),
        }
    }
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Applied;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let mut timeout = self.transport.timing.get_failure_timeout();
        let sent_at = (!request.entries.is_empty()).then(Instant::now);
        if sent_at.is_some() {
            timeout *= APPEND_TIMEOUT_FACTOR;
        }
        let vote = request.vote;
        let request = Request::Append {
            request,
            leader_address: self.transport.own_address.clone(),
        };
        let reply = self.replicate(vote, request, timeout).await;
        if reply.is_none() {
            self.update_set(&self.transport.low_disk_nodes, false);
        }
        if sent_at.is_some() {
            self.update_set(&self.transport.failed_appends, reply.is_none());
        }
        if !matches!(reply, Some(Reply::Appended { .. })) {
            self.transport.append_times.lock().remove(&self.node_id);
        } else if let Some(time) = sent_at {
            (self.transport.append_times.lock()).insert(self.node_id, time.elapsed());
        }
        match reply {
            Some(Reply::Appended {
                log_id,
                is_disk_low,
                requests_leadership,
            }) => {
                self.update_set(&self.transport.low_disk_nodes, is_disk_low);
                self.update_set(&self.transport.leadership_requests, requests_leadership);
                Ok(Ok(log_id))
            }
            Some(Reply::Conflict(log_id)) => Ok(Err(AppendError::Conflict { log_id, hint: None })),
            Some(Reply::HigherVote(received)) => {
                Ok(Err(AppendError::HigherVote(disown_vote(vote, received))))
            }
            reply => Err(self.create_error(reply).into()),
        }
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let timeout = self.transport.timing.get_failure_timeout() * APPEND_TIMEOUT_FACTOR;
        let vote = request.vote;
        match self.call(Request::Vote(request), timeout).await {
            Some(Reply::Vote(mut response)) => {
                response.vote = disown_vote(vote, response.vote);
                Ok(response)
            }
            reply => Err(self.create_error(reply).into()),
        }
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            result = self.send_snapshot(vote, snapshot) => Ok(result?),
            closed = cancel => Err(closed.into()),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        let request = Request::TransferLeader(request);
        match self
            .call(request, self.transport.timing.get_failure_timeout())
            .await
        {
            Some(Reply::Done) => Ok(Ok(())),
            reply => Err(self.create_error(reply).into()),
        }
    }
}
