//! `cluster`, the node commands and the commands that manage runs.

use std::net::TcpStream;
use std::time::{Duration, Instant};

use fleetcheck_cluster::config::{ClusterConfig, Role};
use rustix::process::Signal;

use crate::local_cluster::{CLUSTER, TestCluster};
use crate::support::{COUNTER, Sandbox, assert_contains, encode_for_windows, wait_until};

#[test]
fn init_reads_a_hosts_file_and_never_overwrites_a_cluster() {
    let sandbox = Sandbox::new("");
    let hosts = "# coordinators\na.example\n\nb.example:9000 # rack 2\n[::1]\n";
    for (index, content) in encode_for_windows(hosts).iter().enumerate() {
        sandbox.write_file("hosts.txt", content);
        let init = format!("cluster init fleet-{index} --hosts hosts.txt --coordinators 1");
        sandbox.run_command(&init, 0);
        let config = ClusterConfig::load(&sandbox.get_path(&format!("fleet-{index}"))).unwrap();
        let nodes = config
            .nodes
            .iter()
            .map(|node| (node.role, node.address.as_str()));
        let expected = [
            (Role::Coordinator, "a.example:7400"),
            (Role::Worker, "b.example:9000"),
            (Role::Worker, "[::1]:7400"),
        ];
        assert!(nodes.eq(expected), "{config:?}");

        let path = format!("fleet-{index}/cluster.toml");
        sandbox.write_file(&path, &encode_for_windows(&sandbox.read_file(&path))[index]);
        assert_eq!(ClusterConfig::load(&config.path).unwrap(), config);

        let credential = sandbox.read_file(&format!("fleet-{index}/node-0.pem"));
        assert_contains(&sandbox.run_command(&init, 2).stderr, "already exists");
        assert_eq!(
            sandbox.read_file(&format!("fleet-{index}/node-0.pem")),
            credential
        );
    }
}

#[test]
fn invalid_clusters_and_nodes_are_refused_with_their_cause() {
    let sandbox = Sandbox::new("");
    sandbox.run_command("cluster init cluster --workers 2", 0);
    sandbox.write_file("twice.txt", "a\nb\nc\na");
    sandbox.write_file("few.txt", "a\nb\nc\nd");
    sandbox.write_file("future.toml", "version = 4");
    let cluster_file = sandbox.read_file("cluster/cluster.toml");
    let address = &cluster_file[cluster_file.find("127.").unwrap()..];
    let (host, _) = address.split_once(':').unwrap();
    for (command, cause) in [
        ("cluster init new --hosts twice.txt", "listed twice"),
        (
            "cluster init new --hosts few.txt --coordinators 5",
            "lists 4 hosts",
        ),
        (
            "cluster up --data-dir cluster --workers 3",
            "a different cluster",
        ),
        ("cluster credential 5 --cluster cluster", "no node 5"),
        ("cluster status --cluster future.toml", "version 4"),
        ("worker --cluster cluster --node 0", "no worker \"0\""),
        (
            &format!("worker --cluster cluster --node {host}"),
            "several workers",
        ),
        ("status 7", "no run 7"),
    ] {
        assert_contains(&sandbox.run_command(command, 2).stderr, cause);
    }
}

#[test]
fn runs_queue_in_order_and_a_key_creates_one_run() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = TestCluster::start(&sandbox, 1);
    cluster.signal_node(3, Signal::STOP);
    let ids = ["--key a", "--key b", "--key a", "--const LIMIT=6"]
        .map(|options| cluster.submit_run(options));
    assert_eq!(ids, [1, 2, 1, 3]);
    let conflict = format!("submit model.m --key a --const LIMIT=2 {CLUSTER}");
    assert_contains(
        &sandbox.run_command(&conflict, 2).stderr,
        "another model or other options",
    );
    let status = cluster.run_command("status", 3);
    assert_eq!(status["phase"], "queued");
    assert_eq!(status["verdict"], "incomplete");
    assert_eq!(status["saved"], false);
    cluster.cancel_run(2);
    sandbox.run_command(&format!("cancel 4 {CLUSTER}"), 2);

    cluster.signal_node(3, Signal::CONT);
    cluster.wait_for_result(3, 1);
    assert_eq!(cluster.run_command("cancel 1", 0)["phase"], "verified");
    let runs = cluster.run_command("runs", 0);
    let phases = runs.as_array().unwrap().iter().map(|run| &run["phase"]);
    assert!(phases.eq(&["violation", "cancelled", "verified"]), "{runs}");
}

#[test]
fn nodes_end_with_a_killed_launcher_and_the_cluster_restarts_with_its_results() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = TestCluster::start(&sandbox, 2);
    let result = cluster.wait_for_result(cluster.submit_run(""), 0);
    cluster.signal_node(4, Signal::STOP);
    let nodes = cluster.nodes.clone();
    drop(cluster);
    wait_until(|| {
        nodes
            .iter()
            .all(|node| TcpStream::connect(&node.address).is_err())
    });

    let foreign = format!("worker {CLUSTER} --node 3 --data-dir cluster/node-4");
    assert_contains(
        &sandbox.run_command(&foreign, 2).stderr,
        "belongs to member 4",
    );
    std::fs::remove_file(sandbox.get_path("cluster/nodes.json")).unwrap();
    let cluster = TestCluster::start(&sandbox, 2);
    assert_eq!(cluster.wait_for_result(1, 0), result);
}

