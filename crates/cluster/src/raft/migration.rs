//! Fills the log of a cluster of an earlier release from the latest of its members' legacy logs.
//!
//! A leader serves no client until [`Payload::CompleteMigration`] is applied. The commands before it
//! are idempotent, so the next leader simply starts again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;

use anyhow::Result;
use futures::future::{join_all, ready};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::history::LegacySummary;
use super::legacy_log::{LegacyLog, copy_log, list_missing_runs};
use super::member_status::list_members;
use super::messages::{Reply, Request};
use super::quorum::{RECOVERY_GRACE, get_max_failed_count};
use super::replica::Replica;
use super::term::Vote;
use super::types::Payload;
use crate::NodeId;
use crate::config::{ClusterConfig, Role};
use crate::log::{Command, RunHandle, UsedIds};

/// The number of commands that are proposed at a time. Each holds one run.
const PIPELINE_DEPTH: usize = 16;

/// The answer of each member: the summary of its legacy log, if it has one.
type Summaries = BTreeMap<NodeId, Option<LegacySummary>>;

/// Migrates whenever this member leads, until the migration is complete. Returns only on failure.
pub async fn migrate_log(replica: &Replica) -> anyhow::Error {
    let mut selected_at = BTreeMap::new();
    while replica.is_migration_pending() {
        // The entries before that of the term may have completed the migration since the last test.
        if let Some(vote) = replica.get_established_vote()
            && replica.is_migration_pending()
            && let Err(error) = attempt_migration(replica, vote, &mut selected_at).await
        {
            return error.context("cannot migrate the log of the earlier release");
        }
        sleep(replica.timing.heartbeat).await;
    }
    if let Some(log) = &replica.legacy_log
        && let Err(error) = track_missing_runs(replica, log).await
    {
        return error.into();
    }
    std::future::pending().await
}

/// Returns once the current log has every run of `log`, by the migration or by a restore.
async fn track_missing_runs(replica: &Replica, log: &LegacyLog) -> std::io::Result<()> {
    let (mut states, mut handles) = (replica.runs.clone(), log.get_handles().to_vec());
    loop {
        let state = states.borrow_and_update().clone();
        let store = replica.disk.store.clone();
        let result =
            tokio::task::spawn_blocking(move || list_missing_runs(&store, &state, handles));
        handles = result.await?.map_err(std::io::Error::other)?;
        (log.has_missing_runs).store(!handles.is_empty(), Ordering::Relaxed);
        if handles.is_empty() || states.changed().await.is_err() {
            return Ok(());
        }
        sleep(replica.timing.heartbeat).await;
    }
}

/// `selected_at` holds the time at which this member first selected the log of each other one.
async fn attempt_migration(
    replica: &Replica,
    vote: Vote,
    selected_at: &mut BTreeMap<NodeId, Instant>,
) -> Result<()> {
    let summaries = collect_summaries(replica).await;
    let is_past_grace = replica.leadership.get_contact().ready_at.elapsed() >= RECOVERY_GRACE;
    if !includes_every_commit(&replica.config, &summaries, is_past_grace) {
        let members = replica.config.iter_nodes().map(|(node, _)| node);
        let missing_nodes = members.filter(|node| !summaries.contains_key(node));
        let cause = "too few members answer with the log of the earlier release; start the others";
        replica.report_wait(cause, &Vec::from_iter(missing_nodes));
        return Ok(());
    }
    let is_overdue = |node| {
        selected_at
            .get(&node)
            .is_some_and(|time| time.elapsed() >= RECOVERY_GRACE)
    };
    let summaries = remove_overdue_holders(&replica.config, summaries, is_overdue);
    match select_log(&replica.config, &summaries, replica.node_id) {
        Some(holder) if holder != replica.node_id => {
            selected_at.entry(holder).or_insert_with(Instant::now);
            let members = list_members(replica);
            if (members.iter()).any(|member| member.node_id == holder && member.is_current()) {
                _ = replica.raft.trigger().transfer_leader(holder).await;
                sleep(replica.timing.lease).await;
            }
            return Ok(());
        }
        Some(holder) => {
            let rival_ids = list_rival_ids(&replica.config, &summaries, holder);
            if !propose_runs(replica, vote, rival_ids).await? {
                return Ok(());
            }
        }
        None => {}
    }
    let completion = Payload::CompleteMigration(replica.node_id);
    if replica.get_established_vote() == Some(vote)
        && replica.raft.client_write(completion).await.is_ok()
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
    let own = (replica.node_id, replica.get_legacy_summary().cloned());
    answers.into_iter().flatten().chain([own]).collect()
}

