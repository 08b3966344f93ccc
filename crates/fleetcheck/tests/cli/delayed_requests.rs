//! A request that arrives again has no second effect, and a handle names one submission.

use serde_json::json;

use crate::local_cluster::TestCluster;
use crate::relay::{Relay, copy_client_files};
use crate::support::{COUNTER, Sandbox};

/// Node 0 is the only coordinator, so it leads. Node 1 is the worker.
pub fn start_cluster(sandbox: &Sandbox) -> TestCluster<'_> {
    sandbox.run_command("cluster init cluster --coordinators 1 --workers 1", 0);
    TestCluster::start(sandbox, 1)
}

/// Clients with `--cluster relayed` use the relay.
pub fn start_relay(sandbox: &Sandbox, cluster: &TestCluster) -> Relay {
    let relay = Relay::start(sandbox, "127.0.0.1:0", 0, cluster.get_address(0));
    copy_client_files(sandbox, "relayed");
    let text = sandbox.read_file("cluster/cluster.toml");
    // The worker would name the leader's own address.
    let text = (text[..text.rfind("[[nodes]]").unwrap()])
        .replace("node_count = 2", "node_count = 1")
        .replace(cluster.get_address(0), &relay.address);
    sandbox.write_file("relayed/cluster.toml", text);
    relay
}

#[test]
fn a_delayed_deletion_keeps_later_runs() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = start_cluster(&sandbox);
    let relay = start_relay(&sandbox, &cluster);
    cluster.run_command("check model.m", 0);
    sandbox.run_command("delete --older-than 0s --cluster relayed", 0);
    sandbox.run_command("delete 2 --cluster relayed", 2);
    let expected = cluster.run_command("check model.m", 0);
    relay.repeat_requests();
    assert_eq!(cluster.wait_for_result(2, 0), expected);
}

#[test]
fn a_delayed_submission_does_not_repeat_a_deleted_run() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = start_cluster(&sandbox);
    let relay = start_relay(&sandbox, &cluster);
    let submit = "submit model.m --key nightly --cluster relayed";
    let handle = sandbox.run_command(submit, 0).stdout;
    assert_eq!(sandbox.run_command(submit, 0).stdout, handle);
    sandbox.run_command(&format!("{submit} --const LIMIT=4"), 2);
    cluster.wait_for_result(1, 0);
    cluster.run_command("delete 1", 0);
    relay.repeat_requests();
    assert_eq!(cluster.create_client().list_runs(9).unwrap(), []);
}

#[test]
fn a_delayed_cancellation_keeps_a_later_run() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = start_cluster(&sandbox);
    let relay = start_relay(&sandbox, &cluster);
    sandbox.run_command("cancel 1 --cluster relayed", 2);
    sandbox.set_breakpoint("exploring", 0);
    let run = cluster.submit_run("");
    cluster.wait_for_hits(1);
    relay.repeat_requests();
    sandbox.remove_breakpoint();
    cluster.wait_for_result(run, 0);
}

#[test]
fn a_handle_does_not_select_another_submission_with_its_id_and_key() {
    let sandboxes = [COUNTER; 2].map(Sandbox::new);
    let [lost, current] = sandboxes.each_ref().map(start_cluster);
    let receipt = lost.run_command("submit model.m --key nightly --const LIMIT=9", 0);
    assert_eq!(
        current.run_command("submit model.m --key nightly", 0)["run_id"],
        receipt["run_id"]
    );
    current.wait_for_result(1, 0);
    let handle = receipt["handle"].as_str().unwrap();
    for command in ["status", "wait", "cancel", "delete"] {
        sandboxes[1].run_command(&format!("{command} {handle} --cluster cluster"), 3);
    }
    assert_eq!(current.run_command("delete 1", 0)["deleted"], json!([1]));
}
