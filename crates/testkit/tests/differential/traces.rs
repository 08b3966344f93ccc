//! The traces and schedules of random models, in the commands that read them again.

use fleetcheck_job::{
    ReplayLimits, ReplayStatus, RunOptions, RunResult, RunSpec, Schedule, TraceStep,
    ValidationOptions, ValidationStatus, replay_schedule, validate_log,
};
use fleetcheck_testkit::generator::{Profile, generate_model};
use fleetcheck_testkit::product::run_product;
use serde_json::{Value, json};

const MODEL_COUNT: usize = 40;

/// Lists random models whose result has a schedule of at least two steps.
fn list_violations() -> impl Iterator<Item = (String, RunResult)> {
    let options = RunOptions {
        thread_count: Some(1),
        max_depth: Some(6),
        ..RunOptions::default()
    };
    let results = (0..).filter_map(move |seed| {
        let text = generate_model(seed, Profile::Full).text;
        let result = run_product(&text, &options).ok()?;
        (result.violation.as_ref()?.length? >= 2).then_some((text, result))
    });
    results.take(MODEL_COUNT)
}

fn validate_steps(text: &str, steps: &[TraceStep]) -> (ValidationStatus, Option<u64>) {
    let lines = steps.iter().map(|step| {
        let state: Value = (step
            .changes
            .iter()
            .map(|change| (&change.field, json!(change.after))))
        .collect();
        format!("{}\n", json!({"rule": step.rule, "state": state}))
    });
    let options = ValidationOptions {
        starts_mid_run: false,
        allows_partial_objects: false,
        unlogged_rules: Vec::new(),
        max_unlogged_steps: None,
        max_states: 10_000,
    };
    let log = lines.collect::<String>();
    let report = validate_log(
        &RunSpec::new("model.m", text),
        &mut log.as_bytes(),
        &options,
    );
    let report = report.unwrap().unwrap();
    (report.outcome, report.line)
}

#[test]
fn a_trace_is_read_back_by_replay_validate_and_report() {
    for (text, result) in list_violations() {
        let schedule = Schedule::parse_json(result.get_schedule().unwrap().as_bytes()).unwrap();
        let reformatted = RunSpec::new("model.m", text.replace(" := ", "\n:=").replace(" + ", "+"));
        let report = replay_schedule(&reformatted, &schedule, &ReplayLimits::default()).unwrap();
        assert_eq!(
            report.outcome,
            ReplayStatus::Reproduced,
            "{}\n{text}",
            report.message
        );

        // The last step may fail, and is then no step of a behaviour.
        let mut steps = result.violation.clone().unwrap().trace;
        steps.pop();
        assert_eq!(
            validate_steps(&text, &steps),
            (ValidationStatus::Accepted, None),
            "{text}"
        );
        let line = steps.len() as u64;
        if let Some(change) = steps.last_mut().unwrap().changes.first_mut() {
            change.after = "impossible".to_owned();
            assert_eq!(
                validate_steps(&text, &steps),
                (ValidationStatus::Rejected, Some(line)),
                "{text}"
            );
        }

        // Version 1 of a result has only the source text of its values.
        let mut version1 = json!(result.violation.as_ref().unwrap().trace);
        for step in version1.as_array_mut().unwrap() {
            step["arguments"] = json!([]);
            for change in step["changes"].as_array_mut().unwrap() {
                change
                    .as_object_mut()
                    .unwrap()
                    .retain(|key, _| key != "path" && key != "value");
            }
        }
        let mut stripped = result.clone();
        stripped.violation.as_mut().unwrap().trace = serde_json::from_value(version1).unwrap();
        let reloaded: RunResult =
            serde_json::from_str(&serde_json::to_string(&stripped).unwrap()).unwrap();
        assert_eq!(reloaded, result, "{text}");
    }
}
