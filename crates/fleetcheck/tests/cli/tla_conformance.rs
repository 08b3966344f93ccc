//! Compares the binary with TLC's recorded answers in `fixtures/tla-conformance`, whose README
//! describes the format.

use rayon::prelude::*;
use serde_json::Value;

use crate::support::{Output, Sandbox};

/// Writes the sections `%% file NAME` of `text`.
fn write_files(sandbox: &Sandbox, text: &str) {
    for section in text.split("%% file ").skip(1) {
        let (name, content) = section.split_once('\n').unwrap();
        sandbox.write_file(name, content);
    }
}

fn list_values<'a>(case: &'a str, prefix: &str) -> Vec<&'a str> {
    (case.lines().filter_map(|line| line.strip_prefix(prefix))).collect()
}

/// Returns the outcome and the printed lines of `output`, in the form of the fixtures.
fn summarize_output(output: &Output) -> (String, Vec<String>) {
    let result: Value = serde_json::from_str(&output.stdout).unwrap_or_default();
    let violation = &result["violation"];
    let is_error = violation["kind"] == "assertion"
        || violation["kind"] != "liveness" && violation["detail"].is_string();
    let lines = serde_json::from_value(result["printed"]["lines"].clone()).unwrap_or_default();
    match output.exit_code {
        0 => (format!("verified {}", result["states"]), lines),
        1 if !is_error => ("violation".to_owned(), lines),
        2 if output.stderr.contains("not supported") => ("refused".to_owned(), Vec::new()),
        1 | 2 => ("error".to_owned(), Vec::new()),
        exit_code => (format!("exit code {exit_code}"), lines),
    }
}

fn check_cases(file_name: &str) {
    let directory = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/fixtures/tla-conformance"
    );
    let text = std::fs::read_to_string(format!("{directory}/{file_name}")).unwrap();
    let cases = Vec::from_iter(text.split("%% group\n").flat_map(|group| {
        let mut sections = group.split("%% case ");
        let shared_files = sections.next().unwrap();
        sections.map(move |case| (shared_files, case))
    }));
    assert!(!cases.is_empty(), "{file_name} has no case");
    let mismatches = cases.par_iter().filter_map(|(shared_files, case)| {
        let sandbox = Sandbox::new("");
        sandbox.write_file("Main.cfg", "");
        write_files(&sandbox, shared_files);
        write_files(&sandbox, case);
        let mut command =
            sandbox.create_command("check Main.tla --json --threads 1 --memory-limit 2GiB");
        command.args(
            list_values(case, "%% allow ")
                .iter()
                .flat_map(|it| ["--allow", it]),
        );
        let output = Output::from(command.output().unwrap());
        let (outcome, lines) = summarize_output(&output);
        let is_match = list_values(case, "%% expect ") == [&outcome]
            && list_values(case, "%% prints ") == lines;
        (!is_match).then(|| format!("{case}got {outcome} {lines:?}\n{}", output.stderr))
    });
    let mismatches: Vec<_> = mismatches.collect();
    assert!(mismatches.is_empty(), "{}", mismatches.join("\n"));
}

#[test]
fn overrides_affect_the_same_definitions_as_in_tlc() {
    check_cases("overrides.txt");
}

#[test]
fn enabled_in_an_instance_ranges_over_the_same_variables_as_in_tlc() {
    check_cases("instances.txt");
}

#[test]
fn modules_are_found_as_in_tlc() {
    check_cases("modules.txt");
}

#[test]
fn bullets_and_operator_symbols_are_parsed_as_in_tlc() {
    check_cases("syntax.txt");
}

#[test]
fn strings_are_ordered_as_in_tlc() {
    check_cases("strings.txt");
}

#[test]
fn actions_assign_the_same_variables_as_in_tlc() {
    check_cases("actions.txt");
}

#[test]
fn documented_differences_from_tlc_have_their_meaning_in_the_language() {
    check_cases("differences.txt");
}

#[test]
fn nested_definitions_in_temporal_formulas_have_the_same_meaning_as_in_tlc() {
    check_cases("temporal.txt");
}

#[test]
fn subexpressions_and_lazy_values_are_those_of_tlc() {
    check_cases("values.txt");
}

#[test]
fn fair_actions_fail_on_the_same_steps_as_in_tlc() {
    check_cases("fairness.txt");
}

#[test]
fn a_composition_leaves_the_same_variables_unassigned_as_in_tlc() {
    check_cases("compositions.txt");
}

#[test]
fn an_override_keeps_its_mapping_under_the_enabled_of_an_instance() {
    check_cases("overridden_instances.txt");
}

#[test]
fn generated_combinations_of_instances_and_enabled_have_the_values_of_tlc() {
    check_cases("generated_instances.txt");
}

#[test]
fn an_instance_parameter_for_a_constant_must_be_constant() {
    check_cases("instance_levels.txt");
}

#[test]
fn a_universal_quantifier_assigns_in_the_same_order_as_in_tlc() {
    check_cases("quantifier_order.txt");
}
