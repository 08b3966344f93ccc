//! Input within the limits is accepted, and input past them is refused with the limit named.

use fleetcheck_murphi::limits::*;

use crate::compile_source;

fn assert_refused(source: &str, limit: usize) {
    let Err(error) = compile_source(source) else {
        panic!("accepted: {source:.100}");
    };
    assert!(
        error.message.contains(&format!("limit of {limit} ")),
        "{error}"
    );
}

/// Returns a model for each construct that nests, repeated `depth` times.
fn list_nested_models(depth: usize) -> Vec<String> {
    let cases = [
        ("invariant ", "(", "b", ")", ""),
        ("invariant ", "!", "b", "", ""),
        ("invariant 0 = ", "- ", "x", "", ""),
        ("invariant 0 = x", "", "", " + x", ""),
        ("invariant ", "b ? b : ", "b", "", ""),
        ("invariant 0 = ", "a[", "x", "]", ""),
        ("invariant 0 = ", "f(", "x", ")", ""),
        ("invariant ", "forall i: 0..1 do ", "b", " end", ""),
        ("rule ", "if b then ", "x := 0", " end", " end"),
        ("rule ", "while b do ", "x := 0", " end", " end"),
        ("rule ", "for i: 0..1 do ", "x := i", " end", " end"),
        ("", "ruleset i: 0..0 do ", "invariant b", " end", ""),
        ("", "alias b: b do ", "invariant b", " end", ""),
        ("var v: ", "array [0..0] of ", "boolean", "", ""),
        ("var v: ", "record f: ", "boolean", " end", ""),
    ];
    let declarations = "var b: boolean; x: 0..1; a: array [0..1] of 0..1; function f(n: 0..1): 0..1; return n end;";
    cases
        .iter()
        .map(|(prefix, open, core, close, suffix)| {
            format!(
                "{declarations} {prefix}{}{core}{}{suffix}",
                open.repeat(depth),
                close.repeat(depth)
            )
        })
        .collect()
}

#[test]
fn bounds_nesting() {
    for source in list_nested_models(MAX_NESTING_DEPTH - 5) {
        compile_source(&source).unwrap();
    }
    for depth in [MAX_NESTING_DEPTH + 1, 50_000] {
        for source in list_nested_models(depth) {
            assert_refused(&source, MAX_NESTING_DEPTH);
        }
    }
}

#[test]
fn bounds_nesting_through_type_names() {
    let types =
        (0..=MAX_NESTING_DEPTH).map(|index| format!("T{}: array [0..0] of T{index};", index + 1));
    assert_refused(
        &format!("type T0: boolean; {}", types.collect::<String>()),
        MAX_NESTING_DEPTH,
    );
}

#[test]
fn accepts_long_flat_constructs() {
    let conjunction = " & b".repeat(20_000);
    let branches = "elsif b then b := false ".repeat(20_000);
    let source = format!("var b: boolean; rule b{conjunction} ==> if !b then {branches} end end");
    assert_eq!(
        compile_source(source).unwrap().rules[0]
            .guard
            .get_conjuncts()
            .len(),
        20_001
    );
}

#[test]
fn bounds_the_state() {
    let declare_array = |length| format!("var a: array [1..{length}] of boolean;");
    let program = compile_source(declare_array(MAX_SCALAR_COUNT)).unwrap();
    assert_eq!(program.layout.get_fields().len(), MAX_SCALAR_COUNT);
    assert_refused(
        &(declare_array(MAX_SCALAR_COUNT) + "b: boolean"),
        MAX_SCALAR_COUNT,
    );
    assert_refused(&declare_array(1 << 62), MAX_SCALAR_COUNT);
    assert!(
        compile_source("var x: 0 .. 9223372036854775807")
            .unwrap_err()
            .message
            .contains("2^63 - 1 values")
    );
}

#[test]
fn bounds_instances_and_their_size() {
    let repeat_rule =
        |count, body: &str| format!("var b: boolean; ruleset i: 1..{count} do rule {body} end end");
    assert_eq!(
        compile_source(repeat_rule(MAX_INSTANCE_COUNT, ""))
            .unwrap()
            .rules
            .len(),
        MAX_INSTANCE_COUNT
    );
    assert_refused(&repeat_rule(MAX_INSTANCE_COUNT + 1, ""), MAX_INSTANCE_COUNT);
    assert_refused(
        "type T: 0..4000000000; ruleset i: T; j: T; k: T do rule end end",
        MAX_INSTANCE_COUNT,
    );
    assert_refused(
        &repeat_rule(100_000, &"b := !b;".repeat(100)),
        MAX_EXPANDED_SIZE,
    );
    assert_refused(
        "var a: array [1..60000] of 0..4000000000; ruleset i: 1..60000 do rule a[i] := 0 end end",
        MAX_MASK_WORD_COUNT,
    );
    assert_refused(
        "rule var a, b, c, d, e: array [1..60000] of boolean; begin end",
        MAX_LOCAL_COUNT,
    );
}

#[test]
fn unrolling_does_not_multiply_temporaries_past_the_limit() {
    let source = "type Row: array [1..1000] of boolean; var row: Row;
        function get_row(): Row; return row end;
        rule for i: 1..500 do row := get_row() end end";
    assert_eq!(compile_source(source).unwrap().rules.len(), 1);
}

#[test]
fn bounds_the_file_and_repeated_headers() {
    assert_refused(&" ".repeat(MAX_FILE_BYTES + 1), MAX_FILE_BYTES);
    let (conjunction, rules) = (" & b".repeat(1_000), "rule end;".repeat(10_000));
    assert_refused(
        &format!("var b: boolean; alias c: b{conjunction} do {rules} end"),
        MAX_HEADER_BYTES,
    );
}

#[test]
fn keeps_exponential_call_trees_small() {
    let procedures =
        (0..100).map(|index| format!("procedure p{}(); p{index}(); p{index}() end;", index + 1));
    let source = format!(
        "var b: boolean; procedure p0(); b := !b end; {} rule p100() end",
        procedures.collect::<String>()
    );
    let program = compile_source(source).unwrap();
    let size: usize = program
        .functions
        .iter()
        .map(|function| function.body.get_size())
        .sum();
    assert!((1..MAX_EXPANDED_SIZE).contains(&size), "{size} nodes");
}
