//! Fills the log of a cluster of an earlier release from the latest of its members' legacy logs.
//!
//! A leader serves no client until [`Payload::CompleteMigration`] is applied. The commands before it
//! are idempotent, so the next leader simply starts again.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::history::LogSummary;
use super::legacy_log::copy_log;
use super::member_status::list_members;
use super::messages::{Reply, Request};
use super::quorum::{RECOVERY_GRACE, get_max_failed_count};
use super::replica::Replica;
use super::types::Payload;
use crate::NodeId;
use crate::config::{ClusterConfig, Role};

/// The number of commands that are proposed at a time. Each holds one run.
const PIPELINE_DEPTH: usize = 16;

/// The answer of each member: the summary of its legacy log, if it has one.
type Summaries = BTreeMap<NodeId, Option<LogSummary>>;

/// Migrates whenever this member leads, until the migration is complete. Returns only on failure.
pub async fn migrate_log(replica: &Replica) -> anyhow::Error {
    while replica.is_migration_pending() {
        if replica.has_applied_own_entry()
            && let Err(error) = attempt_migration(replica).await
        {
            return error.context("cannot migrate the log of the earlier release");
        }
        sleep(replica.timing.heartbeat).await;
    }
    std::future::pending().await
}

async fn attempt_migration(replica: &Replica) -> Result<()> {
    let summaries = collect_summaries(replica).await;
    let is_past_grace = replica.leadership.get_contact().ready_at.elapsed() >= RECOVERY_GRACE;
    if !includes_every_commit(&replica.config, &summaries, is_past_grace) {
        let members = replica.config.iter_nodes().map(|(node, _)| node);
        let missing_nodes = members.filter(|node| !summaries.contains_key(node));
        let cause = "too few members answer with the log of the earlier release; start the others";
        replica.report_wait(cause, &Vec::from_iter(missing_nodes));
        return Ok(());
    }
    let history = match select_log(&summaries, replica.node_id) {
        Some((holder, _)) if holder != replica.node_id => {
            let members = list_members(replica);
            if (members.iter()).any(|member| member.node_id == holder && member.is_current()) {
                _ = replica.raft.trigger().transfer_leader(holder).await;
                sleep(replica.timing.lease).await;
            }
            return Ok(());
        }
        Some((_, summary)) if propose_runs(replica).await? => summary.history.clone(),
        Some(_) => return Ok(()),
        None => Default::default(),
    };
    if (replica
        .raft
        .client_write(Payload::CompleteMigration(history))
        .await)
        .is_ok()
    {
        tracing::info!("migrated the log of the earlier release");
    }
    Ok(())
}

async fn collect_summaries(replica: &Replica) -> Summaries {
    let message = &replica.transport.create_message(Request::GetLegacySummary);
    let ask_member = async |node| {
        let call_timeout = replica.timing.get_failure_timeout();
        match replica.call(node, message.clone(), call_timeout).await? {
            Reply::LegacySummary(summary) => Some((node, summary)),
            _ => None,
        }
    };
    let answers = join_all(Vec::from_iter(replica.iter_peers().map(ask_member))).await;
    let own = (replica.node_id, replica.get_legacy_summary());
    answers.into_iter().flatten().chain([own]).collect()
}

/// An earlier release committed on more than a third of its nodes, or on most of its coordinators.
fn includes_every_commit(
    config: &ClusterConfig,
    summaries: &Summaries,
    is_past_grace: bool,
) -> bool {
    let member_count = config.count_members();
    let holders =
        || (config.iter_nodes()).filter(|(id, _)| matches!(summaries.get(id), Some(Some(_))));
    let coordinators = holders().filter(|(_, node)| node.role == Role::Coordinator);
    let had_only_coordinator_votes =
        (config.legacy.as_ref()).is_some_and(|legacy| legacy.had_only_coordinator_votes);
    summaries.len() == member_count
        || is_past_grace
            && holders().count() >= member_count - get_max_failed_count(member_count)
            && (!had_only_coordinator_votes
                || 2 * coordinators.count() > config.count_nodes(Role::Coordinator))
}

/// Returns the latest of the logs that hold the committed entries of the most members. Unless the logs
/// have forked, that is the latest of all. Of equal logs, it is that of `leader`.
fn select_log(summaries: &Summaries, leader: NodeId) -> Option<(NodeId, &LogSummary)> {
    let logs = || (summaries.iter()).filter_map(|(&node, log)| Some((node, log.as_ref()?)));
    logs().max_by_key(|&(node, log)| {
        let contained = logs().filter(|(_, other)| other.is_committed_in(&log.history));
        (
            contained.count(),
            log.history.get_last_log_id(),
            node == leader,
        )
    })
}

/// Commits the runs of this member's legacy log. Returns `false` if it loses the leadership.
async fn propose_runs(replica: &Replica) -> Result<bool> {
    let legacy_log = replica.legacy_log.as_ref();
    let path = legacy_log
        .expect("this member has sent a summary")
        .path
        .clone();
    let build_id = replica.builds.get_build_id().to_owned();
    let (sender, mut receiver) = mpsc::channel(1);
    let reader = tokio::task::spawn_blocking(move || -> Result<()> {
        for command in copy_log(&path)?.into_migration(&build_id) {
            if sender.blocking_send(command?).is_err() {
                break;
            }
        }
        Ok(())
    });
    // `buffered` polls the proposals in order, and openraft appends them in that order.
    let responses = stream::poll_fn(move |context| receiver.poll_recv(context))
        .map(|command| replica.raft.client_write(Payload::Run(command)))
        .buffered(PIPELINE_DEPTH);
    let rejections =
        responses.try_filter_map(async |response| Ok(response.data.and_then(Result::err)));
    let first_rejection = Box::pin(rejections).try_next().await;
    reader.await??;
    match first_rejection {
        Ok(Some(rejection)) => Err(rejection.into()),
        result => Ok(result.is_ok()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::history::History;
    use crate::raft::term::{LogId, Term, Vote};

    /// `log_ids` holds the term and the last index of each leader.
    fn create_summary(log_ids: &[(u64, u64)], committed_length: u64) -> Option<LogSummary> {
        let mut history = History::default();
        for &(term, index) in log_ids {
            history.insert_log_id(LogId::new(Vote::new(Term::from(term), 0).leader_id, index));
        }
        Some(LogSummary {
            history,
            committed_length,
        })
    }

    #[test]
    fn the_latest_log_outweighs_logs_that_only_lag() {
        let lagging = create_summary(&[(1, 30)], 20);
        // Log formats 1 and 2 keep no ids of purged entries.
        for latest in [
            create_summary(&[(1, 25), (2, 40)], 0),
            create_summary(&[(5, 90)], 80),
        ] {
            let summaries = [
                (0, lagging.clone()),
                (1, latest),
                (2, lagging.clone()),
                (3, None),
            ];
            assert_eq!(select_log(&summaries.into(), 0).unwrap().0, 1);
        }
    }

    #[test]
    fn a_fork_with_a_later_term_does_not_outweigh_most_logs() {
        let current = create_summary(&[(1, 10), (2, 30)], 25);
        let fork = create_summary(&[(1, 20), (7, 50)], 45);
        let summaries = [(0, fork), (1, current.clone()), (2, current)];
        assert_eq!(select_log(&summaries.into(), 1).unwrap().0, 1);
    }
}
