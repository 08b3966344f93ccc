//! PlusCal algorithms without a translation, and `translate`.

use rayon::prelude::*;

use crate::support::{Output, Sandbox, assert_contains, encode_for_windows};
use crate::tla_corpus::{get_shared_directory, read_rows};

/// Files with the output of the reference translator.
const FIXTURES: [&str; 5] = [
    include_str!("../fixtures/generated_labels.tla"),
    include_str!("../fixtures/labeling_rules.tla"),
    include_str!("../fixtures/shared_procedure.tla"),
    include_str!("../fixtures/tail_calls.tla"),
    include_str!("../fixtures/translated_algorithm.tla"),
];

const COUNTER: &str = r"---- MODULE Main ----
EXTENDS Naturals
(* --algorithm Counter
variables count = 0;
process Worker \in 1..2
variable copy;
begin
  Read: copy := count;
  Write: count := copy + 1;
end process;
end algorithm; *)
\* Zähler
IsExact == count < 2
====
";

fn create_sandbox(text: impl AsRef<[u8]>, config: &str) -> Sandbox {
    let sandbox = Sandbox::new("");
    sandbox.write_file("Main.tla", text);
    sandbox.write_file("Main.cfg", config);
    sandbox
}

fn create_module(algorithm: &str) -> String {
    format!(
        "---- MODULE Main ----\nEXTENDS Integers, Sequences, TLC\n(* --algorithm Main {algorithm} *)\n====\n"
    )
}

/// Keeps the markers. Returns `None` if `text` has none.
fn remove_translation(text: &str) -> Option<String> {
    let (head, rest) = text.split_once(r"\* BEGIN TRANSLATION")?;
    let (_, tail) = rest.split_once(r"\* END TRANSLATION")?;
    Some(format!(
        "{head}\\* BEGIN TRANSLATION\n\\* END TRANSLATION{tail}"
    ))
}

#[test]
fn an_algorithm_has_the_states_of_its_reference_translation() {
    for text in FIXTURES {
        let constant = if text.contains("defaultInitValue") {
            "CONSTANT defaultInitValue = defaultInitValue"
        } else {
            ""
        };
        let sandbox = create_sandbox(text, &format!("SPECIFICATION Spec {constant}"));
        let check_states = || {
            let command = "check Main.tla --json --max-depth 12 --deadlock off";
            let result =
                Output::from(sandbox.create_command(command).output().unwrap()).parse_json();
            ["verdict", "states", "transitions", "state_digest"].map(|key| result[key].clone())
        };
        let expected = check_states();
        assert!(expected[1].as_u64() > Some(1), "{expected:?}");
        sandbox.write_file("Main.tla", remove_translation(text).unwrap());
        assert_eq!(check_states(), expected, "{text}");
        sandbox.run_command("translate Main.tla", 0);
        assert_eq!(check_states(), expected, "{text}");
    }
}

#[test]
fn a_trace_has_the_lines_of_the_algorithm() {
    let sandbox = create_sandbox(COUNTER, "SPECIFICATION Spec INVARIANT IsExact");
    for options in ["--schedule-out schedule.json", "--local-cluster 2"] {
        let result = sandbox
            .run_command(&format!("check Main.tla --json {options}"), 1)
            .parse_json();
        let violation = &result["violation"];
        let lines = Vec::from_iter(
            (1..=4).map(|index| violation["trace"][index]["line"].as_u64().unwrap()),
        );
        assert_eq!((lines, &violation["line"]), (vec![8, 9, 8, 9], &13.into()));
        assert_eq!(violation["sources"]["9"], "  Write: count := copy + 1;");
    }
    sandbox.run_command("replay Main.tla schedule.json", 1);
    assert_eq!(sandbox.read_file("Main.tla"), COUNTER);
}

#[test]
fn the_mutants_of_an_algorithm_need_no_value_for_its_uninitialized_variables() {
    let sandbox = create_sandbox(
        COUNTER.replace("count < 2", "count < 3"),
        "SPECIFICATION Spec INVARIANT IsExact",
    );
    let output = sandbox
        .create_command("mutate Main.tla --json")
        .output()
        .unwrap();
    let mutants = Output::from(output).parse_json()["mutants"].take();
    assert!(
        mutants.as_array().unwrap().iter().any(|it| it["line"] == 9),
        "{mutants}"
    );
}

