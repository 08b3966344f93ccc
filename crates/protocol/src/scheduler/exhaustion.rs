//! What happens to a run that lacks memory or disk space. It ends only if no other run, no missing or
//! late worker, no single full disk, no small worker and no client of the leader can have been the cause.

use std::collections::BTreeSet;
use std::time::Duration;

use super::claim::{Claim, Class};
use super::context::Context;
use super::epochs::Epochs;
use crate::NodeId;
use crate::message::Outcome;

/// While workers are still missing, a run restarts once no other has returned for this long.
const QUIET_TIME: Duration = Duration::from_secs(5);
/// The attempts of an exclusive run that may fail because other runs were in the way. The next one has
/// its workers to itself, although small runs must then wait.
const MAX_DISTURBED_COUNT: u32 = 3;
/// No other run starts this soon after a disturbed one, because a full process stops its newest run.
const MIN_ISOLATION_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Exhaustion {
    /// Whether a member was lost in this attempt, or may have been under an earlier leader. The others
    /// may then hold more than their share.
    pub has_lost_member: bool,
    /// The smallest epoch since the run last lost its files. States that were placed then may not have moved.
    min_member_count: Option<usize>,
    /// The nodes that the attempt avoids: those with little free disk space or memory, coordinators beside a worker, and the leader.
    excluded_nodes: BTreeSet<NodeId>,
    /// The candidates in the last attempt that failed without excluding any.
    tried_candidates: Candidates,
    disturbed_count: u32,
    wait: Option<Wait>,
}

pub enum ExhaustionAction {
    End(Outcome),
    /// Return the run to the queue for an attempt with more resources.
    Retry {
        keeps_files: bool,
    },
}

/// A run that waits until the missing workers return or are removed from the cluster.
struct Wait {
    outcome: Outcome,
    /// The workers that did not suffice.
    candidates: Candidates,
}

/// Nodes with their memory limits. A worker that restarts with another limit counts as a new one.
type Candidates = BTreeSet<(NodeId, u64)>;

fn list_candidates(context: &Context) -> Candidates {
    let workers = context.registry.list_candidates(context.now).into_iter();
    workers
        .map(|worker| (worker.node, context.registry.get_hello(worker).memory_limit))
        .collect()
}

impl Exhaustion {
    pub fn is_waiting(&self) -> bool {
        self.wait.is_some()
    }

    /// Whether the run has failed beside another run although it had every worker.
    pub fn excludes_time_sliced_runs(&self) -> bool {
        self.disturbed_count > 0
    }

    /// Whether small runs must avoid the workers of an attempt of `age`.
    pub fn excludes_small_runs(&self, age: Duration) -> bool {
        self.disturbed_count >= MAX_DISTURBED_COUNT
            || self.excludes_time_sliced_runs() && age < MIN_ISOLATION_TIME
    }

    pub fn is_excluded(&self, node: NodeId) -> bool {
        self.excluded_nodes.contains(&node)
    }

    fn list_usable_nodes(&self, candidates: &Candidates) -> BTreeSet<NodeId> {
        let nodes = candidates.iter().map(|&(node, _)| node);
        nodes.filter(|&node| !self.is_excluded(node)).collect()
    }

    pub fn record_epoch(&mut self, member_count: usize) {
        let min_count = self.min_member_count.get_or_insert(member_count);
        *min_count = member_count.min(*min_count);
    }

    /// Records that the member `reporter` failed with `outcome`, and widens `claim` for a retry.
    pub fn record_failure(
        &mut self,
        claim: &mut Claim,
        reporter: NodeId,
        outcome: Outcome,
        context: &Context,
    ) -> ExhaustionAction {
        let candidates = list_candidates(context);
        let usable_nodes = self.list_usable_nodes(&candidates);
        let had_every_worker = self.min_member_count >= Some(usable_nodes.len());
        let has_lost_member = std::mem::take(&mut self.has_lost_member);
        self.disturbed_count += u32::from(!has_lost_member && claim.class == Class::Exclusive);
        let is_disturbed = claim.has_shared_worker
            || !had_every_worker && self.disturbed_count <= MAX_DISTURBED_COUNT + 1;
        if !has_lost_member && !is_disturbed {
            let max_fault_count = (context.workers.len() + context.coordinators.len()) / 3;
            let full_nodes = (context.registry).list_full_disks(&usable_nodes, max_fault_count);
            let small_nodes = (context.registry).list_small_workers(&usable_nodes, reporter);
            if self.excluded_nodes.is_empty() {
                self.tried_candidates.clone_from(&candidates);
            }
            let coordinators = &usable_nodes & &context.coordinators;
            if !coordinators.is_empty() && coordinators != usable_nodes {
                self.excluded_nodes.extend(coordinators);
            } else if full_nodes.contains(&reporter) {
                self.excluded_nodes.extend(full_nodes);
            } else if context.leader_node == Some(reporter) && usable_nodes.len() > 1 {
                // The leader's answers to clients take memory that no run can spill.
                self.excluded_nodes.insert(reporter);
            } else if !small_nodes.is_empty() {
                // One member confirms a counterexample, and may hold all sets.
                self.excluded_nodes.extend(small_nodes);
            } else if !candidates.is_subset(&self.tried_candidates) {
                // The new workers may suffice together with the excluded ones.
                self.excluded_nodes.clear();
            } else if context.has_missing_workers() {
                self.wait = Some(Wait {
                    outcome,
                    candidates,
                });
                self.excluded_nodes.clear();
            } else {
                return ExhaustionAction::End(outcome);
            }
            self.disturbed_count = self.disturbed_count.min(1);
        }
        let had_share = claim.has_share || claim.needs_share;
        claim.class = if had_share {
            Class::Exclusive
        } else {
            Class::Large
        };
        (claim.demand, claim.needs_share) = (usize::MAX, true);
        // A checkpoint would keep the states on the workers that were too few for them.
        let keeps_files = is_disturbed && had_every_worker && !has_lost_member;
        self.min_member_count.take_if(|_| !keeps_files);
        ExhaustionAction::Retry { keeps_files }
    }

    /// Lets a run that waits for missing workers start again, or ends it if they were removed.
    pub fn poll_wait(&mut self, epochs: &mut Epochs, context: &Context) {
        if self.wait.is_none() && self.excluded_nodes.is_empty() {
            return;
        }
        let candidates = list_candidates(context);
        if self.list_usable_nodes(&candidates).is_empty() {
            self.excluded_nodes.clear();
        }
        let is_quiet = context.now >= context.registry.changed_at + QUIET_TIME;
        let has_new_worker = |wait: &Wait| !candidates.is_subset(&wait.candidates);
        let is_over =
            |wait: &mut Wait| !context.has_missing_workers() || is_quiet && has_new_worker(wait);
        if let Some(wait) = self.wait.take_if(is_over).filter(|it| !has_new_worker(it)) {
            epochs.outcome = Some(wait.outcome);
        }
    }
}
