//! Decides from the positions of the voters whether a node may start an election.
//!
//! A poll does the work of Raft's pre-vote. It also restores a quorum when too few voters are
//! confirmed, as after a power loss on every node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::history::{LogContent, Relation};
use super::messages::Position;
use crate::{Generation, NodeId};

/// After this time without a leader, recovery counts the missing voters among the failed third.
pub const RECOVERY_GRACE: Duration = Duration::from_secs(20);
/// After this time, a new cluster forms without its missing founders.
const FORMATION_GRACE: Duration = Duration::from_secs(2);

#[derive(Debug, PartialEq, Eq)]
pub enum Decision {
    /// A majority of confirmed voters would grant the vote.
    Elect,
    /// The candidate holds every committed entry, so it may admit the voters that answered.
    Recover,
    /// This node has a longer log.
    Defer(NodeId),
    /// The candidate could recover, but needs the votes of these nodes, whose logs have forked.
    Replace(Vec<NodeId>),
    Wait(WaitCause),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WaitCause {
    #[error("another election is in progress")]
    Election,
    #[error("no majority of the voters answers and lacks a leader")]
    NoMajority,
    #[error(
        "other nodes follow a leader of an earlier generation; if they have restored a backup, give \
         this node their cluster file"
    )]
    OutdatedLeader,
    #[error(
        "a log lacks the generation of the cluster file; start a node whose log has it, or, to \
         restore a backup, give every node the cluster file from the time of the backup"
    )]
    OutdatedLog,
    #[error(
        "the logs hold conflicting committed entries, and too few agree to outweigh the others; start \
         the missing nodes, or rename log.redb on the nodes whose runs are not to be kept"
    )]
    Fork,
    #[error(
        "too few nodes answer from a current log to rule out old disks; start the missing nodes, \
         added ones included, with a copy of this node's cluster file; to restore a backup without \
         them, start its node on a data directory that holds only log.redb"
    )]
    TooFewLogs,
    #[error(
        "a cluster file lacks removals of nodes that it once listed; give every node the current cluster \
         file and restart it, or, if a backup from before the removals was restored, rename log.redb on \
         this node and restart it"
    )]
    RevertedFile,
    #[error("a node is still verifying its log")]
    Loading,
    #[error(
        "a cluster forms with two thirds of its nodes, or with all if nodes were added or removed; \
         start the missing nodes"
    )]
    TooFewFounders,
    #[error(
        "this node has no log, and its cluster file may lack added nodes; if every disk is lost, give \
         all nodes and clients the current file with `generation = []`"
    )]
    IncompleteFile,
}

#[derive(Clone, Default)]
pub struct VoterPoll {
    pub candidate: NodeId,
    /// One set of voters, or two during a change of membership. Each must agree.
    pub voter_sets: Vec<BTreeSet<NodeId>>,
    /// Voters and learners. A third of them may have an old disk.
    pub nodes: BTreeSet<NodeId>,
    /// The nodes of the cluster file, without the removed ones.
    pub listed_node_count: usize,
    /// The generation of `nodes`.
    pub generation: Generation,
    /// The nodes that the voter policy lets vote, once they have caught up.
    pub eligible_nodes: BTreeSet<NodeId>,
    /// The answers so far, with the candidate's own.
    pub positions: BTreeMap<NodeId, Position>,
    pub has_loading_node: bool,
    /// The candidate's log was copied into an empty data directory, and has not been used since.
    pub is_backup: bool,
}

fn has_log(position: &Position) -> bool {
    position.last_log_id.is_some()
}

/// Whether the log has an entry of a leader, after the first membership.
fn is_formed(position: &Position) -> bool {
    position.last_log_id.is_some_and(|log_id| log_id.index > 0)
}

/// Whether the log has entries that the candidate's lacks.
fn has_own_entries(position: &Position) -> bool {
    (position.last_log_id).is_some_and(|log_id| log_id.index >= position.common_length)
}

fn is_past_grace(position: &Position) -> bool {
    position.leaderless_time >= RECOVERY_GRACE
}

impl VoterPoll {
    fn get_own_position(&self) -> &Position {
        &self.positions[&self.candidate]
    }

    pub fn insert_position(&mut self, node: NodeId, mut position: Position) {
        // A leader of the other side may have confirmed it.
        let relation = (self.get_own_position().content)
            .classify_log(position.content, position.common_length);
        position.is_confirmed &= relation != Relation::Forked;
        self.positions.insert(node, position);
    }

