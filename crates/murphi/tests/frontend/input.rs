//! File encodings and constant overrides.

use fleetcheck_murphi::{ModelError, parse_model};

use crate::{DIALECT, compile_source};

#[test]
fn reads_files_as_editors_save_them() {
    let expected = format!("{:?}", compile_source(DIALECT).unwrap());
    let variants = [
        format!("\u{feff}{DIALECT}").into_bytes(),
        DIALECT.replace('\n', "\r\n").into_bytes(),
        DIALECT.replace('\n', "\r").into_bytes(),
        DIALECT.replace("\n  ", "\n\t\u{a0}").into_bytes(),
        [
            b"/* \xe9\xff\x00\x1b */",
            DIALECT.as_bytes(),
            b"-- \xc3\x00",
        ]
        .concat(),
    ];
    for (index, variant) in variants.iter().enumerate() {
        let program = format!("{:?}", compile_source(variant).unwrap());
        assert!(program == expected, "variant {index} differs");
    }
}

#[test]
fn names_utf16_as_the_cause() {
    let bytes: Vec<_> = "\u{feff}var x: boolean;"
        .encode_utf16()
        .flat_map(u16::to_le_bytes)
        .collect();
    assert!(
        compile_source(bytes)
            .unwrap_err()
            .message
            .contains("UTF-16")
    );
}

fn evaluate_constants(overrides: &[(&str, &str)]) -> Result<Vec<i64>, ModelError> {
    let source = "type Mode: enum { Fast, Safe };
        const N: 2; DOUBLE: 2 * N; FLAG: false; MODE: Fast;
        rule const LOCAL: 1; N: 1; type Unit: 1 .. N; Reverse: N .. 1; begin end";
    let overrides: Vec<_> = overrides
        .iter()
        .map(|&(name, value)| (name.into(), value.into()))
        .collect();
    let model = parse_model("model.m", source, &overrides)?;
    Ok(model
        .constants
        .iter()
        .map(|constant| constant.value)
        .collect())
}

#[test]
fn overrides_constants_and_those_derived_from_them() {
    assert_eq!(evaluate_constants(&[]).unwrap(), [2, 4, 0, 0]);
    let overrides = [
        ("N", "1"),
        ("N", "-0x10"),
        ("FLAG", "True"),
        ("MODE", "Safe"),
    ];
    assert_eq!(evaluate_constants(&overrides).unwrap(), [-16, -32, 1, 1]);
}

#[test]
fn refuses_invalid_overrides() {
    for (name, value, expected) in [
        (
            "n",
            "1",
            "no such top-level constant (declared: N, DOUBLE, FLAG, MODE)",
        ),
        ("LOCAL", "1", "no such top-level constant"),
        ("N", "true", "`true` is not a valid integer"),
        ("N", "", "not a valid integer"),
        (
            "N",
            "99999999999999999999",
            "exceeds the signed 64-bit range",
        ),
        ("N", "9223372036854775807", "overflows 64 bits"),
        ("FLAG", "1", "expected true or false, found `1`"),
        ("MODE", "safe", "expected one of Fast, Safe, found `safe`"),
    ] {
        let error = evaluate_constants(&[(name, value)]).unwrap_err();
        assert!(error.message.contains(expected), "{name}={value}: {error}");
    }
}

#[test]
fn evaluates_operators_with_rumurs_precedence() {
    for (expression, expected) in [
        ("1 + 2 * 3", 7),
        ("10 - 3 - 2", 5),
        ("-7 / 2", -3),
        ("-7 % 2", -1),
        ("1 << 1 + 1", 4),
        ("8 << -2", 2),
        ("-8 >> 1", -4),
        ("-1 >> 64", 0),
        ("1 | 2 ^ 3 & 6", 1),
        ("~0 + 010", 7),
        ("!1 = 2", 1),
        ("!false & false", 0),
        ("false & false | true", 1),
        ("false && false | true", 0),
        ("false -> 1 / 0 = 0", 1),
        ("true | false ? 1 : 1 / 0", 1),
    ] {
        let model = parse_model("model.m", format!("const C: {expression}"), &[]).unwrap();
        assert_eq!(model.constants[0].value, expected, "{expression}");
    }
}

#[test]
fn records_a_conversion_between_scalarsets() {
    let find_conversion = |statement: &str| {
        let source =
            format!("type P: scalarset(2); Q: scalarset(2); var p: P; q: Q; rule {statement} end");
        let model = parse_model("model.m", source, &[]).unwrap();
        model
            .scalarset_conversion
            .map(|span| model.get_text(span).to_owned())
    };
    assert_eq!(find_conversion("p := p; q := q"), None);
    assert_eq!(find_conversion("p := q").as_deref(), Some("q"));
}
