//! Runs that need several searches, or several encodings.

use fleetcheck_engine::{Engine, Resources, Space, run_alone};
use fleetcheck_job::{RunResult, RunSpec, SourceFile, prepare};

/// No sample reaches the step that changes the shape of `note`. Each property has many shortest
/// counterexamples.
const LATE_VALUES: &str = r"---- MODULE Late ----
EXTENDS Integers, FiniteSets
VARIABLES count, note
Init == count = [p \in 1..8 |-> 0] /\ note = [field |-> 0]
Next == \/ \E p \in 1..8 : count[p] < 4 /\ count' = [count EXCEPT ![p] = @ + 1] /\ UNCHANGED note
        \/ /\ \A p \in 1..8 : count[p] = (3 * p) % 5
           /\ \E n \in 1..3 : note' = [other |-> {n, 7}]
           /\ UNCHANGED count
IsSmall == Cardinality({p \in 1..8 : count[p] = 4}) < 4
StaysSmall == <>[](count[1] < 4 \/ count[5] < 3)
====";

fn run_searches(config: &str, space: Option<Space>) -> RunResult {
    let mut spec = RunSpec::new("Late.tla", LATE_VALUES);
    spec.config = Some(SourceFile {
        name: "Late.cfg".into(),
        text: format!("INIT Init NEXT Next CHECK_DEADLOCK FALSE {config}"),
    });
    // That makes the search move to sets at once.
    spec.adjustments.set_state_count = Some(u64::MAX.into());
    spec.options.tuning.space = space;
    loop {
        let job = prepare(&spec).unwrap();
        let engine = Engine::new(job.get_problem(), Resources::new(1, u64::MAX)).unwrap();
        let result = job.finish(run_alone(&engine, &[], drop).unwrap()).unwrap();
        match result.restart {
            Some(adjustments) => spec.adjustments = adjustments,
            None => return result,
        }
    }
}

#[test]
fn the_counts_and_the_counterexample_do_not_depend_on_the_encoding() {
    for config in ["", "INVARIANT IsSmall", "PROPERTY StaysSmall"] {
        let [flat, sets, automatic] = [Some(Space::Flat), Some(Space::Sets), None].map(|space| {
            let result = run_searches(config, space);
            let schedule = result.violation.map(|violation| violation.schedule);
            assert_eq!(schedule.is_some(), !config.is_empty());
            (result.states, result.state_digest, schedule)
        });
        assert_eq!(flat, sets);
        assert_eq!(flat, automatic);
    }
}
