//! `tlc` and the stand-in for `java`. The expected texts and exit codes are TLC's, unless a test says otherwise.

use std::io::Write;
use std::process::Command;

use serde_json::{Value, json};

use crate::support::{Output, Sandbox, assert_contains};

const SUCCESS: &str = "Model checking completed. No error has been found.\n";

const MODULE: &str = r#"---- MODULE M ----
EXTENDS Naturals, TLC
CONSTANT N
VARIABLES x, y
ASSUME PrintT("assumed") /\ N > 0
Init == x \in 0..1 /\ y = [a |-> {"s"}, b |-> (2 :> <<1>>)]
Add(i) == x < N /\ x' = x + i /\ UNCHANGED y
Reset == /\ x >= N
         /\ x' = 0 /\ UNCHANGED y
Next == Reset \/ \E i \in 1..2 : Add(i)
Stop == \E i \in 1..2 : Add(i)
Asserting == Add(1) /\ Assert(x < 2, "boom")
Dividing == Add(1) /\ 1 \div (2 - x) >= 0
Forever == x' = x + 1 /\ UNCHANGED y
Spec == Init /\ [][Next]_<<x, y>> /\ WF_x(Next)
Never == FALSE /\ x = 0 /\ y = 0
BelowTwo == x < 2
IsZero == x = 0
Divides == 1 \div (2 - x) >= 0
Grows == [][x' > x]_x
Settles == <>[](x = 9)
IsDeep == TLCGet("stats").diameter > 100
===="#;

fn create_sandbox(config: &str) -> Sandbox {
    let sandbox = Sandbox::new("");
    sandbox.write_file("M.tla", MODULE);
    sandbox.write_file("M.cfg", format!("CONSTANT N = 3 {config}"));
    sandbox
}

/// Runs the binary through a link named `java`.
#[track_caller]
fn run_java(sandbox: &Sandbox, arguments: &str, expected_exit_code: i32) -> Output {
    let link = sandbox.get_path("java");
    _ = std::os::unix::fs::symlink(env!("CARGO_BIN_EXE_fleetcheck"), &link);
    let mut command = Command::new(link);
    command
        .args(shlex::split(arguments).unwrap())
        .current_dir(sandbox.get_path(""));
    command
        .env("FLEETCHECK_DATA_DIR", sandbox.get_path("data"))
        .env_remove("FLEETCHECK_JAVA")
        .env_remove("CLASSPATH");
    let output = Output::from(command.output().unwrap());
    assert_eq!(
        output.exit_code, expected_exit_code,
        "{arguments}: {output:#?}"
    );
    output
}

#[test]
fn each_verdict_has_its_message_and_exit_code() {
    let y = r#"/\ y = [a |-> {"s"}, b |-> (2 :> <<1>>)]"#;
    let trace = format!(
        "Error: Invariant BelowTwo is violated.\nError: The behavior up to this point is:\n\
         State 1: <Initial predicate>\n/\\ x = 0\n{y}\n\n\
         State 2: <Add(2) line 7, col 11 to line 7, col 44 of module M>\n/\\ x = 2\n{y}\n\n"
    );
    let counts = "10 states generated, 5 distinct states found, 0 states left on queue.\n\
                  The depth of the complete state graph search is 3.\nFinished in ";
    for (config, expected_exit_code, expected) in [
        (
            "SPECIFICATION Spec",
            0,
            &*format!("\"assumed\"\n{SUCCESS}{counts}"),
        ),
        (
            "INIT Never NEXT Next",
            0,
            &format!("{SUCCESS}0 states generated"),
        ),
        ("INIT Init NEXT Stop", 11, "Error: Deadlock reached.\n"),
        ("SPECIFICATION Spec INVARIANT BelowTwo", 12, &trace),
        (
            "SPECIFICATION Spec INVARIANT IsZero",
            12,
            "Invariant IsZero is violated by the initial state:\n/\\ x = 1\n",
        ),
        (
            "SPECIFICATION Spec PROPERTY IsZero",
            13,
            "Error: Property IsZero is violated by the initial state:",
        ),
        (
            "SPECIFICATION Spec PROPERTY Grows",
            13,
            "Error: Action property Grows is violated.",
        ),
        (
            "SPECIFICATION Spec PROPERTY Settles",
            13,
            "\nBack to state 1: <Reset line 8, col 10 to line 9, col 33 of module M>",
        ),
        (
            "INIT Init NEXT Next PROPERTY Settles",
            13,
            "State 2: Stuttering",
        ),
        (
            "INIT Init NEXT Asserting",
            14,
            "the second argument was:\n\"boom\"\n",
        ),
        // TLC exits with 75 or 255, by the kind of the error.
        ("INIT Init NEXT Dividing", 75, "on line 13 of module M"),
        (
            "SPECIFICATION Spec INVARIANT Divides",
            76,
            "Error: Evaluating invariant Divides failed.",
        ),
        (
            "SPECIFICATION Spec POSTCONDITION IsDeep",
            10,
            "Postcondition IsDeep at line 22, col 11 to line 22, col 40 of module M is false.",
        ),
        ("INIT Missing", 151, "`Missing` is not defined"),
    ] {
        let output = create_sandbox(config).run_command("tlc M", expected_exit_code);
        assert_contains(&output.stdout, expected);
        assert_eq!(
            output.stdout.contains(SUCCESS),
            expected_exit_code == 0,
            "{config}"
        );
    }
}

#[test]
fn an_invalid_module_or_assumption_has_its_position() {
    let sandbox = create_sandbox("SPECIFICATION Spec");
    let output = sandbox.run_command("tlc M --const N=0", 10);
    assert_contains(
        &output.stdout,
        "\"assumed\"\nError: Assumption line 5, col 8 to line 5, col 33 of module M is false.",
    );
    sandbox.write_file("M.tla", MODULE.replace("IsZero == x", "IsZero == zz"));
    for output in [
        sandbox.run_command("tlc M", 150),
        run_java(&sandbox, "tla2sany.SANY M.tla", 255),
    ] {
        assert_contains(
            &output.stdout,
            "*** Errors: 1\n\nline 18, col 11 to line 18, col 12 of module M\n\n",
        );
    }
    sandbox.write_file("M.tla", MODULE);
    run_java(&sandbox, "tla2sany.SANY M.tla", 0);
}

#[test]
fn flags_are_applied_ignored_or_refused_by_name() {
    let sandbox = create_sandbox("SPECIFICATION Spec");
    sandbox.write_file("Stop.cfg", "CONSTANT N = 3 INIT Init NEXT Stop");
    sandbox.run_command("tlc -config Stop M.tla", 11);
    let ignored = "-metadir states -cleanup -noGenerateSpecTE -lncheck final -checkpoint 0 -difftrace -Xmx1g -Dtlc2.tool.impl.Tool.cdot=true";
    for target in ["-workers auto", "-workers 2 --local-cluster 2"] {
        let output = sandbox.run_command(
            &format!("tlc {ignored} M.tla -config Stop.cfg -deadlock {target}"),
            0,
        );
        assert_contains(
            &output.stdout,
            "8 states generated, 5 distinct states found",
        );
    }
    let mut command = sandbox.create_command("tlc -config Stop M");
    assert!(
        command
            .env("FLEETCHECK_TLC_OPTIONS", "-deadlock")
            .output()
            .unwrap()
            .status
            .success()
    );
    for (arguments, expected) in [
        ("-dfid 5 M", "unrecognized option: -dfid"),
        ("-Deadlok M", "unrecognized option: -Deadlok"),
        ("--fast M", "'--fast'"),
        ("-workers 0 M", "-workers needs a number"),
        ("M -config", "-config needs a value"),
        (
            "-simulate file=out M",
            "-simulate file=out is not supported",
        ),
        ("-dumpTrace tla out M", "-dumpTrace tla is not supported"),
        ("-dumpTrace json M.tla M", "M.tla"),
        ("-deadlock", "expected one TLA+ module"),
        ("Missing", "cannot read Missing.tla"),
    ] {
        assert_contains(
            &sandbox.run_command(&format!("tlc {arguments}"), 255).stdout,
            expected,
        );
    }
    assert_eq!(sandbox.read_file("M.tla"), MODULE);
}

/// TLC reports every violating state, and exits with 0.
#[test]
fn continue_reports_each_violated_property_once() {
    let sandbox = create_sandbox("SPECIFICATION Spec INVARIANTS BelowTwo, IsZero PROPERTY Grows");
    let output = sandbox.run_command("tlc -continue M", 12);
    for expected in [
        "Invariant BelowTwo is",
        "Invariant IsZero is",
        "property Grows is",
        "5 distinct states found",
    ] {
        assert_eq!(
            output.stdout.matches(expected).count(),
            1,
            "{expected}: {output:?}"
        );
    }
    assert!(!output.stdout.contains(SUCCESS));
}

#[test]
fn walks_and_stopped_searches_report_no_success() {
    let sandbox = create_sandbox("INIT Init NEXT Forever");
    for (options, expected) in [
        (
            "-simulate num=10 -depth 5 -seed -7",
            "Simulation using seed -7",
        ),
        ("-Dtlc2.TLC.stopAfter=1", "proves nothing"),
    ] {
        let output = sandbox.run_command(&format!("tlc {options} M"), 0);
        assert_contains(&output.stdout, expected);
        assert!(!output.stdout.contains(SUCCESS));
    }
    create_sandbox("INIT Init NEXT Forever INVARIANT BelowTwo").run_command("tlc -simulate M", 12);
}

#[test]
fn a_doubt_is_printed_and_allowed_unless_it_is_a_java_operator() {
    let sandbox = create_sandbox("SPECIFICATION Spec");
    sandbox.write_file(
        "M.tla",
        MODULE
            .replace(
                "x' = 0 /\\ UNCHANGED y",
                "x' = 0 /\\ y' = [y EXCEPT ![\"a\" \\o \"c\"] = 1]",
            )
            .replace("Naturals", "Naturals, Sequences"),
    );
    let output = sandbox.run_command("tlc -nowarning M", 0);
    assert_contains(
        &output.stdout,
        "Warning: M.tla:9: this EXCEPT changes nothing",
    );
    sandbox.write_file("M.java", "class M { public static Value Reset() {} }");
    assert_contains(
        &sandbox.run_command("tlc M", 255).stdout,
        "--allow java-operator",
    );
    sandbox.run_command("tlc M --allow java-operator", 0);
}

#[test]
fn the_graph_the_coverage_and_the_trace_are_written() {
    let sandbox = create_sandbox("SPECIFICATION Spec");
    let output = sandbox.run_command(
        "tlc -coverage 1 -dump dot,actionlabels graph -userFile printed M",
        0,
    );
    for expected in [
        "<Init line 6, col 1 to line 6, col 4 of module M>: 2:2\n",
        "<Add line 7, col 1 to line 7, col 6 of module M>: 3:6\n",
        "<Reset line 8, col 1 to line 8, col 5 of module M>: 0:2\n",
    ] {
        assert_contains(&output.stdout, expected);
    }
    assert_eq!(sandbox.read_file("printed"), "\"assumed\"\n");
    let graph = sandbox.read_file("graph.dot");
    assert_eq!(
        [
            " [label=\"/",
            "style = filled",
            " [label=\"Add(",
            " [label=\"Reset"
        ]
        .map(|it| graph.matches(it).count()),
        [5, 2, 6, 2]
    );
    assert_contains(
        &graph,
        r#"1 [label="/\\ x = 0\n/\\ y = [a |-> {\"s\"}, b |-> (2 :> <<1>>)]",style = filled]"#,
    );

    // The states have no end, so the dump ends at the level of the violation.
    let sandbox = create_sandbox("INIT Init NEXT Forever INVARIANT BelowTwo");
    sandbox.run_command("tlc -dump states M", 12);
    assert_eq!(
        sandbox.read_file("states.dump").matches("State ").count(),
        3
    );

    let sandbox = create_sandbox("SPECIFICATION Spec INVARIANT BelowTwo");
    sandbox.run_command("tlc -dumpTrace json trace.json M", 12);
    let states = [(1, 0), (2, 2)]
        .map(|(number, x)| json!([number, {"x": x, "y": {"a": ["s"], "b": {"2": [1]}}}]));
    let location =
        json!({"beginLine": 7, "beginColumn": 11, "endLine": 7, "endColumn": 44, "module": "M"});
    let action =
        json!({"name": "Add", "location": location, "context": {"i": 2}, "parameters": ["i"]});
    assert_eq!(
        serde_json::from_str::<Value>(&sandbox.read_file("trace.json")).unwrap(),
        json!({"counterexample": {"action": [[states[0], action, states[1]]], "state": states}, "vars": ["x", "y"]})
    );
}

#[test]
fn the_command_line_of_an_editor_gets_framed_messages() {
    let sandbox = create_sandbox("SPECIFICATION Spec PROPERTY Settles");
    sandbox.write_file(
        "M.tla",
        MODULE.replace("assumed", "@!@!@STARTMSG 2193:0 @!@!@"),
    );
    assert_contains(&run_java(&sandbox, "-version", 0).stderr, "version \"17");
    let arguments = "-cp missing/tla2tools.jar -XX:+UseParallelGC -DTLA-Library=missing tlc2.TLC M.tla -tool -modelcheck \
                     -config M.cfg -fp 7 -dumptrace tlc trace.bin -workers 1 -coverage 1";
    let output = run_java(&sandbox, arguments, 13);
    let codes = (output.stdout.lines())
        .filter_map(|it| it.strip_prefix("@!@!@STARTMSG ")?.strip_suffix(" @!@!@"));
    let mut codes = Vec::from_iter(codes);
    codes.dedup();
    assert_eq!(
        codes.join(" "),
        "2262:0 2187:0 2220:0 2219:0 2185:0 2190:0 2116:1 2264:1 2217:4 2122:4 1000:3 \
         2201:0 2773:0 2772:0 2202:0 2200:0 2199:0 2194:0 2186:0"
    );
    assert_contains(
        &run_java(&sandbox, "-cp tools.jar tlc2.REPL", 1).stderr,
        "not for tlc2.REPL",
    );
}

#[test]
fn modules_and_java_operators_are_found_in_the_archives_of_the_class_path() {
    let sandbox = create_sandbox("SPECIFICATION Spec");
    sandbox.write_file(
        "M.tla",
        MODULE
            .replace("Naturals", "Naturals, Bounds")
            .replace("x < N", "x < Limit"),
    );
    std::fs::create_dir_all(sandbox.get_path("tools/jars")).unwrap();
    let write_archive = |name, entries: &[(&str, &str)]| {
        let mut archive =
            zip::ZipWriter::new(std::fs::File::create(sandbox.get_path(name)).unwrap());
        for (name, text) in entries {
            archive
                .start_file(*name, zip::write::SimpleFileOptions::default())
                .unwrap();
            archive.write_all(text.as_bytes()).unwrap();
        }
        archive.finish().unwrap();
    };
    let modules = [
        ("Bounds.tla", "---- MODULE Bounds ----\nLimit == 3\n===="),
        ("tla2sany/StandardModules/Naturals.tla", "unusable"),
    ];
    write_archive("tools/jars/CommunityModules.jar", &modules);
    run_java(&sandbox, "-jar tla2tools.jar M", 150);
    for arguments in [
        "-jar tools/jars/tla2tools.jar M",
        "-cp tools/jars/* tlc2.TLC M --local-cluster 1",
    ] {
        assert_contains(
            &run_java(&sandbox, arguments, 0).stdout,
            "5 distinct states found",
        );
    }
    write_archive("tools/jars/overrides.jar", &[("Bounds.class", "")]);
    assert_contains(
        &run_java(&sandbox, "-cp tools/jars/* tlc2.TLC M", 255).stdout,
        "java-operator",
    );
}

#[test]
fn the_stand_in_translates_an_algorithm() {
    let sandbox = create_sandbox("");
    assert_contains(
        &run_java(&sandbox, "pcal.trans M", 255).stdout,
        "--algorithm not found",
    );
    let module = "---- MODULE A ----\n(* --algorithm A { variable x; { Set: x := 1 } } *)\n====\n";
    sandbox.write_file("A.tla", module.replace("x := 1", "y := 1"));
    assert_contains(
        &run_java(&sandbox, "pcal.trans A", 255).stdout,
        "at line 2, column 39",
    );
    sandbox.write_file("A.tla", module);
    run_java(
        &sandbox,
        "-cp tla2tools.jar pcal.trans -termination A.tla",
        0,
    );
    assert_contains(&sandbox.read_file("A.cfg"), "PROPERTY Termination");
    assert_contains(
        &run_java(&sandbox, "-jar tla2tools.jar A", 0).stdout,
        SUCCESS,
    );
}

/// TLC evaluates it, and exits with 10.
#[test]
fn a_simulation_refuses_a_postcondition() {
    let sandbox = create_sandbox("INIT Init NEXT Next POSTCONDITION IsDeep");
    let output = sandbox.run_command("tlc -simulate num=1 M", 255);
    assert_contains(&output.stdout, "cannot check a POSTCONDITION");
}

#[test]
fn a_file_in_two_directories_is_the_one_that_tlc_reads() {
    let sandbox = Sandbox::new("");
    std::fs::create_dir(sandbox.get_path("specs")).unwrap();
    let module = r"---- MODULE S ---- EXTENDS Naturals, H VARIABLE x
Init == x = 0 Next == x' = (x + 1) % 4 Below == x < K IsZero == x = 0 ====";
    for (name, text) in [
        ("specs/S.tla", module),
        ("specs/S.cfg", "INIT Init NEXT Next INVARIANT Below"),
        ("specs/H.tla", "---- MODULE H ---- K == 9 ===="),
        ("specs/MC.cfg", "INIT Init NEXT Next INVARIANT IsZero"),
        ("H.tla", "---- MODULE H ---- K == 2 ===="),
        ("MC.cfg", "INIT Init NEXT Next"),
    ] {
        sandbox.write_file(name, text);
    }
    let absolute_path = sandbox.get_path("specs/S.tla").display().to_string();
    for (path, expected_exit_codes) in [("specs/S.tla", [12, 0]), (&absolute_path, [0, 12])] {
        sandbox.run_command(&format!("tlc {path}"), expected_exit_codes[0]);
        sandbox.run_command(
            &format!("tlc -config MC.cfg {path}"),
            expected_exit_codes[1],
        );
    }
    sandbox.write_file("H.class", "damaged");
    assert_contains(
        &sandbox.run_command("tlc specs/S.tla", 255).stdout,
        "java-operator",
    );
}

#[test]
fn the_option_termination_in_a_module_reaches_the_configuration() {
    let sandbox = Sandbox::new("");
    let algorithm =
        "(* --algorithm A { variable x = 0; { loop: while (x < 2) { x := 1 - x } } } *)";
    sandbox.write_module(
        "A",
        &format!("(* PlusCal options (termination) *)\n{algorithm}"),
    );
    run_java(&sandbox, "pcal.trans A.tla", 0);
    run_java(&sandbox, "tlc2.TLC A.tla", 13);
    sandbox.write_file("A.cfg", r"SPECIFICATION Spec \* PROPERTY Termination");
    assert_contains(
        &run_java(&sandbox, "pcal.trans A.tla", 255).stdout,
        "PROPERTY Termination",
    );
}

#[test]
fn scripts_find_the_texts_of_each_version() {
    let output = create_sandbox("SPECIFICATION Spec PROPERTY Settles").run_command("tlc M", 13);
    assert_contains(
        &output.stdout,
        "Error: Temporal properties were violated.\nError: Temporal property Settles was violated.",
    );
    let sandbox = create_sandbox("SPECIFICATION Spec INVARIANT IsLarge");
    sandbox.write_file(
        "M.tla",
        MODULE.replace("IsDeep ==", "IsLarge == N > 9 IsDeep =="),
    );
    let output = sandbox.run_command("tlc M", 151);
    assert_contains(&output.stdout, "The invariant of IsLarge is equal to FALSE");
}
