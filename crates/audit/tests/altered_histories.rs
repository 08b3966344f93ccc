//! The checker accepts a correct history, and rejects it after each kind of alteration.

use std::time::Duration;

use fleetcheck_audit::check::{Promise, check_history};
use fleetcheck_audit::history::{Entry, Event, Exit, Request, Response};
use fleetcheck_audit::workload::References;
use serde_json::{Value, json};

// Indices into `build_history`.
const FIRST_SUBMISSION: usize = 1;
const RETRIED_SUBMISSION: usize = 2;
const SECOND_SUBMISSION: usize = 3;
const PROGRESS: usize = 4;
const WAIT: usize = 5;
const CANCEL: usize = 6;
const LISTING: usize = 7;
const STATUS: usize = 8;
const REPLAY: usize = 9;

fn build_result() -> Value {
    json!({
        "verdict": "violation", "saved": true, "run_id": 1, "states": 6, "level_counts": [1, 2, 3],
        "state_digest": "0f", "worker_states": [4, 2], "elapsed_seconds": 1.5,
        "violation": { "property": "never lost", "schedule": "steps" },
    })
}

/// Run 1 ends with a violation, and run 2 is cancelled. Command i starts at 10 i s and takes 5 s.
fn build_history() -> Vec<Entry> {
    let build_submission = |key: &str| Request::Submit {
        key: key.into(),
        workload: "defect".into(),
    };
    let progress =
        json!({ "verdict": "incomplete", "run_id": 1, "phase": "running", "level_counts": [1, 2] });
    let cancelled = json!({ "id": 2, "phase": "cancelled" });
    let replay = Request::Replay {
        workload: "defect".into(),
        schedule: "steps".into(),
    };
    let commands = [
        (Request::List, 0, json!([])),
        (build_submission("a"), 0, json!({ "run_id": 1 })),
        (build_submission("a"), 0, json!({ "run_id": 1 })),
        (build_submission("b"), 0, json!({ "run_id": 2 })),
        (Request::Status { run: 1 }, 3, progress),
        (Request::Wait { run: 1 }, 1, build_result()),
        (Request::Cancel { run: 2 }, 0, cancelled.clone()),
        (
            Request::List,
            0,
            json!([cancelled, { "id": 1, "phase": "violation" }]),
        ),
        (Request::Status { run: 1 }, 1, build_result()),
        (
            replay,
            1,
            json!({ "outcome": "reproduced", "violation": { "property": "never lost" } }),
        ),
    ];
    let entries = commands
        .into_iter()
        .zip(0..)
        .map(|((request, code, output), index)| {
            let schedule_file = matches!(request, Request::Wait { .. }).then(|| "steps".into());
            let response = Response {
                arguments: Vec::new(),
                exit: Exit::Code(code),
                output,
                stderr: String::new(),
                schedule_file,
            };
            build_entry(
                10 * index,
                10 * index + 5,
                Event::Command { request, response },
            )
        });
    entries.collect()
}

fn build_entry(start_seconds: u64, end_seconds: u64, event: Event) -> Entry {
    Entry {
        start: Duration::from_secs(start_seconds),
        end: Duration::from_secs(end_seconds),
        event,
    }
}

fn get_response(history: &mut [Entry], index: usize) -> &mut Response {
    match &mut history[index].event {
        Event::Command { response, .. } => response,
        event => panic!("entry {index} is {event:?}, expected a command"),
    }
}

fn list_violated_promises(alter_history: impl FnOnce(&mut Vec<Entry>)) -> Vec<Promise> {
    let mut history = build_history();
    alter_history(&mut history);
    let references = References::from([("defect".into(), build_result())]);
    check_history(&history, &references)
        .violations
        .iter()
        .map(|violation| violation.promise)
        .collect()
}

#[track_caller]
fn assert_rejected(expected: Promise, alter_history: impl FnOnce(&mut Vec<Entry>)) {
    let promises = list_violated_promises(alter_history);
    assert!(
        promises.contains(&expected),
        "expected {expected:?} among {promises:?}"
    );
}

#[test]
fn accepts_correct_history() {
    assert_eq!(list_violated_promises(|_| {}), []);
}

