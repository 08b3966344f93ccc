//! The live page and the metrics of a cluster on loopback.

use std::process::Stdio;
use std::time::Instant;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::simulation::DEEP_COUNTER;
use crate::support::{
    COUNTER, ChildGuard, LONG_RUNNING, Sandbox, assert_contains, read_after_marker, wait_until,
};

pub const CLUSTER: &str = "--cluster cluster/cluster.toml";

/// Starts a cluster, and returns its launcher and the URL of its live page.
pub fn start_cluster(sandbox: &Sandbox, options: &str) -> (ChildGuard, String) {
    let arguments =
        format!("cluster up --data-dir cluster --threads 1 --http 127.0.0.1:0 {options}");
    let mut command = sandbox.create_command(&arguments);
    let mut launcher = ChildGuard(
        command
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap(),
    );
    let url = read_after_marker(launcher.0.stderr.take().unwrap(), "Live page: ");
    (launcher, url)
}

pub fn kill_node(sandbox: &Sandbox, node_id: usize) {
    let nodes: Value = serde_json::from_str(&sandbox.read_file("cluster/nodes.json")).unwrap();
    let process_id = Pid::from_raw(nodes[node_id]["pid"].as_i64().unwrap() as i32).unwrap();
    kill_process(process_id, Signal::KILL).unwrap();
}

pub fn create_http_agent() -> ureq::Agent {
    let config = ureq::Agent::config_builder()
        .http_status_as_error(false)
        .proxy(None);
    config.build().into()
}

/// Returns the status code and the body.
fn fetch_url(url: &str, headers: &[(&str, &str)]) -> (u16, String) {
    let request = (headers.iter()).fold(create_http_agent().get(url), |request, &(name, value)| {
        request.header(name, value)
    });
    let mut response = request.call().unwrap();
    (
        response.status().as_u16(),
        response.body_mut().read_to_string().unwrap(),
    )
}

#[test]
fn metrics_show_the_last_run_and_each_worker() {
    let sandbox = Sandbox::new(COUNTER);
    let (_launcher, url) = start_cluster(&sandbox, "--workers 2");
    let result = sandbox.check_model(CLUSTER, 0);
    assert_eq!(
        sandbox
            .run_command(&format!("report 1 --json {CLUSTER}"), 0)
            .parse_json(),
        result
    );

    let (status, metrics) = fetch_url(&format!("{url}metrics"), &[]);
    assert_eq!(status, 200);
    assert_contains(&metrics, "fleetcheck_run_id{run=\"1\"} 1.0\n");
    assert_contains(&metrics, "fleetcheck_worker_connected{node=\"4\"} 1.0\n");

    assert_eq!(fetch_url(&url, &[]).0, 200);
    assert_eq!(fetch_url(&url, &[("Host", "other.invalid")]).0, 403);
    assert_eq!(
        create_http_agent()
            .post(&url)
            .send_empty()
            .unwrap()
            .status(),
        405
    );
}

#[test]
fn long_runs_have_their_own_metrics_and_are_listed_first_once_they_end() {
    let sandbox = Sandbox::new(LONG_RUNNING);
    sandbox.write_file("Small.tla", "---- MODULE Small ----\nASSUME TRUE\n====");
    sandbox.write_file("Tiny.cfg", "");
    let (_launcher, url) = start_cluster(&sandbox, "--workers 3");
    let run = |command: &str| sandbox.run_command(&format!("{command} {CLUSTER}"), 0);
    let handle = run("submit model.m --json").parse_json()["handle"].take();
    run("submit model.m --const MULTIPLIER=16807");
    wait_until(|| {
        let metrics = fetch_url(&format!("{url}metrics"), &[]).1;
        (1..=2).all(|id| metrics.contains(&format!("fleetcheck_run_active{{run=\"{id}\"}} 1.0")))
    });
    run("cancel 2");
    for _ in 0..31 {
        run("check Small.tla --config Tiny.cfg");
    }
    run("cancel 1");

    let page = fetch_url(&url, &[]).1;
    let (ended, events) = page
        .split_once("Ended runs")
        .unwrap()
        .1
        .split_once("Faults and recovery")
        .unwrap();
    let ids = ended
        .split("id=\"run-")
        .skip(1)
        .map(|it| it.split('"').next().unwrap());
    assert_eq!(ids.take(3).collect::<Vec<_>>(), ["1", "33", "32"]);
    assert_contains(ended, "--config Tiny.cfg");
    assert!(
        !events.contains("recovered") && !events.contains("epoch"),
        "{events}"
    );

    let (status, report) = fetch_url(&format!("{url}runs/{}", handle.as_str().unwrap()), &[]);
    assert_eq!(status, 200);
    assert_contains(&report, "cancelled");
    assert_eq!(fetch_url(&format!("{url}runs/1-00000000"), &[]).0, 404);
}

