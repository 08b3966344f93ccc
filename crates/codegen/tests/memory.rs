//! Executable memory lives exactly as long as its users. This is the only test in its process,
//! because it reads the memory map.
#![cfg(target_os = "linux")]

use fleetcheck_codegen::compile_program;
use fleetcheck_model::Model;
use fleetcheck_murphi::{LowerOptions, lower_model, parse_model};

const MODEL: &str = "
    var x: 0..3;
    function sum_to(n: 0..3): 0..6; begin return n = 0 ? 0 : n + sum_to(n - 1); end;
    startstate begin x := 0; end;
    rule x < 3 ==> begin x := x + 1; end;
    invariant sum_to(x) < 6;";

fn count_generated_mappings() -> usize {
    let map = std::fs::read_to_string("/proc/self/maps").unwrap();
    let is_anonymous_code =
        |line: &&str| line.contains(" r-xp ") && line.split_whitespace().count() == 5;
    map.lines().filter(is_anonymous_code).count()
}

#[test]
fn code_is_released_with_its_last_user() {
    let initial_count = count_generated_mappings();
    let source = parse_model("test.m", MODEL, &[]).unwrap();
    let model =
        compile_program(lower_model(&source, &LowerOptions::default()).unwrap(), 2).unwrap();
    let mut expander = std::sync::Arc::new(model).create_expander();
    assert!(count_generated_mappings() > initial_count);
    let results = [3, 4].map(|code| expander.check_state(&[code], &mut []));
    assert_eq!(results, [Ok(true), Ok(false)]);
    drop(expander);
    assert_eq!(count_generated_mappings(), initial_count);
}
