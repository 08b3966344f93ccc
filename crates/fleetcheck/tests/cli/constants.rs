//! A `--const`, a suite constant and a configuration entry take effect as meant, or are refused by name.

use crate::doubts::{create_sandbox, write_suite};
use crate::support::{Sandbox, assert_contains};

const BEHAVIOR: &str = "INIT Init NEXT Next INVARIANT Holds CHECK_DEADLOCK FALSE";

/// The variable holds all constants, so that each has an effect.
fn create_value_sandbox() -> Sandbox {
    create_sandbox(
        r#"CONSTANTS Isolation, Levels, Version, Nodes, Leader, Nil, Count, Flags, Indirect
        VARIABLE x
        Defined == "serializable"
        Default == IF Count = 0 THEN "none" ELSE "serializable"
        Init == x = <<Isolation, Levels, Version, Nodes, Leader, Nil, Count, Flags, Indirect, Defined>>
        Next == UNCHANGED x
        Holds == x[1] # "read_committed" /\ "n3" # "read-only""#,
        &format!(
            r#"{BEHAVIOR} CONSTANTS Isolation = "serializable" Levels = {{"serializable"}} Version = "1"
            Nodes = {{n1, n2}} Leader = n1 Nil = Nil Count = 1 Flags = {{TRUE}} Indirect <- Default"#
        ),
    )
}

