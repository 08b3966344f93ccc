//! What a result claims when its search is stopped after any round.

use fleetcheck_engine::{
    Advance, CountChecksum, Engine, EngineError, LedgerEntry, Outbox, Participant, Progress,
    Resources, SearchOrder, Space,
};
use fleetcheck_job::{PropertyKind, RunResult, RunSpec, prepare};

const MODEL: &str = r#"
const LIMIT: 9;
var count: 0 .. 9;
startstate begin count := 0; end;
rule "increment" begin count := (count + 1) % 10; end;
rule "unused" false ==> begin count := 0; end;
cover "counts" count = 1;
invariant "bounded" count <= LIMIT;
liveness "wraps" count = 0;
"#;

struct NoPeers;

impl Outbox for NoPeers {
    fn send_batch(&self, member: usize, _batch: Vec<u8>) -> Result<(), EngineError> {
        unreachable!("a single member sent a batch to member {member}")
    }
}

/// Returns the result of a stop after each round but the last.
fn list_stopped_results(model: &str) -> Vec<RunResult> {
    let job = prepare(&RunSpec::new("counter.m", model)).unwrap();
    let resources = Resources::new(1, u64::MAX);
    let engine = Engine::new(job.get_problem(), resources).unwrap();
    engine.begin_epoch(0, 1, &[]).unwrap();
    let (mut ledger, mut results) = (Vec::new(), Vec::new());
    loop {
        engine.run_round(&NoPeers).unwrap();
        match engine.advance_round(&engine.take_report()).unwrap() {
            Advance::Finished(_) => return results,
            Advance::Continue(update) => ledger.extend(update.levels),
        }
        let (progress, coverage) = (engine.get_progress(), engine.describe_coverage());
        results.push(job.describe_stopped_search(&ledger, &progress, coverage, "stop".into()));
    }
}

fn is_proved(result: &RunResult, kind: PropertyKind) -> bool {
    (result.properties_checked.iter()).any(|property| property.kind == kind)
}

#[test]
fn a_stop_during_liveness_keeps_the_safety_proof_and_the_coverage() {
    let results = list_stopped_results(MODEL);
    assert!(!is_proved(&results[0], PropertyKind::Invariant));
    assert_eq!(results[0].transitions, None);
    for result in &results {
        assert!(!is_proved(result, PropertyKind::Liveness) && !result.has_unconfirmed_violation);
        assert!(result.states == 10 || !is_proved(result, PropertyKind::Invariant));
    }
    let last = results.last().unwrap();
    assert!(is_proved(last, PropertyKind::Invariant) && is_proved(last, PropertyKind::Cover));
    assert_eq!((last.states, last.transitions), (10, Some(10)));
    assert_eq!(last.rule_coverage[0].fired, 10);
    assert_eq!(last.rules_never_fired, ["unused"]);
}

#[test]
fn a_stop_before_the_schedule_is_built_claims_no_invariant() {
    let results = list_stopped_results(&MODEL.replace("LIMIT: 9", "LIMIT: 5"));
    assert!(results.last().unwrap().has_unconfirmed_violation);
    for result in results.iter().filter(|result| result.states > 6) {
        assert!(result.has_unconfirmed_violation && !is_proved(result, PropertyKind::Invariant));
        let mut reasons = (result.properties_not_checked.iter()).map(|property| &property.reason);
        assert!(!reasons.any(|reason| reason.contains("no violation")));
    }
}

#[test]
fn a_run_that_stops_after_a_change_of_strategy_keeps_the_earlier_states() {
    let create_level = |count| LedgerEntry::Level(CountChecksum { count, checksum: 0 });
    let strategy = LedgerEntry::Strategy(Default::default());
    let mut ledger = vec![strategy.clone(), create_level(1), create_level(7), strategy];
    let spec = RunSpec::new(
        "model.m",
        "var x: boolean; startstate x := true; end; rule x := !x; end;",
    );
    for (state_count, expected) in [(0, 8), (1, 8), (20, 20)] {
        ledger.extend((state_count == 1).then(|| create_level(1)));
        let progress = Progress {
            state_count,
            ..Progress::default()
        };
        let result = RunResult::describe_remote_search(&spec, &ledger, Some(&progress), "", true);
        assert_eq!(result.states, expected);
    }
}

#[test]
fn a_stopped_deep_search_lists_every_level() {
    let model = "var count: 0 .. 40000; startstate count := 0; end;
                 rule count := (count + 1) % 36000; end;";
    let mut spec = RunSpec::new("counter.m", model);
    spec.options.search = Some(SearchOrder::Levels);
    spec.options.tuning.space = Some(Space::Flat);
    let job = prepare(&spec).unwrap();
    let engine = Engine::new(job.get_problem(), Resources::new(1, u64::MAX)).unwrap();
    engine.begin_epoch(0, 1, &[]).unwrap();
    let (mut ledger, mut max_depth) = (Vec::new(), 0);
    loop {
        engine.run_round(&NoPeers).unwrap();
        match engine.advance_round(&engine.take_report()).unwrap() {
            Advance::Finished(_) => break,
            Advance::Continue(update) => ledger.extend(update.levels),
        }
        let progress = engine.get_progress();
        if progress.depth < 30_000 {
            continue;
        }
        let level_count = u128::from(progress.depth) + 1;
        for result in [
            job.describe_stopped_search(&ledger, &progress, None, "stop".into()),
            RunResult::describe_remote_search(&spec, &ledger, Some(&progress), "", true),
        ] {
            assert!(result.level_counts == Some(vec![1; level_count as usize]));
            assert_eq!(
                (result.states, result.depth),
                (level_count, Some(progress.depth))
            );
            assert_eq!(result.transitions, Some(level_count));
            assert_eq!(result.state_digest, "0".repeat(32));
            max_depth = progress.depth;
        }
    }
    assert_eq!(max_depth, 35_999);
}
