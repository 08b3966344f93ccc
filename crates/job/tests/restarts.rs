//! Runs that need several searches.

use fleetcheck_engine::{Engine, Resources, SearchOrder, run_alone};
use fleetcheck_job::{RunResult, RunSpec, SourceFile, prepare};

/// No sample reaches the step that changes the shape of `record`.
const LATE_VALUES: &str = r"---- MODULE Late ----
EXTENDS Integers
VARIABLES x, record
Init == x = 0 /\ record = [field |-> 0]
Next == /\ x' = x + 1
        /\ IF x = 199990 THEN \E n \in 1..3 : record' = [other |-> {x * k : k \in n..40}]
           ELSE UNCHANGED record
Small == x < 199995
====";

fn run_search(spec: &RunSpec) -> RunResult {
    let job = prepare(spec).unwrap();
    let engine = Engine::new(job.get_problem(), Resources::new(1, u64::MAX)).unwrap();
    job.finish(run_alone(&engine, &[], drop).unwrap()).unwrap()
}

/// Returns the last layout hint, and the schedule.
fn run_searches(mut spec: RunSpec) -> (Option<String>, Option<String>) {
    loop {
        let result = run_search(&spec);
        match result.restart {
            Some(adjustments) => spec.adjustments = adjustments,
            None => {
                return (
                    spec.adjustments.layout_hint,
                    result.violation.unwrap().schedule,
                );
            }
        }
    }
}

#[test]
fn the_overflows_that_closure_order_meets_do_not_select_the_counterexample() {
    let mut spec = RunSpec::new("Late.tla", LATE_VALUES);
    spec.config = Some(SourceFile {
        name: "Late.cfg".into(),
        text: "INIT Init NEXT Next INVARIANT Small".into(),
    });
    let mut level_spec = spec.clone();
    level_spec.options.search = Some(SearchOrder::Levels);
    let expected = run_searches(level_spec);
    // Closure order can meet more overflows than level order.
    spec.adjustments.layout_hint = Some(expected.0.as_ref().unwrap().repeat(2));
    assert!(run_searches(spec) == expected);
}