#[test]
fn accepts_the_violation_of_a_walk_only_after_a_cancellation() {
    let announce_violation = |history: &mut Vec<Entry>| {
        for index in [WAIT, STATUS] {
            let output = &mut get_response(history, index).output;
            output["violation"]["is_shortest"] = json!(false);
            output["simulation"] = json!({ "seed": 0 });
            output["states"] = json!(3);
        }
    };
    let cancel_announced_run = |history: &mut Vec<Entry>| {
        announce_violation(history);
        let response = Response {
            output: json!({ "id": 1, "phase": "violation" }),
            ..get_response(history, CANCEL).clone()
        };
        let request = Request::Cancel { run: 1 };
        history.push(build_entry(46, 48, Event::Command { request, response }));
    };
    assert_rejected(Promise::SameResult, announce_violation);
    assert_eq!(list_violated_promises(cancel_announced_run), []);
    assert_rejected(Promise::SameResult, |history| {
        cancel_announced_run(history);
        get_response(history, WAIT).output["simulation"] = json!(null);
    });
    assert_rejected(Promise::ScheduleReplays, |history| {
        cancel_announced_run(history);
        get_response(history, REPLAY).output["outcome"] = json!("gone");
    });
    assert_rejected(Promise::SameResult, |history| {
        cancel_announced_run(history);
        get_response(history, WAIT).output["verdict"] = json!("witness");
    });
}

#[test]
fn rejects_altered_output() {
    let alterations = [
        (WAIT, "/verdict", json!("verified"), Promise::SameResult),
        (WAIT, "/states", json!(5), Promise::SameResult),
        (WAIT, "/level_counts", json!([1, 3, 2]), Promise::SameResult),
        (WAIT, "/state_digest", json!("1f"), Promise::SameResult),
        (WAIT, "/worker_states", json!([4, 1]), Promise::SameResult),
        (WAIT, "/run_id", json!(2), Promise::SameResult),
        (
            STATUS,
            "/violation/schedule",
            json!("steps "),
            Promise::SameResult,
        ),
        (
            PROGRESS,
            "/level_counts",
            json!([1, 1]),
            Promise::SameResult,
        ),
        (CANCEL, "/phase", json!("failed"), Promise::SameResult),
        (WAIT, "/saved", json!(false), Promise::SavedBeforeReported),
        (STATUS, "/elapsed_seconds", json!(2.5), Promise::Durability),
        (LISTING, "/1/phase", json!("running"), Promise::Durability),
        (LISTING, "/0/phase", json!("verified"), Promise::Durability),
        (LISTING, "", json!([]), Promise::Durability),
        (LISTING, "/0/id", json!(3), Promise::OneRunPerKey),
        (
            RETRIED_SUBMISSION,
            "/run_id",
            json!(3),
            Promise::OneRunPerKey,
        ),
        (
            FIRST_SUBMISSION,
            "/run_id",
            json!(3),
            Promise::SubmissionOrder,
        ),
        (REPLAY, "/outcome", json!("gone"), Promise::ScheduleReplays),
        (
            REPLAY,
            "/violation/property",
            json!("other"),
            Promise::ScheduleReplays,
        ),
    ];
    for (index, pointer, value, expected) in alterations {
        let promises = list_violated_promises(|history| {
            *get_response(history, index)
                .output
                .pointer_mut(pointer)
                .unwrap() = value;
        });
        assert!(
            promises.contains(&expected),
            "{pointer} of entry {index}: expected {expected:?} among {promises:?}"
        );
    }
}

#[test]
fn rejects_stale_read_unless_it_overlaps_the_end_of_the_run() {
    assert_rejected(Promise::Durability, |history| {
        history.push(build_entry(56, 60, history[PROGRESS].event.clone()))
    });
    let promises = list_violated_promises(|history| {
        history.push(build_entry(54, 60, history[PROGRESS].event.clone()))
    });
    assert_eq!(promises, []);
}

#[test]
fn only_a_run_of_another_class_may_have_an_earlier_queue_position() {
    let is_rejected = |later: Value| {
        let earlier = json!({ "id": 1, "phase": "queued", "queue_position": 2 });
        list_violated_promises(|history| {
            get_response(history, LISTING).output = json!([later, earlier])
        })
        .contains(&Promise::SubmissionOrder)
    };
    assert!(is_rejected(
        json!({ "id": 2, "phase": "queued", "queue_position": 1 })
    ));
    assert!(is_rejected(
        json!({ "id": 2, "phase": "cancelled", "started_at_ms": 1 })
    ));
    assert!(!is_rejected(
        json!({ "id": 2, "phase": "queued", "queue_position": 3 })
    ));
    assert!(!is_rejected(
        json!({ "id": 2, "phase": "running", "priority": 1 })
    ));
    assert!(!is_rejected(
        json!({ "id": 2, "phase": "running", "submitter": "other" })
    ));
}

