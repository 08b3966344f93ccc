//! The settings that all seeds of a campaign share.

use std::time::Duration;

use clap::ValueEnum;

use crate::command::Program;
use crate::workload::Workloads;

/// Selects the episodes of a seed, and when their faults start.
#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Scenario {
    /// Faults at random times, or directly after a saved result
    Standard,
    /// Members are replaced under their index, token workers come and go, and old disks return
    Membership,
    /// Backups and old logs are restored under faults, and at the end into a new cluster
    Backups,
    /// The data directories are small file systems, and victims' disks fill up; needs root
    FullDisk,
    /// Faults start during the liveness check or the search for a counterexample
    LatePhases,
    /// Faults start once the active run has written a checkpoint
    Checkpoints,
}

pub struct Campaign {
    pub binary: Program,
    pub workloads: Workloads,
    pub scenario: Scenario,
    pub episode_count: usize,
    pub max_fault_duration: Duration,
    /// Puts each node in a network namespace and adds network faults. It needs root.
    pub has_partitions: bool,
}