    /// Returns the number of nodes on the candidate's side of its fork with the log `fork`.
    fn count_own_side(&self, fork: &Position) -> usize {
        self.count(&self.nodes, |node| node.common_length > fork.common_length)
    }

    /// Whether a node knows of a later generation. That of a fork is lost, as after a restore, if the
    /// candidate's side is too large to be the old third of that generation.
    fn has_later_generation(&self) -> bool {
        self.classify_logs().any(|(_, position, relation)| {
            let settled = &position.generations.settled;
            let max_old_count = settled.get_node_count().max(self.nodes.len()) / 3;
            !self.generation.includes(settled)
                && (relation != Relation::Forked || self.count_own_side(position) <= max_old_count)
        })
    }

    /// Restore ids have no order, so a third may be old disks from before the candidate's restore.
    fn is_generation_discarded(&self) -> bool {
        self.count(&self.nodes, |node| node.has_discarded(&self.generation)) > self.nodes.len() / 3
    }

    /// Returns a node that is on the other side of a restore: one of it and the candidate has a
    /// generation that the log of the other has discarded.
    fn find_lost_generation(&self) -> Option<NodeId> {
        let own = self.get_own_position();
        let is_discarded = self.is_generation_discarded();
        let (&node, _) = self.positions.iter().find(|&(&node, position)| {
            node != self.candidate
                && (own.has_discarded(&position.generations.settled)
                    || is_discarded && position.has_discarded(&self.generation)
                    || self.has_unsupported_generation(position))
        })?;
        Some(node)
    }

    /// Whether `position` has no log, and more nodes lack the generation of its cluster file than a
    /// third with old disks and a third that was down can account for. That shows a restore which the
    /// log does not record, as one by an earlier version.
    fn has_unsupported_generation(&self, position: &Position) -> bool {
        let settled = &position.generations.settled;
        let node_count = settled.get_node_count().max(self.nodes.len());
        let lacks_generation = |other: &Position| {
            other.common_length > 0 && self.generation.includes(&other.generations.settled)
        };
        !has_log(position)
            && !self.generation.includes(settled)
            && self.count(&self.nodes, lacks_generation) > 2 * node_count / 3
    }

    /// Whether the candidate would lead from a backup. After an upgrade, no log has a marker file, so
    /// one that ends in format 1 or 2 counts only among wiped nodes.
    pub fn is_restore(&self) -> bool {
        let last_log_id = self.get_own_position().last_log_id;
        self.is_backup
            && (last_log_id.is_some_and(|log_id| log_id.leader_id.term.is_unique())
                || self.count(&self.nodes, |node| !has_log(node)) > self.nodes.len() / 3)
    }

    /// Whether `position` lacks a settled generation that the candidate's log has.
    fn is_outdated(&self, position: &Position) -> bool {
        let own = self.get_own_position();
        is_formed(own) && position.generations.is_outdated_by(&own.generations)
    }

    /// Log formats 1 and 2 recorded no commit index. Returns whether `log` has such a format, and most
    /// voters and most nodes satisfy `has_entry`, so that the entry counts as committed.
    fn is_held_in_old_format(&self, log: &Position, has_entry: impl Fn(&Position) -> bool) -> bool {
        (log.last_log_id).is_some_and(|log_id| !log_id.leader_id.term.is_unique())
            && self.has_majority(&has_entry)
            && self.count(&self.nodes, has_entry) > self.nodes.len() / 2
    }

    /// Returns each answer with the relation of its log to the candidate's.
    fn classify_logs(&self) -> impl DoubleEndedIterator<Item = (NodeId, &Position, Relation)> {
        // Another node may know more of the candidate's entries to be committed than it does.
        let lengths = (self.positions.values()).map(|position| {
            position
                .content
                .committed_length
                .min(position.common_length)
        });
        let own = LogContent {
            committed_length: lengths.max().unwrap_or(0),
            ..self.get_own_position().content
        };
        self.positions.iter().map(move |(&node, position)| {
            let (mut own, mut other, length) = (own, position.content, position.common_length);
            if has_own_entries(position) && length < self.get_own_position().common_length {
                if self.is_held_in_old_format(self.get_own_position(), |node| {
                    node.common_length > length
                }) {
                    own.committed_length = length + 1;
                }
                if self.is_held_in_old_format(position, |node| {
                    has_own_entries(node) && node.common_length == length
                }) {
                    other.committed_length = length + 1;
                }
            }
            let relation = match own.classify_log(other, length) {
                // The generation that it lacks is committed too.
                Relation::Ahead if self.is_outdated(position) => Relation::Forked,
                relation => relation,
            };
            (node, position, relation)
        })
    }

