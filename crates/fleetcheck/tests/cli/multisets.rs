//! The commands on a model with unions and multisets.

use serde_json::json;

use crate::support::{Sandbox, assert_contains};

const LOCK: &str = include_str!("../../../murphi/tests/frontend/cmurphi.m");

const BAG: &str = r#"
var bag: multiset [2] of 0 .. 1;
startstate "new" begin end;
ruleset value: 0 .. 1 do
  rule "add" MultisetCount(i: bag, true) < 2 ==> begin MultisetAdd(value, bag); end;
end;
choose i: bag do rule "take" true ==> begin MultisetRemove(i, bag); end; end;
"#;

#[test]
fn every_space_and_a_cluster_count_the_same_states() {
    let sandbox = Sandbox::new(LOCK);
    let expected = sandbox.check_model("--symmetry off --space flat", 0);
    let sets = sandbox.check_model("--symmetry off --space sets", 0);
    assert_eq!(sets["state_digest"], expected["state_digest"]);
    for options in ["", "--local-cluster 2 --full-width"] {
        let result = sandbox.check_model(options, 0);
        assert_eq!(result["states"].to_string(), "11");
        assert_eq!(result["concrete_states"], expected["states"]);
    }
    let refusal = sandbox.run_command("check model.m --space sets", 2);
    assert_contains(&refusal.stderr, "within the elements of a multiset");
}

#[test]
fn a_trace_has_the_terms_of_the_model_and_replays() {
    let sandbox = Sandbox::new(LOCK);
    let command = "check model.m --const CHECKS_OWNER=false --schedule-out schedule.json";
    let trace = sandbox.run_command(command, 1).stdout;
    assert_contains(&trace, "owner: Server -> Client_");
    assert_contains(
        &trace,
        "network: added {[kind |-> Request, source |-> Client_",
    );
    sandbox.run_command("replay model.m schedule.json", 1);
}

#[test]
fn a_trace_shows_a_repeated_element() {
    let sandbox = Sandbox::new(format!(
        "{BAG} invariant MultisetCount(i: bag, bag[i] = 1) < 2;"
    ));
    let trace = sandbox.run_command("check model.m", 1).stdout;
    assert_eq!(trace.matches("bag: added {1}").count(), 2, "{trace}");
}

#[test]
fn a_log_lists_the_elements_in_any_order_and_with_repetitions() {
    let sandbox = Sandbox::new(BAG);
    for (elements, exit_code) in [("1, 0", 0), ("0, 1", 0), ("1, 1", 0), ("1", 1), ("0, 0", 1)] {
        let log = format!(
            "{{\"rule\": \"add\", \"state\": {{\"bag\": [1]}}}}\n\
             {{\"rule\": \"add\", \"state\": {{\"bag\": [{elements}]}}}}\n{{\"rule\": \"take\"}}\n"
        );
        sandbox.write_file("log.ndjson", log);
        sandbox.run_command("validate model.m log.ndjson", exit_code);
    }
}

#[test]
fn an_adapter_that_loses_an_element_fails_its_test() {
    let sandbox = Sandbox::new(BAG);
    let adapter = r#"while read -r request; do
      case "$request" in *'"take"'*) echo '{"refused": true}';; *) echo '{"state": {"bag": []}}';; esac
    done"#;
    sandbox.write_file("adapter.sh", adapter);
    let report = sandbox.run_command("test model.m --json -- sh adapter.sh", 1);
    assert_eq!(report.parse_json()["trace"][1]["rule"], "add");
}

#[test]
fn mutate_removes_multiset_operations() {
    let output = Sandbox::new(LOCK).run_command("mutate model.m --json", 0);
    for operation in ["MultisetAdd(c", "MultisetRemove(i", "MultisetRemovePred(j"] {
        assert_contains(&output.stdout, operation);
    }
}

#[test]
fn diff_names_a_changed_member_of_a_union() {
    let sandbox = Sandbox::new(LOCK);
    sandbox.check_model("", 0);
    sandbox.write_file("model.m", LOCK.replace("{ Server }", "{ Server, Backup }"));
    sandbox.check_model("", 0);
    let comparison = sandbox.run_command("diff 1 2 --json", 0).parse_json();
    let changes = comparison["changed"].as_array().unwrap();
    assert!(changes.contains(&json!("var owner")), "{changes:?}");
}

#[test]
fn a_step_that_observes_the_order_is_a_doubt() {
    let rule = "rule begin MultisetRemovePred(i: bag, MultisetCount(j: bag, true) = 2); end;";
    let sandbox = Sandbox::new(format!("{BAG}{rule}"));
    let refusal = sandbox.run_command("check model.m", 2);
    assert_contains(&refusal.stderr, "model.m:8: the order of the elements");
    let output = sandbox.run_command("check model.m --allow multiset-order", 0);
    assert_contains(output.get_first_line(), "Verified, assuming that the order");
}

#[test]
fn export_names_the_construct_that_rumur_lacks() {
    for (model, construct) in [
        (LOCK, "line 8: cannot export a union type"),
        (BAG, "line 2: cannot export a multiset type"),
        (
            "var x: boolean; startstate x := UNDEFINED; end;",
            "`UNDEFINED`",
        ),
        (
            "startstate for a: boolean; b: boolean do end; end;",
            "several variables",
        ),
        (
            "startstate end; rule 1 \"late\" begin end;",
            "a rule priority",
        ),
    ] {
        let output = Sandbox::new(model).run_command("export model.m", 2);
        assert_contains(&output.stderr, construct);
    }
}
