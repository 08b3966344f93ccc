//! The operators that are native in TLC evaluate all of their operands. The answers are TLC's.

use std::collections::BTreeMap;
use std::path::PathBuf;

use fleetcheck_tla::{Interpreter, SourceFile, load_specification};

/// Checks `formula` with the community modules of the corpus.
fn check_assumption(formula: &str) -> Result<(), String> {
    let shared = PathBuf::from(std::env::var_os("FLEETCHECK_SHARED").unwrap());
    let body = format!("EXTENDS Integers, Bags, Functions, SequencesExt ASSUME {formula}");
    check_root(&body, |name| {
        let path = shared.join(format!("tla/tlaplus_CommunityModules/{name}.tla"));
        std::fs::read_to_string(path).ok()
    })
}

fn format_module(name: &str, body: &str) -> String {
    format!("---- MODULE {name} ----\n{body}\n====")
}

/// Checks the assumptions of the root module `body`. `read_module` returns the file of a module, if it has one.
fn check_root(body: &str, read_module: impl Fn(&str) -> Option<String>) -> Result<(), String> {
    let create_file = |name: &str, text| SourceFile {
        name: format!("{name}.tla"),
        text,
    };
    let config = SourceFile {
        name: "Main.cfg".to_owned(),
        text: String::new(),
    };
    let find_module = &mut |name: &str| Ok(read_module(name).map(|text| create_file(name, text)));
    let (main, stop) = (
        create_file("Main", format_module("Main", body)),
        Default::default(),
    );
    let specification =
        load_specification(main, config, &BTreeMap::new(), None, find_module, &stop);
    let specification = specification.unwrap_or_else(|error| panic!("{error}"));
    (Interpreter::new(&specification).check_assumptions()).map_err(|error| error.to_string())
}

#[test]
#[ignore = "needs the corpus in FLEETCHECK_SHARED"]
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
#[ignore = "needs the corpus in FLEETCHECK_SHARED"]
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
fn a_file_with_the_name_of_a_community_module_keeps_its_own_definitions() {
    let cases = [
        (
            "GraphSearch",
            "FindReachable(a, b, F(_, _))",
            "FindReachable(1, {}, LAMBDA a, b : TRUE)",
        ),
        ("SequencesExt", "Len(s)", "Len(<<>>)"),
        ("FiniteSetsExt", "Cardinality(S)", "Cardinality({})"),
        ("Combinatorics", "choose(n, k)", "choose(1, 1)"),
        (
            "Graphs",
            "AreConnectedIn(m, n, G)",
            "AreConnectedIn(1, 1, 1)",
        ),
        ("IOUtils", "IOEnv", "IOEnv"),
        ("Bitwise", "a + b", "1 + 1"),
        ("DyadicRationals", "FindDivisor(a, b)", "FindDivisor(1, 1)"),
    ];
    let failures = cases.into_iter().filter_map(|(name, header, call)| {
        let body = format!("EXTENDS {name} ASSUME {call} = 9");
        let text = format_module(name, &format!("{header} == 9"));
        let result = check_root(&body, |module| (module == name).then(|| text.clone()));
        result.err().map(|error| (name, error))
    });
    assert_eq!(Vec::from_iter(failures), []);
}

#[test]
fn the_reduction_of_a_dyadic_rational_is_replaced_by_name() {
    let text = format_module("DyadicRationals", "Reduce(p) == p");
    let body = "EXTENDS DyadicRationals ASSUME Reduce([num |-> 0, den |-> 2]).den = 1";
    let read_module = |name: &str| (name == "DyadicRationals").then(|| text.clone());
    assert_eq!(check_root(body, read_module), Ok(()));
}

#[test]
#[ignore = "needs the corpus in FLEETCHECK_SHARED"]
fn a_later_definition_with_the_name_of_a_local_does_not_prevent_a_replacement() {
    let shared = PathBuf::from(std::env::var_os("FLEETCHECK_SHARED").unwrap());
    let text = std::fs::read_to_string(shared.join("tla/tlaplus_CommunityModules/Bitwise.tla"));
    let text = text.unwrap().replacen("\n====", "\nodd(k) == k\n====", 1);
    let body = "EXTENDS Bitwise, Integers ASSUME shiftR(-8, odd(1)) = 2147483644";
    let read_module = |name: &str| (name == "Bitwise").then(|| text.clone());
    assert_eq!(check_root(body, read_module), Ok(()));
}

#[test]
#[ignore = "needs the corpus in FLEETCHECK_SHARED"]
#[should_panic(expected = "the edit has no effect")]
fn known_issue_a_built_in_operator_follows_an_edit_of_a_definition_that_it_uses() {
    let shared = PathBuf::from(std::env::var_os("FLEETCHECK_SHARED").unwrap());
    let folds = "MapThenFoldSet(op(_, _), base, f(_), choose(_), S) == 99";
    let read_module = |name: &str| match name {
        "Folds" => Some(format_module(name, folds)),
        _ => {
            std::fs::read_to_string(shared.join(format!("tla/tlaplus_CommunityModules/{name}.tla")))
                .ok()
        }
    };
    let body = "EXTENDS Integers, FiniteSetsExt ASSUME FoldSet(+, 0, {1, 2}) = 99";
    if let Err(error) = check_root(body, read_module) {
        assert!(error.contains("this assumption is false"), "{error}");
        panic!("the edit has no effect");
    }
}
