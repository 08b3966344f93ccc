//! Episodes that add and remove nodes, as `docs/operations.md` describes, while others fail.

use std::thread;
use std::time::Duration;

use anyhow::Result;

use crate::faults::{Fault, FaultInjector};
use crate::node::Role;

/// Above the 20 s after which two thirds of the restarted voters may elect a leader.
const FOUNDER_PARTITION_DURATION: Duration = Duration::from_secs(30);

impl FaultInjector<'_, '_> {
    /// Adds a node with each of `roles` while a third of the others fail. Returns whether all nodes
    /// then recover in time.
    fn add_nodes(&mut self, roles: &[Role]) -> Result<bool> {
        let status = self.cluster.get_status()?;
        let victims = self.select_victims(&status);
        // The faults start either before the membership changes, or while it does.
        let (early_victims, late_victims) = victims.split_at(self.rng.usize(..=victims.len()));
        self.fail_nodes(early_victims, &[], &status)?;
        for &role in roles {
            let node = self.cluster.add_node(role)?;
            self.record_fault("AddNode", &[node], &status)?;
        }
        self.sleep_randomly(0..600);
        self.fail_nodes(late_victims, &[], &status)?;
        self.keep_faults()?;
        self.remove_faults()
    }

    /// Adds a node, and then removes one of a third of the nodes while the rest of that third fails.
    pub fn replace_node(&mut self) -> Result<()> {
        let status = self.cluster.get_status()?;
        let old_node = self.select_victims(&status)[0];
        if !self.add_nodes(&[self.cluster.nodes[old_node].role])? {
            return Ok(());
        }
        let status = self.cluster.get_status()?;
        let mut victims = self.select_victims(&status);
        victims.retain(|&node| node != old_node);
        victims.insert(0, old_node);
        let victims = self.take_third(victims);
        // The old node is removed either while it works, or after it has failed.
        let first_index = self.rng.usize(..2);
        let (early_victims, late_victims) =
            victims[first_index..].split_at(self.rng.usize(..=victims.len() - first_index));
        self.fail_nodes(early_victims, &[], &status)?;
        self.cluster.remove_node(old_node)?;
        self.record_fault("RemoveNode", &[old_node], &status)?;
        self.fail_nodes(late_victims, &[], &status)?;
        self.keep_faults()
    }

    /// Adds voters until two thirds of the founding voters are a third of all. Those then return
    /// with disks that list only the founders, and reach only each other.
    pub fn isolate_old_founders(&mut self) -> Result<()> {
        let founder_count = self.cluster.list_voters().len();
        let added_count = (2 * founder_count).div_ceil(3) * 3 - founder_count;
        let mut roles = vec![Role::Coordinator; added_count];
        if self.cluster.is_voting_role(Role::Worker) {
            roles[self.rng.usize(..2)..].fill(Role::Worker);
        }
        if !self.add_nodes(&roles)? {
            return Ok(());
        }
        let status = self.cluster.get_status()?;
        let mut others = self.cluster.list_members();
        let victims = self.take_third(others.clone());
        others.retain(|node| !victims.contains(node));
        let fault = [Fault::RollBack, Fault::RollBackImage][self.rng.usize(..2)];
        self.wait_for_result();
        for &node in &victims {
            self.inject_fault(fault, node, &status)?;
        }
        if let Some(network) = &mut self.cluster.network {
            network.drop_packets(&victims, &others)?;
            network.drop_packets(&others, &victims)?;
            self.record_fault("PartitionFounders", &victims, &status)?;
            self.cluster.resume_nodes()?;
            thread::sleep(FOUNDER_PARTITION_DURATION);
        }
        Ok(())
    }
}