/// An earlier release committed on more than a third of its nodes, or on most of its coordinators.
fn includes_every_commit(
    config: &ClusterConfig,
    summaries: &Summaries,
    is_past_grace: bool,
) -> bool {
    let member_count = config.count_members();
    let has_log = |node| matches!(summaries.get(&node), Some(Some(_)));
    summaries.len() == member_count
        || is_past_grace
            && summaries.values().flatten().count()
                >= member_count - get_max_failed_count(member_count)
            && includes_most_voters(config, has_log)
}

/// Whether `predicate` holds for most of the members that voted in the earlier release.
fn includes_most_voters(config: &ClusterConfig, predicate: impl Fn(NodeId) -> bool) -> bool {
    let had_worker_votes =
        (config.legacy.as_ref()).is_none_or(|legacy| !legacy.had_only_coordinator_votes);
    let voters = || {
        (config.iter_nodes()).filter(|(_, node)| had_worker_votes || node.role == Role::Coordinator)
    };
    2 * voters().filter(|&(id, _)| predicate(id)).count() > voters().count()
}

/// A holder that has not taken over within the grace period counts as missing, if the others suffice.
fn remove_overdue_holders(
    config: &ClusterConfig,
    summaries: Summaries,
    is_overdue: impl Fn(NodeId) -> bool,
) -> Summaries {
    let mut remaining = summaries.clone();
    remaining.retain(|&node, _| !is_overdue(node));
    match includes_every_commit(config, &remaining, true) {
        true => remaining,
        false => summaries,
    }
}

/// Returns the holder of the latest log, unless the logs have forked. Of equal logs, it is `leader`.
///
/// A log loses if most members and most voters have entries that it lacks. That comes first, because a log
/// knows only some of its commits. Next, a log wins if it holds the known commits of more members.
fn select_log(config: &ClusterConfig, summaries: &Summaries, leader: NodeId) -> Option<NodeId> {
    let logs = || (summaries.iter()).filter_map(|(&node, log)| Some((node, log.as_ref()?)));
    let rank_log = |&(node, summary): &(NodeId, &LegacySummary)| {
        let history = &summary.log.history;
        let contained = logs().filter(|(_, other)| other.log.is_committed_in(history));
        let rivals = logs().filter(|(_, other)| other.has_entries_beyond(summary));
        let rivals = BTreeSet::from_iter(rivals.map(|(node, _)| node));
        let is_outvoted = 2 * rivals.len() > config.count_members()
            && includes_most_voters(config, |node| rivals.contains(&node));
        (
            !is_outvoted,
            contained.count(),
            history.get_last_log_id(),
            node == leader,
        )
    };
    logs().max_by_key(rank_log).map(|(node, _)| node)
}

/// Returns the ids that the other logs have assigned. One that they gave to another run than the log of `holder`
/// is ambiguous, unless most members agree with `holder`.
fn list_rival_ids(config: &ClusterConfig, summaries: &Summaries, holder: NodeId) -> UsedIds {
    let logs = || summaries.values().flatten();
    let last_ids = logs().filter_map(|log| Some(log.handles.last()?.id));
    let is_ambiguous = |handle: &&RunHandle| {
        let others = logs().filter_map(|log| log.find_handle(handle.id));
        let (equal, different): (Vec<_>, Vec<_>) = others.partition(|other| other == *handle);
        !different.is_empty() && 2 * equal.len() <= config.count_members()
    };
    let handles = summaries[&holder].iter().flat_map(|log| &log.handles);
    let ambiguous_ids = handles.filter(is_ambiguous).map(|it| it.id..=it.id);
    UsedIds::new(last_ids.max().unwrap_or(0), ambiguous_ids.collect())
}

