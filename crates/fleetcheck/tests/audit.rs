//! A few seeds of the black-box audit; see `docs/audit.md`.

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use fleetcheck_audit::campaign::{Campaign, Scenario};
use fleetcheck_audit::check::{Promise, check_history};
use fleetcheck_audit::command::Program;
use fleetcheck_audit::history::read_history;
use fleetcheck_audit::seed::record_seed;
use fleetcheck_audit::workload::{compute_references, read_workloads};

fn run_campaign(scenario: Scenario, seeds: Range<u64>, has_partitions: bool) {
    let workloads_path =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../audit/workloads/quick.toml");
    let campaign = Campaign {
        binary: Program::new(env!("CARGO_BIN_EXE_fleetcheck")),
        workloads: read_workloads(&workloads_path).unwrap(),
        scenario,
        episode_count: 2,
        max_fault_duration: Duration::from_secs(10),
        has_partitions,
    };
    let references = compute_references(&campaign.binary, &campaign.workloads).unwrap();
    let mut altered_references = references.clone();
    for reference in altered_references.values_mut() {
        reference["state_digest"] = "0".into();
    }
    for seed in seeds {
        // A seed that fails keeps its history and logs.
        let directory = tempfile::tempdir().unwrap().keep();
        let history = read_history(&record_seed(&campaign, seed, &directory).unwrap()).unwrap();
        let violations = check_history(&history, &references).violations;
        assert!(
            violations.is_empty(),
            "seed {seed} in {directory:?}: {violations:#?}"
        );
        // The history holds saved results, and the checker compares them.
        let violations = check_history(&history, &altered_references).violations;
        assert!(
            violations
                .iter()
                .any(|violation| violation.promise == Promise::SameResult)
        );
        std::fs::remove_dir_all(directory).unwrap();
    }
}

#[test]
fn promises_hold_under_process_and_disk_faults() {
    run_campaign(Scenario::Standard, 0..3, false);
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn promises_hold_under_partitions() {
    run_campaign(Scenario::Standard, 3..6, true);
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn promises_hold_under_membership_changes() {
    run_campaign(Scenario::Membership, 1..2, true);
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn promises_hold_under_backups_and_restores() {
    run_campaign(Scenario::Backups, 0..2, true);
}

#[test]
#[ignore = "needs root"]
fn promises_hold_under_full_disks() {
    run_campaign(Scenario::FullDisk, 0..1, false);
}
