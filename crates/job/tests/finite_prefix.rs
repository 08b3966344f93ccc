//! The search for a finite violation of a temporal property, which precedes the engine.

use fleetcheck_job::{RunSpec, SourceFile, prepare};

/// Returns the length of the violation that the preparation finds in a model with levels of 3,000 wide
/// states, which exceed its queue. The shortest one has `length` steps.
fn find_prefix_length(length: u32) -> Option<u32> {
    let module = format!(
        r"---- MODULE Wide ----
EXTENDS Naturals
VARIABLES count, key, table
Fill(factor) == [index \in 1..3000 |-> (factor * index * 7919) % 1000003]
Init == count = 0 /\ key \in 1..3000 /\ table = Fill(1)
Next == count' = count + 1 /\ key' = key /\ table' = Fill(1 + (count' % 64))
Spec == Init /\ [][Next]_<<count, key, table>>
Live == [](count = {length} - 1 /\ key = 2999 => [](count < {length}))
===="
    );
    let mut spec = RunSpec::new("Wide.tla", module);
    spec.config = Some(SourceFile {
        name: "Wide.cfg".into(),
        text: "SPECIFICATION Spec PROPERTY Live".into(),
    });
    prepare(&spec).unwrap().get_problem().max_depth
}

#[test]
fn a_violation_is_found_behind_several_large_levels() {
    assert_eq!(find_prefix_length(4), Some(4));
}

#[test]
#[should_panic(expected = "the violation is missed")]
fn known_issue_a_violation_is_found_behind_many_large_levels() {
    assert_eq!(find_prefix_length(80), Some(80), "the violation is missed");
}
