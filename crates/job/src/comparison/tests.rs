//! Compares the code of one model with the interpreter of an edited one.

use fleetcheck_engine::{Engine, Resources, Space, run_alone};
use fleetcheck_frontend::SourceFile;
use fleetcheck_model::CancellationToken;

use super::*;
use crate::{RunSpec, prepare};

const MODEL: &str = r#"
    var x: 0 .. 3; startstate x := 1; end;
    rule "step" x < 3 ==> x := x + 1; cover "stepped" x = 2; end;
    assume x != 0; invariant "small" x >= 1; cover "one" x = 1;
    liveness x = 1; terminal x = 3;"#;

const SPECIFICATION: &str = "---- MODULE Model ----
    EXTENDS Naturals VARIABLE x
    Spec == x = 1 /\\ [][x' \\in {2, 3}]_x /\\ WF_x(x' = 2) /\\ SF_x(x = 0 /\\ x' = 0)
    Property == <>(x > 1) /\\ []<><<x' > 2>>_x /\\ <>[][x' < 3]_x
    ====";

fn create_spec(text: &str) -> RunSpec {
    if !text.starts_with("----") {
        return RunSpec::new("model.m", text);
    }
    let config = SourceFile {
        name: "Model.cfg".to_owned(),
        text: "SPECIFICATION Spec PROPERTY Property".to_owned(),
    };
    RunSpec {
        config: Some(config),
        ..RunSpec::new("Model.tla", text)
    }
}

/// Compares the code of `compiled_text` with the interpreter of `source_text`.
fn compare_start_state(compiled_text: &str, source_text: &str) -> Result<(), String> {
    let compiled = prepare(&create_spec(compiled_text)).unwrap().compiled;
    let model = LoadedModel::load(&create_spec(source_text), &CancellationToken::default());
    let state = compiled
        .list_start_states()
        .unwrap()
        .into_keys()
        .next()
        .unwrap();
    let comparison = Comparison::new(model.unwrap().into(), compiled.clone(), true);
    let actual = comparison.evaluate_compiled(
        &mut *compiled.model.clone().create_expander(),
        &state,
        true,
        &|| true,
    );
    let facts = (comparison.model.get_oracle())
        .inspect_state(&compiled.encoding.decode_state(&state), true);
    comparison.compare_facts(actual.unwrap(), facts.unwrap().unwrap())
}

#[test]
fn a_miscompiled_fairness_condition_or_temporal_predicate_is_a_difference() {
    assert_eq!(compare_start_state(SPECIFICATION, SPECIFICATION), Ok(()));
    for (compiled, source, expected) in [
        ("x > 1", "x > 0", "temporal state predicates"),
        ("x' > 2", "x' > 1", "temporal step predicates"),
        ("x' < 3", "x' < 2", "temporal step predicates"),
        ("x = 0", "x = 1", "enabled fairness"),
        ("x' = 2", "x' = 3", "taken fairness"),
    ] {
        let source_text = SPECIFICATION.replace(compiled, source);
        let difference = compare_start_state(SPECIFICATION, &source_text).unwrap_err();
        assert!(difference.contains(expected), "{source}: {difference}");
    }
}

#[test]
fn each_kind_of_miscompilation_is_a_difference() {
    assert_eq!(compare_start_state(MODEL, MODEL), Ok(()));
    for (compiled, source, expected) in [
        ("x >= 1", "x > 1", "invariant \"small\""),
        ("x + 1", "x + 2", "\"step\" lead to x = 3"),
        ("x + 1", "x + 3", "run-time failure"),
        ("x < 3 ==>", "x < 1 ==>", "number of distinct successors"),
        ("\"stepped\" x = 2", "\"stepped\" x = 3", "covers"),
        ("\"one\" x = 1", "\"one\" x = 2", "covers"),
        ("liveness x = 1", "liveness x = 2", "liveness goals"),
        ("terminal x = 3", "terminal x = 1", "terminal"),
    ] {
        let difference = compare_start_state(MODEL, &MODEL.replace(compiled, source)).unwrap_err();
        assert!(difference.contains(expected), "{source}: {difference}");
    }
}

#[test]
fn a_small_search_is_compared_in_every_state() {
    let model = r#"var x: 0 .. 300; y: boolean; startstate x := 0; y := false; end;
        rule x < 300 ==> x := x + 1; end; rule y := !y; end; invariant "other" x >= 0;"#;
    let specification = r"---- MODULE Model ----
        EXTENDS Naturals VARIABLES x, y
        Spec == x = 0 /\ y \in BOOLEAN /\ [][x >= 0 /\ x' = (x + 1) % 301 /\ y' = y]_<<x, y>>
        Property == [](x < 301)
        ====";
    let spaces = [Space::Flat, Space::Sets];
    let cases = [(77, 1), (299, 1), (77, 3), (299, 3)];
    for (text, space, (value, thread_count)) in
        itertools::iproduct!([model, specification], spaces, cases)
    {
        let mut spec = create_spec(text);
        spec.options.tuning.space = Some(space);
        let job = prepare(&spec).unwrap();
        let source_spec =
            create_spec(&text.replace("x >= 0", &format!("(x - {value}) * (x - {value}) > 0")));
        let source = LoadedModel::load(&source_spec, &CancellationToken::default()).unwrap();
        let comparison = Comparison::new(source.into(), job.compiled.clone(), false);
        let mut problem = job.get_problem();
        let comparison = Arc::new(BackgroundComparison::new(
            comparison,
            job.stop.clone(),
            thread_count,
        ));
        comparison.set_member(0);
        problem.oracle = Some(comparison.clone());
        let engine = Engine::new(problem, Resources::new(1, u64::MAX)).unwrap();
        let error = match run_alone(&engine, &[], drop) {
            Ok(_) => comparison.finish_comparisons().unwrap_err().to_string(),
            Err(error) => error.to_string(),
        };
        assert!(
            error.contains(&format!("in the state x = {value}")),
            "{space:?}: {error}"
        );
    }
}
