//! Answers the requests of other members, and relays those that are for a third node.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::raft::{AppendEntriesRequest, AppendError, VoteRequest};
use redb::Durability;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::io::InspectReader;

use super::election::Elections;
use super::generation::{GenerationFence, OutdatedLog};
use super::handover::has_leadership_request;
use super::history_guard::HistoryGuard;
use super::import::RunImporter;
use super::membership_manager::MembershipManager;
use super::messages::{
    Admission, Announcement, CallFrame, MAX_FRAME_BYTES, Message, Reply, ReplyFrame, Request,
    Target, TransferId,
};
use super::reachability::{call_back, count_reachable_nodes};
use super::replica::Replica;
use super::types::{LogId, Snapshot, Types, Vote};
use crate::log::Leader;
use crate::net::{Stream, split_into_frames};
use crate::store::Store;

/// A relay returns the replies that it has at this interval, and as soon as it has all.
const REPLY_LINGER: Duration = Duration::from_millis(25);
/// An empty frame at this interval tells the caller that its message is arriving or being stored.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
/// Callers close idle connections earlier; this removes those of dead machines.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

pub struct LogService {
    pub(super) replica: Arc<Replica>,
    pub(super) fence: Arc<GenerationFence>,
    pub(super) guard: HistoryGuard,
    pub(super) elections: Arc<Elections>,
    pub(super) membership: Arc<MembershipManager>,
    pub(super) importer: RunImporter,
    /// It is locked while a request of that transfer takes effect.
    pub(super) transfer: tokio::sync::Mutex<Option<TransferId>>,
}

