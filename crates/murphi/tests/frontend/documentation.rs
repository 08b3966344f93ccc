//! The language reference agrees with the front end.

use fleetcheck_murphi::limits::*;

use crate::compile_source;

const REFERENCE: &str = include_str!("../../../../docs/language.md");

#[test]
fn compiles_the_example() {
    let (_, rest) = REFERENCE.split_once("```murphi").unwrap();
    let (example, _) = rest.split_once("```").unwrap();
    assert_eq!(compile_source(example).unwrap().rules.len(), 3);
}

#[test]
fn states_the_limits() {
    let rows = REFERENCE.replace(',', "");
    for limit in [
        MAX_NESTING_DEPTH,
        MAX_SCALAR_COUNT,
        MAX_LOCAL_COUNT,
        MAX_INSTANCE_COUNT,
        MAX_EXPANDED_SIZE,
        MAX_MASK_WORD_COUNT,
        MAX_STEP_COUNT as usize,
        MAX_CALL_DEPTH,
    ] {
        assert!(rows.contains(&format!("| {limit} |")), "{limit} is missing");
    }
    assert!(rows.contains(&format!("| File size | {} MiB |", MAX_FILE_BYTES >> 20)));
}
