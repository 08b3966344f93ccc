//! `cluster backup` and `cluster restore`, and what handles and ids select afterwards.

use std::fs;
use std::io::{self, Write};
use std::path::PathBuf;

use serde_json::Value;

use crate::delayed_requests::{start_cluster, start_relay};
use crate::local_cluster::{CLUSTER, TestCluster};
use crate::support::{COUNTER, LONG_RUNNING, Sandbox, assert_contains, wait_until};

fn get_handle(output: &Value) -> &str {
    output["handle"].as_str().unwrap()
}

fn save_verified_run(cluster: &TestCluster) -> Value {
    cluster.run_command("check model.m", 0)
}

fn save_violation(cluster: &TestCluster) -> Value {
    cluster.run_command("check model.m --const LIMIT=6", 1)
}

fn write_backup(cluster: &TestCluster, sandbox: &Sandbox, options: &str) -> PathBuf {
    cluster.run_command(&format!("cluster backup runs.backup {options}"), 0);
    sandbox.get_path("runs.backup")
}

/// Returns the counts of the added and of the skipped runs.
#[track_caller]
fn restore_file(cluster: &TestCluster, arguments: impl AsRef<std::path::Path>) -> [u64; 2] {
    let output = cluster.run_command(
        &format!("cluster restore {}", arguments.as_ref().display()),
        0,
    );
    ["added_count", "skipped_count"].map(|field| output[field].as_u64().unwrap())
}

#[track_caller]
fn assert_error(cluster: &TestCluster, command: &str, exit_code: i32, expected: &str) {
    let output = cluster.run_command(command, exit_code);
    assert_contains(output["error"].as_str().unwrap(), expected);
}

#[test]
fn every_command_prints_the_handle() {
    let sandbox = Sandbox::new(COUNTER);
    let _cluster = TestCluster::start(&sandbox, 1);
    for log in ["", CLUSTER] {
        let run_command =
            |command: &str, exit_code| sandbox.run_command(&format!("{command} {log}"), exit_code);
        let text = run_command("check model.m --const LIMIT=6", 1).stdout;
        let listing = run_command("runs --json", 0).parse_json();
        let handle = get_handle(&listing[0]);
        assert_contains(handle, "1-");
        assert_contains(&text, &format!("saved as run {handle},"));
        assert_contains(&text, &format!("fleetcheck report {handle} "));
        assert_contains(&run_command("runs", 0).stdout, handle);
        assert_eq!(
            run_command("status --json", 1).parse_json()["handle"],
            handle
        );
        run_command("report 1 --report run.html", 0);
        assert_contains(&sandbox.read_file("run.html"), handle);
        assert_contains(&run_command("delete 1", 0).stdout, handle);
    }
}

#[test]
fn the_id_and_the_handle_of_a_lost_run_select_no_later_run() {
    let sandboxes = [(); 3].map(|()| Sandbox::new(COUNTER));
    let lost_cluster = TestCluster::start(&sandboxes[0], 1);
    let kept = save_violation(&lost_cluster);
    let backup = write_backup(&lost_cluster, &sandboxes[0], "");
    let mut lost_runs = vec![save_violation(&lost_cluster)];
    drop(lost_cluster);
    // The second restored cluster must not repeat the ids of the first one either.
    for sandbox in &sandboxes[1..] {
        let cluster = TestCluster::start(sandbox, 1);
        assert_eq!(restore_file(&cluster, &backup), [1, 0]);
        let later = save_verified_run(&cluster);
        for reference in ["1", get_handle(&kept)] {
            assert_eq!(cluster.run_command(&format!("report {reference}"), 0), kept);
        }
        for run in &lost_runs {
            assert_error(
                &cluster,
                &format!("status {}", run["run_id"]),
                2,
                "has no run",
            );
            assert_error(
                &cluster,
                &format!("status {}", get_handle(run)),
                3,
                "has no run",
            );
        }
        assert_eq!(restore_file(&cluster, &backup), [0, 1]);
        let next_id = later["run_id"].as_u64().unwrap() + 1;
        assert_eq!(save_verified_run(&cluster)["run_id"], next_id);
        lost_runs.push(later);
    }
}

