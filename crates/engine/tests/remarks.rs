//! The doubts that evaluation reveals survive the loss of members.

use fleetcheck_engine::Space;
use fleetcheck_job::{RunSpec, SourceFile, prepare};
use fleetcheck_testkit::members::Cluster;

/// Each mistake occurs in one state.
const MISTAKES: &str = r"---- MODULE Mistakes ----
EXTENDS Integers
VARIABLES counts, flag
Init == counts = <<0, 0>> /\ flag = 0
Count == \E p \in 1..2 : counts[p] < 3 /\ counts' = [counts EXCEPT ![p] = @ + 1] /\ flag' = 0
Misspell == counts = <<1, 1>> /\ counts' = [counts EXCEPT ![3] = 0] /\ flag' = 0
Conflict == counts = <<1, 2>> /\ flag' = 1 /\ UNCHANGED <<flag, counts>>
Next == Count \/ Misspell \/ Conflict
====";

#[test]
fn a_mistake_survives_a_lost_member_and_a_restart_in_any_round() {
    let faults: [fn(&mut Cluster); 2] = [|it| drop(it.remove_member(0)), Cluster::restart_members];
    for space in [Space::Flat, Space::Sets] {
        let mut spec = RunSpec::new("Mistakes.tla", MISTAKES);
        spec.config = Some(SourceFile {
            name: "Mistakes.cfg".into(),
            text: "INIT Init NEXT Next CHECK_DEADLOCK FALSE".into(),
        });
        spec.options.full_width = true;
        spec.options.tuning.space = Some(space);
        spec.options.tuning.checkpoint_interval_ms = Some(0);
        for inject_fault in faults {
            for round_count in 0.. {
                let mut cluster = Cluster::new(&prepare(&spec).unwrap().get_problem(), 3);
                if (0..round_count).any(|_| cluster.run_round().unwrap().is_some()) {
                    assert!(round_count > 2);
                    break;
                }
                cluster.compute_round().unwrap();
                // The members share a model, which must not remember the mistakes for them.
                cluster.problem = prepare(&spec).unwrap().get_problem();
                inject_fault(&mut cluster);
                let remarks = cluster.finish_search().unwrap().remarks;
                assert_eq!(remarks.len(), 2, "{space:?} after {round_count} rounds");
            }
        }
    }
}