#[test]
fn a_run_disappears_exactly_when_it_is_deleted() {
    let append_command = |history: &mut Vec<Entry>, request, code, output| {
        let (mut response, start) = (
            get_response(history, CANCEL).clone(),
            10 * history.len() as u64,
        );
        (response.exit, response.output) = (Exit::Code(code), output);
        history.push(build_entry(
            start,
            start + 5,
            Event::Command { request, response },
        ));
    };
    let deletion = (Request::Delete { run: 2 }, 0, json!({ "deleted": [2] }));
    let reads = [
        (
            Request::Status { run: 2 },
            2,
            json!({ "error": "run 2 was deleted" }),
        ),
        (Request::List, 0, json!([{ "id": 1, "phase": "violation" }])),
    ];
    let stale_read = (
        Request::Cancel { run: 2 },
        0,
        json!({ "id": 2, "phase": "cancelled" }),
    );
    let check_commands = |commands: &[&(Request, i32, Value)]| {
        list_violated_promises(|history| {
            for (request, code, output) in commands {
                append_command(history, request.clone(), *code, output.clone());
            }
        })
    };
    for read in &reads {
        assert_eq!(check_commands(&[&deletion, read]), []);
        assert_eq!(check_commands(&[read, &deletion]), [Promise::Durability]);
    }
    assert_eq!(
        check_commands(&[&deletion, &stale_read]),
        [Promise::Deletion]
    );
}

#[test]
fn rejects_run_that_overtakes_an_earlier_one() {
    assert_rejected(Promise::SubmissionOrder, |history| {
        get_response(history, LISTING).output =
            json!([{ "id": 2, "phase": "running" }, { "id": 1, "phase": "queued" }]);
    });
}

#[test]
fn rejects_acknowledgement_without_quorum() {
    assert_rejected(Promise::SavedBeforeReported, |history| {
        history.push(build_entry(29, 36, Event::NoQuorum))
    });
}

#[test]
fn rejects_cancellation_without_request() {
    assert_rejected(Promise::SameResult, |history| drop(history.remove(CANCEL)));
}

#[test]
fn rejects_different_schedule_file() {
    assert_rejected(Promise::SameResult, |history| {
        get_response(history, WAIT).schedule_file = None
    });
}

#[test]
fn rejects_schedule_without_replay() {
    assert_rejected(Promise::ScheduleReplays, |history| history.truncate(REPLAY));
}

#[test]
fn rejects_unfinished_run_and_failed_node() {
    assert_rejected(Promise::Termination, |history| history.truncate(WAIT));
    let exit = Event::NodeExited {
        node: 0,
        status: "exit status: 4".into(),
    };
    for event in [
        exit,
        Event::RecoveryTimedOut {
            last_status: Value::Null,
        },
    ] {
        assert_rejected(Promise::Termination, |history| {
            history.push(build_entry(0, 0, event))
        });
    }
}

#[test]
fn rejects_faults_that_miss_their_phase() {
    let target = "liveness".into();
    assert_rejected(Promise::FaultCoverage, |history| {
        history.push(build_entry(0, 0, Event::PhaseMissed { target }))
    });
}

#[test]
fn accepts_node_exit_only_while_its_disk_is_full() {
    let cases = [
        (0, 4, 15, true),
        (1, 4, 15, false),
        (0, 101, 15, false),
        (0, 4, 25, false),
    ];
    for (node, code, time, is_accepted) in cases {
        let promises = list_violated_promises(|history| {
            let status = format!("exit status: {code}");
            history.push(build_entry(time, time, Event::NodeExited { node, status }));
            history.push(build_entry(10, 20, Event::DiskFull { node: 0 }));
        });
        assert_eq!(promises.is_empty(), is_accepted, "{node} {code} {time}");
    }
}

#[test]
fn accepts_incomplete_run_only_without_both_memory_and_disk() {
    let cases = [
        ("--memory-limit=1MiB", "out of disk space", 40, true),
        ("--full-width", "out of disk space", 40, false),
        ("--memory-limit=1MiB", "out of memory", 40, false),
        ("--memory-limit=1MiB", "out of disk space", 20, false),
    ];
    for (argument, reason, fault_time, is_accepted) in cases {
        let promises = list_violated_promises(|history| {
            get_response(history, SECOND_SUBMISSION).arguments = vec![argument.into()];
            get_response(history, CANCEL).output =
                json!({ "id": 2, "phase": "incomplete", "incomplete_reason": reason });
            get_response(history, LISTING).output[0]["phase"] = "incomplete".into();
            let fault = Event::DiskFull { node: 0 };
            history.push(build_entry(fault_time, fault_time + 5, fault));
        });
        assert_eq!(
            promises.is_empty(),
            is_accepted,
            "{argument} {reason} {fault_time}"
        );
    }
}

#[test]
fn rejects_unexpected_exit() {
    for exit in [Exit::Code(0), Exit::Code(4), Exit::Signal, Exit::TimedOut] {
        assert_rejected(Promise::ExitCodes, |history| {
            get_response(history, WAIT).exit = exit
        });
    }
}

#[test]
fn rejects_backup_without_every_known_run() {
    for (run_count, expected) in [(2, &[][..]), (1, &[Promise::Durability])] {
        let known_run_count = 2;
        let event = Event::Backup {
            known_run_count,
            run_count,
        };
        let promises = list_violated_promises(|history| history.push(build_entry(40, 41, event)));
        assert_eq!(promises, expected);
    }
}