    /// Returns the nodes that would vote for the candidate once they are admitted.
    pub fn list_supporters(&self) -> BTreeSet<NodeId> {
        let last_log_id = self.get_own_position().last_log_id;
        let supporters = self.classify_logs().filter(|(_, position, relation)| {
            matches!(relation, Relation::Compatible | Relation::Behind)
                && position.last_log_id <= last_log_id
        });
        supporters.map(|(node, ..)| node).collect()
    }

    pub fn is_voter(&self, node: NodeId) -> bool {
        self.voter_sets.iter().any(|voters| voters.contains(&node))
    }

    /// Whether too few nodes have answered for a recovery, whatever their logs hold.
    pub fn is_isolated(&self) -> bool {
        !(self.voter_sets.iter()).all(|voters| self.has_two_thirds(voters, |_| true))
            || self.positions.len() <= self.nodes.len() / 3
            || !self.outnumbers_old_disks()
    }

    pub fn decide(&self) -> Decision {
        let positions = || self.positions.values();
        if positions().any(|position| position.is_electing) {
            return Decision::Wait(WaitCause::Election);
        }
        if let Some(node) = self.find_lost_generation() {
            // That node does not vote for the candidate, so it counts as missing.
            let mut poll = self.clone();
            poll.positions.remove(&node);
            if self.is_generation_discarded() {
                // One at a time, the rest would fall below the threshold.
                (poll.positions).retain(|&id, position| {
                    id == self.candidate || !position.has_discarded(&self.generation)
                });
            }
            return match poll.decide() {
                Decision::Elect => Decision::Elect,
                _ if self.is_generation_discarded() => self.defer_to_restored_log(),
                Decision::Wait(_) if self.positions[&node].has_discarded(&self.generation) => {
                    Decision::Wait(WaitCause::OutdatedLeader)
                }
                decision => decision,
            };
        }
        if self.has_later_generation() {
            return Decision::Wait(WaitCause::OutdatedLog);
        }
        if self.can_elect() {
            return Decision::Elect;
        }
        if !self.has_majority(|position| position.leader.is_none()) {
            let follows_outdated_log =
                |node: &Position| node.leader.is_some() && self.is_outdated(node);
            return Decision::Wait(match positions().any(follows_outdated_log) {
                true => WaitCause::OutdatedLeader,
                false => WaitCause::NoMajority,
            });
        }
        if let Some(decision) = self.defer_to_longer_log().or_else(|| self.defer_to_fork()) {
            return decision;
        }
        let result = match positions().any(is_formed) {
            true => self.check_recovery(),
            false => self.check_formation(),
        };
        if let Err(cause) = result {
            return Decision::Wait(cause);
        }
        let supporters = self.list_supporters();
        if (self.voter_sets.iter()).all(|voters| (voters & &supporters).len() > voters.len() / 2) {
            return Decision::Recover;
        }
        let nodes = self.positions.keys().copied();
        Decision::Replace(Vec::from_iter(
            nodes.filter(|node| self.is_voter(*node) && !supporters.contains(node)),
        ))
    }

    /// More than a third of the nodes have discarded the candidate's generation, so its disk is the old one.
    /// They may have no vote, and then campaign only on request.
    fn defer_to_restored_log(&self) -> Decision {
        let settled = &self.get_own_position().generations.settled;
        let restored = (self.positions.iter().rev())
            .filter(|(_, position)| position.has_discarded(&self.generation));
        match restored.max_by_key(|(_, position)| (position.may_lead, position.last_log_id)) {
            Some((&node, position))
                if position.leader.is_none() && !position.has_discarded(settled) =>
            {
                Decision::Defer(node)
            }
            _ => Decision::Wait(WaitCause::OutdatedLeader),
        }
    }

