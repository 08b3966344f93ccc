//! Drives the scheduler state machine while this node is the leader.

mod admission;
mod records;
mod roles;
mod term;

use std::sync::Arc;
use std::time::Duration;

use fleetcheck_protocol::status::LiveStatus;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;

pub(crate) use self::admission::compute_max_queue_length;
pub(crate) use self::roles::{can_lose_every_worker, list_nodes_by_role};
use self::term::Term;
use crate::RunId;
use crate::log::Command;
use crate::net::Stream;
use crate::raft::LogMember;

/// How long a new session waits for its first message, and for this node to become the leader.
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
const RESET_RETRY_DELAY: Duration = Duration::from_millis(50);

/// A handle of the node's scheduler. It is inactive unless the node is the leader.
pub struct Scheduler {
    terms: watch::Receiver<Option<Arc<Term>>>,
}

impl Scheduler {
    /// Starts the scheduler in `tasks`.
    pub fn start(log: Arc<LogMember>, tasks: &mut JoinSet<()>) -> Self {
        let (publisher, terms) = watch::channel(None);
        tasks.spawn(lead_terms(log, publisher));
        Self { terms }
    }

    /// Takes over a connection that a worker opened.
    pub fn serve_session(&self, stream: Stream) {
        let mut terms = self.terms.clone();
        tokio::spawn(async move {
            // A worker may learn of this leader before the leader has applied its log.
            let term = async { terms.wait_for(Option::is_some).await.ok()?.clone() };
            if let Ok(Some(term)) = timeout(HELLO_TIMEOUT, term).await {
                term.run_session(stream).await;
            }
        });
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

async fn lead_terms(log: Arc<LogMember>, publisher: watch::Sender<Option<Arc<Term>>>) {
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
        let term = Arc::new(Term::new(log.clone(), leader.term, proposals));
        publisher.send_replace(Some(term.clone()));
        tokio::select! {
            () = term.run_term(&leader) => {}
            () = term.commit_proposals(receiver) => {}
        }
        publisher.send_replace(None);
        term.end_term();
    }
}
