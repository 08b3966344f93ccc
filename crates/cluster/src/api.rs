//! The messages between a client and a node.

use std::sync::Arc;
use std::time::Duration;

use fleetcheck_job::{JobError, RunResult};
use fleetcheck_protocol::status::LiveStatus;
use serde::{Deserialize, Serialize};

use crate::NodeId;
use crate::config::Role;
use crate::log::{
    Leader, LogState, RestoreAction, RestoredRun, Run, RunHandle, RunIdSet, RunPhase, RunSummary,
    Selection, Submission, UsedIds,
};
use crate::net::TokenId;

/// The limit on a submission, and so on a model, in MiB.
pub const MAX_REQUEST_MIB: usize = 16;
/// The limit on any request. A restored run holds a model and a result.
pub(crate) const MAX_FRAME_BYTES: usize = 320 << 20;
/// A page of a backup or of a restore holds this much, or one more run.
pub(crate) const PAGE_BYTES: usize = 1 << 20;
pub(crate) const MAX_RESPONSE_BYTES: usize = 1 << 30;
/// The time for which a node that knows no leader waits for one before it answers.
pub(crate) const LOCATE_WAIT: Duration = Duration::from_millis(500);

/// A client sends a request again after this time without an answer. It doubles with each attempt.
pub(crate) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);