    fn defer_to_longer_log(&self) -> Option<Decision> {
        let last_log_id = self.get_own_position().last_log_id;
        let longer_logs = (self.classify_logs()).filter(|(_, position, relation)| match relation {
            Relation::Ahead => true,
            Relation::Compatible => position.may_lead && position.last_log_id > last_log_id,
            Relation::Behind | Relation::Forked => false,
        });
        // Of equal logs, `max_by_key` takes the last: the lowest id, which is a coordinator's.
        let (node, position, relation) = longer_logs.rev().max_by_key(|(_, position, _)| {
            let is_connected = !(position.is_isolated && is_past_grace(position));
            (
                position.may_lead,
                is_connected,
                position.is_voter,
                position.last_log_id,
            )
        })?;
        if position.is_isolated && relation != Relation::Ahead && self.has_majority(is_past_grace) {
            // That node cannot win, so it counts as missing.
            let mut poll = self.clone();
            poll.positions.remove(&node);
            match poll.decide() {
                Decision::Wait(_) => {}
                decision => return Some(decision),
            }
        }
        Some(match position.may_lead {
            true => Decision::Defer(node),
            false => Decision::Wait(WaitCause::OutdatedLog),
        })
    }

    /// Returns `None` if the candidate's side of every fork is the current one. At most a third of
    /// the disks are old, so that is the only side which more than a third of the nodes hold.
    fn defer_to_fork(&self) -> Option<Decision> {
        let forks = Vec::from_iter(self.classify_logs().filter(|log| log.2 == Relation::Forked));
        let &(node, fork, _) =
            (forks.iter().rev()).max_by_key(|(_, fork, _)| fork.common_length)?;
        let own_count = self.count_own_side(fork);
        let max_old_count = self.nodes.len() / 3;
        // A restore may have undone removals, so that the nodes of the cluster file are the members.
        let is_file_reverted = self.get_own_position().reverted_member_count > 0;
        let is_discarded = is_file_reverted
            || (forks.iter()).any(|(_, fork, _)| fork.has_discarded(&self.generation));
        let max_own_old_count = match is_discarded {
            true => max_old_count.max(self.listed_node_count / 3),
            false => max_old_count,
        };
        match (own_count > max_own_old_count, forks.len() > max_old_count) {
            (true, false) => None,
            (false, true) => Some(Decision::Defer(node)),
            (false, false) if is_file_reverted => Some(Decision::Wait(WaitCause::RevertedFile)),
            _ => Some(Decision::Wait(WaitCause::Fork)),
        }
    }

    /// Whether the poll needs no further answers.
    pub fn can_elect(&self) -> bool {
        let own = self.get_own_position();
        own.is_confirmed
            && self.has_majority(|position| {
                position.is_confirmed
                    && position.leader.is_none()
                    && position.last_log_id <= own.last_log_id
            })
    }

    fn has_majority(&self, predicate: impl Fn(&Position) -> bool) -> bool {
        (self.voter_sets.iter()).all(|voters| self.count(voters, &predicate) > voters.len() / 2)
    }

    fn count(&self, voters: &BTreeSet<NodeId>, predicate: impl Fn(&Position) -> bool) -> usize {
        let positions = voters.iter().filter_map(|node| self.positions.get(node));
        positions.filter(|position| predicate(position)).count()
    }

    fn has_all_answers(&self, nodes: &BTreeSet<NodeId>) -> bool {
        self.count(nodes, |_| true) == nodes.len()
    }

    /// Returns the number of `voters` that the log can do without.
    fn get_max_failed_count(&self, voters: &BTreeSet<NodeId>) -> usize {
        (self.nodes.len() / 3).min((voters.len() - 1) / 2)
    }

    /// Whether `predicate` holds for all of `voters`, except for those that may have failed.
    fn has_two_thirds(
        &self,
        voters: &BTreeSet<NodeId>,
        predicate: impl Fn(&Position) -> bool,
    ) -> bool {
        self.count(voters, predicate) >= voters.len() - self.get_max_failed_count(voters)
    }

    fn check_formation(&self) -> Result<(), WaitCause> {
        if self.has_loading_node {
            return Err(WaitCause::Loading);
        }
        // A generation shows that the cluster has had a log, which a missing node may still hold.
        let is_new = self.generation == Generation::default();
        let is_ready = |node: &Position| node.leaderless_time >= FORMATION_GRACE;
        let can_form = (self.voter_sets.iter().chain([&self.nodes])).all(|nodes| {
            self.has_all_answers(nodes) || is_new && self.has_two_thirds(nodes, is_ready)
        });
        can_form.then_some(()).ok_or(WaitCause::TooFewFounders)
    }

    fn check_recovery(&self) -> Result<(), WaitCause> {
        if !is_formed(self.get_own_position()) {
            return Err(WaitCause::OutdatedLog);
        }
        if self.has_reverted_files() {
            return Err(WaitCause::RevertedFile);
        }
        let has_every_commit = (self.voter_sets.iter())
            .all(|voters| self.covers_every_commit(voters))
            && self.covers_old_voters();
        let can_recover = self.outnumbers_old_disks() && (has_every_commit || self.can_restore());
        can_recover.then_some(()).ok_or(WaitCause::TooFewLogs)
    }

