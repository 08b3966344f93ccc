//! The operators that are native in TLC evaluate all of their operands. The answers are TLC's.

use std::path::PathBuf;

use fleetcheck_frontend::DoubtName;
use fleetcheck_tla::{Interpreter, SourceFile, Specification, load_specification};

/// Checks `formula` with the community modules of the corpus.
fn check_assumption(formula: &str) -> Result<(), String> {
    let body = format!(
        "EXTENDS Integers, Bags, Combinatorics, Functions, IOUtils, SequencesExt ASSUME {formula}"
    );
    check_root(&body, read_corpus_module)
}

fn format_module(name: &str, body: &str) -> String {
    format!("---- MODULE {name} ----\n{body}\n====")
}

/// Checks the assumptions of the root module `body`. `read_module` returns the file of a module, if it has one.
fn check_root(body: &str, read_module: impl Fn(&str) -> Option<String>) -> Result<(), String> {
    let specification = load_root(body, "", read_module);
    assert_eq!(specification.doubts, [], "{body}");
    (Interpreter::new(&specification).check_assumptions()).map_err(|error| error.to_string())
}

fn read_corpus_module(name: &str) -> Option<String> {
    let shared = PathBuf::from(std::env::var_os("FLEETCHECK_SHARED").unwrap());
    std::fs::read_to_string(shared.join(format!("tla/tlaplus_CommunityModules/{name}.tla"))).ok()
}

fn load_root(
    body: &str,
    config: &str,
    read_module: impl Fn(&str) -> Option<String>,
) -> Specification {
    let create_file = |name: &str, text| SourceFile {
        name: format!("{name}.tla"),
        text,
    };
    let config = SourceFile {
        name: "Main.cfg".to_owned(),
        text: config.to_owned(),
    };
    let find_module = &mut |name: &str| Ok(read_module(name).map(|text| create_file(name, text)));
    let (main, stop) = (
        create_file("Main", format_module("Main", body)),
        Default::default(),
    );
    let specification = load_specification(main, config, &Default::default(), find_module, &stop);
    specification.unwrap_or_else(|error| panic!("{error}"))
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
    let text = read_corpus_module("Bitwise");
    let text = text.unwrap().replacen("\n====", "\nodd(k) == k\n====", 1);
    let body = "EXTENDS Bitwise, Integers ASSUME shiftR(-8, odd(1)) = 2147483644";
    let read_module = |name: &str| (name == "Bitwise").then(|| text.clone());
    assert_eq!(check_root(body, read_module), Ok(()));
}

#[test]
#[ignore = "needs the corpus in FLEETCHECK_SHARED"]
fn the_values_of_the_java_operators_are_those_of_tlc() {
    for formula in [
        "FoldSeq(LAMBDA e, s : Append(s, e), <<>>, <<1, 2, 3>>) = <<1, 2, 3>>",
        "FoldFunction(LAMBDA e, s : Append(s, e), <<>>, (5 :> 1 @@ 3 :> 2)) = <<2, 1>>",
        "FoldRightDomain(LAMBDA i, s : Append(s, i), <<7, 8>>, <<>>) = <<2, 1>>",
        "AllSubSeqs(<<2, 1>>) = {<<>>, <<1>>, <<2>>, <<2, 1>>}",
        "AntiFunction(<<1, 2, 3, 2>>) = <<1, 2, 3>>",
        r#"LongestCommonPrefix({"abc", "abd", "ab"}) = "ab""#,
        "RemoveFirstMatch(<<1, 2, 3, 2>>, LAMBDA e : e = 2) = <<1, 3, 2>>",
        "factorial[12] = 479001600",
        r#"atoi("007") = 7 /\ atoi("+3") = 3 /\ atoi("-2147483648") = -2147483647 - 1"#,
    ] {
        assert_eq!(check_assumption(formula), Ok(()), "{formula}");
    }
    for text in ["", "-", "1x", " 1", "2147483648"] {
        assert!(
            check_assumption(&format!("atoi({text:?}) = 0 \\/ TRUE")).is_err(),
            "{text}"
        );
    }
}

/// The text of the modules of 2025 has other values than TLC's Java code.
#[test]
#[ignore = "needs the corpus in FLEETCHECK_SHARED"]
fn earlier_versions_have_the_values_of_tlc() {
    let shared = PathBuf::from(std::env::var_os("FLEETCHECK_SHARED").unwrap());
    let directory = shared.join("bugs/audit-earlier-community-folds-reversed/community-2025");
    let body = "EXTENDS Integers, Sequences, SequencesExt
        ASSUME FoldSeq(LAMBDA e, s : Append(s, e), <<>>, <<1, 2, 3>>) = <<1, 2, 3>>
        ASSUME SelectInSubSeq(<<1, 2, 3, 2>>, 3, 4, LAMBDA e : e = 2) = 4
        ASSUME SelectLastInSubSeq(<<1, 2, 3, 2>>, 2, 3, LAMBDA e : e = 2) = 2";
    let read_module =
        |name: &str| std::fs::read_to_string(directory.join(format!("{name}.tla"))).ok();
    assert_eq!(check_root(body, read_module), Ok(()));
}

#[test]
#[ignore = "needs the corpus in FLEETCHECK_SHARED"]
fn an_edit_or_override_that_concerns_a_used_java_operator_is_a_doubt() {
    let body = "EXTENDS Integers, FiniteSetsExt
        Other(op(_, _), base, f(_), choose(_), S) == 99 ASSUME FoldSet(+, 0, {1, 2}) = 3";
    for (config, old, new, expected) in [
        (
            "",
            "IN  iter[S]",
            "IN  99",
            Some("`MapThenFoldSet` of `Folds` is of no published version"),
        ),
        (
            "",
            "base, LAMBDA x : x,",
            "base, LAMBDA x : 1,",
            Some("evaluates it as written"),
        ),
        (
            "CONSTANT MapThenFoldSet <- Other",
            "",
            "",
            Some("the override of `MapThenFoldSet`"),
        ),
        ("", "Cardinality(s) = k", "FALSE", None),
    ] {
        let read_module = |name: &str| Some(read_corpus_module(name)?.replace(old, new));
        let doubts = load_root(body, config, read_module).doubts;
        assert_eq!(doubts.len(), expected.iter().len(), "{new}: {doubts:?}");
        for (doubt, expected) in doubts.iter().zip(expected) {
            assert!(
                doubt.name == DoubtName::JavaOperator && doubt.message.contains(expected),
                "{doubt}"
            );
        }
    }
}

#[test]
fn an_operator_of_an_unrelated_module_with_a_community_name_has_a_warning() {
    let text = format_module("Graphs", "AreConnectedIn(m, n, G) == TRUE");
    let read_module = |name: &str| (name == "Graphs").then(|| text.clone());
    let specification = load_root(
        "EXTENDS Graphs ASSUME AreConnectedIn(1, 1, 1)",
        "",
        read_module,
    );
    assert!(specification.warnings[0].contains("`AreConnectedIn` is evaluated as written"));
}
