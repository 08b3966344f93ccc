//! Episodes that replace members and token workers, as `docs/operations.md` describes, while others fail.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use rustix::process::Signal;

use crate::faults::{Fault, FaultInjector};
use crate::node::Role;
use crate::status::Status;

/// Above the 20 s after which two thirds of the restarted voters may elect a leader.
const PARTITION_DURATION: Duration = Duration::from_secs(30);

impl FaultInjector<'_, '_> {
    /// Replaces one of a third of the members, and any number of token workers, while the rest of that
    /// third fails.
    pub fn replace_nodes(&mut self) -> Result<()> {
        let status = self.cluster.get_status()?;
        let voters = self.cluster.list_voters();
        let mut victims = self.select_victims(&status);
        victims.retain(|node| voters.contains(node));
        victims.extend(
            voters
                .iter()
                .filter(|it| !victims.contains(it))
                .collect::<Vec<_>>(),
        );
        victims.truncate(voters.len() / 3);
        // The old machine is replaced either while it works, or after it has failed.
        let first_index = self.rng.usize(..2);
        let (early_victims, late_victims) =
            victims[first_index..].split_at(self.rng.usize(..=victims.len() - first_index));
        self.fail_nodes(early_victims, &[], &status)?;
        self.replace_token_workers(&status)?;
        self.cluster.replace_member(victims[0])?;
        self.record_fault("ReplaceMember", &victims[..1], &status)?;
        self.sleep_randomly(0..600);
        self.fail_nodes(late_victims, &[], &status)?;
        self.replace_token_workers(&status)?;
        self.keep_faults()
    }

    /// Lets each token worker vanish with a probability of two thirds, and starts new ones.
    fn replace_token_workers(&mut self, status: &Status) -> Result<()> {
        self.cluster.record_exits()?;
        for node in self.cluster.list_nodes() {
            if self.cluster.nodes[node].role != Role::TokenWorker || self.rng.u8(..3) == 0 {
                continue;
            }
            self.cluster.nodes[node].is_removed = true;
            let (kind, signal) = [
                ("KillTokenWorker", Some(Signal::KILL)),
                ("TerminateTokenWorker", Some(Signal::TERM)),
                ("PauseTokenWorker", Some(Signal::STOP)),
                ("RevokeToken", None),
            ][self.rng.usize(..4)];
            match signal {
                Some(signal) => self.cluster.nodes[node].send_signal(signal)?,
                None => self.cluster.revoke_token(node)?,
            }
            self.record_fault(kind, &[node], status)?;
        }
        for _ in 0..self.rng.u8(1..=3) {
            let node = self.cluster.add_token_worker()?;
            self.record_fault("AddTokenWorker", &[node], status)?;
        }
        self.sleep_randomly(0..3000);
        Ok(())
    }

    /// Replaces nodes. A third of the members then return with disks from before that, and reach only
    /// each other and the token workers.
    pub fn isolate_old_members(&mut self) -> Result<()> {
        self.replace_nodes()?;
        if !self.remove_faults()? {
            return Ok(());
        }
        let status = self.cluster.get_status()?;
        let mut others = self.cluster.list_voters();
        let victims = Vec::from_iter(others.drain(..others.len() / 3));
        let fault = [Fault::RollBack, Fault::RollBackImage][self.rng.usize(..2)];
        self.wait_for_result();
        for &node in &victims {
            self.inject_fault(fault, node, &status)?;
        }
        if let Some(network) = &mut self.cluster.network {
            network.drop_packets(&victims, &others)?;
            network.drop_packets(&others, &victims)?;
            self.record_fault("PartitionOldMembers", &victims, &status)?;
            self.cluster.resume_nodes()?;
            thread::sleep(PARTITION_DURATION);
        }
        Ok(())
    }
}
