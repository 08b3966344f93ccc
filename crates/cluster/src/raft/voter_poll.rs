//! Decides from the positions of the voters whether a node may start an election.
//!
//! A poll does the work of Raft's pre-vote. It also restores a quorum when too few voters are
//! confirmed, as after a power loss on every node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::messages::Position;
use crate::NodeId;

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
    /// This voter has a longer log.
    Defer(NodeId),
    Wait,
}

pub struct VoterPoll {
    pub candidate: NodeId,
    /// One set of voters, or two during a change of membership. Each must agree.
    pub voter_sets: Vec<BTreeSet<NodeId>>,
    /// Voters and learners. A third of them may have an old disk.
    pub node_count: usize,
    /// The nodes that the voter policy lets vote, once they have caught up.
    pub eligible_nodes: BTreeSet<NodeId>,
    /// The answers so far, with the candidate's own.
    pub positions: BTreeMap<NodeId, Position>,
}

impl VoterPoll {
    /// Returns the answers of the voters. A node outside the voter sets is one if its own log says so.
    pub fn iter_voters(&self) -> impl DoubleEndedIterator<Item = (&NodeId, &Position)> {
        self.positions.iter().filter(|(node, position)| {
            position.is_voter || self.voter_sets.iter().any(|voters| voters.contains(node))
        })
    }

    pub fn decide(&self) -> Decision {
        let own = &self.positions[&self.candidate];
        if self.positions.values().any(|position| {
            position.is_electing || own.generations.is_outdated_by(&position.generations)
        }) {
            return Decision::Wait;
        }
        if self.can_elect() {
            return Decision::Elect;
        }
        let longer_logs =
            (self.iter_voters()).filter(|(_, position)| position.last_log_id > own.last_log_id);
        // A node without a vote cannot campaign, so deferring to it would only postpone the voters.
        // Of equal logs, `max_by_key` takes the last: the lowest id, which is a coordinator's.
        let best = (longer_logs.rev())
            .max_by_key(|(_, position)| (position.is_voter, position.last_log_id));
        if !self.has_majority(|position| position.leader.is_none()) {
            Decision::Wait
        } else if let Some((&node, position)) = best {
            match position.is_voter {
                true => Decision::Defer(node),
                false => Decision::Wait,
            }
        } else if self.outnumbers_old_disks()
            && (self.voter_sets.iter()).all(|voters| self.covers_every_commit(voters))
        {
            Decision::Recover
        } else {
            Decision::Wait
        }
    }

