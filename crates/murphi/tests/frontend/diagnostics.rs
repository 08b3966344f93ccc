//! What users read when a model is invalid.

use std::fmt::Write;

use crate::compile_source;

/// Each case is the second line of a model that starts with these declarations.
const DECLARATIONS: &str = "const N: 2; type P: scalarset(N); E: enum { A, B }; \
    var x: 0..3; b: boolean; p: P; r: record f: E end; a: array [P] of boolean;\n";

fn render_reports(cases: &[&str]) -> String {
    let mut reports = String::new();
    for case in cases {
        let error = compile_source(format!("{DECLARATIONS}{case}\n")).expect_err(case);
        writeln!(reports, "{error}\n").unwrap();
    }
    reports
}

#[test]
fn reports_syntax_errors() {
    let reports = render_reports(&[
        "rule begin x := 1 x := 2 end",
        "rule begin x = 1; end",
        "rule x = 1 begin x := 2 end",
        "rule begin x := ; end",
        "rule begin if b x := 1 end end",
        "rule begin for i: P do a[i] := b; endif end",
        "rule begin x := 1;",
        "var y 0..1;",
        "var y: ;",
        "var type: boolean;",
        "rule \"unfinished begin end",
        "/* unfinished",
        "invariant x = 09",
        "invariant x = 9223372036854775808",
        "invariant x @ 1",
        "invariant 0 < x < 3",
        "invariant b -> b -> b",
        "// comment",
        "end",
    ]);
    insta::assert_snapshot!(reports);
}

#[test]
fn reports_invalid_unions_and_multisets() {
    let reports = render_reports(&[
        "type U: union { P, 0..1 };",
        "type U: union { P, E, P };",
        "type L: scalarset(65535); U: union { L, E };",
        "var u: union { P, enum { C } }; invariant u = A",
        "var u: union { P, E }; invariant IsMember(u, u)",
        "invariant IsMember(p, E)",
        "invariant x = UNDEFINED",
        "type M: MultiSet [0] of E;",
        "type M: MultiSet [2] of record m: MultiSet [2] of E end;",
        "var m: multiset [2] of E; invariant m = m",
        "var m: multiset [2] of E; invariant m[0] = A",
        "var m, n: multiset [2] of E; invariant MultisetCount(i: m, n[i] = A) = 0",
        "var m: multiset [2] of E; choose i: m do rule x := i end end",
        "var m: multiset [2] of E; choose i: m do invariant m[i] = A end",
        "var m: multiset [2] of E; choose i: m do fair rule x := 0 end end",
        "var m: multiset [2] of E; rule MultisetAdd(A) end",
        "var m: multiset [2] of E; rule MultisetDelete(A, m) end",
        "function f(): boolean; begin x := 0; return b end; rule 1 \"a\" f() ==> end; rule end",
    ]);
    insta::assert_snapshot!(reports);
}

#[test]
fn explains_the_habits_of_other_languages() {
    let reports = render_reports(&[
        "rule b and x = 1 ==> end",
        "invariant not b",
        "invariant not (b)",
        "var s: set of P;",
        "var s: multiset of E;",
        "var s: array [P] of queue of E;",
        "rule MultiSetAdd(A, a) end",
        "var m: record from: P; to: P end; rule m.to := p; p := m.to end",
        "var m: record type: E end; invariant m.type = A",
        "type F: enum { Pending, Error };",
    ]);
    insta::assert_snapshot!(reports);
}

/// Returns the line of each error in `source`, which follows the declarations.
fn list_error_lines(source: &str) -> Vec<usize> {
    let report = compile_source(format!("{DECLARATIONS}{source}"))
        .unwrap_err()
        .report;
    let locations = report.split("[model.m:").skip(1);
    locations
        .map(|rest| rest.split(':').next().unwrap().parse().unwrap())
        .collect()
}

