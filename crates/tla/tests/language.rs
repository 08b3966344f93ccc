//! The meaning of specifications, and the errors in them.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use fleetcheck_tla::{
    ErrorKind, Interpreter, SourceFile, Specification, State, TlaError, load_files,
    load_specification,
};

fn load_test_module(name: &str, config_name: &str, libraries: &[PathBuf]) -> Specification {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/modules");
    let specification = load_files(
        &directory.join(name),
        &directory.join(config_name),
        libraries,
    );
    let specification = specification.unwrap_or_else(|error| panic!("{error}"));
    if let Err(error) = Interpreter::new(&specification).check_assumptions() {
        panic!("{}", specification.render_diagnostic(&error));
    }
    specification
}

/// `body` begins on line 3 of the module `Main`, which can import the module `Other`.
fn load_body(body: &str, config: &str) -> Result<Specification, TlaError> {
    let create_file = |name: &str, body: &str| SourceFile {
        name: format!("{name}.tla"),
        text: format!("---- MODULE {name} ----\nEXTENDS Integers, Sequences, TLC\n{body}\n===="),
    };
    let other = create_file(
        "Other",
        "CONSTANT N\nBase == N\nDerived == Base + 1\nLOCAL Hidden == 0",
    );
    let config = SourceFile {
        name: "Main.cfg".to_owned(),
        text: config.to_owned(),
    };
    let find_module = &mut |name: &str| Ok((name == "Other").then(|| other.clone()));
    load_specification(
        create_file("Main", body),
        config,
        &Default::default(),
        find_module,
        &Default::default(),
    )
}

/// Checks the assumptions, and returns the reachable states.
fn explore_states(specification: &Specification) -> Result<BTreeSet<State>, TlaError> {
    let interpreter = Interpreter::new(specification);
    let (mut states, mut pending) = (BTreeSet::new(), Vec::new());
    let mut explore = || {
        interpreter.check_assumptions()?;
        interpreter.visit_initial_states(&mut |state| {
            pending.push(state);
            Ok(())
        })?;
        while let Some(state) = pending.pop() {
            if states.insert(state.clone()) {
                let next = &specification.behavior.as_ref().unwrap().next;
                interpreter.visit_successors(next, &state, &mut |_, state| {
                    pending.push(state);
                    Ok(())
                })?;
            }
        }
        fleetcheck_tla::Result::Ok(())
    };
    explore().map_err(|error| specification.render_diagnostic(&error))?;
    Ok(states)
}

fn run_body(body: &str, config: &str) -> Result<BTreeSet<State>, TlaError> {
    explore_states(&load_body(body, config)?)
}

#[track_caller]
fn expect_error(body: &str, config: &str, kind: ErrorKind, fragments: &[&str]) {
    let error = run_body(body, config).expect_err(body);
    assert_eq!(error.kind, kind, "{error}");
    for fragment in fragments {
        assert!(
            error.report.contains(fragment),
            "no {fragment:?} in {error}"
        );
    }
}

#[test]
fn the_dialect_has_the_meaning_that_tlc_gives_it() {
    let specification = load_test_module("Dialect.tla", "Dialect.cfg", &[]);
    assert_eq!(explore_states(&specification).unwrap().len(), 16);
    let fairness = &specification.behavior.as_ref().unwrap().fairness;
    assert_eq!(
        Vec::from_iter(fairness.iter().map(|it| &it.name)),
        ["Add(1)", "Add(2)"]
    );
    let part_counts = [
        specification.invariants.len(),
        specification.initial_properties.len(),
        specification.action_properties.len(),
        specification.temporal_properties.len(),
    ];
    assert_eq!(part_counts, [3, 1, 1, 1]);
}

#[test]
#[ignore = "needs the corpus in FLEETCHECK_SHARED"]
fn community_operators_have_the_meaning_that_tlc_gives_them() {
    let shared = PathBuf::from(std::env::var_os("FLEETCHECK_SHARED").unwrap());
    let library = shared.join("tla/tlaplus_CommunityModules");
    let specification = load_test_module("Community.tla", "Community.cfg", &[library]);
    assert!(specification.assumptions.len() > 15);
}