#[test]
fn an_imported_algorithm_reports_its_own_lines() {
    let sandbox = create_sandbox(COUNTER.replace("copy + 1", r"1 \div copy"), "");
    sandbox.write_file("MC.tla", "---- MODULE MC ----\nEXTENDS Main\n====");
    sandbox.write_file("MC.cfg", "SPECIFICATION Spec");
    let violation = &sandbox.run_command("check MC.tla --json", 1).parse_json()["violation"];
    assert_eq!(
        (&violation["file"], &violation["line"]),
        (&"Main.tla".into(), &9.into())
    );
    sandbox.write_file("Main.tla", COUNTER.replace("copy + 1", "cpy + 1"));
    assert_contains(
        &sandbox.run_command("check MC.tla", 2).stderr,
        "Main.tla:9:19",
    );
}

#[test]
fn translate_keeps_the_rest_of_the_file_and_its_encoding() {
    let sandbox = create_sandbox(
        COUNTER,
        "SPECIFICATION Spec CONSTANT defaultInitValue = unset",
    );
    sandbox.run_command("translate Main.tla", 0);
    let translated = sandbox.read_file("Main.tla");
    let markers = "\\* BEGIN TRANSLATION\n\\* END TRANSLATION\n";
    assert_eq!(
        remove_translation(&translated).unwrap(),
        COUNTER.replace("*)\n", &format!("*)\n{markers}"))
    );
    assert_contains(
        &sandbox.run_command("translate Main.tla", 0).stdout,
        "up to date",
    );
    let list_encodings = |text: &str| {
        let latin1 = Vec::from_iter(text.chars().map(|it| it as u8));
        encode_for_windows(text)
            .into_iter()
            .chain([latin1, text.replace('\n', "\r").into()])
    };
    for (bytes, expected) in list_encodings(COUNTER).zip(list_encodings(&translated)) {
        sandbox.write_file("Main.tla", bytes);
        sandbox.run_command("translate Main.tla", 0);
        assert_eq!(
            std::fs::read(sandbox.get_path("Main.tla")).unwrap(),
            expected
        );
        sandbox.run_command("check Main.tla", 0);
    }
}

#[test]
fn translate_replaces_a_stale_translation_and_its_checksums() {
    let stale = "*)\n\\* BEGIN TRANSLATION (chksum(pcal) = \"1a\" /\\ chksum(tla) = \"2b\")\n\
                 VARIABLES pc, count\nSpec == pc = <<0, 0>> /\\ count = 0 /\\ [][FALSE]_count\n\\* END TRANSLATION\n";
    let sandbox = create_sandbox(COUNTER.replace("*)\n", stale), "SPECIFICATION Spec");
    assert_contains(
        &sandbox.run_command("check Main.tla", 2).stderr,
        "fleetcheck translate",
    );
    sandbox.run_command("translate Main.tla", 0);
    assert!(!sandbox.read_file("Main.tla").contains("chksum"));
    sandbox.run_command("check Main.tla", 0);
}

#[test]
fn a_substitution_keeps_the_nesting_of_bulleted_lists() {
    // `long` becomes `long'[self]`, and `parameter` becomes `1`, before the inner bullets.
    let algorithm = r"{
  macro Test(parameter) {
    assert long = 2 /\ parameter = 1 /\ ~ /\ FALSE
                                          /\ \/ TRUE
                                             \/ FALSE
                                     /\ \/ long = 2
                                        \/ FALSE
  }
  process (Worker \in {1}) variable long = 0; { Start: long := 2; Test(1) } }";
    let sandbox = create_sandbox(create_module(algorithm), "SPECIFICATION Spec");
    sandbox.run_command("check Main.tla", 0);
    sandbox.write_file(
        "Main.tla",
        create_module(&algorithm.replace(r"\/ long = 2", r"\/ long = 0")),
    );
    sandbox.run_command("check Main.tla", 1);
}

#[test]
fn fairness_follows_the_declarations_and_the_options() {
    for (options, header, label, expected_exit_code) in [
        ("", "", "Set:", 1),
        ("", "fair+", "Set:", 0),
        ("", "fair", "Set:", 1),
        ("", "fair", "Set:+", 0),
        ("", "fair+", "Set:-", 1),
        ("sf", "", "Set:", 0),
        ("wf", "", "Set:", 1),
        ("nof", "fair+", "Set:", 1),
    ] {
        let algorithm = format!(
            r"{{ variables isOpen = FALSE, isSet = FALSE; define {{ Finishes == <>isSet }}
            fair process (Toggler = 1) {{ Toggle: while (TRUE) {{ isOpen := ~isOpen }} }}
            {header} process (Setter = 2) {{ {label} await isOpen; isSet := TRUE }} }}
            PlusCal options ({options})"
        );
        create_sandbox(
            create_module(&algorithm),
            "SPECIFICATION Spec PROPERTY Finishes",
        )
        .run_command("check Main.tla", expected_exit_code);
    }
}

