//! A definition that the project's own Java code replaces in TLC is not evaluated in silence.

use std::io::Write;

use crate::doubts::create_sandbox;
use crate::support::{Sandbox, assert_contains};

/// Returns the start of a class whose constant pool has `texts`.
fn encode_constant_pool(texts: &[&str]) -> Vec<u8> {
    let header = [
        0xca,
        0xfe,
        0xba,
        0xbe,
        0,
        0,
        0,
        61,
        0,
        texts.len() as u8 + 1,
    ];
    let entries = texts
        .iter()
        .map(|text| [&[1, 0, text.len() as u8], text.as_bytes()].concat());
    header.into_iter().chain(entries.flatten()).collect()
}

/// Returns the parts of a class that annotate `identifier` of `Checks`. It also has the string `IsValid`.
fn encode_annotation(identifier: &str) -> Vec<u8> {
    let pool = encode_constant_pool(&["IsValid", "identifier", identifier, "module", "Checks"]);
    [&pool[..], &[0, 2, b's', 0, 3, 0, 4, b's', 0, 5]].concat()
}

fn create_archive(name: &str, content: &[u8]) -> Vec<u8> {
    let mut writer = zip::ZipWriter::new(std::io::Cursor::new(Vec::new()));
    writer
        .start_file(name, zip::write::SimpleFileOptions::default())
        .unwrap();
    writer.write_all(content).unwrap();
    writer.finish().unwrap().into_inner()
}

fn create_project(path: &str, content: &[u8]) -> Sandbox {
    let sandbox = create_sandbox(
        "EXTENDS Checks VARIABLE x Init == x = 0 Next == UNCHANGED x Holds == IsValid(x)",
        "INIT Init NEXT Next INVARIANT Holds",
    );
    sandbox.write_module("Checks", "IsValid(value) == TRUE Unused(value) == TRUE");
    std::fs::create_dir_all(sandbox.get_path("library")).unwrap();
    std::fs::create_dir_all(sandbox.get_path(path).parent().unwrap()).unwrap();
    sandbox.write_file(path, content);
    sandbox
}

#[test]
fn java_code_for_a_used_operator_is_a_doubt() {
    let class = encode_constant_pool(&["Checks", "IsValid"]);
    let annotated = encode_annotation("IsValid");
    let annotation = br#"@TLAPlusOperator(identifier = "IsValid", module = "Checks")"#;
    for (path, content) in [
        ("Checks.class", class.clone()),
        ("Checks.class", b"unreadable".to_vec()),
        ("library/tlc2/module/Checks.class", class.clone()),
        (
            "Checks.java",
            b"public static Value IsValid(Value value)".to_vec(),
        ),
        (
            "src/main/java/tlc2/overrides/Project.java",
            annotation.to_vec(),
        ),
        ("tlc2/overrides/Project.class", annotated.clone()),
        ("project.jar", create_archive("Checks.class", &class)),
        (
            "library/project.jar",
            create_archive("tlc2/overrides/Project.class", &annotated),
        ),
    ] {
        let sandbox = create_project(path, &content);
        let message = sandbox
            .run_command("check Main.tla --library library", 2)
            .stderr;
        assert_contains(&message, &format!("TLC may run {path}"));
        sandbox.run_command("check Main.tla --library library --allow java-operator", 0);
    }
}

#[test]
fn other_java_code_is_ignored() {
    for (path, content) in [
        (
            "Checks.class",
            encode_constant_pool(&["Checks", "Unused", "IsValidated"]),
        ),
        ("Other.class", encode_constant_pool(&["Checks", "IsValid"])),
        ("tlc2/overrides/Checks.class", encode_annotation("Unused")),
        ("damaged.jar", b"no archive".to_vec()),
    ] {
        create_project(path, &content).run_command("check Main.tla", 0);
    }
}

#[test]
fn an_annotated_class_of_another_package_is_found() {
    let annotation = br#"@Evaluation(definition = "IsValid", module = "Checks")"#;
    let sandbox = create_project("com/example/Project.java", annotation);
    std::fs::create_dir_all(sandbox.get_path("tlc2/overrides")).unwrap();
    sandbox.write_file("log.ndjson", r#"{"rule": "Next"}"#);
    for command in ["check Main.tla", "validate Main.tla log.ndjson"] {
        assert_contains(
            &sandbox.run_command(command, 2).stderr,
            "com/example/Project.java",
        );
        sandbox.run_command(&format!("{command} --allow java-operator"), 0);
    }
}

#[test]
fn a_class_for_an_own_module_with_a_community_name_is_found() {
    let sandbox = create_sandbox("EXTENDS Graphs ASSUME AreConnectedIn(1, 2, 3)", "");
    sandbox.write_module("Graphs", "AreConnectedIn(m, n, G) == TRUE");
    sandbox.run_command("check Main.tla", 0);
    sandbox.write_file("Graphs.class", encode_constant_pool(&["AreConnectedIn"]));
    assert_contains(
        &sandbox.run_command("check Main.tla", 2).stderr,
        "Graphs.class",
    );
}