/// The images are of all nodes, so they serve clients as if after a power loss.
#[test]
fn the_runs_of_restored_machine_images_keep_their_handles() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 1);
    let shared = save_verified_run(&cluster);
    let nodes = 0..cluster.nodes.len();
    let get_image_path = |node| sandbox.get_path(&format!("image-{node}.redb"));
    let restart_nodes = |cluster: &mut TestCluster, swaps_logs: bool| {
        nodes.clone().for_each(|node| cluster.kill_node(node));
        for node in nodes.clone() {
            let (log, image) = (cluster.get_log_path(node), get_image_path(node));
            let content = fs::read(&log).unwrap();
            if swaps_logs {
                fs::copy(&image, log).unwrap();
            }
            fs::write(image, content).unwrap();
        }
        nodes.clone().for_each(|node| cluster.restart_node(node));
    };
    restart_nodes(&mut cluster, false);
    let violation = save_violation(&cluster);
    let backup = fs::read(write_backup(&cluster, &sandbox, "")).unwrap();
    restart_nodes(&mut cluster, true);
    let verified = save_verified_run(&cluster);
    assert_error(
        &cluster,
        "cluster backup runs.backup",
        2,
        get_handle(&violation),
    );
    assert_eq!(fs::read(sandbox.get_path("runs.backup")).unwrap(), backup);
    assert_error(&cluster, "cluster backup image-0.redb", 2, "it is a log");
    assert_error(&cluster, "cluster backup model.m", 2, "it exists");
    assert_eq!(violation["run_id"], verified["run_id"]);
    assert_error(
        &cluster,
        &format!("status {}", get_handle(&violation)),
        3,
        "has no run",
    );

    let images = "image-0.redb image-1.redb image-2.redb image-3.redb";
    assert_eq!(restore_file(&cluster, format!("{images} --dry-run"))[0], 1);
    assert_eq!(cluster.run_command("runs", 0).as_array().unwrap().len(), 2);
    assert_eq!(restore_file(&cluster, images)[0], 1);
    for (run, exit_code) in [(&shared, 0), (&violation, 1), (&verified, 0)] {
        let status = cluster.run_command(&format!("status {}", get_handle(run)), exit_code);
        assert_eq!(status["elapsed_seconds"], run["elapsed_seconds"]);
    }
    cluster.run_command("status 1", 0);
    write_backup(&cluster, &sandbox, "");
    cluster.run_command(&format!("delete {}", get_handle(&violation)), 0);
    write_backup(&cluster, &sandbox, "");
    for command in ["status", "wait", "report", "cancel", "delete"] {
        assert_error(
            &cluster,
            &format!("{command} 2"),
            2,
            "the id 2 is ambiguous",
        );
    }
}

#[test]
fn a_restore_undoes_a_deletion_and_keeps_later_runs() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = TestCluster::start(&sandbox, 1);
    let deleted = save_violation(&cluster);
    let backup = write_backup(&cluster, &sandbox, "");
    save_verified_run(&cluster);
    for expected_id in [3, 4] {
        cluster.run_command(&format!("delete {}", get_handle(&deleted)), 0);
        assert_error(&cluster, "status 1", 2, "was deleted");
        assert_eq!(restore_file(&cluster, &backup), [1, 0]);
        for reference in ["1", get_handle(&deleted)] {
            let status = cluster.run_command(&format!("status {reference}"), 1);
            assert_eq!(status["run_id"], expected_id);
        }
    }
    cluster.run_command("status 2", 0);
}

#[test]
fn a_sealed_cluster_refuses_changes_and_its_successor_finishes_its_runs() {
    let sandboxes = [(); 2].map(|()| Sandbox::new(COUNTER));
    sandboxes[0].write_file("long.m", LONG_RUNNING);
    let sealed = TestCluster::start(&sandboxes[0], 1);
    let saved = save_verified_run(&sealed);
    let running = sealed.run_command("submit long.m", 0);
    let queued = sealed.run_command("submit model.m --key nightly", 0);
    // A seal without a backup would be an outage.
    assert_error(
        &sealed,
        "cluster backup missing/runs.backup --seal",
        2,
        "cannot write",
    );
    sealed.run_command("status 2", 3);
    sealed.run_command("delete --older-than 1y", 0);
    let backup = write_backup(&sealed, &sandboxes[0], "--seal");
    for command in [
        "submit model.m",
        "delete 1",
        "cancel 2",
        "wait 2",
        "cluster restore runs.backup",
    ] {
        assert_error(&sealed, command, 3, "the cluster is sealed");
    }
    assert_eq!(sealed.run_command("report 1", 0), saved);
    let summary = sealed.run_command("cluster backup runs.backup --seal", 0);
    assert_eq!(summary["run_count"], 3);
    wait_until(|| sealed.get_status().live.runs.is_empty());
    drop(sealed);

    let successor = TestCluster::start(&sandboxes[1], 1);
    assert_eq!(restore_file(&successor, &backup), [3, 0]);
    successor.run_command(&format!("cancel {}", get_handle(&running)), 0);
    let result = successor.run_command(&format!("wait {}", get_handle(&queued)), 0);
    assert_eq!(result["states"], 4);
    assert_eq!(
        successor.run_command("submit model.m --key nightly", 0),
        queued
    );
    assert_eq!(restore_file(&successor, &backup), [0, 3]);
}