/// Commits the runs of this member's legacy log. Returns `false` if the leadership of `vote` ends,
/// because another leader may complete the migration, and a later proposal would undo a deletion.
async fn propose_runs(replica: &Replica, vote: Vote, rival_ids: UsedIds) -> Result<bool> {
    let legacy_log = replica.legacy_log.as_ref();
    let path = legacy_log
        .expect("this member has sent a summary")
        .path
        .clone();
    let build_id = replica.builds.get_build_id().to_owned();
    let (sender, mut receiver) = mpsc::channel(1);
    let reader = tokio::task::spawn_blocking(move || -> Result<()> {
        let (ids, time_ms) = (rival_ids.into(), None);
        let reservation = Ok(Command::ReserveIds { ids, time_ms });
        for command in (copy_log(&path)?.into_migration(&build_id)).chain([reservation]) {
            if sender.blocking_send(command?).is_err() {
                break;
            }
        }
        Ok(())
    });
    let is_leading = || replica.get_established_vote() == Some(vote);
    // `buffered` polls the proposals in order, and openraft appends them in that order.
    let responses = stream::poll_fn(move |context| receiver.poll_recv(context))
        .take_while(|_| ready(is_leading()))
        .map(|command| replica.raft.client_write(Payload::Run(command)))
        .buffered(PIPELINE_DEPTH);
    let rejections =
        responses.try_filter_map(async |response| Ok(response.data.and_then(Result::err)));
    let first_rejection = Box::pin(rejections).try_next().await;
    reader.await??;
    match first_rejection {
        Ok(Some(rejection)) => Err(rejection.into()),
        result => Ok(result.is_ok() && is_leading()),
    }
}

#[cfg(test)]
mod tests {
    use fleetcheck_job::RunSpec;

    use super::*;
    use crate::config::{LegacyConfig, NodeConfig};
    use crate::log::{LogState, SelectionError, Submission};
    use crate::raft::history::{History, LogSummary};
    use crate::raft::term::{LogId, Term, Vote};

    /// Node 0 is the coordinator.
    fn create_config(member_count: usize, had_only_coordinator_votes: bool) -> ClusterConfig {
        let mut nodes = vec![NodeConfig::default(); member_count];
        nodes[0].role = Role::Coordinator;
        ClusterConfig {
            cluster_id: String::new(),
            nodes,
            revoked_credentials: Default::default(),
            legacy: Some(LegacyConfig {
                had_only_coordinator_votes,
                ..Default::default()
            }),
            path: Default::default(),
        }
    }

    /// `log_ids` holds the term and the last index of each leader.
    fn create_summary(log_ids: &[(u64, u64)], committed_length: u64) -> Option<LegacySummary> {
        let mut history = History::default();
        for &(term, index) in log_ids {
            history.insert_log_id(LogId::new(Vote::new(Term::from(term), 0).leader_id, index));
        }
        Some(LegacySummary {
            log: LogSummary {
                history,
                committed_length,
            },
            handles: Vec::new(),
        })
    }

    fn select_holder(
        logs: &[&Option<LegacySummary>],
        had_only_coordinator_votes: bool,
    ) -> Option<NodeId> {
        let summaries = (0..).zip(logs.iter().map(|&log| log.clone())).collect();
        select_log(
            &create_config(logs.len(), had_only_coordinator_votes),
            &summaries,
            1,
        )
    }

    #[test]
    fn the_latest_log_outweighs_logs_that_only_lag() {
        let lagging = create_summary(&[(1, 20)], 15);
        // Log formats 1 and 2 keep no ids of purged entries.
        for latest in [
            create_summary(&[(1, 25), (2, 40)], 0),
            create_summary(&[(5, 90)], 80),
        ] {
            assert_eq!(
                select_holder(&[&latest, &lagging, &lagging, &None], false),
                Some(0)
            );
        }
    }

