//! Drives the scheduler state machine while this node is the leader.

mod admission;
mod leader_scheduler;
mod records;
mod roles;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use fleetcheck_protocol::status::LiveStatus;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;

pub(crate) use self::admission::compute_max_queue_length;
use self::leader_scheduler::{HELLO_TIMEOUT, LeaderScheduler};
pub(crate) use self::roles::can_lose_every_worker;
use crate::RunId;
use crate::log::Command;
use crate::net::{PeerKind, Principal, RevocationList, Stream, split_into_frames};
use crate::raft::LogMember;
use crate::session_messages::SessionRequest;
use crate::wire::MAX_FRAME_BYTES;

/// How long a worker that asks for the leader waits for a new one.
const LOCATE_WAIT: Duration = Duration::from_secs(10);
const RESET_RETRY_DELAY: Duration = Duration::from_millis(50);

/// A handle of the node's scheduler. It is inactive unless the node is the leader.
pub struct Scheduler {
    log: Arc<LogMember>,
    terms: watch::Receiver<Option<Arc<LeaderScheduler>>>,
}

impl Scheduler {
    /// Starts the scheduler in `tasks`.
    pub fn start(
        log: Arc<LogMember>,
        revocations: RevocationList,
        tasks: &mut JoinSet<()>,
    ) -> Self {
        let (publisher, terms) = watch::channel(None);
        tasks.spawn(apply_token_revocations(log.clone(), revocations.clone()));
        tasks.spawn(lead_terms(log.clone(), revocations, publisher));
        Self { log, terms }
    }

    /// Serves a connection that a worker opened.
    pub async fn serve_connection(&self, stream: Stream, peer_kind: PeerKind) -> io::Result<()> {
        let (mut reader, mut writer) = split_into_frames(stream, MAX_FRAME_BYTES);
        match timeout(HELLO_TIMEOUT, reader.receive_message()).await?? {
            SessionRequest::LocateLeader { previous } => {
                let mut leaders = self.log.watch_leader();
                let change = leaders.wait_for(|leader| leader.is_some() && *leader != previous);
                _ = timeout(LOCATE_WAIT, change).await;
                let leader = leaders.borrow().clone();
                timeout(HELLO_TIMEOUT, writer.send_message(&leader)).await?
            }
            SessionRequest::OpenSession { last_epoch } => {
                // A worker may learn of this leader before the leader has applied its log.
                let mut terms = self.terms.clone();
                let term = async { terms.wait_for(Option::is_some).await.ok()?.clone() };
                let term = timeout(HELLO_TIMEOUT, term).await?;
                (term.ok_or(io::ErrorKind::ConnectionAborted)?)
                    .run_session((reader, writer), last_epoch, peer_kind)
                    .await
            }
        }
    }

    /// Returns an empty status unless this node is the leader. `run` selects one run.
    pub fn get_status(&self, run: Option<RunId>) -> LiveStatus {
        let term = self.terms.borrow().clone();
        term.map(|term| term.get_status(run)).unwrap_or_default()
    }

    /// Whether this node is the leader, and no earlier term has started `run`.
    pub fn has_complete_progress(&self, run: RunId) -> bool {
        let term = self.terms.borrow().clone();
        term.is_some_and(|term| !term.inherited_runs.contains(&run))
    }

    /// Returns the least memory limit of the workers that have connected in this term.
    pub fn get_min_memory_limit(&self) -> Option<u64> {
        let term = self.terms.borrow().clone()?;
        term.get_min_memory_limit()
    }
}

/// Every member refuses the tokens that its log has revoked, whether it leads or not.
async fn apply_token_revocations(log: Arc<LogMember>, revocations: RevocationList) {
    let (mut states, mut applied) = (log.watch_state(), Arc::default());
    while let Ok(tokens) = (states
        .wait_for(|state| state.revoked_tokens != applied)
        .await)
        .map(|state| state.revoked_tokens.clone())
    {
        revocations.revoke_credentials(tokens.iter().map(|&id| Principal::Token(id).format_name()));
        applied = tokens;
    }
}

async fn lead_terms(
    log: Arc<LogMember>,
    revocations: RevocationList,
    publisher: watch::Sender<Option<Arc<LeaderScheduler>>>,
) {
    let mut leaders = log.watch_leader();
    let is_local = |leader: &_| log.is_self(leader);
    while let Ok(Some(leader)) = (leaders.wait_for(is_local).await).map(|leader| leader.clone()) {
        let (state, build_id) = (
            log.watch_state().borrow().clone(),
            log.get_build_id().to_owned(),
        );
        if state.queue.iter().any(|run| run.has_other_build(&build_id)) {
            if (log.propose_command(Command::ResetRuns { build_id }).await).is_err() {
                tokio::time::sleep(RESET_RETRY_DELAY).await;
            }
            continue;
        }
        let (proposals, receiver) = mpsc::unbounded_channel();
        let term = Arc::new(LeaderScheduler::new(log.clone(), leader.term, proposals));
        publisher.send_replace(Some(term.clone()));
        tokio::select! {
            () = term.run_term(&leader, &revocations) => {}
            () = term.commit_proposals(receiver) => {}
        }
        publisher.send_replace(None);
        term.end_term();
    }
}