#[test]
fn reports_several_errors_but_not_their_consequences() {
    let syntax_errors = "var s: set of P; m: record to: P end;
        ruleset i: P do
          rule a[i] or b ==> m.to := i; x = 1 end;
          rule x := 2 end;
        end;
        rule x := 1
        invariant b; invariant (b";
    assert_eq!(list_error_lines(syntax_errors), [2, 2, 4, 4, 8, 8]);
    let type_errors = "type T: 0 .. M; var t: T; u: Unknown;
        rule y > 0 ==> t := 1;
          if b then x := b end;
          x := 1; u := p; p := 0;
        end;
        invariant t = 1; invariant r.g = A;";
    assert_eq!(list_error_lines(type_errors), [2, 2, 3, 4, 5, 7]);
    for error in [
        "rule x := b end;\n",
        "rule x = b end;\n",
        "invariant b and b;\n",
    ] {
        assert_eq!(list_error_lines(&error.repeat(30)), Vec::from_iter(2..12));
    }
}

#[test]
fn reports_type_errors() {
    let reports = render_reports(&[
        "invariant X = 1",
        "invariant b = E",
        "var x: boolean;",
        "type T: record g, g: E end;",
        "type T: 3 .. N;",
        "type T: 0 .. x;",
        "type T: scalarset(N - 2);",
        "const M: 1 / (N - 2);",
        "const M: x;",
        "rule begin p := 0 end",
        "rule begin x := b end",
        "rule begin r.g := A end",
        "rule begin a[0] := true end",
        "rule begin x[0] := 1 end",
        "rule begin N := 1 end",
        "rule begin if x then end end",
        "rule begin b := isundefined(r) end",
        "rule begin for i := N to 1 do end end",
        "rule begin return 1 end",
        "rule begin liveness b end",
        "ruleset i: 0..1 do rule begin alias j: i do j := 0 end end end",
        "procedure f(v: E); begin v := A end",
        "procedure f(var v: 0..2); begin f(x) end",
        "procedure f(); begin f(1) end",
        "procedure f(); begin b := f() end",
        "function f(): E; begin return end",
    ]);
    insta::assert_snapshot!(reports);
}

#[test]
fn refuses_a_property_that_reaches_an_assume_statement() {
    let functions = "procedure require(); assume false end;
        function test(): boolean; require(); return true end;
        rule test() ==> end;\n";
    for property in [
        "invariant true | test()",
        "liveness forall b: boolean do test() end",
        "cover test()",
        "assume test()",
        "alias holds: test() do invariant holds end",
    ] {
        let error = compile_source(format!("{functions}{property}")).unwrap_err();
        let column = property.find("test").unwrap() as u32 + 1;
        assert_eq!(error.position, Some((4, column)), "{error}");
        assert!(
            error.message.contains("`assume` statement on line 1"),
            "{error}"
        );
    }
}

#[test]
fn counts_columns_in_characters() {
    let error = compile_source("\n\t/* é */ invariant unknown").unwrap_err();
    assert_eq!(error.position, Some((2, 20)));
    assert!(error.report.contains("model.m:2:20"), "{error}");
}

#[test]
fn escapes_control_characters() {
    let source = "/* \x1b[2J \u{202e} \u{9b} */ invariant \x07";
    let error = fleetcheck_murphi::parse_model("\x1b]0;title.m", source, &[]).unwrap_err();
    let is_raw =
        |character: char| character == '\u{202e}' || (character.is_control() && character != '\n');
    assert!(!error.report.contains(is_raw), "{:?}", error.report);
    assert!(error.report.contains(r"\u{1b}[2J"), "{error}");
}

#[test]
fn clips_long_lines_and_names() {
    let padding = "x".repeat(100_000);
    let error =
        compile_source(format!("/*{padding}*/ invariant {padding} /*{padding}*/")).unwrap_err();
    assert_eq!(error.position, Some((1, 100_016)));
    assert!(error.report.len() < 2_000, "{} bytes", error.report.len());
}
