//! Decides from the answers to a poll whether a member starts an election, and of which kind.
//!
//! A poll does the work of Raft's pre-vote, and its answers promise nothing. But once a grace period lets
//! missing members count as failed, safety needs two things of it: a candidate defers to any longer log
//! that answers, and takes a term above that of every answer.

use std::collections::BTreeMap;
use std::time::Duration;

use super::messages::{Formation, PollResponse};
use super::quorum::{DiskState, RECOVERY_GRACE, Voter, is_recovery_quorum};
use super::recovery::{Electorate, Participant};
use crate::NodeId;

/// After this time, a new cluster forms without its missing members.
const BOOTSTRAP_GRACE: Duration = Duration::from_secs(2);

#[derive(Debug, PartialEq, Eq)]
pub enum Decision {
    /// A majority of confirmed members would grant the vote.
    Elect,
    /// A recovery quorum of [`Poll::create_electorate`] would grant the vote.
    Recover,
    /// This member has a longer log.
    Defer(NodeId),
    Wait(WaitCause),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WaitCause {
    #[error("another election is in progress")]
    Election,
    #[error("no majority of the members answers and lacks a leader")]
    NoMajority,
    #[error(
        "no member that answers has a log; a client command in the directory of `cluster init` creates \
         the first one; if every disk is lost, create a new cluster and run `cluster restore`"
    )]
    NoLog,
    #[error(
        "the logs hold conflicting committed entries; stop the members of one side, move their data \
         directories away, start them, and pass the moved logs to `cluster restore`"
    )]
    Fork,
    #[error(
        "too few members answer with a log to rule out old disks; start the missing members; if more \
         than half of the disks are lost, create a new cluster and pass the logs to `cluster restore`"
    )]
    TooFewLogs,
}

#[derive(Clone)]
pub struct Poll {
    pub candidate: NodeId,
    pub member_count: usize,
    /// The answers so far, with the candidate's own.
    pub responses: BTreeMap<NodeId, PollResponse>,
}

/// Whether the candidate lacks entries that the member knows to be committed.
fn has_other_commits(response: &PollResponse) -> bool {
    response.committed_length > response.common_length
}

fn classify_disk(response: &PollResponse, is_forming: bool) -> DiskState {
    if response.is_confirmed {
        DiskState::Confirmed
    } else if response.last_log_id.is_some() || is_forming {
        DiskState::Restarted
    } else {
        DiskState::Empty
    }
}

impl Poll {
    pub fn get_own_response(&self) -> &PollResponse {
        &self.responses[&self.candidate]
    }

    fn has_majority(&self, predicate: impl Fn(&PollResponse) -> bool) -> bool {
        2 * self.responses.values().filter(|it| predicate(it)).count() > self.member_count
    }

    fn would_vote(&self, response: &PollResponse) -> bool {
        response.leader.is_none()
            && response.last_log_id <= self.get_own_response().last_log_id
            && !has_other_commits(response)
    }

    /// Whether the poll needs no further answers.
    pub fn can_elect(&self) -> bool {
        self.get_own_response().is_confirmed
            && self.has_majority(|response| response.is_confirmed && self.would_vote(response))
    }

    /// Whether the members that have answered could never be a recovery quorum, even if all voted.
    pub fn is_isolated(&self) -> bool {
        let is_forming = self.find_formation().is_some();
        let voters = self.responses.values().map(|response| Voter {
            disk: classify_disk(response, is_forming),
            is_past_grace: true,
        });
        !is_recovery_quorum(self.member_count, voters)
    }

    pub fn decide(&self) -> Decision {
        let responses = || self.responses.values();
        if responses().any(|response| response.is_electing) {
            return Decision::Wait(WaitCause::Election);
        }
        if self.can_elect() {
            return Decision::Elect;
        }
        if !self.has_majority(|response| response.leader.is_none()) {
            return Decision::Wait(WaitCause::NoMajority);
        }
        if let Some(decision) = self.defer_to_longer_log() {
            return decision;
        }
        if self.create_electorate().is_quorum(|_| true) {
            return Decision::Recover;
        }
        Decision::Wait(if responses().any(has_other_commits) {
            WaitCause::Fork
        } else if self.get_own_response().last_log_id.is_none() && self.find_formation().is_none() {
            WaitCause::NoLog
        } else {
            WaitCause::TooFewLogs
        })
    }

    fn defer_to_longer_log(&self) -> Option<Decision> {
        let own = self.get_own_response();
        let is_past_grace = |response: &PollResponse| response.leaderless_time >= RECOVERY_GRACE;
        let longer_logs = self.responses.iter().filter(|(_, response)| {
            response.last_log_id > own.last_log_id && response.common_length >= own.committed_length
        });
        // Of equal logs, `max_by_key` takes the last: the lowest id, which is a coordinator's.
        let (&node, response) = longer_logs.rev().max_by_key(|(_, response)| {
            let is_connected = !(response.is_isolated && is_past_grace(response));
            (is_connected, response.last_log_id)
        })?;
        if response.is_isolated && !has_other_commits(response) && self.has_majority(is_past_grace)
        {
            // That member cannot win, so it counts as missing.
            let mut poll = self.clone();
            poll.responses.remove(&node);
            match poll.decide() {
                Decision::Wait(_) => {}
                decision => return Some(decision),
            }
        }
        Some(Decision::Defer(node))
    }