#[test]
fn a_bare_word_has_the_kind_of_the_value_that_it_replaces() {
    let sandbox = create_value_sandbox();
    for (name, typed, expected) in [
        ("Isolation", "snapshot", r#""snapshot""#),
        ("Isolation", "read-only", r#""read-only""#),
        ("Isolation", "@snapshot", "@snapshot"),
        ("Defined", "read_committed", r#""read_committed""#),
        (
            "Levels",
            r#"{read_committed, "a", b}"#,
            r#"{"read_committed", "a", "b"}"#,
        ),
        ("Version", "2", r#""2""#),
        ("Nodes", "{n1, n2, n3}", "{n1, n2, n3}"),
        ("Levels", "{none, other}", r#"{"none", "other"}"#),
        ("Leader", "n2", "n2"),
        ("Leader", "Nil", "Nil"),
        ("Leader", "@nobody", "@nobody"),
        ("Nil", "nothing", "nothing"),
        ("Flags", "{true, False}", "{TRUE, FALSE}"),
        ("Flags", "{true}", "{TRUE}"),
    ] {
        let command = format!("check Main.tla --json --const '{name}={typed}'");
        let result = sandbox.run_command(&command, 0).parse_json();
        assert_eq!(result["constants"][name], expected, "{command}");
    }
    sandbox.run_command(
        "check Main.tla --const Isolation=read_committed --schedule-out s.json",
        1,
    );
    sandbox.run_command("replay Main.tla s.json", 1);
    write_suite(
        &sandbox,
        r#"sweep = { Isolation = ["serializable", "read_committed"] }"#,
    );
    sandbox.run_command("suite suite.toml", 1);
}

#[test]
fn an_ambiguous_word_is_refused_with_both_spellings() {
    let sandbox = create_value_sandbox();
    for (assignment, word) in [
        ("Isolation=READ_COMMITTED", "READ_COMMITTED"),
        ("Isolation=read_commited", "read_commited"),
        ("Levels={Serializable}", "Serializable"),
        ("Indirect=read_committed", "read_committed"),
        ("Indirect=Defined", "Defined"),
        ("Leader=N2", "N2"),
        ("Leader=n9", "n9"),
        ("Nodes={N1, N2}", "N1"),
        ("Count=three", "three"),
        ("Indirect=snapshot", "snapshot"),
        ("Isolation=n1", "n1"),
        ("Leader=m9' --const 'Nodes={m1, m2}", "m9"),
        ("Leader=n2' --const 'Nodes={n1, n3}", "n2"),
        ("Flags={yes}", "yes"),
    ] {
        let output = sandbox.run_command(&format!("check Main.tla --const '{assignment}'"), 2);
        assert_contains(&output.stderr, &format!("\"{word}\" for a string"));
        assert_contains(&output.stderr, &format!("@{word} for a model value"));
    }
    let output = sandbox.run_command(r#"check Main.tla --const 'Leader="n2"'"#, 2);
    assert_contains(&output.stderr, "omit the quotation marks");
    for assignment in [
        "Leader=1",
        r#""Isolation='read_committed'""#,
        "Isolation=a,b",
    ] {
        sandbox.run_command(&format!("check Main.tla --const {assignment}"), 2);
    }
    sandbox.run_command("check Main.tla --const Leader=1 --const 'Nodes={1, 2}'", 0);
    sandbox.run_command(
        "check Main.tla --const Leader=m2 --const 'Nodes={m1, m2}'",
        0,
    );
}

/// `Holds` of the module `Crashes` fails if its `MaxCrashes` is 1.
fn create_instance_sandbox(body: &str, entries: &str) -> Sandbox {
    let sandbox = create_sandbox(body, &format!("{BEHAVIOR} {entries}"));
    let behavior =
        r"VARIABLE x Init == x = 0 Next == x <= MaxCrashes /\ x' = x + 1 Holds == x <= 1";
    sandbox.write_module(
        "Crashes",
        &format!("EXTENDS Integers MaxCrashes == 0 Unused == 0 {behavior}"),
    );
    sandbox.write_module("Bounds", "MaxCrashes == 0");
    sandbox.write_module("Bounded", &format!("EXTENDS Integers, Bounds {behavior}"));
    sandbox.write_module("Middle", "VARIABLE x INSTANCE Crashes");
    sandbox
}

fn format_named_instance(module: &str) -> String {
    format!("VARIABLE x I == INSTANCE {module} Init == I!Init Next == I!Next Holds == I!Holds")
}

#[test]
fn an_option_applies_within_instances() {
    for (body, name) in [
        ("VARIABLE x INSTANCE Crashes".to_owned(), "MaxCrashes"),
        ("VARIABLE x INSTANCE Middle".to_owned(), "MaxCrashes"),
        ("VARIABLE x INSTANCE Bounded".to_owned(), "MaxCrashes"),
        (format_named_instance("Crashes"), "MaxCrashes"),
        (format_named_instance("Crashes"), "I!MaxCrashes"),
        (format_named_instance("Middle"), "I!MaxCrashes"),
        (format_named_instance("Bounded"), "MaxCrashes"),
    ] {
        let sandbox = create_instance_sandbox(&body, "");
        sandbox.run_command(&format!("check Main.tla --const {name}=0"), 0);
        sandbox.run_command(&format!("check Main.tla --const {name}=1"), 1);
    }
}

#[test]
fn an_input_without_effect_is_a_doubt() {
    let (extension, instance) = ("EXTENDS Crashes", "VARIABLE x INSTANCE Crashes");
    for (body, entries, options, expected) in [
        (
            extension,
            "",
            "--const Unused=1",
            "nothing that is checked uses it",
        ),
        (
            "EXTENDS Crashes ASSUME Unused >= 0",
            "",
            "--const Unused=1",
            "nothing that is checked uses it",
        ),
        (
            &format_named_instance("Bounded"),
            "",
            "--const I!MaxCrashes=1",
            "--const MaxCrashes=",
        ),
        (
            extension,
            "CONSTANT MaxCrashs = 1",
            "",
            "did you mean `MaxCrashes`",
        ),
        (
            extension,
            "CONSTANT MAX_CRASHES = 1",
            "",
            "did you mean `MaxCrashes`",
        ),
        (
            extension,
            "CONSTANT MaxCrashes = [Crashs] 1",
            "",
            "belongs to `Crashes`",
        ),
        (
            extension,
            "CONSTANT MaxCrashes = 1 MaxCrashes = 0",
            "",
            "replaces it",
        ),
        (
            instance,
            "CONSTANT MaxCrashes = 1",
            "",
            "MaxCrashes <- [Crashes]",
        ),
        (
            &format_named_instance("Crashes"),
            "CONSTANT MaxCrashes = 1",
            "",
            "belongs to `Crashes`",
        ),
        (
            &format_named_instance("Crashes"),
            "CONSTANT I!MaxCrashes = 1",
            "",
            "MaxCrashes <- [Crashes]",
        ),
    ] {
        let sandbox = create_instance_sandbox(body, entries);
        let command = format!("check Main.tla {options}");
        assert_contains(&sandbox.run_command(&command, 2).stderr, expected);
        sandbox.run_command(&format!("{command} --allow ineffective-input"), 0);
    }
    let sandbox = create_instance_sandbox(extension, "CONSTANT Unused = 1 n1 = n1");
    sandbox.run_command("check Main.tla", 0);
    let sandbox = create_instance_sandbox(extension, "CHECK_DEADLOCK TRUE");
    assert_contains(
        &sandbox.run_command("check Main.tla", 2).stderr,
        "gives it both",
    );
}

#[test]
fn a_value_that_narrowly_misses_a_compared_string_is_a_doubt() {
    for (value, expected_exit_code) in [
        ("strict", 2),
        (r#""Strict""#, 2),
        (r#""stritc""#, 2),
        (r#""strict""#, 1),
        (r#""lax""#, 0),
    ] {
        let config = format!("{BEHAVIOR} CONSTANT Mode = {value}");
        let sandbox = create_sandbox("CONSTANT Mode VARIABLE x INSTANCE Inner", &config);
        let behavior = r#"Init == x = 0 Next == UNCHANGED x Holds == x = 1 \/ Mode # "strict""#;
        sandbox.write_module("Inner", &format!("CONSTANT Mode VARIABLE x {behavior}"));
        let output = sandbox.run_command("check Main.tla", expected_exit_code);
        let has_doubt = output
            .stderr
            .contains(r#"compared with the string "strict""#);
        assert_eq!(has_doubt, expected_exit_code == 2, "{output:?}");
    }
}

/// `Holds` fails if `Faults` has the string `"crash"`.
#[test]
fn a_word_that_misses_its_string_is_a_doubt_however_the_two_meet() {
    for (stored, condition) in [
        ("f", r#"x = "crash""#),
        (r#""crash""#, r"x \in Faults"),
        ("[kind |-> f]", r#"x.kind = "crash""#),
        ("[[kind |-> 0] EXCEPT !.kind = f]", r#"x.kind = "crash""#),
        (r"[i \in {1} |-> f]", r#"x[1] = "crash""#),
        ("Append(<<>>, f)", r#"Head(x) = "crash""#),
        ("{<<f, f>>}", r#"\E <<a, b>> \in x : a = "crash""#),
        ("<<f>>", r#"SelectSeq(x, LAMBDA a : a = "crash") # <<>>"#),
        (r"[g \in {f} |-> 0]", r#""crash" \in DOMAIN x"#),
        ("[crash |-> 0]", r"\E g \in DOMAIN x : g \in Faults"),
        ("f", r#"x = "cr" \o "ash""#),
        ("f", "x = Other"),
    ] {
        let other = if condition.contains("Other") {
            "crash"
        } else {
            ""
        };
        let body = format!(
            r"CONSTANTS Faults, Other VARIABLE x INSTANCE Sequences
            Init == \E f \in Faults : x = {stored} Next == UNCHANGED x Holds == ~({condition})"
        );
        for (word, expected_exit_code) in [
            (r#""crash""#, 1),
            ("crash", 2),
            (r#""crsah""#, 2),
            (r#""Crash""#, 2),
            (r#""drop""#, 0),
            ("drop", 0),
        ] {
            let config = format!(r#"{BEHAVIOR} CONSTANTS Faults = {{{word}}} Other = "{other}""#);
            let output =
                create_sandbox(&body, &config).run_command("check Main.tla", expected_exit_code);
            let has_doubt = output.stderr.contains(r#"the string "crash""#);
            assert_eq!(has_doubt, expected_exit_code == 2, "{output:?}");
        }
    }
}

#[test]
fn a_word_is_no_doubt_if_it_is_named_or_declared() {
    let process = r#"ProcSet == A p1 == "p1""#;
    for (definitions, entries, condition, expected_exit_code) in [
        ("", r#"A = "phase2a""#, r#"A = "phase2b""#, 2),
        (
            r#"B == "phase2a""#,
            r#"A = "phase2a""#,
            r#"A = "phase2b""#,
            0,
        ),
        (
            r#"ASSUME A \in {"phase2a"}"#,
            r#"A = "phase2a""#,
            r#"x = "phase2b""#,
            0,
        ),
        ("", r#"A = {"phase2a", "phase2b"}"#, r#"x = {"phase2b"}"#, 0),
        ("", "A = node1", r#"x = "node" \o ToString(1)"#, 2),
        (
            "Join(a, b) == a \\o b",
            "A = crash",
            r#"x = Join("cr", "ash")"#,
            2,
        ),
        ("", "A = crash crash = crash", r#"x = "crash""#, 0),
        ("", "A = kind", "x = [kind |-> 1]", 0),
        ("", "A = a", r#"x = "A""#, 0),
        ("", "A = n1", r#"ToString(x) # "n1""#, 0),
        ("", "A = none", r#"x = "Done""#, 0),
        (process, "A = {p1, p2}", "x = {p1}", 0),
        (
            r#"ProcSet == {1} p1 == "p1""#,
            "A = {p1, p2}",
            "x = {p1}",
            2,
        ),
        (
            "CONSTANT B(_)",
            r#"A = "a" B("a") = "stritc""#,
            r#"B(x) = "strict""#,
            2,
        ),
    ] {
        let body = format!(
            "EXTENDS Sequences, TLC CONSTANT A VARIABLE x {definitions}
            Init == x = A Next == UNCHANGED x Holds == ~({condition})"
        );
        let sandbox = create_sandbox(&body, &format!("{BEHAVIOR} CONSTANTS {entries}"));
        let output = sandbox.run_command("check Main.tla", expected_exit_code);
        let has_doubt = output.stderr.contains("ineffective-input");
        assert_eq!(has_doubt, expected_exit_code == 2, "{output:?}");
    }
}

#[test]
fn a_value_that_cannot_equal_what_it_was_meant_to_is_a_doubt() {
    let (nodes, is_bad) = ("Nodes = {r1, r2}", r"\E n \in Nodes : n \in A");
    let is_leader = r"\E n \in Nodes : n = A";
    // The entries, the condition, the options, and whether that is a mistake.
    for (entries, condition, options, is_mistake) in [
        (
            "A = {}",
            r"\E f \in DOMAIN Cost : f \in A",
            "'A={crash}'",
            true,
        ),
        ("A = None", r"A \in DOMAIN Cost", "A=drop", true),
        ("", "A = TRUE", "A=yes", true),
        ("", "A = 1000", "A=1e3", true),
        ("A = {}", is_bad, r#"'A={"r1"}'"#, true),
        ("A = {r1}", is_bad, "'A={n1}'", true),
        ("A = {r1}", is_bad, "'A={1}'", true),
        ("A = r1", "x = <<A, Nodes>>", "'Nodes={1, 2}'", true),
        (
            r#"A = "serialisable""#,
            r#"A \in {"serializable"}"#,
            "",
            true,
        ),
        ("A = serializable", r#"A \in {"serializable"}"#, "", true),
        ("A = {crash}", r#""crash" \in A"#, "", true),
        (r#"A = "Strict""#, r#"Is("strict")"#, "", true),
        ("A = true", "x = <<A>>", "", true),
        ("A = Cost", "x = <<A>>", "", true),
        ("A = R1", is_leader, "", true),
        ("A = 1", is_leader, "", true),
        ("A = A", is_leader, "", false),
        ("A = none", is_leader, "", false),
        ("A = none", "A = 1 /\\ x = <<A>>", "", false),
        ("A = r1", is_leader, "A=@nobody", false),
        ("A = {r1}", is_bad, "'A={}'", false),
        (r#"A = {"crash"}"#, r#""drop" \in A"#, "", false),
        ("A = 2", "A = 3", "", false),
        (r#"A = "sync""#, r#"A = "async""#, "", false),
        (r#"A = "unordered""#, r#"A = "ordered""#, "", false),
    ] {
        let body = format!(
            r"CONSTANTS A, Nodes VARIABLE x Cost == [crash |-> 1, drop |-> 2] Is(mode) == A = mode
            Init == x = <<>> Next == UNCHANGED x Holds == ~({condition})"
        );
        let sandbox = create_sandbox(&body, &format!("{BEHAVIOR} CONSTANTS {nodes} {entries}"));
        let flag = if options.is_empty() { "" } else { "--const" };
        let command = format!("check Main.tla {flag} {options}");
        if is_mistake {
            assert_contains(
                &sandbox.run_command(&command, 2).stderr,
                "ineffective-input",
            );
        } else {
            sandbox.run_command(&command, 0);
        }
    }
}

#[test]
fn a_murphi_constant_without_effect_is_a_doubt() {
    let sandbox = Sandbox::new(
        "const BASE: 1; LIMIT: BASE + 1; UNUSED: 1; IN_TYPE: 1; IN_FUNCTION: 1; HIDDEN: 1;
         type Spare: 0 .. IN_TYPE; Count: 0 .. LIMIT;
         var count: Count;
         function GetSpare(): 0 .. 9; begin return IN_FUNCTION; end;
         startstate begin count := 0; end;
         rule const HIDDEN: 1; begin count := HIDDEN - count; end;",
    );
    sandbox.check_model("--const BASE=2", 0);
    sandbox.check_model("--const LIMIT=2", 0);
    for assignment in [
        "UNUSED=2",
        "IN_TYPE=2",
        "IN_FUNCTION=2",
        "HIDDEN=2",
        "BASE=2 --const LIMIT=2",
    ] {
        let output = sandbox.run_command(&format!("check model.m --const {assignment}"), 2);
        let name = assignment.split('=').next().unwrap();
        assert_contains(
            &output.stderr,
            &format!("model.m:1: the value of `{name}` has no effect"),
        );
    }
}

#[test]
fn the_printed_hashes_cover_every_module_and_override() {
    let sandbox = create_instance_sandbox("EXTENDS Crashes", "");
    let get_hashes = |options: &str| {
        let text = sandbox
            .run_command(&format!("check Main.tla {options}"), 0)
            .stdout;
        ["Crashes.tla (SHA-256", "all inputs"].map(|label| {
            text.lines()
                .find(|line| line.contains(label))
                .unwrap()
                .split_once("SHA-256")
                .unwrap()
                .1
                .to_owned()
        })
    };
    let (original, overridden) = (get_hashes(""), get_hashes("--const MaxCrashes=-1"));
    assert!(original[0] == overridden[0] && original[1] != overridden[1]);
    sandbox.write_file(
        "Crashes.tla",
        sandbox.read_file("Crashes.tla").replace("x <= 1", "x <= 2"),
    );
    let edited = get_hashes("");
    assert!(original[0] != edited[0] && original[1] != edited[1]);
}

#[test]
fn a_constant_has_no_effect_through_a_message_or_an_unused_expression() {
    for (condition, expected_exit_code) in [
        ("TRUE", 2),
        ("Assert(TRUE, N)", 2),
        ("PrintT(N)", 2),
        ("LET unused == N IN TRUE", 2),
        ("First(1, N) = 1", 2),
        ("LET unused == N IN First(1, unused) = 1", 2),
        ("Assert(N > 0, 0)", 0),
        ("Print(0, N) > 0", 0),
        ("LET Used(a) == a + N IN Used(0) > 0", 0),
        ("First(1, 2) <= First(N, 1)", 0),
        ("First(N, 1) >= First(1, 2)", 0),
        ("Apply(LAMBDA a : a + N) > 0", 0),
    ] {
        let body = format!(
            "CONSTANT N VARIABLE x First(a, b) == a Apply(Op(_)) == Op(0) Shown == [n |-> N]
            Init == x = 0 Next == UNCHANGED x Holds == {condition}"
        );
        let sandbox = create_sandbox(&body, &format!("{BEHAVIOR} CONSTANT N = 1 ALIAS Shown"));
        sandbox.run_command("check Main.tla --const N=2", expected_exit_code);
    }
}