#[test]
fn an_invalid_algorithm_is_refused_with_its_cause_and_stays_unchanged() {
    let doubling =
        String::from_iter((0..30).map(|it| format!("macro M{}(a) {{ M{it}(a + a) }} ", it + 1)));
    for (body, expected) in [
        ("{ a: x := 1; x := 2 }", "needs a label, because it assigns"),
        (
            "{ a: skip; while (x < 1) { skip } }",
            "because it is a `while`",
        ),
        (
            "{ a: if (x = 0) { goto a }; skip }",
            "the statement before it",
        ),
        ("process (P = 1) { skip }", "the first of its body"),
        ("{ a: with (i = 1) { b: skip } }", "cannot contain a label"),
        ("{ a: with (i = 1) { x := 1; x := 2 } }", "assigned twice"),
        ("{ a: x := 1 || x := 2 }", "assigned twice"),
        ("{ a: skip; a: skip }", "`a` is used twice"),
        ("{ Done: skip }", "reserved"),
        ("{ a: goto b }", "no label `b`"),
        ("{ a: y := 1 }", "no variable"),
        ("{ a: x = 1 }", "an assignment is"),
        ("{ a: x := 1 ? 2 }", "unexpected character"),
        ("{ a: return }", "outside a procedure"),
        ("{ a: call P() }", "no procedure"),
        (
            "procedure P(n) { p: return } { a: call P() }",
            "takes 1 arguments, not 0",
        ),
        ("macro M() { M() } { a: M() }", "calls itself"),
        (
            "macro M() { b: skip } { a: M() }",
            "a macro cannot contain a label",
        ),
        (
            "{ a: skip } } PlusCal options (fast)",
            "`fast` is no PlusCal option",
        ),
        (
            &format!("macro M0(a) {{ x := a }} {doubling} {{ a: M30(1) }}"),
            "expands to more than",
        ),
        (&"{".repeat(1000), "nesting of more than"),
    ] {
        let text = create_module(&format!("{{ variable x = 0; {body} }}"));
        let sandbox = create_sandbox(&text, "SPECIFICATION Spec");
        for command in ["check Main.tla", "translate Main.tla"] {
            let output = sandbox.run_command(command, 2);
            assert_contains(&output.stderr, expected);
            assert_contains(&output.stderr, "Main.tla:3:");
        }
        assert_eq!(sandbox.read_file("Main.tla"), text);
    }
}

#[test]
fn an_algorithm_beside_declared_variables_is_documentation() {
    let text = create_module("a sketch")
        .replace("====", "VARIABLE x\nInit == x = 0\nNext == x' = x\n====");
    create_sandbox(text, "INIT Init NEXT Next").run_command("check Main.tla", 0);
}

#[test]
#[ignore = "needs the corpus in FLEETCHECK_SHARED"]
fn the_algorithms_of_the_corpus_have_the_results_of_their_translations() {
    let corpus = get_shared_directory("tla");
    let mut rows = read_rows(&corpus.join("expected.tsv"));
    // The translation of this module is stale.
    rows.retain(|row| !row["spec"].contains("none_atomic") && row["verdict"] != "error");
    rows.retain(|row| row["tlc_seconds"].parse().is_ok_and(|it: f64| it <= 30.0));
    let compared_rows = rows.par_iter().filter(|row| {
        let (sandbox, path) = (Sandbox::new(""), corpus.join(&row["spec"]));
        let check_module = |module: &std::path::Path| {
            let mut command =
                sandbox.create_command("check --json --threads 1 --memory-limit 2GiB --allow all");
            command
                .arg(module)
                .arg("--config")
                .arg(corpus.join(&row["config"]));
            for library in ["tlaplus_CommunityModules", "tlaplus_tlapm"] {
                command.arg("--library").arg(corpus.join(library));
            }
            let result = Output::from(command.output().unwrap()).parse_json();
            [
                &result["verdict"],
                &result["states"],
                &result["violation"]["length"],
            ]
            .map(Clone::clone)
        };
        let mut has_algorithm = false;
        for entry in path.parent().unwrap().read_dir().unwrap().flatten() {
            let name = entry.file_name().into_string().unwrap();
            if name.ends_with(".tla") {
                let text =
                    String::from_utf8_lossy(&std::fs::read(entry.path()).unwrap()).into_owned();
                let untranslated = remove_translation(&text);
                has_algorithm |= untranslated.is_some();
                sandbox.write_file(&name, untranslated.unwrap_or(text));
            }
        }
        if has_algorithm {
            let copy = sandbox.get_path("").join(path.file_name().unwrap());
            assert_eq!(
                check_module(&copy),
                check_module(&path),
                "{}",
                row["config"]
            );
        }
        has_algorithm
    });
    let row_count = compared_rows.count();
    assert!(row_count >= 30, "{row_count} rows");
}