#[test]
fn elapsed_time_includes_a_restart_of_every_node() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = TestCluster::start(&sandbox, 1);
    cluster.signal_node(3, Signal::STOP);
    let run = cluster.submit_run("");
    let submitted_at = Instant::now();
    let nodes = cluster.nodes.clone();
    drop(cluster);
    wait_until(|| (nodes.iter()).all(|node| TcpStream::connect(&node.address).is_err()));
    std::thread::sleep(Duration::from_secs(3));
    std::fs::remove_file(sandbox.get_path("cluster/nodes.json")).unwrap();
    let lower_bound = submitted_at.elapsed().as_secs_f64();
    let result = TestCluster::start(&sandbox, 1).wait_for_result(run, 0);
    let elapsed_seconds = result["elapsed_seconds"].as_f64().unwrap();
    assert!(elapsed_seconds >= lower_bound, "{elapsed_seconds}");
}

#[test]
fn init_refuses_a_line_that_is_not_one_address() {
    let sandbox = Sandbox::new("");
    for line in [
        "b.example 7401",
        "b.example,c.example",
        "7401",
        "::1",
        "b:0",
        "b:",
        "http://b:1",
        "10.0.0.256",
        "a.example",
    ] {
        sandbox.write_file("hosts.txt", format!("a.example\n\n{line}\nc.example\n"));
        let output =
            sandbox.run_command("cluster init fleet --hosts hosts.txt --coordinators 1", 2);
        assert_contains(&output.stderr, "hosts.txt:3: ");
        assert!(!sandbox.get_path("fleet").exists());
    }
}

#[test]
fn no_line_end_hides_the_text_after_a_comment() {
    for line_end in ["\r", "\r\n", "\u{85}", "\u{2028}", "\u{2029}"] {
        let model = format!("{COUNTER}-- comment{line_end}invariant \"fails\" count < 2;");
        let sandbox = Sandbox::new(model);
        sandbox.check_model("", 1);

        let suite = "version = 1 # comment\n[[run]]\nname = 'a'\nmodel = 'model.m'\nverdict = 'violation' # comment\nlength = 99";
        sandbox.write_file("suite.toml", suite.replace('\n', line_end));
        sandbox.run_command("suite suite.toml", 1);

        sandbox.write_file(
            "hosts.txt",
            "a # comment\nb # comment\nc".replace('\n', line_end),
        );
        sandbox.run_command("cluster init fleet --hosts hosts.txt --coordinators 1", 0);
        let config = format!("# comment\n{}", sandbox.read_file("fleet/cluster.toml"));
        sandbox.write_file("fleet/cluster.toml", config.replace('\n', line_end));
        assert_eq!(
            ClusterConfig::load(&sandbox.get_path("fleet"))
                .unwrap()
                .nodes
                .len(),
            3
        );
    }
}

#[test]
fn every_failure_prints_one_json_object() {
    let sandbox = Sandbox::new("var");
    sandbox.write_file("valid.m", COUNTER);
    sandbox.run_command("cluster init cluster", 0);
    for (command, exit_code) in [
        ("check model.m", 2),
        ("check valid.m --unknown-option", 2),
        ("suite missing.toml", 2),
        ("replay valid.m missing.json", 2),
        ("report 1", 2),
        ("submit valid.m --priority 11 --cluster cluster", 2),
        ("submit valid.m --cluster cluster --timeout 0s", 3),
        ("runs --cluster cluster --timeout 0s", 3),
        ("wait 1 --cluster cluster --timeout 0s", 3),
        ("cluster status --cluster cluster --timeout 0s", 3),
    ] {
        let output = sandbox.run_command(&format!("{command} --json"), exit_code);
        let object = output.parse_json();
        assert_eq!(object["exit_code"], exit_code);
        assert_contains(&output.stderr, object["error"].as_str().unwrap());
    }
}

#[test]
fn a_long_trace_is_derived_and_takes_no_space_in_the_log() {
    let sandbox = Sandbox::new(
        "var count: 0 .. 5000; copies: array [0 .. 7] of 0 .. 5000;
         startstate count := 0; clear copies; end;
         rule count < 5000 ==> count := count + 1; for i: 0 .. 7 do copies[i] := count; end; end;
         invariant count < 5000;",
    );
    let expected = &sandbox.check_model("", 1)["violation"];
    assert_eq!(expected["trace"].as_array().unwrap().len(), 5001);
    let cluster = TestCluster::start(&sandbox, 1);
    for _ in 0..3 {
        assert!(cluster.run_command("check model.m", 1)["violation"] == *expected);
    }
    for path in [cluster.get_log_path(0), sandbox.get_path("data/runs.redb")] {
        assert!(path.metadata().unwrap().len() < 2 << 20, "{path:?}");
    }
}
