//! What happens to a run that lacks memory or disk space. It ends only if neither another run nor a
//! lost worker can have been the cause.

use std::time::Duration;

use super::claim::Class;
use super::context::Context;
use super::run::ActiveRun;
use crate::message::Outcome;

/// A lost worker is expected to return for this long, and a run waits at most this long in all.
pub const RETURN_TIMEOUT: Duration = Duration::from_secs(300);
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

    /// Whether the run has failed beside a guest although it had every worker.
    pub fn excludes_long_guests(&self) -> bool {
        self.disturbed_count > 0
    }
}

/// Ends `run` with `outcome`, or returns it to the queue for an attempt with more resources.
pub fn handle_exhaustion(run: &mut ActiveRun, outcome: Outcome, context: &mut Context) {
    let (claim, exhaustion) = (&mut run.claim, &mut run.exhaustion);
    let member_count = run.epochs.survivors.len();
    let had_every_worker = member_count >= context.registry.list_candidates(context.now).len();
    let has_lost_member = std::mem::take(&mut exhaustion.has_lost_member);
    let is_disturbed = !had_every_worker || claim.has_shared_worker;
    let is_waiting = had_every_worker && context.has_missing_workers();
    if is_waiting {
        exhaustion.wait = Some(Wait {
            outcome,
            member_count,
            started_at: context.now,
        });
    } else if !has_lost_member {
        exhaustion.disturbed_count += u32::from(claim.class == Class::Exclusive);
        if !is_disturbed || exhaustion.disturbed_count > MAX_DISTURBED_COUNT {
            run.epochs.outcome = Some(outcome);
            return;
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
    run.suspend_run(had_every_worker && !has_lost_member && !is_waiting, context);
}

/// Lets a run that waits for lost workers start again, or ends it if none is expected any more.
pub fn poll_wait(run: &mut ActiveRun, context: &Context) {
    let (now, exhaustion) = (context.now, &mut run.exhaustion);
    let Some(wait) = &exhaustion.wait else {
        return;
    };
    let waited_time = exhaustion.waited_time + (now - wait.started_at);
    let is_over = waited_time >= RETURN_TIMEOUT || !context.has_missing_workers();
    let has_more_workers = context.registry.list_candidates(now).len() > wait.member_count;
    if is_over || has_more_workers && now >= context.registry.changed_at + QUIET_TIME {
        exhaustion.waited_time = waited_time;
        let outcome = exhaustion.wait.take().map(|wait| wait.outcome);
        run.epochs.outcome = outcome.filter(|_| !has_more_workers);
    }
}
