//! The memory that a trial of sets needs.

use fleetcheck_job::{RunSpec, SourceFile, prepare};

fn get_min_free_bytes(bound: u32) -> u64 {
    let module = format!(
        r"---- MODULE Counters ----
        EXTENDS Naturals
        VARIABLE count
        Init == count = [p \in 1..15 |-> 0]
        Next == \E p \in 1..15 : count[p] < {bound} /\ count' = [count EXCEPT ![p] = @ + 1]
        ===="
    );
    let mut spec = RunSpec::new("Counters.tla", &module);
    spec.config = Some(SourceFile {
        name: "Counters.cfg".into(),
        text: "INIT Init NEXT Next CHECK_DEADLOCK FALSE".into(),
    });
    let factory = prepare(&spec).unwrap().get_problem().set_model;
    factory.unwrap().min_free_bytes
}

#[test]
fn only_a_model_with_unsampled_values_needs_free_memory_for_a_trial() {
    assert_eq!(get_min_free_bytes(3), 0);
    assert!(get_min_free_bytes(10_000) > 0);
}
