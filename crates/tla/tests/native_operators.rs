//! The operators that are native in TLC evaluate all of their operands. The answers are TLC's.

use std::collections::BTreeMap;

use fleetcheck_tla::{Interpreter, SourceFile, load_specification};

/// Stand-ins for community modules, whose definitions the built-in ones replace.
const MODULES: [(&str, &str); 2] = [
    (
        "Functions",
        "FoldFunctionOnSet(op(_, _), base, fun, indices) == 0",
    ),
    (
        "SequencesExt",
        "Contains(s, e) == 0
        RemoveFirst(s, e) == 0
        SelectInSubSeq(seq, from, to, Test(_)) == 0
        SelectLastInSubSeq(seq, from, to, Test(_)) == 0
        ReplaceFirstSubSeq(r, s, t) == 0
        ReplaceAllSubSeqs(r, s, t) == 0",
    ),
];

fn check_assumption(formula: &str) -> Result<(), String> {
    let body = format!("EXTENDS Integers, Bags, Functions, SequencesExt ASSUME {formula}");
    check_modules(&body, &MODULES)
}

/// Checks the assumptions of the root module `body`. `modules` are the names and bodies of the files.
fn check_modules(body: &str, modules: &[(&str, &str)]) -> Result<(), String> {
    let create_module = |name: &str, body: &str| SourceFile {
        name: format!("{name}.tla"),
        text: format!("---- MODULE {name} ----\n{body}\n===="),
    };
    let config = SourceFile {
        name: "Main.cfg".to_owned(),
        text: String::new(),
    };
    let find_module = &mut |name: &str| {
        let module = modules.iter().find(|module| module.0 == name);
        Ok(module.map(|module| create_module(name, module.1)))
    };
    let (main, stop) = (create_module("Main", body), Default::default());
    let specification =
        load_specification(main, config, &BTreeMap::new(), None, find_module, &stop);
    let specification = specification.unwrap_or_else(|error| panic!("{error}"));
    (Interpreter::new(&specification).check_assumptions()).map_err(|error| error.to_string())
}

#[test]
fn an_error_in_an_operand_that_does_not_affect_the_result_is_reported() {
    for formula in [
        "EmptyBag (-) OPERAND = <<>>",
        r"EmptyBag \sqsubseteq OPERAND",
        "FoldFunctionOnSet(+, 0, OPERAND, {}) = 0",
        "~Contains(<<>>, OPERAND)",
        "RemoveFirst(<<>>, OPERAND) = <<>>",
        "SelectInSubSeq(OPERAND, 1, 0, LAMBDA item : TRUE) = 0",
        "SelectLastInSubSeq(OPERAND, 1, 0, LAMBDA item : TRUE) = 0",
        "ReplaceFirstSubSeq(OPERAND, <<1>>, <<2>>) = <<2>>",
        "ReplaceAllSubSeqs(OPERAND, <<1>>, <<2>>) = <<2>>",
    ] {
        assert_eq!(
            check_assumption(&formula.replace("OPERAND", "<<1>>")),
            Ok(()),
            "{formula}"
        );
        let result = check_assumption(&formula.replace("OPERAND", "<<1 % 0>>"));
        assert!(
            result.is_err_and(|it| it.contains("divisor 0")),
            "{formula}"
        );
    }
}

#[test]
fn the_replaced_operators_on_sequences_keep_their_values() {
    for formula in [
        r"Contains(<<1, 2>>, 2) /\ ~Contains(<<1, 2>>, 3) /\ ~Contains(<<>>, Nat)",
        r"RemoveFirst(<<1, 2, 3, 2>>, 2) = <<1, 3, 2>> /\ RemoveFirst(<<1>>, 2) = <<1>>",
        r"RemoveFirst(<<1>>, 1) = <<>>",
        r"ReplaceFirstSubSeq(<<9>>, <<2, 3>>, <<1, 2, 3, 2, 3>>) = <<1, 9, 2, 3>>",
        r"ReplaceFirstSubSeq(<<9>>, <<>>, <<1>>) = <<9, 1>>",
        r"ReplaceFirstSubSeq(<<9>>, <<>>, <<>>) = <<9>>",
        r#"ReplaceFirstSubSeq("x", "bc", "abcbc") = "axbc""#,
        r#"ReplaceFirstSubSeq("x", "", "ab") = "xab" /\ ReplaceFirstSubSeq("", "ab", "ab") = """#,
    ] {
        assert_eq!(check_assumption(formula), Ok(()), "{formula}");
    }
}

#[test]
fn a_file_keeps_the_definitions_that_are_not_native_in_its_community_module() {
    let cases = [
        (
            "GraphSearch",
            "FindReachable(a, b, F(_, _))",
            "FindReachable(1, {}, LAMBDA a, b : TRUE)",
        ),
        ("SequencesExt", "Len(s)", "Len(<<>>)"),
        ("FiniteSetsExt", "Cardinality(S)", "Cardinality({})"),
        ("Bitwise", "a + b", "1 + 1"),
        ("DyadicRationals", "FindDivisor(a, b)", "FindDivisor(1, 1)"),
    ];
    let failures = cases.into_iter().filter_map(|(name, header, call)| {
        let body = format!("EXTENDS {name} ASSUME {call} = 9");
        let result = check_modules(&body, &[(name, &format!("{header} == 9"))]);
        result.err().map(|error| (name, error))
    });
    assert_eq!(Vec::from_iter(failures), []);
}

#[test]
#[should_panic(expected = "the definition was replaced")]
fn known_issue_a_module_named_like_a_community_module_keeps_its_definitions() {
    let module = ("Combinatorics", "choose(n, k) == 9");
    check_modules("EXTENDS Combinatorics ASSUME choose(1, 1) = 9", &[module])
        .expect("the definition was replaced");
}