    /// Whether the poll needs no further answers.
    pub fn can_elect(&self) -> bool {
        let own = &self.positions[&self.candidate];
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

    /// The candidate's disk may be from before the promotion of most voters. A majority of the
    /// eligible nodes then includes one that knows of it.
    fn outnumbers_old_disks(&self) -> bool {
        self.count(&self.eligible_nodes, |_| true) > self.eligible_nodes.len() / 2
    }

    /// Whether every majority of `voters` has a member that answered from a current disk.
    fn covers_every_commit(&self, voters: &BTreeSet<NodeId>) -> bool {
        let voter_count = voters.len();
        if self.count(voters, |_| true) == voter_count {
            return true;
        }
        let max_failed = (self.node_count / 3).min((voter_count - 1) / 2);
        let is_formed = (self.positions.values())
            .any(|position| position.last_log_id.is_some_and(|log_id| log_id.index > 0));
        if !is_formed {
            let waiting = self.count(voters, |voter| voter.leaderless_time >= FORMATION_GRACE);
            return waiting >= voter_count - max_failed;
        }
        let has_log = |voter: &Position| voter.last_log_id.is_some();
        let confirmed = self.count(voters, |voter| voter.is_confirmed);
        let restarted = self.count(voters, |voter| !voter.is_confirmed && has_log(voter));
        let wiped = self.count(voters, |voter| !voter.is_confirmed && !has_log(voter));
        let current = confirmed + restarted.saturating_sub(max_failed.saturating_sub(wiped));
        let waiting = self.count(voters, |voter| {
            has_log(voter) && voter.leaderless_time >= RECOVERY_GRACE
        });
        current >= voter_count - voter_count / 2 || waiting >= voter_count - max_failed
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Generation;
    use crate::raft::types::{LogId, Vote};

    fn create_position(is_confirmed: bool, last_index: Option<u64>) -> Position {
        let leader_id = Vote::new(1, 0).leader_id;
        Position {
            is_confirmed,
            is_voter: true,
            last_log_id: last_index.map(|index| LogId::new(leader_id, index)),
            ..Position::default()
        }
    }

    /// Node 0 polls `voter_count` voters, of which the first `positions.len()` answer.
    fn decide(voter_count: usize, positions: &[Position]) -> Decision {
        let poll = VoterPoll {
            candidate: 0,
            voter_sets: vec![(0..voter_count as NodeId).collect()],
            node_count: voter_count,
            eligible_nodes: (0..voter_count as NodeId).collect(),
            positions: (0..).zip(positions.iter().cloned()).collect(),
        };
        poll.decide()
    }

    #[test]
    fn a_confirmed_majority_elects() {
        let positions = vec![create_position(true, Some(5)); 5];
        assert_eq!(decide(9, &positions), Decision::Elect);
        assert_eq!(decide(9, &positions[..4]), Decision::Wait);
    }

    #[test]
    fn a_power_loss_needs_more_than_a_majority_until_the_grace_ends() {
        let mut positions = vec![create_position(false, Some(5)); 8];
        assert_eq!(decide(9, &positions), Decision::Recover);
        assert_eq!(decide(9, &positions[..7]), Decision::Wait);
        for position in &mut positions {
            position.leaderless_time = RECOVERY_GRACE;
        }
        assert_eq!(decide(9, &positions[..6]), Decision::Recover);
        assert_eq!(decide(9, &positions[..5]), Decision::Wait);
    }

    #[test]
    fn wiped_voters_do_not_form_a_new_cluster_beside_a_log() {
        let mut positions = vec![create_position(false, None); 7];
        for position in &mut positions {
            position.leaderless_time = RECOVERY_GRACE;
        }
        assert_eq!(decide(9, &positions), Decision::Recover);
        positions[6].last_log_id = create_position(false, Some(5)).last_log_id;
        assert_eq!(decide(9, &positions), Decision::Defer(6));
        positions.swap(0, 6);
        assert_eq!(decide(9, &positions), Decision::Wait);
    }

    #[test]
    fn a_wiped_candidate_defers_to_a_voter_although_a_learner_has_the_longest_log() {
        let learner = Position {
            is_voter: false,
            ..create_position(true, Some(6))
        };
        let mut positions = vec![
            create_position(false, None),
            create_position(true, Some(5)),
            learner,
        ];
        assert_eq!(decide(3, &positions), Decision::Defer(1));
        positions[1] = create_position(false, None);
        assert_eq!(decide(3, &positions), Decision::Wait);
    }

    /// For example, removed nodes with an old cluster file beside rolled-back ones with the current file.
    #[test]
    fn a_candidate_waits_if_any_voter_knows_of_a_later_generation() {
        let mut positions = vec![create_position(false, Some(5)); 6];
        assert_eq!(decide(6, &positions), Decision::Recover);
        positions[5].generations.settled = Generation::default().create_successor();
        assert_eq!(decide(6, &positions), Decision::Wait);
    }

    /// Enumerates every way to distribute the voters over the classes below. A majority stored entry
    /// 5, at most a third has since lost it, and any number is slow to answer.
    #[test]
    fn a_candidate_that_lacks_a_committed_entry_never_proceeds() {
        // (is confirmed, last index, stored the entry, lost it)
        let classes = [
            (true, Some(5), true, false),
            (false, Some(5), true, false),
            (true, Some(4), false, false),
            (false, Some(4), false, false),
            (false, Some(4), true, true),
            (false, None, true, true),
        ];
        let mut scenario_count = 0;
        for voter_count in 1..=7 {
            for code in 0..classes.len().pow(voter_count as u32) {
                let digit = |index| code / classes.len().pow(index as u32) % classes.len();
                let voters: Vec<_> = (0..voter_count).map(|i| classes[digit(i)]).collect();
                let stored_count = voters.iter().filter(|voter| voter.2).count();
                let lost_count = voters.iter().filter(|voter| voter.3).count();
                if stored_count <= voter_count / 2
                    || lost_count > voter_count / 3
                    || voters[0].1 == Some(5)
                {
                    continue;
                }
                let positions: Vec<_> = voters.iter().map(|v| create_position(v.0, v.1)).collect();
                for answer_count in 1..=voter_count {
                    let decision = decide(voter_count, &positions[..answer_count]);
                    assert!(
                        matches!(decision, Decision::Wait | Decision::Defer(_)),
                        "{decision:?} with {answer_count} answers of {voters:?}"
                    );
                    scenario_count += 1;
                }
            }
        }
        assert!(scenario_count > 100_000);
    }
}