#[test]
fn an_invalid_module_is_refused_at_its_line() {
    let cases = [
        ("A == B", "`B` is not defined"),
        ("A == 1 B(A) == 2", "`A` is already defined"),
        ("A == 1 B == LET A == 2 IN A", "`A` is already defined"),
        (r"A == \A a, a \in {} : TRUE", "`a` is already defined"),
        ("VARIABLE x A == x' B == A'", "cannot be primed"),
        ("VARIABLE x A(a) == a' B == A(x')", "cannot be primed"),
        ("VARIABLE x A == [](x' = x)", "only in the form `[][A]_v`"),
        (r"VARIABLE x ASSUME TRUE \/ x", "cannot contain variables"),
        (
            "I == INSTANCE Other WITH N <- 1, N <- 2",
            "substituted twice",
        ),
        ("A == 1 A == 2", "`A` is already defined"),
        ("A == Len(1, 2)", "takes 1 argument, not 2"),
        ("A == 1 + 2 % 3", "precedences of `+` and `%` conflict"),
        (r"A == TRUE /\ TRUE \/ TRUE", "conflict"),
        ("A == (* open", "has no `*)`"),
        ("A == \"open", "no closing quotation mark"),
        ("A == [a |-> 1, a |-> 2]", "occurs twice"),
        ("A == SelectSeq(<<>>, 1)", "expected an operator of arity 1"),
        ("RECURSIVE A(_)", "declared RECURSIVE but not defined"),
        ("CONSTANT N", "gives the constant `N` no value"),
        ("INSTANCE Missing", "--library"),
        ("INSTANCE Main", "import each other"),
        ("INSTANCE Other", "needs `WITH N <- ...`"),
        (
            "INSTANCE Other WITH N <- 1, M <- 2",
            "no constant or variable `M`",
        ),
        (
            "I == INSTANCE Other WITH N <- 1 A == I!Hidden",
            "`Hidden` is not defined",
        ),
        ("ASSUME 1 = \"a\"", "cannot compare 1 with \"a\""),
        ("ASSUME 2147483647 + 1 > 0", "overflows 32 bits"),
        ("ASSUME <<1>> = [a |-> 1]", "cannot compare 1 with"),
        ("ASSUME 1 % 0 = 0", "divisor 0"),
        (r"ASSUME {} \subseteq {1 % 0}", "divisor 0"),
        (r"ASSUME {} \in SUBSET {1 % 0}", "divisor 0"),
        ("ASSUME <<1>>[2]", "2 is not in the function's domain {1}"),
        ("ASSUME Head(<<>>)", "empty sequence"),
        (r"ASSUME CHOOSE n \in 1..2 : n > 2", "no element of {1, 2}"),
    ];
    for (body, message) in cases {
        expect_error(
            body,
            "",
            ErrorKind::Invalid,
            &[message, "Main.tla:3:", body],
        );
    }
    expect_error(
        "A == /\\ (1 =\n   1)",
        "",
        ErrorKind::Invalid,
        &["list bullet", "Main.tla:4:4"],
    );
    expect_error(
        "ASSUME 1 > 2",
        "",
        ErrorKind::AssumptionFailed,
        &["Main.tla:3:8"],
    );
    expect_error(
        "ASSUME Assert(FALSE, 7)",
        "",
        ErrorKind::AssertionFailed,
        &["failed: 7"],
    );
}

#[test]
fn a_substituted_parameter_cannot_be_overridden() {
    expect_error(
        "One == 1\nTwo == 2\nI == INSTANCE Other WITH N <- One",
        "CONSTANT N <- [Other] Two",
        ErrorKind::Invalid,
        &["no module `Other` defines `N`"],
    );
}

#[test]
fn an_invalid_configuration_is_refused_at_its_line() {
    let body = "VARIABLE x\nInit == x = 0\nNext == x' = x\nNever == FALSE\nF(a) == a";
    let cases = [
        ("", "because the module declares the variable `x`"),
        (r"\* SPECIFICATION Spec", "either SPECIFICATION"),
        ("CHECK_DEADLOCK FALSE", "either SPECIFICATION"),
        ("INIT Init", "either SPECIFICATION, or INIT and NEXT"),
        (
            "INIT Init NEXT Next INVARIANT Missing",
            "`Missing` is not defined",
        ),
        ("INIT Init NEXT Next INVARIANT Next", "contains primes"),
        ("INIT Init NEXT Next INVARIANT Never", "is equal to FALSE"),
        (
            "INIT Init NEXT Next SYMMETRY Never",
            "permutations of model values",
        ),
        ("INIT Init INIT Init", "may occur once"),
        ("CONSTANT F <- Never", "differ in arity"),
        ("CHECK_DEADLOCK 0", "`TRUE` or `FALSE`"),
    ];
    for (config, message) in cases {
        expect_error(body, config, ErrorKind::Invalid, &[message, "Main.cfg:1:"]);
    }
}