#[test]
fn a_damaged_file_is_refused_before_any_run_is_restored() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = TestCluster::start(&sandbox, 1);
    save_verified_run(&cluster);
    let backup = fs::read(write_backup(&cluster, &sandbox, "")).unwrap();
    cluster.run_command("delete 1", 0);
    sandbox.check_model("", 0);
    let log = fs::read(sandbox.get_path("data/runs.redb")).unwrap();
    let mut flipped = backup.clone();
    flipped[backup.len() / 2] ^= 1;
    for (content, expected) in [
        (&backup[..backup.len() - 1], "it is truncated"),
        (&backup[..0], "it is truncated"),
        (&flipped, "it is damaged"),
        (&log[..log.len() / 2], "it is truncated or damaged"),
        (&log[..100], "it is truncated or damaged"),
        (COUNTER.as_bytes(), "it is neither a backup nor a log"),
    ] {
        sandbox.write_file("damaged", content);
        let expected = format!("cannot read the runs of damaged: {expected}");
        assert_error(
            &cluster,
            "cluster restore runs.backup damaged",
            2,
            &expected,
        );
    }
    assert_eq!(cluster.run_command("runs", 0), Value::Array(Vec::new()));
    assert_eq!(restore_file(&cluster, "runs.backup data/runs.redb"), [2, 0]);
    assert_eq!(fs::read(sandbox.get_path("data/runs.redb")).unwrap(), log);
}

#[test]
fn the_data_directory_of_a_node_is_no_empty_local_log() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = TestCluster::start(&sandbox, 1);
    save_verified_run(&cluster);
    let directory = cluster.nodes[0].data_dir.display();
    for command in ["runs", "status 1", "delete --older-than 0s"] {
        let output = sandbox.run_command(&format!("{command} --data-dir {directory}"), 2);
        assert_contains(&output.stderr, "is the data directory of a node");
    }
}

#[test]
fn delayed_requests_neither_repeat_a_restore_nor_delete_a_restored_run() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = start_cluster(&sandbox);
    let relay = start_relay(&sandbox, &cluster);
    let run = save_verified_run(&cluster);
    write_backup(&cluster, &sandbox, "");
    let delete = format!("delete {}", get_handle(&run));
    for command in [&delete, "cluster restore runs.backup"] {
        sandbox.run_command(&format!("{command} --cluster relayed"), 0);
    }
    relay.repeat_requests();
    assert_eq!(cluster.run_command("runs", 0)[0]["id"], 2);
    cluster.run_command(&delete, 0);
    relay.repeat_requests();
    assert_eq!(cluster.run_command("runs", 0), Value::Array(Vec::new()));
}

/// Calls `on_first_run` after the first page of a backup has arrived.
struct ObservedOutput<F> {
    content: Vec<u8>,
    on_first_run: Option<F>,
}

impl<F: FnOnce()> Write for ObservedOutput<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if let Some(callback) = self.on_first_run.take_if(|_| bytes.len() > 1000) {
            callback();
        }
        self.content.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_backup_of_several_pages_is_the_log_at_one_moment() {
    let sandboxes = [(); 2].map(|()| Sandbox::new(format!("{COUNTER}--{}", "x".repeat(600_000))));
    let [cluster, successor] = sandboxes.each_ref().map(|it| TestCluster::start(it, 1));
    (0..5).for_each(|_| drop(save_verified_run(&cluster)));
    let mut output = ObservedOutput {
        content: Vec::new(),
        on_first_run: Some(|| {
            // The first page holds run 1, and not run 5.
            cluster.run_command("delete 1 5", 0);
            save_violation(&cluster);
        }),
    };
    let summary = cluster.create_client().write_backup(&mut output);
    assert_eq!(summary.unwrap().run_count, 4);
    sandboxes[1].write_file("runs.backup", output.content);
    assert_eq!(restore_file(&successor, "runs.backup"), [4, 0]);
    assert_eq!(
        successor.run_command("runs", 0),
        cluster.run_command("runs", 0)
    );
}
