//! Answers the requests of other members, and relays those that are for a third node.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::{AppendEntriesRequest, AppendError, VoteRequest};
use redb::Durability;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::io::InspectReader;

use super::handover::has_leadership_request;
use super::history::History;
use super::history_guard::HistoryGuard;
use super::messages::{
    Admission, CallFrame, FollowerReport, MAX_FRAME_BYTES, Message, PollResponse, Reply,
    ReplyFrame, Request, Target, TransferId,
};
use super::reachability::{call_back, count_reachable_nodes};
use super::replica::Replica;
use super::term::{LogId, Vote};
use super::types::{Snapshot, SnapshotMeta, StoredMembership, Types};
use crate::net::{Stream, split_into_frames};
use crate::store::Store;

/// A relay returns the replies that it has at this interval, and as soon as it has all.
const REPLY_LINGER: Duration = Duration::from_millis(25);
/// An empty frame at this interval tells the caller that its message is arriving or being stored.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
/// Callers close idle connections earlier; this removes those of dead machines.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

pub struct LogService {
    replica: Arc<Replica>,
    guard: HistoryGuard,
    /// It is locked while a request of that transfer takes effect.
    transfer: tokio::sync::Mutex<Option<TransferId>>,
}

impl LogService {
    pub(super) fn new(replica: Arc<Replica>) -> Self {
        Self {
            guard: HistoryGuard::new(replica.clone()),
            replica,
            transfer: None.into(),
        }
    }

    /// Serves one connection of the log service until it fails.
    pub async fn serve_connection(self: Arc<Self>, stream: Stream) -> io::Result<()> {
        let has_new_bytes = Arc::new(AtomicBool::new(false));
        let stream = InspectReader::new(stream, {
            let has_new_bytes = has_new_bytes.clone();
            move |_: &[u8]| has_new_bytes.store(true, Ordering::Relaxed)
        });
        let (mut reader, mut writer) = split_into_frames(Box::new(stream), MAX_FRAME_BYTES);
        let (replies, mut receiver) = mpsc::unbounded_channel();
        let mut is_from_leader = false;
        let receive_calls = async {
            let mut received_at = Instant::now();
            while received_at.elapsed() < IDLE_TIMEOUT {
                let frame = timeout(PROGRESS_INTERVAL, reader.receive_message()).await;
                match (frame, has_new_bytes.swap(false, Ordering::Relaxed)) {
                    (Ok(frame), _) => {
                        let frame: CallFrame = frame?;
                        is_from_leader |= frame.message.leader.is_some();
                        tokio::spawn(self.clone().answer_frame(frame, replies.clone()));
                    }
                    (Err(_), true) => _ = replies.send(Vec::new()),
                    (Err(_), false) => continue,
                }
                received_at = Instant::now();
            }
            Err(io::ErrorKind::TimedOut.into())
        };
        let send_replies = async {
            while let Some(frame) = receiver.recv().await {
                writer.send_message(&frame).await?;
            }
            Ok(())
        };
        let result = tokio::select! {
            biased;
            result = send_replies => result,
            result = receive_calls => result,
        };
        if is_from_leader {
            drop((replies, reader, writer));
            // A request that is still being answered would renew the lease.
            while receiver.recv().await.is_some() {}
            self.replica.leader_connection_closed.notify_one();
        }
        result
    }

