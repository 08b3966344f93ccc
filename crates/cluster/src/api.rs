//! The messages between a client and a node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fleetcheck_job::{JobError, RunResult};
use fleetcheck_protocol::status::LiveStatus;
use serde::{Deserialize, Serialize};

use crate::config::{NodeConfig, Role, VoterPolicy};
use crate::log::{Leader, Run, RunHandle, RunPhase, RunSummary, Selection, Submission};
use crate::{Generation, NodeId, RunId};

/// The limit on a request, and so on a model, in MiB.
pub const MAX_REQUEST_MIB: usize = 16;
pub(crate) const MAX_RESPONSE_BYTES: usize = 1 << 30;
/// The time for which a node that knows no leader waits for one before it answers.
pub(crate) const LOCATE_WAIT: Duration = Duration::from_millis(500);

/// Every request is safe to send again.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// Any node answers this. Only the leader answers the others.
    LocateLeader {
        /// From the client's cluster file.
        generation: Generation,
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
    AddNodes(BTreeMap<NodeId, NodeConfig>),
    RemoveNode(NodeId),
    DeleteRuns(Selection),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Response {
    IsLeader,
    NotLeader {
        leader_address: Option<String>,
    },
    /// The node leads a log that lacks the client's generation.
    OutdatedLeader,
    Refused(String),
    /// The request is valid, but the cluster has no room for it now.
    Overloaded(String),
    /// No run has both the id and the checksum of the handle.
    LostRun(RunHandle),
    Submitted(RunId),
    Run(Box<RunStatus>),
    Runs(Vec<RunSummary>),
    Status(Box<ClusterStatus>),
    /// The generation after a change of the nodes.
    Generation(Generation),
    Deleted(Vec<RunId>),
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
        self.create_result(false)
    }

    /// Returns the result for a caller that ends the run together with its cluster, and saves the
    /// verdict in another log. The verdict may be a violation of random walks.
    pub fn get_final_result(&self) -> Result<RunResult, JobError> {
        self.create_result(true)
    }

    fn create_result(&self, has_ended: bool) -> Result<RunResult, JobError> {
        Ok(RunResult {
            queue_position: self.create_summary().queue_position,
            ..match self.run.outcome {
                Some(_) => self.run.get_result()?,
                None => (self.run).create_result(self.live.get_progress(self.run.id), has_ended)?,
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
    RunSummary {
        queue_position: index.map(|index| index + 1),
        phase: index.map_or(summary.phase, |_| RunPhase::Queued),
        ..summary
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub leader: Leader,
    /// The build of the leader, and so of every node that is up.
    pub build_id: String,
    pub voters: VoterPolicy,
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
    pub is_voter: bool,
    /// The node is admitted, and answers the leader.
    pub is_up: bool,
    pub is_caught_up: bool,
    /// Time since the node last answered, if it has answered this leader.
    pub silence: Option<Duration>,
    /// The node's build, if the leader refuses the node for it.
    pub other_build: Option<String>,
}

impl MemberStatus {
    pub fn is_current(&self) -> bool {
        self.is_up && self.is_caught_up
    }
}