impl LogService {
    /// Serves one connection of the log service until it fails.
    pub async fn serve_connection(self: Arc<Self>, stream: Stream) -> io::Result<()> {
        let has_new_bytes = Arc::new(AtomicBool::new(false));
        let stream = InspectReader::new(stream, {
            let has_new_bytes = has_new_bytes.clone();
            move |_: &[u8]| has_new_bytes.store(true, Ordering::Relaxed)
        });
        let (mut reader, mut writer) = split_into_frames(Box::new(stream), MAX_FRAME_BYTES);
        let (replies, mut receiver) = mpsc::unbounded_channel();
        let receive_calls = async {
            let mut received_at = Instant::now();
            while received_at.elapsed() < IDLE_TIMEOUT {
                let frame = timeout(PROGRESS_INTERVAL, reader.receive_message()).await;
                match (frame, has_new_bytes.swap(false, Ordering::Relaxed)) {
                    (Ok(frame), _) => {
                        tokio::spawn(self.clone().answer_frame(frame?, replies.clone()));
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
        tokio::select! {
            biased;
            result = send_replies => result,
            result = receive_calls => result,
        }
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
                service.answer_call(message, &target).await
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

    /// Returns `None` if the log of the sender is outdated, or if this node cannot use its own.
    async fn answer_call(&self, message: &Message, target: &Target) -> Option<Reply> {
        let Message {
            sender_generations: sender,
            leader,
            request,
            ..
        } = message;
        let own = &self.replica.get_generations();
        // Only leaders and candidates have had a quorum. Any other node may have missed a restore.
        let needs_quorum = leader.is_some()
            || matches!(
                request,
                Request::Vote(_) | Request::TransferLeader(_) | Request::ReplaceLog(_)
            );
        let has_proven_quorum = self.guard.has_proven_quorum(message, target.admission);
        if needs_quorum {
            if !own.settled.includes(&sender.settled)
                && self.replica.get_position().has_discarded_sender(sender)
                && !(leader.is_some() && has_proven_quorum)
            {
                return leader.map(|_| Reply::NotAdmitted(self.guard.get_challenge()));
            }
            // A log that only lags gets the generation by replication, because the sender may need its vote.
            if has_proven_quorum || own.stored.includes(&sender.get_proven()) {
                self.fence.adopt_generation(sender);
            }
        }
        if !self.fence.may_answer(sender) || self.replica.is_disk_stalled() {
            return None;
        }
        match request {
            // Only a leader that knows the sender's generation may refuse it.
            Request::Announce(announcement) if own.is_outdated_by(sender) => {
                self.fence
                    .record_announcement(announcement, sender, &self.membership);
                None
            }
            Request::Announce(..) => self.answer_request(request, None).await,
            Request::Poll {
                candidate_log: Some(log),
            } => self.guard.answer_candidate(log, sender).await,
            Request::GetSummary if own.is_outdated_by(sender) => None,
            Request::Poll { .. } | Request::Campaign | Request::GetSummary => {
                self.answer_request(request, None).await
            }
            _ if sender.is_outdated_by(own) => None,
            Request::VerifyLeader(log) if self.may_store(target.admission) => {
                self.guard
                    .verify_leader((*leader)?, log, sender, has_proven_quorum)
                    .await
            }
            _ => {
                if let Some(leader) = *leader
                    && self.may_store(target.admission)
                    && !self.guard.is_verified(leader, message).await?
                {
                    return Some(Reply::UnverifiedLeader);
                }
                self.answer_request(request, target.admission).await
            }
        }
    }

    fn may_store(&self, admission: Option<Admission>) -> bool {
        let gate = &self.replica.gate;
        gate.validate(admission).is_some() || gate.is_admitted()
    }

    /// Returns `None` if the log has stopped.
    async fn answer_request(
        &self,
        request: &Request,
        admission: Option<Admission>,
    ) -> Option<Reply> {
        let admission = self.replica.gate.validate(admission);
        let may_store = self.may_store(admission);
        Some(match request {
            Request::Append {
                request,
                leader_address,
            } => {
                if may_store {
                    return self
                        .append_entries(request, admission, leader_address)
                        .await;
                }
                self.record_leader(request, leader_address);
                Reply::NotAdmitted(self.replica.gate.incarnation)
            }
            Request::ListRuns | Request::StoreRuns(..) | Request::InstallSnapshot(..)
                if !may_store =>
            {
                Reply::NotAdmitted(self.replica.gate.incarnation)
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
                    meta: meta.clone(),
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
                self.replica.transport.issuer.revoke_all();
                _ = self
                    .replica
                    .raft
                    .handle_transfer_leader(request.clone())
                    .await;
                Reply::Done
            }
            Request::TransferLeader(_) | Request::VerifyLeader(_) => {
                Reply::NotAdmitted(self.replica.gate.incarnation)
            }
            Request::Poll { .. } => Reply::Position(self.replica.get_position()),
            Request::ReplaceLog(incarnation) => {
                if *incarnation == self.replica.gate.incarnation {
                    self.replica.replace_log(OutdatedLog::Fork);
                }
                Reply::Done
            }
            Request::GetSummary => {
                let position = self.replica.get_position();
                position.leader.filter(|_| position.is_confirmed)?;
                Reply::Summary(self.replica.read_summary().await?)
            }
            Request::Probe(nodes) => {
                Reply::ReachableCount(count_reachable_nodes(&self.replica, nodes).await)
            }
            Request::CallBack(node, address, _) => call_back(&self.replica, *node, address).await?,
            Request::Ping(_) => Reply::Done,
            Request::Import(commands) => self.importer.commit_batch(commands.clone()).await?,
            Request::Campaign => {
                self.elections.request_campaign();
                Reply::Done
            }
            Request::Announce(Announcement { node_id, node, .. }) => {
                self.membership.answer_announcement(*node_id, node).await
            }
        })
    }

    async fn append_entries(
        &self,
        request: &AppendEntriesRequest<Types>,
        admission: Option<Admission>,
        leader_address: &str,
    ) -> Option<Reply> {
        let reply = match self
            .replica
            .raft
            .append_entries(request.clone())
            .await
            .ok()?
        {
            Ok(log_id) => Reply::Appended {
                log_id,
                is_disk_low: self.replica.disk.store.is_disk_low(),
                requests_leadership: has_leadership_request(&self.replica, request.vote),
            },
            Err(AppendError::Conflict { log_id, .. }) => Reply::Conflict(log_id),
            Err(AppendError::HigherVote(vote)) => return Some(Reply::HigherVote(vote)),
        };
        self.replica.gate.admit(admission);
        self.record_leader(request, leader_address);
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

    fn record_leader(&self, request: &AppendEntriesRequest<Types>, address: &str) {
        let leader_id = request.vote.leader_id;
        let leader = Leader {
            node_id: leader_id.node_id,
            address: address.to_owned(),
            term: leader_id.term.get_counter(),
        };
        let is_ready = (request.leader_commit).is_some_and(|log_id| log_id.leader_id == leader_id);
        self.replica.leadership.record_contact(leader, is_ready);
    }

    async fn answer_vote(
        &self,
        request: &VoteRequest<Types>,
        admission: Option<Admission>,
    ) -> Option<Reply> {
        if admission.is_none() && !self.replica.is_confirmed() {
            return Some(Reply::NotAdmitted(self.replica.gate.incarnation));
        }
        let response = self.replica.raft.vote(request.clone()).await.ok()?;
        if response.vote_granted {
            self.replica.gate.admit(admission);
            self.replica.leadership.record_vote();
        }
        Some(Reply::Vote(response))
    }
}

#[cfg(test)]
mod tests;
