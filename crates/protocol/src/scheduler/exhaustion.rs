//! What happens to a run that lacks memory or disk space. It ends only if neither another run nor a
//! lost worker can have been the cause.

use std::time::Duration;

use super::claim::{Claim, Class};
use super::context::{Context, RETURN_TIMEOUT};
use super::epochs::Epochs;
use crate::message::Outcome;

/// While workers are still missing, a run restarts once no other has returned for this long.
const QUIET_TIME: Duration = Duration::from_secs(5);
/// The attempts of an exclusive run that may fail because other runs were in the way.
const MAX_DISTURBED_COUNT: u32 = 3;

#[derive(Default)]
pub struct Exhaustion {
    /// Whether a member was lost in this attempt. The others may then hold more than their share.
    pub has_lost_member: bool,
    disturbed_count: u32,
    wait: Option<Wait>,
    waited_time: Duration,
}

pub enum ExhaustionAction {
    End(Outcome),
    /// Return the run to the queue for an attempt with more resources.
    Retry {
        keeps_files: bool,
    },
}

/// A run that waits for lost workers to return.
struct Wait {
    outcome: Outcome,
    /// The members that did not suffice.
    member_count: usize,
    started_at: Duration,
}

impl Exhaustion {
    pub fn is_waiting(&self) -> bool {
        self.wait.is_some()
    }

    /// Whether the run has failed beside another run although it had every worker.
    pub fn excludes_time_sliced_runs(&self) -> bool {
        self.disturbed_count > 0
    }

    /// Records that `member_count` members failed with `outcome`, and widens `claim` for a retry.
    pub fn record_failure(
        &mut self,
        claim: &mut Claim,
        member_count: usize,
        outcome: Outcome,
        context: &Context,
    ) -> ExhaustionAction {
        let had_every_worker = member_count >= context.registry.list_candidates(context.now).len();
        let has_lost_member = std::mem::take(&mut self.has_lost_member);
        let is_disturbed = !had_every_worker || claim.has_shared_worker;
        let is_waiting = had_every_worker && context.has_missing_workers();
        if is_waiting {
            self.wait = Some(Wait {
                outcome,
                member_count,
                started_at: context.now,
            });
        } else if !has_lost_member {
            self.disturbed_count += u32::from(claim.class == Class::Exclusive);
            if !is_disturbed || self.disturbed_count > MAX_DISTURBED_COUNT {
                return ExhaustionAction::End(outcome);
            }
        }
        let had_share = claim.has_share || claim.needs_share;
        claim.class = if had_share {
            Class::Exclusive
        } else {
            Class::Large
        };
        (claim.demand, claim.needs_share) = (usize::MAX, true);
        // A checkpoint would keep the states on the workers that were too few for them.
        ExhaustionAction::Retry {
            keeps_files: had_every_worker && !has_lost_member && !is_waiting,
        }
    }

    /// Lets a run that waits for lost workers start again, or ends it if none is expected any more.
    pub fn poll_wait(&mut self, epochs: &mut Epochs, context: &Context) {
        let now = context.now;
        let Some(wait) = &self.wait else {
            return;
        };
        let waited_time = self.waited_time + (now - wait.started_at);
        let is_over = waited_time >= RETURN_TIMEOUT || !context.has_missing_workers();
        let has_more_workers = context.registry.list_candidates(now).len() > wait.member_count;
        if is_over || has_more_workers && now >= context.registry.changed_at + QUIET_TIME {
            self.waited_time = waited_time;
            let outcome = self.wait.take().map(|wait| wait.outcome);
            epochs.outcome = outcome.filter(|_| !has_more_workers);
        }
    }
}
