//! Tells the members of a new epoch, and finds those of an earlier leader's.

use std::sync::Arc;

use super::context::SchedulerContext;
use super::epochs::Epochs;
use super::proposals::RunRecord;
use crate::message::{Assignment, Role, WorkerId};
use crate::{Epoch, Grid};

/// Starts an epoch on `members`, and returns it. Member 0 is first, since it starts the search.
pub fn send_assignments(
    record: &RunRecord,
    epochs: &Epochs,
    members: &[WorkerId],
    context: &mut SchedulerContext,
) -> Epoch {
    let (epoch, options) = (context.allocate_epoch(), record.options);
    let grid = Grid::new(members.len() as u32, options.grid_dimensions);
    let ledger: Arc<[_]> = epochs.ledger.as_slice().into();
    for (member, &worker) in (0..).zip(members) {
        let neighbors = grid.list_neighbors(member).into_iter();
        let peers = neighbors.map(|neighbor| members[neighbor.member as usize]);
        let assignment = Assignment {
            spec: record.spec.clone(),
            checksum: record.checksum,
            ledger: ledger.clone(),
            grid,
            member,
            peers: (peers.map(|peer| context.registry.get_hello(peer).peer.clone())).collect(),
            packet_bytes: options.packet_bytes,
            worker_count: context.registry.get_worker_count(),
        };
        context.send_directive(worker, record.run, epoch, Role::Member(assignment));
    }
    epoch
}

/// Returns the connected members of the epoch in the log, and whether that epoch can continue.
/// Returns `None` while more of them are expected.
pub fn find_resumed_members(
    record: &RunRecord,
    epochs: &Epochs,
    context: &SchedulerContext,
) -> Option<(Vec<WorkerId>, bool)> {
    let (timeouts, run_epoch) = (context.get_timeouts(), epochs.run_epoch);
    let entries = (record.members.iter()).filter_map(|node| context.registry.entries.get(node));
    let entries: Vec<_> = entries.filter(|entry| entry.is_connected).collect();
    let member_count = record.members.len();
    let is_complete = entries.len() == member_count;
    let is_intact = is_complete
        && epochs.link_failures.is_empty()
        && (entries.iter())
            .all(|entry| entry.hello.runs.get(&record.run) == Some(&Some(run_epoch)));
    let members: Vec<_> = entries.iter().map(|entry| entry.hello.peer.id).collect();
    // With most members missing, they are more likely starting up than lost.
    let timeout = match 2 * members.len() + 1 >= member_count {
        // The epoch is lost in any case, and the workers that are up connect within this time.
        true if !epochs.link_failures.is_empty() => timeouts.heartbeat_interval,
        true => timeouts.session / 2,
        false => 3 * timeouts.session,
    };
    let activated_at = epochs.activated_at;
    if !is_complete
        && context.now < context.registry.changed_at.max(activated_at) + timeout
        && context.now < activated_at + 4 * timeouts.session
    {
        return None;
    }
    Some((members, is_intact))
}
