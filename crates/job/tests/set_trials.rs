//! The memory that a trial of sets needs.

use fleetcheck_job::{RunSpec, SourceFile, prepare};

fn get_min_free_bytes(bound: u32, symmetry_entry: &str) -> u64 {
    let module = format!(
        r"---- MODULE Counters ----
        EXTENDS Naturals, TLC
        CONSTANT Nodes
        Symmetry == Permutations(Nodes)
        VARIABLES count, leader
        Init == count = [p \in 1..15 |-> 0] /\ leader \in Nodes
        Next == \E p \in 1..15 : count[p] < {bound} /\ count' = [count EXCEPT ![p] = @ + 1] /\ leader' \in Nodes
        ===="
    );
    let mut spec = RunSpec::new("Counters.tla", &module);
    spec.config = Some(SourceFile {
        name: "Counters.cfg".into(),
        text: format!(
            "INIT Init NEXT Next CHECK_DEADLOCK FALSE CONSTANT Nodes = {{a, b}} {symmetry_entry}"
        ),
    });
    let factory = prepare(&spec).unwrap().get_problem().set_model;
    factory.unwrap().min_free_bytes
}

#[test]
fn only_a_model_with_unsampled_values_or_a_symmetry_needs_free_memory_for_a_trial() {
    assert_eq!(get_min_free_bytes(3, ""), 0);
    assert!(get_min_free_bytes(10_000, "") > 0);
    assert!(get_min_free_bytes(3, "SYMMETRY Symmetry") > get_min_free_bytes(10_000, ""));
}
