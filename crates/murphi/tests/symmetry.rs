//! Which constructs the symmetry analysis accepts, and the reasons that it gives for the others.

use fleetcheck_murphi::parse_model;
use fleetcheck_murphi::symmetry::{analyze_symmetry, format_scalarset};

const DECLARATIONS: &str = "
    type P: scalarset(3); Q: scalarset(2); Row: array [P] of 0..3;
    var a, b: Row; matrix: array [P] of array [P] of boolean; owner: P; data: Q;
        cells: array [P] of record x, y: 0..3; end; total: 0..9; offset: -3..3; flag: boolean;
    procedure set_cell(var cell: 0..3; value: 0..3); begin cell := value; end;
    procedure copy_row(var target: Row; var source: Row);
      begin for p: P do target[p] := source[p]; end; end;
    procedure fill_row(var target: Row; var source: 0..3);
      begin for p: P do target[p] := source + 1; end; end;
    function double_cell(p: P): 0..6; var sum: 0..6;
      begin sum := a[p]; sum := sum * 2; return sum; end;
    function mark_cell(p: P): boolean; begin b[p] := 1; return a[p] = 1; end;
    function has_zero(): boolean;
      begin for p: P do if a[p] = 0 then return true; end; end; return false; end;
    function find_zero(): P;
      begin for p: P do if a[p] = 0 then return p; end; end; return owner; end;
    function classify_row(): boolean;
      begin for p: P do if a[p] = 0 then return true; else return false; end; end; end;
    function sum_down(n: 0..3): 0..9;
      begin if n = 0 then return 0; end; return n + sum_down(n - 1); end;
    function search_down(n: 0..3): boolean;
      begin return n = 0 | exists p: P do a[p] = n & search_down(n - 1) end; end;
    startstate begin for p: P do owner := p; end; end;
";

/// Returns `NAME: reason` for each scalarset that is not symmetric.
fn list_reasons(items: &str, check_liveness: bool) -> Vec<String> {
    let model = parse_model("model.m", format!("{DECLARATIONS}{items}"), &[]).unwrap();
    let analysis = analyze_symmetry(&model, check_liveness);
    assert_eq!(analysis.symmetric.len() + analysis.asymmetric.len(), 2);
    (analysis.asymmetric.iter())
        .map(|(&scalarset, reason)| format!("{}: {reason}", format_scalarset(&model, scalarset)))
        .collect()
}

fn create_rule(body: &str) -> String {
    format!("ruleset self: P do rule begin {body} end; end;")
}

#[test]
fn accepts_order_independent_code() {
    for body in [
        "for p: P do a[p] := b[p]; b[p] := 0; end;",
        "for p: P do if a[p] = 1 then total := total + 1; end; end;",
        "for p: P do total := a[p] + total; end;",
        "for p: P do total := total - (a[p] = 0 ? 1 : 0); end;",
        "for p: P do total := total + double_cell(p); end;",
        "for p: P do if a[p] = 1 then flag := true; owner := self; undefine data; end; end;",
        "for p: P do cells[p].x := cells[self].y; end;",
        "for p: P do for q: P do matrix[p][q] := p = q; end; end;",
        "for p: P do set_cell(a[p], b[self]); end;",
        "for p: P do alias cell: cells[p] do cell.x := cell.y; end; end;",
        "for p: P do assert a[p] < 3; cover \"zero\" a[p] = 0; end;",
        "for p: P do total := total + sum_down(a[p]); end;",
        "copy_row(a, b); copy_row(a, a); fill_row(a, b[self]);",
        "flag := has_zero() & forall p: P do double_cell(p) < 4 end;",
        "clear a; clear cells;",
        "for i: 0..3 do total := i; end;",
    ] {
        assert_eq!(list_reasons(&create_rule(body), true), [""; 0], "{body}");
    }
}

#[test]
fn rejects_order_dependent_code() {
    for (body, expected) in [
        ("for p: P do owner := p; end;", "`owner`"),
        ("for p: P do total := a[p]; end;", "`total`"),
        ("for p: P do a[p] := a[self] + 1; end;", "`a`"),
        (
            "for p: P do total := total + 1; a[p] := total; end;",
            "`total`",
        ),
        ("for p: P do total := total + offset; end;", "`total`"),
        ("for p: P do total := a[p] - total; end;", "`total`"),
        (
            "for p: P do total := total + 1; total := total - a[p]; end;",
            "`total`",
        ),
        (
            "for p: P do if !flag then a[p] := 1; flag := true; end; end;",
            "`flag`",
        ),
        (
            "for p: P do if a[p] = 0 then flag := true; else flag := false; end; end;",
            "`flag`",
        ),
        (
            "for p: P do for q: P do matrix[p][q] := matrix[q][p]; end; end;",
            "`matrix`",
        ),
        ("for p: P do set_cell(a[self], b[p]); end;", "`a`"),
        ("for p: P do b := a; a[p] := 0; end;", "`a`"),
        (
            "alias cell: a[self] do for p: P do a[p] := cell + 1; end; end;",
            "`a`",
        ),
        ("fill_row(a, a[self]);", "`a`"),
        ("owner := find_zero();", "returns early"),
        ("flag := classify_row();", "returns early"),
        (
            "for p: P do a[p] := 0; if b[p] = 0 then return; end; end;",
            "returns early",
        ),
        ("flag := exists p: P do mark_cell(p) end;", "side effect"),
        ("for p: P do assume a[p] = 0; end;", "`assume`"),
        ("clear owner;", "`clear`"),
        ("flag := search_down(3);", "recursive"),
    ] {
        let reasons = list_reasons(&create_rule(body), true);
        assert!(
            matches!(&reasons[..], [reason] if reason.starts_with("P: ") && reason.contains(expected)),
            "{body}: {reasons:?}"
        );
    }
}

