//! openraft's network interface.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{AnyError, EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::admission::{Gate, Issuer};
use super::disk::Disk;
use super::history::LogSummary;
use super::messages::{FollowerReport, Message, Reply, Request, Target};
use super::recovery::Recovery;
use super::router::RelayRouter;
use super::state_machine::{Raft, read_snapshot};
use super::term::Vote;
use super::timing::Timing;
use super::types::{Applied, Snapshot, Types};
use crate::NodeId;
use crate::store::Store;

/// A longer request would delay the heartbeats behind it on a slow link.
const MAX_SMALL_REQUEST_BYTES: usize = 16 << 10;
const SNAPSHOT_CHUNK_BYTES: usize = 1 << 20;
const SNAPSHOT_CHUNK_TIMEOUT: Duration = Duration::from_secs(20);
/// The timeout of a request with entries, which may be large and need an fsync, in failure timeouts.
const APPEND_TIMEOUT_FACTOR: u32 = 8;

pub struct Transport {
    /// The instance that uses this transport.
    pub raft: OnceLock<Raft>,
    pub router: RelayRouter,
    pub gate: Gate,
    pub issuer: Issuer,
    /// The recovery of this node's last candidacy, if that was one.
    recovery: Mutex<Option<Arc<Recovery>>>,
    /// The last report of each follower, unless a request has failed since.
    pub reports: Mutex<BTreeMap<NodeId, FollowerReport>>,
    /// The round-trip time of each follower's last request with entries, unless a request has failed since.
    pub append_times: Mutex<BTreeMap<NodeId, Duration>>,
    /// The followers whose last request with entries had no answer, although heartbeats may have one.
    pub failed_appends: Mutex<BTreeSet<NodeId>>,
    /// The vote of a leadership that this node has given up. It replicates nothing under that vote.
    pub resigned_vote: Mutex<Option<Vote>>,
    disk: Disk,
    timing: Arc<Timing>,
}

impl Transport {
    pub fn new(router: RelayRouter, disk: Disk, timing: Arc<Timing>) -> Self {
        Self {
            raft: OnceLock::new(),
            router,
            gate: Gate::new(),
            issuer: Issuer::default(),
            recovery: Mutex::default(),
            reports: Mutex::default(),
            append_times: Mutex::default(),
            failed_appends: Mutex::default(),
            resigned_vote: Mutex::default(),
            disk,
            timing,
        }
    }

    /// Call this before openraft starts an election. Without `recovery`, this node must be confirmed.
    pub fn begin_candidacy(&self, recovery: Option<Arc<Recovery>>) {
        self.issuer.revoke_all();
        *self.recovery.lock() = recovery;
    }

    /// Returns the recovery that has the term of `vote`, until it has succeeded.
    fn find_recovery(&self, vote: Vote) -> Option<Arc<Recovery>> {
        self.recovery.lock().clone().filter(|recovery| {
            recovery.has_term(vote) && *recovery.first_entry.outcome.borrow() != Some(true)
        })
    }

    /// Returns the followers whose report satisfies `predicate`.
    pub fn list_reporters(&self, predicate: fn(&FollowerReport) -> bool) -> BTreeSet<NodeId> {
        let reports = self.reports.lock();
        let matches = reports.iter().filter(|(_, report)| predicate(report));
        matches.map(|(&node, _)| node).collect()
    }

    /// Describes this node's log. Returns `None` while a snapshot is being installed, or if the log has stopped.
    pub async fn read_summary(&self) -> Option<LogSummary> {
        let tracker = self.disk.history.clone();
        let read = self.raft.get()?.with_raft_state(move |state| {
            let summary = LogSummary {
                history: tracker.applied.lock().clone(),
                committed_length: tracker.get_committed_length(),
            };
            (summary, state.log_ids.clone())
        });
        let (mut summary, log_ids) = read.await.ok()?;
        if log_ids.purged().copied() > summary.history.get_last_log_id() {
            return None;
        }
        let mut next = log_ids.last().copied();
        while let Some(log_id) = next {
            summary.history.insert_log_id(log_id);
            next = (log_id.index.checked_sub(1)).and_then(|index| log_ids.get(index));
        }
        Some(summary)
    }

    pub fn create_target(&self, node_id: NodeId) -> Target {
        Target {
            node_id,
            admission: self.issuer.get_admission(node_id),
        }
    }

    pub fn create_message(&self, request: Request) -> Arc<Message> {
        self.create_leader_message(None, request)
    }

    fn create_leader_message(&self, leader: Option<Vote>, request: Request) -> Arc<Message> {
        let has_payload = match &request {
            Request::Append(request) => !request.entries.is_empty(),
            Request::StoreRuns(..) | Request::InstallSnapshot(..) => true,
            _ => false,
        };
        Arc::new(Message {
            leader,
            is_large: has_payload
                && postcard::to_slice(&request, &mut [0; MAX_SMALL_REQUEST_BYTES]).is_err(),
            request,
        })
    }
}

impl RaftNetworkFactory<Types> for Arc<Transport> {
    type Network = Peer;

    async fn new_client(&mut self, node_id: NodeId, _: &EmptyNode) -> Peer {
        Peer {
            transport: self.clone(),
            node_id,
        }
    }
}

/// Returns the vote that the sender of `own` may adopt from a reply with `received`.
///
/// An old disk can hold a vote for this node from a lost history. openraft would resume that leadership
/// without an election, and give its log ids to other entries.
fn replace_own_stale_vote(own: Vote, received: Vote) -> Vote {
    let (own, leader_id) = (own.leader_id, received.leader_id);
    match leader_id.node_id == own.node_id && leader_id.term > own.term {
        true => Vote::new(leader_id.term, NodeId::MAX),
        false => received,
    }
}