#[test]
fn an_unsupported_feature_or_a_limit_is_refused_by_name() {
    let deep_expression = format!("ASSUME {}TRUE", "~".repeat(100_000));
    let cases = [
        ("ASSUME CHOOSE n : n", "CHOOSE without a set"),
        ("ASSUME JavaTime > 0", "JavaTime"),
        ("ASSUME TLCGet(\"level\") > 0", "TLCGet"),
        (r"ASSUME \E n \in Nat : n > 1", "infinite set"),
        (
            r"ASSUME \E s \in SUBSET (1..40) \ {{}} : TRUE",
            "more than 4194304 elements",
        ),
        ("ASSUME 1.5 > 1", "no 32-bit integer"),
        (&deep_expression, "more than 500 levels"),
    ];
    for (body, feature) in cases {
        expect_error(body, "", ErrorKind::Unsupported, &[feature, "Main.tla:3:"]);
    }
    expect_error(
        "A == JavaTime > 0",
        "POSTCONDITION A",
        ErrorKind::Unsupported,
        &["POSTCONDITION"],
    );
    let cycle = "A == TRUE B == A ASSUME A";
    expect_error(
        cycle,
        "CONSTANT A <- B",
        ErrorKind::Exhausted,
        &["nested levels"],
    );
    let endless = "RECURSIVE A(_) A(n) == A(n) ASSUME A(1)";
    expect_error(endless, "", ErrorKind::Exhausted, &["nested levels"]);
}

#[test]
fn an_override_reaches_the_definitions_that_it_reaches_in_tlc() {
    let cases = [
        (
            "INSTANCE Other WITH N <- 1",
            "Base <- Seven",
            "Base = 7 /\\ Derived = 2",
        ),
        (
            "I == INSTANCE Other WITH N <- 1",
            "Base <- [Other] Seven",
            "I!Derived = 8",
        ),
        (
            "I == INSTANCE Other WITH N <- 1",
            "I!Base <- Seven",
            "I!Base = 7 /\\ I!Derived = 2",
        ),
        ("", "Nat <- Small", r"\A n \in Nat : n < 3"),
    ];
    for (import, entry, assumption) in cases {
        let body = format!("{import}\nSeven == 7 Small == 0..2\nASSUME {assumption}");
        run_body(&body, &format!("CONSTANT {entry}")).unwrap_or_else(|error| panic!("{error}"));
    }
}

#[test]
fn enabled_in_an_instance_ranges_over_the_variables_of_the_instance() {
    let body = r"VARIABLE x
        ---- MODULE Abstract ----
        VARIABLES a, b
        CanGrow == ENABLED <<a < 3 /\ a' = a + 1 /\ UNCHANGED b>>_<<a, b>>
        ====
        Twin == INSTANCE Abstract WITH a <- x, b <- x
        Sum == INSTANCE Abstract WITH a <- x + 1, b <- 0
        Init == x = 0
        Next == Twin!CanGrow /\ Sum!CanGrow /\ x' = x + 1";
    assert_eq!(run_body(body, "INIT Init NEXT Next").unwrap().len(), 3);
}

#[test]
fn an_action_assigns_from_left_to_right() {
    let count_states = |next: &str| {
        let body =
            format!("VARIABLES x, y\nInit == x = 0 /\\ y = x\nSet(v, e) == v = e\nNext == {next}");
        run_body(&body, "INIT Init NEXT Next").map(|states| states.len())
    };
    let cases = [
        (r"x' \in 0..2 /\ y' = x' /\ x' # 1", 2),
        (r"\A n \in {1} : Set(x', n) /\ UNCHANGED y", 2),
        (
            r"LET next == x' IN (x' = 1 \/ x' = 2) /\ y' = next /\ y' = x'",
            3,
        ),
        (
            r"x = 0 /\ ((x' = 1 /\ y' = 0) \cdot (x' = x + 1 /\ y' = x))",
            2,
        ),
        (r"[x' = 1 /\ y' = 1]_<<x, y>>", 2),
        (r"x' = 1 /\ y' = 1 /\ (TRUE \/ <<>>[1])", 2),
    ];
    for (next, state_count) in cases {
        assert_eq!(count_states(next), Ok(state_count), "{next}");
    }
    let failures = [
        (r"y' = x' /\ x' = 1", "x' is read before it is assigned"),
        ("x' = 1", "does not assign y'"),
        (
            r"(TRUE \/ <<>>[1]) /\ x' = 1 /\ y' = 1",
            "not in the function's domain",
        ),
    ];
    for (next, message) in failures {
        assert!(
            count_states(next).unwrap_err().report.contains(message),
            "{next}"
        );
    }
}

#[test]
#[should_panic(expected = "an action cannot be combined with a temporal formula")]
fn known_issue_an_operator_that_hides_a_variable_may_take_an_action() {
    let text = r"---- MODULE Main ---- VARIABLE x
Timed(A) == LET Timer(t) == [][A]_t IN \EE t : Timer(t)
Spec == [][x' = x]_x /\ Timed(x' = x) ====";
    let root = SourceFile {
        name: "Main.tla".to_owned(),
        text: text.to_owned(),
    };
    fleetcheck_tla::check_modules(root, &mut |_| Ok(None)).unwrap_or_else(|it| panic!("{it}"));
}
