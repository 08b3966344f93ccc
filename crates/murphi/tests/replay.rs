//! The schedule file and its replay, on the original model and on edited ones.

use std::collections::BTreeMap;

use fleetcheck_frontend::{
    PropertyKind, ReplayOptions, ReplayReport, ReplayStatus, Schedule, ScheduleError, SearchStep,
    SourceModel, Sources, Value, Violation, list_states,
};
use fleetcheck_model::{CancellationToken, DeadlockMode};
use fleetcheck_murphi::{LowerOptions, MurphiModel, load_model, lower_model, parse_model};

/// Rule instances 0 and 1 increment a counter; 2 and 3 reset one.
const COUNTERS: &str = r#"
type Process: scalarset(2);
var count: array [Process] of 0 .. 3;
startstate begin for p: Process do count[p] := 0; end; end;
ruleset p: Process do
  rule "increment" count[p] < 3 ==> begin count[p] := count[p] + 1; end;
  rule "reset" count[p] = 1 ==> begin count[p] := 0; cover "was reset" true; end;
  invariant "small" count[p] < 2;
  liveness "can be zero" count[p] = 0;
  cover "is one" count[p] = 1;
end;
"#;

/// The claim of a schedule, by instance index.
enum Target {
    Invariant(usize),
    Liveness(usize),
    Lasso { loop_start: usize },
    Failure,
    Deadlock { stuttering: bool },
    Cover(usize),
}

fn load_text(text: &str) -> MurphiModel {
    let sources = Sources {
        witness: None,
        file_name: "model.m",
        text,
        config: None,
        modules: &[],
        constants: &BTreeMap::new(),
        environment: &BTreeMap::new(),
        java_operators: &[],
    };
    load_model(&sources).unwrap_or_else(|error| panic!("{error}"))
}

fn name_path(text: &str, target: Target, rules: &[u32]) -> Result<Schedule, String> {
    use fleetcheck_frontend::Target as Named;
    let program = lower_model(
        &parse_model("model.m", text, &[]).unwrap(),
        &LowerOptions::default(),
    )
    .unwrap();
    let target = match target {
        Target::Invariant(index) => Named::Invariant(&program.invariants[index].instance),
        Target::Liveness(index) => Named::Liveness(&program.liveness[index].instance),
        Target::Lasso { loop_start } => Named::Lasso {
            property: &program.cycle_queries[0].instance,
            loop_start,
        },
        Target::Failure => Named::Failure,
        Target::Deadlock { stuttering } => Named::Deadlock { stuttering },
        Target::Cover(cover) => Named::Cover(cover),
    };
    let rules = rules.iter().map(|&rule| &program.rules[rule as usize]);
    let mut steps = (program.start_states[..1].iter().chain(rules)).map(|command| SearchStep {
        instance: Some(&command.instance),
        preferred_name: None,
        is_result: None,
    });
    (load_text(text).create_interpreter(&CancellationToken::default()))
        .name_path(&mut steps, target)
}

fn create_schedule(text: &str, target: Target, rules: &[u32]) -> Schedule {
    name_path(text, target, rules).unwrap()
}

fn replay_within(text: &str, schedule: &Schedule, state_limit: usize) -> ReplayReport {
    let schedule = Schedule::parse_json(schedule.to_json().as_bytes()).unwrap();
    let options = ReplayOptions {
        deadlock: DeadlockMode::Off,
        checks_liveness: false,
        state_limit,
        search_region: &|_| Err("the region is too large".to_owned()),
        is_machine_closed: &|| true,
        exclude_violation: &|| Err("the model is too large".to_owned()),
    };
    (load_text(text).create_interpreter(&CancellationToken::default()))
        .replay_schedule(&schedule, &options)
}

fn replay_text(text: &str, schedule: &Schedule) -> ReplayReport {
    replay_within(text, schedule, 1000)
}

#[track_caller]
fn expect_reproduced(text: &str, schedule: &Schedule) -> Violation {
    let report = replay_text(text, schedule);
    assert_eq!(
        report.outcome,
        ReplayStatus::Reproduced,
        "{}",
        report.message
    );
    report.violation.unwrap()
}

#[test]
fn the_file_format_is_stable() {
    let constants = BTreeMap::from([("LIMIT".to_owned(), "3".to_owned())]);
    let schedule = Schedule {
        constants,
        ..create_schedule(COUNTERS, Target::Invariant(1), &[1])
    };
    let expected = serde_json::json!({
        "version": 1,
        "constants": {"LIMIT": "3"},
        "violation": {"invariant": {"name": "small", "parameters": {"p": "Process_1"}}},
        "start_state": {
            "name": "startstate 1", "checksum": "020d2994",
            "state_checksum": "496dbb03", "fields_checksum": "c0e3f446",
        },
        "steps": [{
            "name": "increment", "parameters": {"p": "Process_1"},
            "state_checksum": "07450986", "fields_checksum": "9ba97619",
        }],
        "field_names": ["count"],
    });
    assert_eq!(
        serde_json::from_str::<serde_json::Value>(&schedule.to_json()).unwrap(),
        expected
    );
}

