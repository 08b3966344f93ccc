//! Tells each worker its epoch and its peers.

use std::sync::Arc;

use super::{Scheduler, SchedulerOutput};
use crate::Grid;
use crate::message::{Assignment, Directive, LeaderMessage, Peer, WorkerId};

fn create_output(worker: WorkerId, directive: Directive) -> SchedulerOutput {
    SchedulerOutput::Send(worker, LeaderMessage::Directive(Box::new(directive)))
}

impl Scheduler {
    /// Sends the assignments of a new epoch. Member 0 is first, since it starts the search.
    pub(super) fn direct_members(&mut self) {
        let Some(run) = &self.run else { return };
        let options = run.record.options;
        let grid = Grid::new(run.members.len() as u32, options.grid_dimensions);
        let ledger: Arc<[_]> = run.ledger.as_slice().into();
        for (member, &worker) in (0..).zip(&run.members) {
            let assignment = Assignment {
                spec: run.record.spec.clone(),
                ledger: ledger.clone(),
                grid,
                member,
                packet_bytes: options.packet_bytes,
                worker_count: self.registry.get_worker_count(),
            };
            let directive = Directive {
                epoch: run.epoch,
                active_run: Some(run.record.run),
                peers: self.list_peers(grid, member, &run.members),
                assignment: Some(assignment),
            };
            self.outputs.push(create_output(worker, directive));
        }
        for entry in self.registry.entries.values_mut() {
            entry.needs_directive = true;
        }
        self.direct_standby_workers();
    }

    /// Tells the workers that are not members to leave their epoch, but to keep the run's data.
    pub(super) fn direct_standby_workers(&mut self) {
        let Some(run) = &self.run else { return };
        let active_run = Some(run.record.run);
        let mut workers = Vec::new();
        for entry in self.registry.entries.values_mut() {
            let worker = entry.hello.peer.id;
            if entry.is_connected
                && std::mem::take(&mut entry.needs_directive)
                && !run.survivors.contains(&worker)
            {
                workers.push(worker);
            }
        }
        for worker in workers {
            let directive = Directive {
                epoch: self.allocate_epoch(),
                active_run,
                peers: Vec::new(),
                assignment: None,
            };
            self.outputs.push(create_output(worker, directive));
        }
    }

    /// Tells the workers of an idle cluster to release the last run, and to open the links that
    /// the next one is likely to use.
    pub(super) fn connect_idle_workers(&mut self) {
        let is_outdated = self
            .directed_at
            .is_none_or(|directed_at| directed_at < self.registry.changed_at);
        // The delay after a run lets the leader answer the run's client first.
        let is_quiet = self.now
            >= self.registry.changed_at.max(self.idle_since) + self.get_timeouts().debounce;
        // A cancelled run must stop even while a node keeps restarting.
        let is_overdue =
            self.directed_at.is_none() && self.now >= self.idle_since + self.get_timeouts().session;
        if !(is_outdated && is_quiet || is_overdue) {
            return;
        }
        self.directed_at = Some(self.now);
        let epoch = self.allocate_epoch();
        let workers = self.registry.list_connected_workers();
        let grid = Grid::new(workers.len() as u32, None);
        for (member, &worker) in (0..).zip(&workers) {
            let peers = self.list_peers(grid, member, &workers);
            let directive = Directive {
                epoch,
                active_run: None,
                peers,
                assignment: None,
            };
            self.outputs.push(create_output(worker, directive));
        }
    }

    fn list_peers(&self, grid: Grid, member: u32, members: &[WorkerId]) -> Vec<Peer> {
        let nodes = grid
            .list_neighbors(member)
            .into_iter()
            .map(|neighbor| members[neighbor.member as usize].node);
        nodes
            .map(|node| self.registry.entries[&node].hello.peer.clone())
            .collect()
    }
}
