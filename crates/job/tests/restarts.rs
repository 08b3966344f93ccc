//! Runs that need several searches, or several encodings.

use fleetcheck_engine::{
    Advance, Engine, EngineError, Outbox, Participant, Resources, Space, Summary, run_alone,
};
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

fn run_searches(module: &str, config: &str, space: Option<Space>) -> RunResult {
    let mut spec = RunSpec::new("Late.tla", module);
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
            let result = run_searches(LATE_VALUES, config, space);
            let schedule = result.violation.map(|violation| violation.schedule);
            assert_eq!(schedule.is_some(), !config.is_empty());
            (result.states, result.state_digest, schedule)
        });
        assert_eq!(flat, sets);
        assert_eq!(flat, automatic);
    }
}

#[test]
fn the_doubts_do_not_depend_on_the_encoding() {
    let module = LATE_VALUES.replace("UNCHANGED count", "count' = [count EXCEPT ![9] = 0]");
    for space in [Some(Space::Flat), Some(Space::Sets), None] {
        let result = run_searches(&module, "", space);
        let lines = Vec::from_iter(result.doubts.iter().map(|doubt| doubt.line));
        assert_eq!(lines, [8], "{space:?}");
    }
}

/// In the violating states, `Sell` gives `stock` a value outside the layout of sets.
#[test]
fn the_firings_of_a_violation_do_not_depend_on_the_layout() {
    let module = r"---- MODULE Late ----
EXTENDS Integers
VARIABLES stock, credit
Init == stock \in 0..100 /\ credit \in 0..100
Sell == stock > -1000 /\ stock' = stock - 1 /\ credit' = credit
Spend == credit > 0 /\ credit' = credit - 1 /\ stock' = stock
Next == Sell \/ Spend
NoDebt == stock >= 0
====";
    let [flat, sets] = [Space::Flat, Space::Sets]
        .map(|space| run_searches(module, "INVARIANT NoDebt", Some(space)));
    assert!(flat.violation.is_some() && sets.violation.is_some());
    assert_eq!((flat.states, sets.states), (10_302, 10_302));
    // `Sell` fires in all 101 * 101 initial states, and `Spend` in 101 * 100.
    assert_eq!(flat.transitions, Some(20_301));
    assert_eq!(
        sets.transitions, flat.transitions,
        "the transitions of a violation depend on the space"
    );
    assert_eq!(sets.rule_coverage, flat.rule_coverage);
}

#[test]
fn a_violation_counts_the_firings_of_all_earlier_levels() {
    let module = r"---- MODULE Late ----
EXTENDS Integers
VARIABLES count, copy
Init == count = 0 /\ copy = 0
Next == (count' = (count + 1) % 50 \/ count' = 0) /\ copy' = count'
IsSmall == count < 40
====";
    for space in [Space::Flat, Space::Sets] {
        let result = run_searches(module, "INVARIANT IsSmall", Some(space));
        assert_eq!((result.states, result.transitions), (41, Some(80)));
    }
}

struct NoPeers;

impl Outbox for NoPeers {
    fn send_batch(&self, _: usize, _: Vec<u8>) -> Result<(), EngineError> {
        unreachable!("the search has one member")
    }
}

#[test]
fn a_doubt_survives_the_loss_of_the_round_in_which_it_arose() {
    let module = r"---- MODULE Leader ----
EXTENDS Integers, TLC
CONSTANT Nodes
VARIABLES clock, owner
Init == clock = <<0, 0, 0>> /\ owner = {}
Next == \/ \E i \in 1..3 : clock[i] < 20 /\ clock' = [clock EXCEPT ![i] = @ + 1] /\ UNCHANGED owner
        \* No sample reaches this step.
        \/ clock = <<19, 2, 17>> /\ (CHOOSE node \in Nodes : clock[1] > 0) \in Nodes /\ UNCHANGED <<clock, owner>>
Swaps == Permutations(Nodes)
====";
    let mut spec = RunSpec::new("Leader.tla", module);
    spec.config = Some(SourceFile {
        name: "Leader.cfg".into(),
        text: "INIT Init NEXT Next SYMMETRY Swaps CONSTANT Nodes = {a, b} CHECK_DEADLOCK FALSE"
            .into(),
    });
    // Each level is then a round.
    spec.options.full_width = true;
    let job = prepare(&spec).unwrap();
    for lost_round in 0.. {
        let engine = Engine::new(job.get_problem(), Resources::new(1, u64::MAX)).unwrap();
        engine.begin_epoch(0, 1, &[]).unwrap();
        for _ in 0..lost_round {
            engine.run_round(&NoPeers).unwrap();
            if let Advance::Finished(_) = engine.advance_round(&engine.take_report()).unwrap() {
                return;
            }
        }
        engine.run_round(&NoPeers).unwrap();
        engine.take_report();
        engine.abort_epoch();
        let result = job.finish(run_alone(&engine, &[], drop).unwrap()).unwrap();
        assert_eq!(
            result.doubts.len(),
            1,
            "after the loss of round {lost_round}"
        );
    }
}

#[test]
fn a_search_that_is_deep_enough_for_a_hidden_counter_to_overflow_is_repeated_with_it() {
    let module = r"---- MODULE Deep ----
EXTENDS Naturals
VARIABLES phase, ticks
Init == phase = 0 /\ ticks = 0
Next == phase' = 1 - phase /\ ticks' = ticks + 64
View == phase
====";
    let mut spec = RunSpec::new("Deep.tla", module);
    spec.config = Some(SourceFile {
        name: "Deep.cfg".into(),
        text: "INIT Init NEXT Next VIEW View".into(),
    });
    // A real search of that depth takes minutes.
    let finish_search = |spec: &RunSpec, is_deep: bool| {
        let job = prepare(spec).unwrap();
        let engine = Engine::new(job.get_problem(), Resources::new(1, u64::MAX)).unwrap();
        let summary = run_alone(&engine, &[], drop).unwrap();
        assert!(!summary.is_deep);
        job.finish(Summary { is_deep, ..summary }).unwrap()
    };
    let shallow = finish_search(&spec, false);
    assert!(shallow.restart.is_none() && shallow.bounds.assumptions.is_empty());
    spec.adjustments = finish_search(&spec, true).restart.unwrap();
    let repeated = finish_search(&spec, true);
    assert_eq!(repeated.restart, None);
    assert_eq!(repeated.bounds.assumptions, ["VIEW"]);
}
