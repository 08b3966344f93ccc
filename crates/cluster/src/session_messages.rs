//! The messages of the scheduler service, around those of the protocol.

use std::collections::BTreeSet;
use std::ops::Range;

use fleetcheck_protocol::Epoch;
use fleetcheck_protocol::message::LeaderMessage;
use serde::{Deserialize, Serialize};

use crate::NodeId;
use crate::log::Leader;

/// Each process of a token worker draws its id from here. The ids are exact as JSON numbers.
pub const TOKEN_WORKER_IDS: Range<NodeId> = 10u64.pow(14)..10u64.pow(15);

/// The first message of a connection.
#[derive(Serialize, Deserialize)]
pub enum SessionRequest {
    /// Any member answers with an `Option<Leader>`, as soon as it knows another leader than `previous`.
    LocateLeader { previous: Option<Leader> },
    /// The leader answers with [`SessionAccepted`], and the worker then sends its `Hello`.
    OpenSession { last_epoch: Epoch },
}

#[derive(Serialize, Deserialize)]
pub struct SessionAccepted {
    /// The leader has a quorum, although the worker has seen a later epoch.
    pub is_rolled_back: bool,
}

/// From the leader, in an open session.
#[derive(Serialize, Deserialize)]
pub enum SessionMessage {
    Scheduler(LeaderMessage),
    /// Follows the `Hello`, and every change. It tells a token worker what a member reads in its log
    /// and its cluster file.
    LogStatus(LogStatus),
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct LogStatus {
    pub has_quorum: bool,
    /// The leader's [`RevocationList`](crate::net::RevocationList).
    pub revoked_credentials: BTreeSet<String>,
}