#[test]
fn rejects_liveness_of_one_value_only_if_it_is_checked() {
    let items = "ruleset p: P do liveness a[p] = 0; end; liveness forall q: Q do data = q end;";
    let line = DECLARATIONS.lines().count() + 1;
    let reason = "a liveness property in a ruleset over it singles out one value";
    assert_eq!(
        list_reasons(items, true),
        [format!("P: {reason} (line {line})")]
    );
    assert_eq!(list_reasons(items, false), [""; 0]);
}

#[test]
fn rejects_assumption_of_one_value() {
    let reasons = list_reasons("ruleset q: Q do assume data != q | flag; end;", true);
    assert!(matches!(&reasons[..], [reason] if reason.starts_with("Q: an assumption")));
}

#[test]
fn rejects_conversions_between_scalarsets() {
    let declarations = "type P: scalarset(2); Q: scalarset(2);
        var p: P; q: Q; a: array [P] of boolean; b: array [Q] of boolean;
        procedure read_value(value: P); begin end;
        procedure read_reference(var value: P); begin end;
        function get_value(): P; begin return p; end;
        startstate begin end;";
    for item in [
        "rule begin p := q; end;",
        "rule begin a := b; end;",
        "rule begin a[q] := true; end;",
        "rule begin read_value(q); end;",
        "rule begin read_reference(q); end;",
        "rule begin q := get_value(); end;",
        "rule begin p := a[p] ? p : q; end;",
        "rule begin switch p case q: end; end;",
        "function convert_value(): P; begin return q; end;",
        "invariant p != q;",
        "invariant a = b;",
    ] {
        let model = parse_model("model.m", format!("{declarations}{item}"), &[]).unwrap();
        assert_eq!(analyze_symmetry(&model, true).asymmetric.len(), 2, "{item}");
    }
}

/// The analysis relies on the type checker for these.
#[test]
fn never_sees_scalarsets_as_numbers() {
    for body in [
        "flag := owner < self;",
        "flag := owner = 0;",
        "owner := 0;",
        "owner := self + 1;",
        "total := owner;",
        "total := owner & self;",
        "total := -owner;",
        "a[0] := 0;",
        "for i := owner to self do end;",
        "switch owner case 0: end;",
    ] {
        let text = format!("{DECLARATIONS}{}", create_rule(body));
        assert!(parse_model("model.m", text, &[]).is_err(), "{body}");
    }
}

/// Returns the reasons against a rule with `body` within a `choose` over `net`.
fn list_multiset_reasons(body: &str) -> Vec<String> {
    let items = format!(
        "type Node: union {{ enum {{ Home }}, P }};
         var net, other: multiset [4] of Node; sharers: multiset [3] of P; node: Node;
         procedure send(target: Node); var copy: Node; begin
           assert MultisetCount(i: net, true) < 4; copy := target; MultisetAdd(copy, net); end;
         choose k: net do alias chosen: net[k] do {} end; end;",
        create_rule(body)
    );
    list_reasons(&items, true)
}

#[test]
fn accepts_order_independent_code_on_multisets() {
    for body in [
        "for n: Node do send(n); end; MultisetRemove(k, net);",
        "for p: P do if p != chosen then send(chosen); end; end;",
        "for p: P do if MultisetCount(i: sharers, sharers[i] = p) > 0 then
           MultisetRemovePred(i: sharers, p = sharers[i]); send(p); end; end;",
        "for p: P do if MultisetCount(i: sharers, sharers[i] = p) = 0 then MultisetAdd(p, sharers); end; end;",
        "if flag then MultisetRemove(k, net); send(Home); else node := chosen; MultisetRemove(k, net); end;",
        "MultisetRemovePred(i: sharers, sharers[i] != chosen); clear sharers; clear node;",
    ] {
        assert_eq!(list_multiset_reasons(body), [""; 0], "{body}");
    }
}

#[test]
fn rejects_code_that_depends_on_the_order_of_a_multiset() {
    for (body, reason) in [
        ("for n: Node do node := n; end;", "a loop on `node`"),
        ("for p: P do if MultisetCount(i: net, true) < 4 then MultisetAdd(p, net); end; end;", "a loop on `net`"),
        ("for p: P do if a[p] = 0 then assert MultisetCount(i: net, true) < 3; MultisetAdd(p, net);
          else MultisetAdd(p, net); end; end;", "a loop on `net`"),
        ("for p: P do MultisetRemovePred(i: net, net[i] = p); send(p); end;", "a loop on `net`"),
        ("MultisetRemovePred(i: net, MultisetCount(j: net, true) > 1);", "a loop on `net`"),
        ("MultisetRemovePred(i: net, net[i] = chosen);", "a loop on `net`"),
        ("flag := MultisetCount(i: sharers, mark_cell(sharers[i])) = 1;", "has a side effect"),
        ("MultisetRemove(k, net); for p: P do send(p); end; node := chosen;", "has replaced it"),
        ("net := other; node := net[k];", "has replaced it"),
        ("while flag do node := chosen; send(Home); MultisetRemovePred(i: net, net[i] = self); end;", "has replaced it"),
    ] {
        let reasons = list_multiset_reasons(body);
        assert!(reasons.first().is_some_and(|it| it.contains(reason)), "{body}: {reasons:?}");
    }
}