    /// The candidate's disk may be from before the promotion of most voters. A majority of the
    /// eligible nodes then includes one that knows of it.
    fn outnumbers_old_disks(&self) -> bool {
        self.count(&self.eligible_nodes, |_| true) > self.eligible_nodes.len() / 2
            || self.is_change_interrupted()
    }

    /// Whether the last change of the nodes was never settled. No cluster file then lists the added
    /// nodes, and no leader has promoted them.
    fn is_change_interrupted(&self) -> bool {
        let is_settled = |node: &Position| node.generations.settled.includes(&self.generation);
        (self.voter_sets.iter()).all(|voters| self.has_all_answers(voters))
            && !self.positions.values().any(is_settled)
    }

    /// Whether the answers may be the old third of a restored cluster file, whose other nodes the log has
    /// removed and cannot poll. Two thirds of the log's nodes with the later file outweigh that.
    fn has_reverted_files(&self) -> bool {
        let answer_count = self.positions.len();
        let is_reverted = |node: &Position| answer_count <= node.reverted_member_count / 3;
        let has_later_file = |node: &Position| node.generations.settled.includes(&self.generation);
        self.positions.values().any(is_reverted)
            && 3 * self.count(&self.nodes, has_later_file) < 2 * self.nodes.len()
    }

    /// Whether a node whose log only lags has settled the candidate's generation. Its cluster file then
    /// lacks the added nodes, and it never campaigns, so no other node adopts that generation from it.
    pub fn is_settled_on_lagging_node(&self) -> bool {
        self.classify_logs().any(|(_, position, relation)| {
            matches!(relation, Relation::Compatible | Relation::Behind)
                && position.common_length > 0
                && position.generations.settled == self.generation
                && position.generations.stored != self.generation
        })
    }

    /// Whether every majority of `voters` has a member that answered from a current disk.
    fn covers_every_commit(&self, voters: &BTreeSet<NodeId>) -> bool {
        self.has_all_answers(voters)
            || self.meets_every_majority(voters, self.get_max_failed_count(voters))
            || self.has_two_thirds(voters, |voter| has_log(voter) && is_past_grace(voter))
    }

    /// Whether that holds however slow the missing voters are, with `max_old_count` old or wiped disks.
    fn meets_every_majority(&self, voters: &BTreeSet<NodeId>, max_old_count: usize) -> bool {
        let confirmed = self.count(voters, |voter| voter.is_confirmed);
        let restarted = self.count(voters, |voter| !voter.is_confirmed && has_log(voter));
        let wiped = self.count(voters, |voter| !voter.is_confirmed && !has_log(voter));
        let current = confirmed + restarted.saturating_sub(max_old_count.saturating_sub(wiped));
        current >= voters.len().div_ceil(2)
    }

    /// A third of all nodes may be most of the voters. Only the learners then hold the last commits.
    fn covers_old_voters(&self) -> bool {
        // An old disk from before a restore has an unsettled change too, if its file is the restored one.
        // The file may also be read-only, and list nodes that were removed long ago.
        if self.is_change_interrupted()
            && self.positions.len() <= self.listed_node_count / 3
            && 3 * self.positions.len() < 2 * self.nodes.len()
        {
            return false;
        }
        let max_old_count = self.nodes.len() / 3;
        let is_current = |voters| self.meets_every_majority(voters, max_old_count);
        self.voter_sets.iter().all(is_current)
            || self.has_all_answers(&self.nodes)
            || is_current(&self.nodes)
            || self.count(&self.nodes, is_past_grace) > max_old_count
            || self.is_change_interrupted()
                && (self.eligible_nodes == self.nodes || self.has_majority(is_past_grace))
    }

    /// Whether the candidate's log is a backup among wiped nodes, which would form a cluster without it.
    /// Nodes that were removed after the backup never answer.
    fn can_restore(&self) -> bool {
        let wiped_count = self.count(&self.nodes, |node| !has_log(node));
        let is_only_log = wiped_count + 1 == self.positions.len();
        (wiped_count > self.nodes.len() / 2 || is_only_log && wiped_count > self.nodes.len() / 3)
            && self.is_backup
            && !self.has_loading_node
            && self.has_two_thirds(&self.nodes, is_past_grace)
    }
}

#[cfg(test)]
mod tests;