/// Converts an unexpected reply into an error.
fn create_error(reply: Option<Reply>) -> Unreachable<Types> {
    Unreachable::new(&AnyError::error(format!("the reply is {reply:?}")))
}

pub struct Peer {
    transport: Arc<Transport>,
    node_id: NodeId,
}

impl Peer {
    /// Sends a request that replicates the log of the leader `vote`. Returns `None` without a reply.
    async fn replicate(&self, vote: Vote, request: Request, timeout: Duration) -> Option<Reply> {
        if *self.transport.resigned_vote.lock() == Some(vote) {
            return None;
        }
        let recovery = self.transport.find_recovery(vote);
        let create_message = |request| self.transport.create_leader_message(Some(vote), request);
        let send = |message| self.send_message(message, recovery.as_deref(), timeout);
        let message = create_message(request);
        let mut reply = send(message.clone()).await?;
        if let Reply::UnverifiedLeader = reply {
            let summary = self.transport.read_summary().await?;
            reply = match send(create_message(Request::VerifyLeader(summary))).await? {
                Reply::Done => send(message).await?,
                reply => reply,
            };
        }
        let may_count = match (&reply, recovery) {
            // openraft commits an entry of an earlier term only through one of its own.
            (Reply::Appended(Some(log_id), _), Some(recovery))
                if log_id.leader_id == vote.leader_id =>
            {
                recovery.first_entry.wait_for_quorum(self.node_id).await
            }
            (&Reply::NotAdmitted(incarnation), None) => {
                self.transport.issuer.add_waiting(self.node_id, incarnation);
                true
            }
            _ => true,
        };
        may_count.then_some(reply)
    }

    async fn send_message(
        &self,
        message: Arc<Message>,
        recovery: Option<&Recovery>,
        timeout: Duration,
    ) -> Option<Reply> {
        let mut target = self.transport.create_target(self.node_id);
        match recovery {
            Some(recovery) => target.admission = recovery.create_permit(self.node_id),
            // openraft counts this node in every quorum.
            None if !self.transport.gate.is_admitted() => return None,
            None => {}
        }
        let router = &self.transport.router;
        match message.request {
            Request::Append(_)
            | Request::VerifyLeader(_)
            | Request::Vote(_)
            | Request::TransferLeader(_) => router.call(target, message, timeout).await,
            _ => router.links.call_directly(target, message, timeout).await,
        }
    }

    fn record_append(&self, reply: Option<&Reply>, entries_sent_at: Option<Instant>) {
        let (transport, node) = (&self.transport, self.node_id);
        if entries_sent_at.is_some() {
            match reply {
                Some(_) => transport.failed_appends.lock().remove(&node),
                None => transport.failed_appends.lock().insert(node),
            };
        }
        if let Some(Reply::Appended(_, report)) = reply {
            transport.reports.lock().insert(node, report.clone());
            (transport.append_times.lock())
                .extend(entries_sent_at.map(|time| (node, time.elapsed())));
        } else {
            transport.reports.lock().remove(&node);
            transport.append_times.lock().remove(&node);
        }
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
            reply => return Err(create_error(reply)),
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
                reply => return Err(create_error(reply)),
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
            Some(Reply::SnapshotInstalled(received)) => Ok(SnapshotResponse::new(
                replace_own_stale_vote(vote, received),
            )),
            reply => Err(create_error(reply)),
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
        let reply = self
            .replicate(vote, Request::Append(request), timeout)
            .await;
        self.record_append(reply.as_ref(), sent_at);
        match reply {
            Some(Reply::Appended(log_id, _)) => Ok(Ok(log_id)),
            Some(Reply::Conflict(log_id)) => Ok(Err(AppendError::Conflict { log_id, hint: None })),
            Some(Reply::HigherVote(received)) => Ok(Err(AppendError::HigherVote(
                replace_own_stale_vote(vote, received),
            ))),
            reply => Err(create_error(reply).into()),
        }
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let timeout = self.transport.timing.get_failure_timeout() * APPEND_TIMEOUT_FACTOR;
        let (vote, last_log_id) = (request.vote, request.last_log_id);
        let recovery = self.transport.find_recovery(vote);
        let message = self.transport.create_message(Request::Vote(request));
        let mut reply = self
            .send_message(message, recovery.as_deref(), timeout)
            .await;
        if let Some(recovery) = recovery {
            if matches!(&reply, Some(Reply::Vote(response)) if response.last_log_id > last_log_id) {
                recovery.electorate.record_longer_log(self.node_id);
            }
            if !matches!(&reply, Some(Reply::Vote(response)) if response.vote_granted) {
                recovery.votes.record_reply(self.node_id, false);
            } else if !recovery.votes.wait_for_quorum(self.node_id).await {
                reply = None;
            }
        }
        match reply {
            Some(Reply::Vote(mut response)) => {
                response.vote = replace_own_stale_vote(vote, response.vote);
                Ok(response)
            }
            reply => Err(create_error(reply).into()),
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
        let message = self
            .transport
            .create_message(Request::TransferLeader(request));
        let timeout = self.transport.timing.get_failure_timeout();
        match self.send_message(message, None, timeout).await {
            Some(Reply::Done) => Ok(Ok(())),
            reply => Err(create_error(reply).into()),
        }
    }
}