#[test]
fn the_time_of_a_run_outlasts_its_leader_and_its_worker() {
    let sandbox = Sandbox::new(LONG_RUNNING);
    sandbox.set_breakpoint("exploring", 1);
    let (_launcher, url) = start_cluster(&sandbox, "--workers 3");
    sandbox.run_command(&format!("submit model.m --space flat {CLUSTER}"), 0);
    let submission_time = Instant::now();
    let hits = sandbox.wait_for_hits(1, || false);
    let read_gauge = |name: &str| {
        let pattern = regex::Regex::new(&format!(r"(?m)^fleetcheck_{name}\S* (\S+)")).unwrap();
        let metrics = fetch_url(&format!("{url}metrics"), &[]).1;
        (pattern.captures(&metrics)).map(|it| it[1].parse::<f64>().unwrap())
    };
    let mut leader = None;
    wait_until(|| {
        leader = read_gauge("leader_node");
        leader.is_some()
    });
    for &process_id in hits.keys() {
        kill_process(Pid::from_raw(process_id as i32).unwrap(), Signal::KILL).unwrap();
    }
    kill_node(&sandbox, leader.unwrap() as usize);
    wait_until(|| {
        // The log has the time of the submission in milliseconds.
        let min_seconds = submission_time.elapsed().as_secs_f64() - 0.01;
        let seconds = read_gauge("run_elapsed_seconds");
        seconds
            .inspect(|&it| assert!(it >= min_seconds, "{it} < {min_seconds}"))
            .is_some()
    });
}

#[test]
fn live_page_shows_the_walks_of_a_simulation_and_an_announced_violation() {
    let sandbox = Sandbox::new(DEEP_COUNTER);
    let (_launcher, url) = start_cluster(&sandbox, "--workers 2");
    let options = "--walks 1000000000000 --seed 7 --max-depth 50 --skip-liveness";
    let mut command = sandbox.create_command(&format!("simulate model.m {options} {CLUSTER}"));
    let _client = ChildGuard(
        command
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .unwrap(),
    );
    let wait_for_match = |path: &str, pattern: &str| {
        let pattern = regex::Regex::new(pattern).unwrap();
        wait_until(|| pattern.is_match(&fetch_url(&format!("{url}{path}"), &[]).1));
    };
    wait_for_match("", r#"data-fact="walks"><div>[1-9]"#);
    wait_for_match("metrics", r#"fleetcheck_run_steps\{run="1"\} [1-9]"#);
    wait_for_match("metrics", r"fleetcheck_worker_memory_bytes\S+ [1-9]");
    assert_contains(&fetch_url(&url, &[]).1, &format!("<div>{options}</div>"));

    sandbox.run_command(&format!("cancel 1 {CLUSTER}"), 0);
    sandbox.run_command(&format!("submit model.m --space flat {CLUSTER}"), 0);
    wait_for_match(
        "",
        "A random walk found a violation: [^<]*counter does not wrap",
    );
}

#[test]
fn a_report_leaves_most_of_the_memory_of_its_node_to_the_runs() {
    let sandbox = Sandbox::new(crate::resource_limits::WIDE_STEPS);
    let (_launcher, url) = start_cluster(&sandbox, "--workers 1 --memory-limit 768MiB");
    sandbox.run_command(&format!("check model.m {CLUSTER}"), 1);
    let (status, report) = fetch_url(&format!("{url}runs/1"), &[]);
    assert_eq!(status, 200);
    assert_contains(&report, "the trace cannot be shown: out of memory");
}

#[test]
fn token_is_required_on_every_path() {
    const TOKEN: &str = "0123456789+/abcdef==";
    let sandbox = Sandbox::new("");
    sandbox.write_file("token", format!("{TOKEN}\r\n"));
    let (_launcher, root) = start_cluster(&sandbox, "--workers 1 --http-token-file token");
    assert_eq!(fetch_url(&format!("{root}runs/1"), &[]).0, 401);
    assert_eq!(
        fetch_url(&format!("{root}runs/1?token={TOKEN}"), &[]).0,
        404
    );
    for url in [root.clone(), format!("{root}metrics")] {
        assert_eq!(fetch_url(&url, &[]).0, 401);
        assert_eq!(fetch_url(&format!("{url}?token=0123"), &[]).0, 401);
        assert_eq!(fetch_url(&format!("{url}?token={TOKEN}"), &[]).0, 200);
        let encoded = "0123456789%2B%2Fabcdef%3D%3D";
        assert_eq!(fetch_url(&format!("{url}?token={encoded}"), &[]).0, 200);
        assert_eq!(
            fetch_url(&url, &[("Authorization", &format!("Bearer {TOKEN}"))]).0,
            200
        );
    }
}

#[test]
fn viewers_of_an_unavailable_cluster_do_not_wait_for_each_other() {
    const VIEWER_COUNT: u64 = 30;
    let sandbox = Sandbox::new(COUNTER);
    let (_launcher, url) = start_cluster(&sandbox, "--workers 1");
    sandbox.check_model(CLUSTER, 0);
    (0..3).for_each(|node_id| kill_node(&sandbox, node_id));
    let start_time = Instant::now();
    std::thread::scope(|scope| {
        for _ in 0..VIEWER_COUNT {
            scope.spawn(|| assert_contains(&fetch_url(&url, &[]).1, "The cluster is unavailable"));
        }
    });
    // One request for the status times out after 2 s.
    assert!(start_time.elapsed().as_secs() < VIEWER_COUNT);
}