    /// Returns the reason for which empty members may create the log. One committed entry rules that out.
    fn find_formation(&self) -> Option<Formation> {
        let formations = self.responses.values().map(|response| response.formation);
        let has_commit = (self.responses.values()).any(|response| response.committed_length > 0);
        formations.max().flatten().filter(|_| !has_commit)
    }

    /// Returns the members that would vote for the candidate.
    pub fn create_electorate(&self) -> Electorate {
        let formation = self.find_formation();
        let grace = match formation {
            Some(Formation::Bootstrap) => BOOTSTRAP_GRACE,
            _ => RECOVERY_GRACE,
        };
        let create_participant = |response: &PollResponse| Participant {
            incarnation: response.incarnation,
            disk: classify_disk(response, formation.is_some()),
            remaining_grace: grace.saturating_sub(response.leaderless_time),
        };
        let voters = (self.responses.iter()).filter(|(_, response)| self.would_vote(response));
        let participants = voters.map(|(&node, response)| (node, create_participant(response)));
        Electorate::new(self.member_count, participants.collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::term::{LogId, Term, Vote};

    /// Returns the answer of a restarted member whose log is a prefix of the candidate's, or extends it.
    fn create_response(length: u64) -> PollResponse {
        let create_log_id = |index| LogId::new(Vote::new(Term::from(1), 0).leader_id, index);
        PollResponse {
            last_log_id: length.checked_sub(1).map(create_log_id),
            committed_length: length / 2,
            common_length: length,
            ..PollResponse::default()
        }
    }

    fn create_poll(member_count: usize, lengths: &[u64]) -> Poll {
        let responses = lengths.iter().map(|&length| PollResponse {
            common_length: length.min(lengths[0]),
            ..create_response(length)
        });
        Poll {
            candidate: 0,
            member_count,
            responses: (0..).zip(responses).collect(),
        }
    }

    impl Poll {
        fn change(mut self, nodes: &[NodeId], change: fn(&mut PollResponse)) -> Self {
            (nodes.iter()).for_each(|node| change(self.responses.get_mut(node).unwrap()));
            self
        }
    }

    fn pass_grace(response: &mut PollResponse) {
        response.leaderless_time = RECOVERY_GRACE;
    }

    fn request_bootstrap(response: &mut PollResponse) {
        response.formation = Some(Formation::Bootstrap);
    }

    #[test]
    fn only_a_confirmed_majority_holds_an_ordinary_election() {
        let confirm = |response: &mut PollResponse| response.is_confirmed = true;
        let decide = |nodes| create_poll(3, &[8, 8, 6]).change(nodes, confirm).decide();
        assert_eq!(decide(&[0, 2]), Decision::Elect);
        assert_eq!(decide(&[1, 2]), Decision::Recover);
        assert_eq!(decide(&[0]), Decision::Recover);
    }

    #[test]
    fn missing_members_count_as_failed_only_after_the_grace_period() {
        let poll = create_poll(3, &[8, 8]);
        assert_eq!(poll.decide(), Decision::Wait(WaitCause::TooFewLogs));
        assert_eq!(poll.change(&[0, 1], pass_grace).decide(), Decision::Recover);
    }

    #[test]
    fn a_candidate_defers_to_the_longest_log_unless_that_is_isolated() {
        let poll = create_poll(6, &[8, 8, 9, 8, 8]);
        assert_eq!(poll.decide(), Decision::Defer(2));
        let poll = poll.change(&[2], |response| response.is_isolated = true);
        assert_eq!(poll.decide(), Decision::Defer(2));
        let poll = poll.change(&[0, 1, 2, 3, 4], pass_grace);
        assert_eq!(poll.decide(), Decision::Recover);
    }

    #[test]
    fn an_empty_member_does_not_end_the_isolation_of_a_candidate() {
        assert!(create_poll(6, &[9, 0, 8, 8]).is_isolated());
        assert!(!create_poll(6, &[9, 8, 8, 8]).is_isolated());
    }

    #[test]
    fn empty_members_form_a_log_only_on_request() {
        let poll = create_poll(3, &[0, 0, 0]).change(&[0, 1, 2], pass_grace);
        assert_eq!(poll.decide(), Decision::Wait(WaitCause::NoLog));
        let poll = poll.change(&[2], request_bootstrap);
        assert_eq!(poll.decide(), Decision::Recover);
    }

    #[test]
    fn one_log_among_empty_members_is_not_restored() {
        let poll = create_poll(3, &[8, 0, 0]).change(&[0, 1, 2], pass_grace);
        let poll = poll.change(&[1, 2], request_bootstrap);
        assert_eq!(poll.decide(), Decision::Wait(WaitCause::TooFewLogs));
    }

    #[test]
    fn a_forked_log_counts_as_missing() {
        let fork = |response: &mut PollResponse| response.common_length = 2;
        let poll = create_poll(3, &[8, 8, 20]).change(&[2], fork);
        assert_eq!(poll.decide(), Decision::Wait(WaitCause::Fork));
        assert_eq!(poll.change(&[0, 1], pass_grace).decide(), Decision::Recover);
    }
}