    async fn answer_frame(
        self: Arc<Self>,
        frame: CallFrame,
        replies: mpsc::UnboundedSender<ReplyFrame>,
    ) {
        let (service, message) = (&self, &frame.message);
        let mut must_acknowledge =
            (frame.calls.iter()).any(|call| call.1.node_id != self.replica.node_id);
        let answer_call = async |(call_id, target): (_, Target)| {
            let reply = if target.node_id == service.replica.node_id {
                service.answer_call(message, target.admission).await
            } else if !frame.may_relay {
                None
            } else {
                let links = &service.replica.transport.router.links;
                (links.call_directly(target, message.clone(), frame.timeout)).await
            };
            (call_id, reply)
        };
        let mut answers: FuturesUnordered<_> = frame.calls.into_iter().map(answer_call).collect();
        let mut replied_at = Instant::now();
        while !answers.is_empty() {
            let deadline = Instant::now() + REPLY_LINGER;
            let mut batch = Vec::new();
            while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
                batch.push(answer);
            }
            must_acknowledge |= message.is_large && replied_at.elapsed() >= PROGRESS_INTERVAL;
            if std::mem::take(&mut must_acknowledge) || !batch.is_empty() {
                replied_at = Instant::now();
                _ = replies.send(batch);
            }
        }
    }

    /// Returns `None` if this node cannot use its log.
    async fn answer_call(&self, message: &Message, admission: Option<Admission>) -> Option<Reply> {
        if self.replica.is_disk_stalled() {
            return None;
        }
        if let Some(leader) = message.leader
            && self.may_store(admission)
        {
            if let Request::VerifyLeader(log) = &message.request {
                return self.guard.verify_leader(leader, log, admission).await;
            }
            if !self.guard.is_verified(leader, &message.request).await? {
                return Some(Reply::UnverifiedLeader);
            }
        }
        self.answer_request(&message.request, admission).await
    }

    fn may_store(&self, admission: Option<Admission>) -> bool {
        let gate = &self.replica.transport.gate;
        gate.validate(admission).is_some() || gate.is_admitted()
    }

    /// Returns `None` if the log has stopped.
    async fn answer_request(
        &self,
        request: &Request,
        admission: Option<Admission>,
    ) -> Option<Reply> {
        let admission = self.replica.transport.gate.validate(admission);
        let incarnation = self.replica.transport.gate.incarnation;
        let may_store = self.may_store(admission);
        Some(match request {
            Request::Append(request) if may_store => {
                self.append_entries(request, admission).await?
            }
            Request::Append(request) => {
                self.record_leader(request);
                Reply::NotAdmitted(incarnation)
            }
            Request::ListRuns | Request::StoreRuns(..) | Request::InstallSnapshot(..)
                if !may_store =>
            {
                Reply::NotAdmitted(incarnation)
            }
            Request::ListRuns => {
                let list = |store: &Store| {
                    // The rows must survive a crash that precedes the snapshot.
                    store.write(Durability::Immediate, |_| Ok(()))?;
                    store.list_checksums()
                };
                let mut current = self.transfer.lock().await;
                let runs = self.replica.disk.run_task(list).await.ok()?;
                Reply::StoredRuns(runs, *current.insert(rand::random()))
            }
            Request::StoreRuns(runs, transfer) => {
                let current = self.transfer.lock().await;
                current.filter(|current| current == transfer)?;
                let runs = runs.clone();
                let insert = move |store: &Store| store.insert_runs(&runs, Durability::Immediate);
                self.replica.disk.run_task(insert).await.ok()?;
                Reply::Done
            }
            Request::InstallSnapshot(vote, meta, applied, transfer) => {
                let mut current = self.transfer.lock().await;
                current.take_if(|current| current == transfer)?;
                self.truncate_superseded_entries(*vote, meta.last_log_id)
                    .await?;
                let snapshot = Snapshot {
                    meta: SnapshotMeta {
                        last_membership: self.get_membership(),
                        ..meta.clone()
                    },
                    snapshot: applied.clone(),
                };
                let response = self
                    .replica
                    .raft
                    .install_full_snapshot(*vote, snapshot)
                    .await;
                Reply::SnapshotInstalled(response.ok()?.vote)
            }
            Request::Vote(request) => self.answer_vote(request, admission).await?,
            Request::TransferLeader(request) if self.replica.is_confirmed() => {
                // A delayed request must not end a later candidacy or leadership.
                if self.replica.read_vote().await? == *request.from_leader() {
                    self.replica.transport.begin_candidacy(None);
                }
                _ = self
                    .replica
                    .raft
                    .handle_transfer_leader(request.clone())
                    .await;
                Reply::Done
            }
            Request::TransferLeader(_) | Request::VerifyLeader(_) => {
                Reply::NotAdmitted(incarnation)
            }
            Request::Poll(Some(history)) => Reply::Poll(self.answer_candidate(history).await?),
            Request::Poll(None) => Reply::Poll(self.replica.create_poll_response()),
            Request::GetVote => Reply::CurrentVote(incarnation, self.replica.read_vote().await?),
            Request::GetLegacySummary => {
                Reply::LegacySummary(self.replica.get_legacy_summary().cloned())
            }
            Request::Probe(nodes) => {
                Reply::ReachableCount(count_reachable_nodes(&self.replica, nodes).await)
            }
            Request::CallBack(node, _) => call_back(&self.replica, *node).await?,
            Request::Ping(_) => Reply::Done,
            Request::Campaign => {
                self.replica.campaign_requested.notify_one();
                Reply::Done
            }
            Request::ResumeReplication(node) => {
                _ = self.replica.raft.trigger().reset_backoff([*node]).await;
                Reply::Done
            }
        })
    }

    fn get_membership(&self) -> StoredMembership {
        let metrics = self.replica.raft.server_metrics();
        StoredMembership::clone(&metrics.borrow_watched().membership_config)
    }

    async fn answer_candidate(&self, history: &History) -> Option<PollResponse> {
        let own = self.replica.transport.read_summary().await?;
        let last_log_id = own.history.get_last_log_id();
        let common_length = own.history.find_common_length(history);
        if common_length >= own.committed_length && history.get_last_log_id() >= last_log_id {
            self.replica.leadership.record_poll();
        }
        Some(PollResponse {
            last_log_id,
            committed_length: own.committed_length,
            common_length,
            ..self.replica.create_poll_response()
        })
    }

    async fn append_entries(
        &self,
        request: &AppendEntriesRequest<Types>,
        admission: Option<Admission>,
    ) -> Option<Reply> {
        let reply = match self
            .replica
            .raft
            .append_entries(request.clone())
            .await
            .ok()?
        {
            Ok(log_id) => Reply::Appended(
                log_id,
                FollowerReport {
                    requests_leadership: has_leadership_request(&self.replica, request.vote),
                    ..self.replica.create_report()
                },
            ),
            Err(AppendError::Conflict { log_id, .. }) => Reply::Conflict(log_id),
            Err(AppendError::HigherVote(vote)) => return Some(Reply::HigherVote(vote)),
        };
        self.replica.transport.gate.admit(admission);
        self.record_leader(request);
        Some(reply)
    }

    /// Removes entries that precede `snapshot_log_id` by index but come from a later leader, and so
    /// can never be committed. openraft 0.10.2 keeps them, and its last log id then moves backwards.
    async fn truncate_superseded_entries(
        &self,
        vote: Vote,
        snapshot_log_id: Option<LogId>,
    ) -> Option<()> {
        let snapshot_log_id = snapshot_log_id?;
        while let Some(last) = self
            .replica
            .raft
            .with_raft_state(|state| state.log_ids.last().copied())
            .await
            .ok()?
            && last > snapshot_log_id
            && last.index < snapshot_log_id.index
        {
            let conflicting_request = AppendEntriesRequest {
                vote,
                prev_log_id: Some(LogId::new(vote.leader_id, last.index)),
                entries: Vec::new(),
                leader_commit: None,
            };
            let result = self
                .replica
                .raft
                .append_entries(conflicting_request)
                .await
                .ok()?;
            if !matches!(result, Err(AppendError::Conflict { .. })) {
                break;
            }
        }
        Some(())
    }

    fn record_leader(&self, request: &AppendEntriesRequest<Types>) {
        let is_own_entry = |log_id: LogId| log_id.leader_id == request.vote.leader_id;
        (self.replica).record_leader(
            request.vote,
            request.leader_commit.is_some_and(is_own_entry),
        );
    }

    async fn answer_vote(
        &self,
        request: &VoteRequest<Types>,
        admission: Option<Admission>,
    ) -> Option<Reply> {
        let has_permit = admission.is_some_and(|admission| admission.catch_up_log_id.is_none());
        if !has_permit && !self.replica.is_confirmed() {
            return Some(Reply::NotAdmitted(self.replica.transport.gate.incarnation));
        }
        let response = self.replica.raft.vote(request.clone()).await.ok()?;
        if response.vote_granted {
            self.replica.leadership.record_vote();
        }
        Some(Reply::Vote(response))
    }
}

#[cfg(test)]
mod tests;