/// A copy of a request may arrive after its client has exited. So a request that changes the log names
/// what it changes exactly, and never by a selection that the leader would evaluate again.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// Any node answers this and [`Self::Ping`]. Only the leader answers the others.
    LocateLeader {
        /// The client has the bootstrap file, so empty members may create the log.
        may_bootstrap: bool,
        /// The address of a leader that has not answered the client, although other nodes do.
        unreachable_leader: Option<String>,
    },
    Submit(Arc<Submission>),
    /// Waits for the end of the run, but for no longer than `wait`.
    GetRun {
        run: RunHandle,
        wait: Duration,
    },
    Cancel(RunHandle),
    ListRuns {
        max_count: usize,
    },
    GetStatus,
    DeleteRuns(Vec<RunHandle>),
    SelectRuns(Selection),
    /// Asks for [`Response::Pong`] with this padding.
    Ping(Vec<u8>),
    /// Asks for the ended runs other than these.
    ReadBackupPage(RunIdSet),
    Seal,
    ReserveIds(Arc<UsedIds>),
    RestoreRuns {
        runs: Vec<RestoredRun>,
        /// From the last [`Response::DeletedCount`], or `None` for a dry run.
        deleted_count: Option<u64>,
    },
    RevokeToken(TokenId),
    /// Holds the hash of a request.
    FindReusableRun(String),
    SetPaused(bool),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Response {
    IsLeader,
    NotLeader {
        leader_address: Option<String>,
    },
    /// The node knows no leader, and has no log.
    NoLog,
    Refused(String),
    /// The request is valid, but the cluster has no room for it now.
    Overloaded(String),
    /// No run has both the id and the checksum of the handle.
    LostRun(RunHandle),
    Submitted(RunHandle),
    Run(Box<RunStatus>),
    Runs(Vec<RunSummary>),
    Status(Box<ClusterStatus>),
    Deleted,
    Selected(Vec<RunHandle>),
    Pong(Vec<u8>),
    BackupPage(Box<BackupPage>),
    Sealed,
    /// The number of runs that the log has ever deleted.
    DeletedCount(u64),
    Restored(Vec<RestoreReport>),
    TokenRevoked,
    ReusableRun(Option<RunHandle>),
    PauseSet,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct BackupPage {
    pub runs: Vec<Run>,
    /// Only in the last page.
    pub state: Option<LogState>,
}

/// What a restore has done with one run, or would do.
#[derive(Debug, Serialize, Deserialize)]
pub struct RestoreReport {
    pub action: RestoreAction,
    /// The handle in the cluster, unless a dry run would add the run.
    pub handle: Option<RunHandle>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunStatus {
    pub run: Run,
    /// Empty once the run has ended.
    pub live: LiveStatus,
}

impl RunStatus {
    /// See [`Run::get_result`].
    pub fn get_result(&self) -> Result<RunResult, JobError> {
        self.get_result_within(None)
    }

    /// See [`RunResult::restore_trace_within`] for `memory_limit`.
    pub fn get_result_within(&self, memory_limit: Option<u64>) -> Result<RunResult, JobError> {
        self.create_result(false, memory_limit)
    }

    /// Returns the result for a caller that ends the run together with its cluster, and saves the
    /// verdict in another log. The verdict may be a violation of random walks.
    pub fn get_final_result(&self) -> Result<RunResult, JobError> {
        self.create_result(true, None)
    }

    fn create_result(
        &self,
        has_ended: bool,
        memory_limit: Option<u64>,
    ) -> Result<RunResult, JobError> {
        Ok(RunResult {
            queue_position: self.create_summary().queue_position,
            ..match self.run.outcome {
                Some(_) => self.run.get_result_within(memory_limit)?,
                None => (self.run).create_result(
                    self.live.get_progress(self.run.id),
                    has_ended,
                    memory_limit,
                )?,
            }
        })
    }

    pub fn create_summary(&self) -> RunSummary {
        summarize_run(&self.run, &self.live)
    }
}

/// Adds what only the scheduler knows to the summary of `run`.
pub(crate) fn summarize_run(run: &Run, live: &LiveStatus) -> RunSummary {
    let summary = run.create_summary();
    let index = live.queue.iter().position(|&id| id == run.id);
    // The log may not hold the start of the run yet.
    let has_workers = live.runs.iter().any(|status| status.run == run.id);
    RunSummary {
        queue_position: index.map(|index| index + 1),
        phase: match summary.phase {
            _ if index.is_some() => RunPhase::Queued,
            RunPhase::Queued if has_workers => RunPhase::Running,
            phase => phase,
        },
        states: match run.outcome {
            Some(_) => summary.states,
            None => run.count_states(live.get_progress(run.id)),
        },
        ..summary
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub leader: Leader,
    /// The build of the leader, and so of every worker that searches.
    pub build_id: String,
    /// Only the runs that have started get workers.
    pub is_paused: bool,
    pub members: Vec<MemberStatus>,
    /// The runs that have not ended, oldest first.
    pub queue: Vec<RunSummary>,
    pub live: LiveStatus,
}

/// A member of the log, as the leader sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberStatus {
    pub node_id: NodeId,
    pub role: Role,
    pub address: String,
    /// Every member votes.
    pub is_voter: bool,
    /// The node is admitted, and answers the leader.
    pub is_up: bool,
    pub is_caught_up: bool,
    /// Time since the node last answered, if it has answered this leader.
    pub silence: Option<Duration>,
    /// The node's build, if that is not the leader's. It does not search, and is up only if both have one log schema.
    pub other_build: Option<String>,
    /// The paths of the node's logs of an earlier release that may hold runs which the cluster lacks.
    pub unrestored_logs: Vec<String>,
}

impl MemberStatus {
    pub fn is_current(&self) -> bool {
        self.is_up && self.is_caught_up
    }
}

#[cfg(test)]
mod tests {
    use fleetcheck_job::RunSpec;

    use super::*;

    #[test]
    fn a_run_with_workers_is_running_before_the_log_holds_its_start() {
        let run = Run::new(1, Arc::new(Submission::new(RunSpec::new("model.m", ""))));
        let mut live = LiveStatus::default();
        assert_eq!(summarize_run(&run, &live).phase, RunPhase::Queued);
        live.runs.push(fleetcheck_protocol::status::RunStatus {
            run: 1,
            ..Default::default()
        });
        assert_eq!(summarize_run(&run, &live).phase, RunPhase::Running);
    }
}