    #[test]
    fn workers_without_a_vote_do_not_outweigh_the_coordinator() {
        let (latest, superseded) = (
            create_summary(&[(1, 25), (2, 40)], 0),
            create_summary(&[(1, 30)], 0),
        );
        assert_eq!(
            select_holder(&[&latest, &superseded, &superseded], true),
            Some(0)
        );
    }

    #[test]
    fn a_fork_with_a_later_term_does_not_outweigh_most_logs() {
        // Log formats 1 and 2 record no commit index.
        for [current_length, fork_length] in [[25, 45], [0, 0], [0, 45], [25, 0]] {
            let current = create_summary(&[(1, 10), (2, 30)], current_length);
            let fork = create_summary(&[(1, 20), (7, 50)], fork_length);
            assert_eq!(select_holder(&[&fork, &current, &current], false), Some(1));
        }
    }

    #[test]
    fn a_longer_fork_with_equal_terms_does_not_outweigh_most_logs() {
        let [current, fork] = [30, 50].map(|index| {
            let handle = RunHandle::new(2, &Submission::new(RunSpec::new("model.m", "")));
            create_summary(&[(1, index)], 0).map(|summary| LegacySummary {
                handles: vec![handle],
                ..summary
            })
        });
        assert_eq!(select_holder(&[&fork, &current, &current], false), Some(1));
    }

    /// The logs have equal terms and 4 common entries, and only the fork has a snapshot.
    #[test]
    fn one_fork_does_not_outweigh_five_logs_without_a_commit_index() {
        let [current, fork] =
            [(9, 0, 2), (99, 64, 90)].map(|(index, committed_length, last_id)| {
                let create_handle =
                    |id| RunHandle::new(id, &Submission::new(RunSpec::new("model.m", "")));
                create_summary(&[(1, index)], committed_length).map(|summary| LegacySummary {
                    handles: (2..=last_id).map(create_handle).collect(),
                    ..summary
                })
            });
        for (fork_index, expected) in [(0, 1), (1, 5), (5, 1)] {
            let mut logs = [&current; 6];
            logs[fork_index] = &fork;
            assert_eq!(select_holder(&logs, false), Some(expected));
        }
    }

    #[test]
    fn an_id_that_a_fork_disputes_is_refused_unless_most_members_agree() {
        let [selected, fork] = [2, 5].map(|last_id| {
            let create_handle =
                |id| RunHandle::new(id, &Submission::new(RunSpec::new("model.m", "")));
            create_summary(&[(1, 30)], 0).map(|summary| LegacySummary {
                handles: (2..=last_id).map(create_handle).collect(),
                ..summary
            })
        });
        let bare_id = "2".parse().unwrap();
        for (third_log, expected) in [
            (None, Err(SelectionError::AmbiguousId(2))),
            (selected.clone(), Ok(bare_id)),
        ] {
            let summaries = [(0, selected.clone()), (1, fork.clone()), (2, third_log)];
            let rival_ids = list_rival_ids(&create_config(3, false), &summaries.into(), 0);
            let mut state = LogState::default();
            state.reserve_ids(&rival_ids, None);
            assert_eq!(state.ids.resolve_handle(bare_id), expected);
            assert_eq!(state.list_used_ids().last_run_id, 5);
        }
    }

    #[test]
    fn a_holder_that_does_not_take_over_is_skipped_only_if_two_thirds_have_logs() {
        let config = create_config(3, false);
        let [earlier, latest] = [30, 31].map(|index| create_summary(&[(1, index)], 20));
        for (third_log, expected) in [(earlier.clone(), 1), (None, 0)] {
            let summaries = [(0, latest.clone()), (1, earlier.clone()), (2, third_log)];
            let summaries = remove_overdue_holders(&config, summaries.into(), |node| node == 0);
            assert_eq!(select_log(&config, &summaries, 1), Some(expected));
        }
    }
}
