//! Detects that a restore has undone removals that this node's log holds.
//!
//! The leader may be one of the removed nodes, whose credential this node refuses, so it asks the others.
//! If it refuses them all, only its cluster file shows the restore, by lacking removals that it once listed.

use std::collections::BTreeSet;

use anyhow::Result;
use futures::future::join_all;
use redb::Durability;
use tokio::time::sleep;

use super::generation::OutdatedLog;
use super::history::Relation;
use super::membership_manager::MembershipManager;
use super::messages::{Reply, Request};
use super::replica::Replica;
use crate::NodeId;
use crate::store::{Store, write_record};

const LISTED_REMOVALS_RECORD: &str = "listed_removals";

/// Returns the nodes that this node's cluster file has ever listed as removed.
pub fn read_listed_removals(store: &Store) -> Result<BTreeSet<NodeId>> {
    Ok((store.read_record(LISTED_REMOVALS_RECORD)?).unwrap_or_default())
}

/// Records that this node's cluster file durably lists `nodes` as removed.
pub fn record_listed_removals(store: &Store, nodes: &BTreeSet<NodeId>) -> Result<()> {
    let recorded = read_listed_removals(store)?;
    if nodes.is_subset(&recorded) {
        return Ok(());
    }
    store.write(Durability::Immediate, |transaction| {
        write_record(transaction, LISTED_REMOVALS_RECORD, &(&recorded | nodes))
    })
}

/// Calls [`replace_forked_log`] while this node has no leader, and its cluster file lacks a removal.
pub async fn monitor_removals(replica: &Replica, membership: &MembershipManager) -> anyhow::Error {
    loop {
        sleep(replica.timing.get_failure_timeout()).await;
        let removed_nodes = membership.list_removed_nodes();
        if !removed_nodes.is_empty()
            && replica.get_position().leaderless_time > 4 * replica.timing.lease
            && (replica.config.read_removed_nodes())
                .is_ok_and(|listed| !removed_nodes.is_subset(&listed))
        {
            replace_forked_log(replica).await;
        }
    }
}

/// Stops the member if more than a third of the nodes follow a leader whose log has forked from its
/// own, and has the generation of its cluster file. Returns whether they do.
pub async fn replace_forked_log(replica: &Replica) -> bool {
    let Some(own) = replica.read_summary().await else {
        return false;
    };
    let peers = (replica.config.iter_nodes()).filter(|&(id, _)| id != replica.node_id);
    let calls =
        peers.map(|(id, node)| replica.call_directly(id, &node.address, Request::GetSummary));
    let replies = join_all(Vec::from_iter(calls)).await;
    let forks = replies.into_iter().filter(|reply| {
        let Some(Reply::Summary(log)) = reply else {
            return false;
        };
        let common_length = own.history.find_common_length(&log.history);
        own.content.classify_log(log.content, common_length) == Relation::Forked
    });
    let has_forked = forks.count() > replica.config.nodes.len() / 3;
    if has_forked {
        replica.replace_log(OutdatedLog::Fork);
    }
    has_forked
}