#[test]
fn line_ends_and_a_byte_order_mark_change_nothing() {
    let convert = |text: &str| format!("\u{feff}{}", text.replace('\n', "\r\n"));
    let schedule = create_schedule(COUNTERS, Target::Invariant(1), &[1, 1]);
    assert_eq!(
        create_schedule(&convert(COUNTERS), Target::Invariant(1), &[1, 1]),
        schedule
    );
    assert_eq!(
        Schedule::parse_json(convert(&schedule.to_json()).as_bytes()),
        Ok(schedule)
    );
}

#[test]
fn an_unknown_version_is_refused_before_the_other_fields() {
    let result = Schedule::parse_json(br#"{"version": 2, "other": []}"#);
    assert_eq!(result, Err(ScheduleError::UnknownVersion(2)));
}

#[test]
fn control_characters_of_a_schedule_are_not_printed() {
    let error = Schedule::parse_json(br#"{"version": 1, "\u001b": 0}"#).unwrap_err();
    let mut schedule = create_schedule(COUNTERS, Target::Invariant(1), &[1]);
    schedule.steps[0].name = "\x1b".to_owned();
    for message in [error.to_string(), replay_text(COUNTERS, &schedule).message] {
        assert!(!message.contains(char::is_control), "{message:?}");
    }
}

#[test]
fn an_invariant_violation_shows_its_parameters_and_changed_fields() {
    let replay = replay_text(
        COUNTERS,
        &create_schedule(COUNTERS, Target::Invariant(1), &[1, 0, 1]),
    );
    assert_eq!(
        replay.message,
        r#"reproduced: invariant "small" is violated for p = Process_1 at step 3"#
    );
    let last_step = &replay.trace[3];
    assert_eq!((last_step.rule.as_str(), last_step.line), ("increment", 6));
    let [change] = &last_step.changes[..] else {
        panic!("{:?}", last_step.changes)
    };
    assert_eq!(
        [&change.field, &change.before, &change.after],
        ["count[Process_1]", "1", "2"]
    );
    let entries = [("Process_0", 1), ("Process_1", 2)]
        .map(|(key, count)| (Value::Symbol(key.into()), Value::Integer(count)));
    let expected = Value::Record(vec![("count".into(), Value::Map(entries.into()))]);
    assert_eq!(list_states(&replay.trace).last(), Some(expected));
}

#[test]
fn an_edited_model_says_what_changed() {
    let schedule = create_schedule(COUNTERS, Target::Invariant(1), &[1, 1]);
    let cases = [
        (
            "count[p] < 3",
            "count[p] < 1",
            r#"step 2 no longer applies: "increment" (line 6) is not enabled: `count[p] < 1` is false"#,
        ),
        (
            "count[p] < 2",
            "count[p] < 3",
            "every step applies, and the violation is gone",
        ),
        (
            "\"increment\"",
            "\"add\"",
            r#"undecided: in step 1, the model has no rule "increment""#,
        ),
        (
            "\"small\"",
            "\"tiny\"",
            r#"undecided: the model has no invariant "small""#,
        ),
        (
            "scalarset(2)",
            "scalarset(1)",
            r#"undecided: parameter "p" of invariant "small" has no value "Process_1""#,
        ),
        (
            "invariant \"small\"",
            "assume count[p] < 2; invariant \"small\"",
            "step 2 no longer applies: \"increment\" (line 6) leads to a state that an assumption excludes",
        ),
        (
            "count[p] + 1;",
            "count[p] + 1; error \"new\";",
            r#"a different violation occurs: run-time failure "new" for p = Process_1 at step 1"#,
        ),
        (
            "count[p] < 2;",
            "true; invariant \"other\" count[p] = 0;",
            r#"a different violation occurs: invariant "other" is violated for p = Process_1 at step 1"#,
        ),
    ];
    for (old, new, expected) in cases {
        assert_eq!(
            replay_text(&COUNTERS.replace(old, new), &schedule).message,
            expected
        );
    }
}

#[test]
fn unnamed_and_duplicate_rules_are_found_after_insertions() {
    for name in ["", "\"step\""] {
        let create_text = |inserted: &str| {
            format!(
                "var x: 0 .. 9; startstate begin x := 0; end; {inserted}
                 rule {name} x = 0 ==> begin x := 1; end; rule {name} x = 1 ==> begin x := 2; end;
                 invariant x != 2;"
            )
        };
        let schedule = create_schedule(&create_text(""), Target::Invariant(0), &[0, 1]);
        let edited = create_text(&format!("rule {name} begin x := 7; end; invariant x != 9;"));
        assert_eq!(expect_reproduced(&edited, &schedule).length, Some(2));
    }
}

#[test]
fn rules_with_equal_text_and_shadowed_parameters_stay_distinct() {
    let text = "var x: 0 .. 1; y: 0 .. 1; startstate begin x := 0; y := 0; end;
        ruleset i: 0 .. 1 do ruleset i: 0 .. 1 do
          alias v: x do rule begin v := i; end; end;
          alias v: y do rule begin v := i; end; end;
        end; end; invariant y = 0;";
    assert_eq!(
        expect_reproduced(text, &create_schedule(text, Target::Invariant(0), &[6, 5])).length,
        Some(2)
    );
}

#[test]
fn liveness_is_confirmed_by_a_search_from_the_last_state() {
    let text = COUNTERS.replace("count[p] < 2", "true");
    let schedule = create_schedule(&text, Target::Liveness(0), &[0, 0]);
    let violation = expect_reproduced(&text, &schedule);
    assert_eq!(
        (violation.kind, violation.length),
        (PropertyKind::Liveness, Some(2))
    );
    assert!(violation.detail.unwrap().contains("8 explored"));

    let corrected = text.replace("\"reset\" count[p] = 1", "\"reset\" count[p] = 3");
    assert_eq!(
        replay_text(&corrected, &schedule).outcome,
        ReplayStatus::Gone
    );
    assert_eq!(
        replay_within(&text, &schedule, 2).outcome,
        ReplayStatus::Undecided
    );
}

/// Running the loop in each of the 10,000 states would take about 10 minutes of processor time.
#[test]
fn the_search_for_a_goal_stops_at_the_first_failure() {
    let text = "var x: 0 .. 10000; startstate x := 0; end; liveness x < 0;
        ruleset i: 1 .. 10000 do rule x = 0 ==> x := i; end; end;
        rule x > 0 ==> for i: 1 .. 1000000 do x := x; end; error \"late\"; end;";
    let schedule = create_schedule(text, Target::Liveness(0), &[]);
    let message = replay_within(text, &schedule, usize::MAX).message;
    assert!(message.contains("late"), "{message}");
}

#[test]
fn deadlocks_are_confirmed_in_their_mode() {
    let text = "var x: 0 .. 1; startstate begin x := 0; end; rule begin x := 1; end;";
    let replay_deadlock = |stuttering, rules| {
        replay_text(
            text,
            &create_schedule(text, Target::Deadlock { stuttering }, rules),
        )
        .outcome
    };
    assert_eq!(replay_deadlock(true, &[0]), ReplayStatus::Reproduced);
    assert_eq!(replay_deadlock(true, &[]), ReplayStatus::Gone);
    assert_eq!(replay_deadlock(false, &[0]), ReplayStatus::Gone);
}

#[test]
fn failures_are_confirmed_in_start_states_rules_and_properties() {
    let cases: [(&str, &[u32], &str); 4] = [
        (
            "startstate begin x := x; end;",
            &[],
            "read of undefined value `x`",
        ),
        (
            "startstate begin x := 1; end; rule begin x := x + 1; end;",
            &[0],
            "assigned value 2 is outside the range 0..1 in `x`",
        ),
        (
            "startstate begin x := 0; end; rule 1 / x = 1 ==> begin end;",
            &[0],
            "division by zero in `1 / x`",
        ),
        (
            "startstate begin x := 0; end; rule begin undefine x; end; cover x = 1;",
            &[0],
            "read of undefined value `x`",
        ),
    ];
    for (declarations, rules, message) in cases {
        let text = format!("var x: 0 .. 1; {declarations}");
        let violation = expect_reproduced(&text, &create_schedule(&text, Target::Failure, rules));
        assert_eq!(
            (violation.property.as_str(), violation.length),
            (message, Some(rules.len()))
        );
        assert_eq!(violation.trace[0].changes[0].field, "x");
    }
    assert!(name_path(COUNTERS, Target::Failure, &[0]).is_err());
}

#[test]
fn cover_statements_and_declarations_are_confirmed() {
    for (cover, rules, name) in [(0, &[1, 3][..], "was reset"), (1, &[1], "is one")] {
        let violation = expect_reproduced(
            COUNTERS,
            &create_schedule(COUNTERS, Target::Cover(cover), rules),
        );
        assert_eq!(
            (violation.property.as_str(), violation.length),
            (name, Some(rules.len()))
        );
        assert_eq!(
            violation.parameters,
            [("p".to_owned(), "Process_1".to_owned()).into()]
        );
    }
}

#[test]
fn endless_recursion_is_undecided() {
    let text = "var x: boolean; startstate begin x := false; end; rule \"r\" begin x := true; end; invariant !x;";
    let schedule = create_schedule(text, Target::Invariant(0), &[0]);
    for (old, new) in [(":= true", ":= f()"), ("!x", "!x | f()")] {
        let edited = text
            .replace(
                "startstate",
                "function f(): boolean; begin return f(); end; startstate",
            )
            .replace(old, new);
        assert_eq!(
            replay_text(&edited, &schedule).message,
            "undecided: line 1: more than 1000 nested calls"
        );
    }
}

#[test]
fn an_unnamed_rule_that_is_edited_and_moved_is_never_reported_as_fixed() {
    let create_text = |rules: &str| {
        format!("var x: 0 .. 9; startstate begin x := 0; end; {rules} invariant x != 1;")
    };
    let schedule = create_schedule(
        &create_text("rule x = 0 ==> x := 1; end;"),
        Target::Invariant(0),
        &[0],
    );
    let fixed = create_text("rule x = 5 ==> x := 1; end;");
    assert_eq!(
        replay_text(&fixed, &schedule).outcome,
        ReplayStatus::NotApplicable
    );
    let moved = create_text("rule x = 5 ==> x := 6; end; rule x < 1 ==> x := 1; end;");
    assert_eq!(
        replay_text(&moved, &schedule).outcome,
        ReplayStatus::Undecided
    );
}

/// Rule 0 toggles `is_open`, and rule 1 finishes while it is open.
const TOGGLE: &str = r#"
var is_open: boolean; is_done: boolean; count: 0 .. 3;
startstate begin is_open := false; is_done := false; count := 0; end;
fair rule "toggle" begin is_open := !is_open; end;
fair rule "finish" !is_done & is_open ==> begin is_done := true; end;
rule "reset" is_done ==> begin count := 0; end;
liveness "finishes" true leadsto is_done;
"#;

#[test]
fn a_lasso_is_confirmed_with_its_fairness_and_explained() {
    let schedule = create_schedule(TOGGLE, Target::Lasso { loop_start: 0 }, &[0, 0]);
    let violation = expect_reproduced(TOGGLE, &schedule);
    assert_eq!((violation.loop_start, violation.length), (Some(0), Some(2)));
    let explanation = violation.explanation.unwrap();
    let ([disabled], [untaken]) = (
        &explanation.disabled_rules[..],
        &explanation.untaken_rules[..],
    ) else {
        panic!("{explanation:?}")
    };
    assert_eq!(
        (&*disabled.rule, disabled.conjunct.as_deref()),
        ("reset", Some("is_done"))
    );
    assert_eq!(untaken.rule, "finish");
    let strong = TOGGLE.replace("fair rule \"finish", "strong fair rule \"finish");
    assert_eq!(
        replay_text(&strong, &schedule).message,
        r#"every step applies, and the violation is gone: the loop is not fair to "finish""#
    );
    let satisfied = TOGGLE.replace("leadsto is_done", "leadsto is_open");
    assert_eq!(
        replay_text(&satisfied, &schedule).outcome,
        ReplayStatus::Gone
    );
}

#[test]
fn stuttering_is_fair_only_where_no_fair_rule_is_enabled() {
    let schedule = create_schedule(TOGGLE, Target::Lasso { loop_start: 0 }, &[]);
    assert_eq!(replay_text(TOGGLE, &schedule).outcome, ReplayStatus::Gone);
    let unfair = TOGGLE.replace("fair rule \"toggle", "rule \"toggle");
    assert_eq!(expect_reproduced(&unfair, &schedule).loop_start, Some(0));
}

#[test]
fn a_loop_that_closes_later_after_an_edit_is_still_reproduced() {
    let schedule = create_schedule(TOGGLE, Target::Lasso { loop_start: 0 }, &[0, 0]);
    let counting = TOGGLE.replace("!is_open; end", "!is_open; count := (count + 1) % 4; end");
    assert_eq!(expect_reproduced(&counting, &schedule).length, Some(4));
}

#[test]
fn a_stop_ends_the_creation_of_a_trace() {
    let text = "var x: 0..9; startstate x := 0; end; rule x := (x + 1) % 10; end; liveness x > 9;";
    let stop = CancellationToken::default();
    let options = ReplayOptions {
        deadlock: DeadlockMode::Off,
        checks_liveness: false,
        state_limit: 1,
        search_region: &|_| {
            stop.cancel();
            Err("out of memory".to_owned())
        },
        is_machine_closed: &|| true,
        exclude_violation: &|| Ok(()),
    };
    let schedule = create_schedule(text, Target::Liveness(0), &[0, 0]);
    let report = (load_text(text).create_interpreter(&stop)).replay_schedule(&schedule, &options);
    assert_eq!(
        (report.outcome, report.trace.len()),
        (ReplayStatus::Undecided, 0)
    );
}
