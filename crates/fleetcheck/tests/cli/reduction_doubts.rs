//! A `SYMMETRY`, a `VIEW` or a constraint that may hide a violation is settled by a bounded search, or is a doubt.

use serde_json::Value;

use crate::doubts::{create_sandbox, write_suite};
use crate::local_cluster::{CLUSTER, TestCluster};
use crate::support::{Sandbox, assert_contains};

const SYMMETRIC: &str = "INIT Init NEXT Next INVARIANT Safe SYMMETRY Swaps
CONSTANTS First = a None = m Nodes = {a, z}";
/// Has few states under either reduction, and infinitely many without both. The constant in the view keeps
/// it from being dropped.
const UNBOUNDED: &str = "VIEW View CONSTANT Increment = 1";
const BOUNDED: &str = "CONSTANT Increment = 0";

/// `Safe` is on line 10. The search with symmetry keeps the states with `owner = a`.
fn create_symmetric_sandbox(invariant: &str, config: &str) -> Sandbox {
    let body = format!(
        r"INSTANCE FiniteSets INSTANCE Bags INSTANCE Sequences
CONSTANTS Nodes, None, First, Increment
VARIABLES owner, members, ticks
Swaps == Permutations(Nodes)  View == <<owner, members, 0>>
Init == owner = (CHOOSE node \in Nodes : TRUE) /\ members = {{}} /\ ticks = 0
Next == owner' \in Nodes /\ members' = Nodes /\ ticks' = ticks + Increment
Ext == INSTANCE SequencesExt
Safe == {invariant}"
    );
    let sandbox = create_sandbox(&body, &format!("{SYMMETRIC} {config}"));
    // The text of the community module, for which the checker has a native operator.
    let module = r"INSTANCE FiniteSets
IsInjective(f) == \A a, b \in DOMAIN f : f[a] = f[b] => a = b
SetToSeq(S) == CHOOSE f \in [1..Cardinality(S) -> S] : IsInjective(f)";
    sandbox.write_module("SequencesExt", module);
    sandbox
}

#[track_caller]
fn check_main(sandbox: &Sandbox, options: &str, expected_exit_code: i32) -> Value {
    let command = format!("check Main.tla --json {options}");
    sandbox
        .run_command(&command, expected_exit_code)
        .parse_json()
}

#[track_caller]
fn assert_doubt(result: &Value, name: &str, line: u32) {
    let doubt = &result["doubts"][0];
    assert_eq!(
        (&doubt["name"], &doubt["line"]),
        (&name.into(), &line.into())
    );
    assert_eq!(doubt["file"], "Main.tla");
}

/// Each holds if `owner = a`, and is false otherwise.
const ASYMMETRIC_FORMULAS: [&str; 5] = [
    "owner = First",
    r"members = {} \/ owner = CHOOSE node \in members : TRUE",
    r"members = {} \/ owner = Head(Ext!SetToSeq(members))",
    r#"ToString(<<owner>>) = "<<a>>""#,
    r"(CHOOSE node \in {None, owner} : TRUE) # None",
];

#[test]
fn a_small_model_has_the_violation_that_its_symmetry_hides() {
    for invariant in ASYMMETRIC_FORMULAS {
        let sandbox = create_symmetric_sandbox(invariant, BOUNDED);
        let result = check_main(&sandbox, "--allow all --schedule-out schedule.json", 1);
        assert_eq!(result["violation"]["length"], 1, "{invariant}");
        assert_contains(&result["warnings"].to_string(), "hides a violation");
        sandbox.run_command("replay Main.tla schedule.json", 1);
    }
}

#[test]
fn a_small_model_settles_a_doubt_and_keeps_the_count_of_tlc() {
    let invariant = r"(CHOOSE node \in Nodes : TRUE) \in Nodes";
    let sandbox = create_symmetric_sandbox(invariant, BOUNDED);
    for options in ["", "--local-cluster 2 --full-width"] {
        let result = check_main(&sandbox, options, 0);
        assert_eq!(result["states"], 2);
        assert_eq!(result["reductions"]["unreduced_states"], 3);
        assert!(result["doubts"].is_null());
    }
}

#[test]
fn an_asymmetric_line_of_a_large_model_is_a_doubt() {
    for formula in ASYMMETRIC_FORMULAS {
        let sandbox = create_symmetric_sandbox(&format!(r"({formula}) \in BOOLEAN"), UNBOUNDED);
        let result = check_main(&sandbox, "--allow symmetry,java-operator", 0);
        assert_contains(&result["doubts"].to_string(), "\"symmetry\"");
    }
    // The chosen value is the one that no permutation changes.
    let invariant =
        r"(CHOOSE node \in {None} \cup (members \ {owner}) : TRUE) \in Nodes \cup {None}";
    let sandbox = create_symmetric_sandbox(invariant, UNBOUNDED);
    assert_doubt(&check_main(&sandbox, "--allow symmetry", 0), "symmetry", 10);
}

#[test]
fn a_permuted_value_within_an_infinite_constant_is_a_doubt() {
    let invariant = r"[holder |-> owner, term |-> 1] \in Grants \/ TRUE";
    let sandbox = create_symmetric_sandbox(invariant, UNBOUNDED);
    let grants = "Grants == [holder : {First}, term : Nat] Ext ==";
    sandbox.write_file(
        "Main.tla",
        sandbox.read_file("Main.tla").replace("Ext ==", grants),
    );
    assert_doubt(&check_main(&sandbox, "--allow symmetry", 0), "symmetry", 9);
}

#[test]
fn a_doubt_of_the_last_level_is_reported() {
    let sandbox = create_symmetric_sandbox(r"owner = First \/ TRUE", UNBOUNDED);
    sandbox.write_file(
        "Main.tla",
        sandbox
            .read_file("Main.tla")
            .replace("ticks = 0", r"ticks \in 1..9000"),
    );
    assert_doubt(
        &check_main(&sandbox, "--allow symmetry --max-depth 0", 0),
        "symmetry",
        10,
    );
}

#[test]
fn operators_that_keep_the_symmetry_are_no_doubt() {
    for invariant in [
        "BagCardinality(SetToBag(members)) <= 2",
        r"BagUnion({SetToBag({node}) : node \in members}) = SetToBag(members)",
        r"(CHOOSE node \in Nodes : node = owner) = owner",
        r#"ToString(Cardinality(members)) # "3""#,
        "Assert(TRUE, ToString(owner))",
    ] {
        let result = check_main(&create_symmetric_sandbox(invariant, UNBOUNDED), "", 0);
        assert!(result["doubts"].is_null(), "{invariant}");
    }
}

#[test]
fn a_recursion_by_choose_is_a_doubt_unless_it_is_a_sum() {
    let choice = r"IF S = {} THEN 0 ELSE LET x == CHOOSE y \in S : TRUE IN";
    let weight = "(IF x = owner THEN 2 ELSE 1)";
    for (header, step, call, has_doubt) in [
        (
            "RECURSIVE F(_) F(S)",
            r"W + F(S \ {x})",
            "F(members)",
            false,
        ),
        (
            "RECURSIVE F(_, _) F(n, S)",
            r"F(n, S \ {x}) + n * W",
            "F(2, members)",
            false,
        ),
        (
            r"F[S \in SUBSET members]",
            r"W + F[S \ {x}]",
            "F[members]",
            false,
        ),
        (
            "RECURSIVE F(_) F(S)",
            r"W + 2 * F(S \ {x})",
            "F(members)",
            true,
        ),
        (
            "RECURSIVE F(_) F(S)",
            r"W * Cardinality(S) + F(S \ {x})",
            "F(members)",
            true,
        ),
        (
            "RECURSIVE F(_) F(S)",
            r"W + F(S \ {x, owner})",
            "F(members)",
            true,
        ),
        (
            "RECURSIVE F(_, _) F(n, S)",
            r"n * W + F(n + 1, S \ {x})",
            "F(1, members)",
            true,
        ),
    ] {
        let definition = format!("{header} == {choice} {}", step.replace('W', weight));
        for body in [
            format!("LET {definition} IN {call} < 99"),
            format!("TRUE {definition} Small == {call} < 99"),
        ] {
            let invariant = if body.starts_with("LET") {
                ""
            } else {
                "INVARIANT Small"
            };
            let sandbox = create_symmetric_sandbox(&body, &format!("{UNBOUNDED} {invariant}"));
            let result = check_main(&sandbox, "--allow symmetry", 0);
            assert_eq!(result["doubts"].is_array(), has_doubt, "{body}");
        }
    }
}

#[test]
fn a_sum_whose_domain_may_lack_a_remainder_is_a_doubt() {
    let body = r"LET F[S \in {members, members \ {owner}, {}}] == IF S = {} THEN 0 ELSE LET x == CHOOSE y \in S : TRUE IN 1 + F[S \ {x}] IN F[members] < 99";
    let result = check_main(&create_symmetric_sandbox(body, UNBOUNDED), "", 1);
    assert_doubt(&result, "symmetry", 10);
}

#[test]
#[ignore = "needs the corpus in FLEETCHECK_SHARED"]
fn a_conditional_fold_is_a_doubt_unless_it_is_a_maximum_or_a_minimum() {
    let library = crate::tla_corpus::get_shared_directory("tla/tlaplus_CommunityModules");
    for (step, has_doubt) in [
        ("IF weight[n] > m THEN weight[n] ELSE m", false),
        ("IF m <= weight[n] + 1 THEN m ELSE weight[n] + 1", false),
        ("Larger(m, weight[n])", false),
        ("IF weight[n] > m THEN weight[n] + 1 ELSE m", true),
        ("IF weight[n] > m THEN weight[owner] ELSE m", true),
        ("IF weight[n] - m > m THEN weight[n] - m ELSE m", true),
    ] {
        let body = format!(
            r"INSTANCE FiniteSetsExt CONSTANT Nodes VARIABLES owner, ticks
Swaps == Permutations(Nodes)  View == <<owner, 0>>  Larger(a, b) == IF a > b THEN a ELSE b
Init == owner \in Nodes /\ ticks = 0  Next == owner' \in Nodes /\ ticks' = ticks + 1
weight == [n \in Nodes |-> IF n = owner THEN 2 ELSE 1]
Safe == FoldSet(LAMBDA n, m : {step}, 0, Nodes) < 99"
        );
        let config =
            "INIT Init NEXT Next INVARIANT Safe SYMMETRY Swaps VIEW View CONSTANT Nodes = {a, z}";
        let options = format!("--allow symmetry --library {}", library.display());
        let result = check_main(&create_sandbox(&body, config), &options, 0);
        assert_eq!(result["doubts"].is_array(), has_doubt, "{step}");
    }
}

#[test]
fn a_fold_that_skips_items_or_fills_a_bag_is_no_doubt() {
    let (set, bag) = (
        "FoldSet(LAMBDA n, m : STEP, BASE, Nodes)",
        "FoldBag(LAMBDA m, n : STEP, BASE, weight)",
    );
    for (fold, step, base, has_doubt) in [
        (set, "IF n = owner THEN m + weight[n] ELSE m", "0", false),
        (set, r"IF n = owner THEN m ELSE {n} \cup m", "{}", false),
        (set, "IF n = owner THEN m + 1 ELSE m + 2", "0", false),
        (set, "SetToBag({n}) (+) m", "EmptyBag", false),
        (
            bag,
            "IF n = owner THEN BagAdd(m, n) ELSE m",
            "EmptyBag",
            false,
        ),
        (bag, "m + weight[n]", "0", false),
        (set, "IF n = owner THEN m + 1 ELSE m * 2", "0", true),
        (set, "IF m = 0 THEN m + weight[n] ELSE m", "0", true),
        (set, "m (-) SetToBag({n})", "EmptyBag", true),
        (
            bag,
            "BagAdd(m, weight[n] + BagCardinality(m))",
            "EmptyBag",
            true,
        ),
        (bag, "2 * m + weight[n]", "0", true),
    ] {
        let fold = fold.replace("STEP", step).replace("BASE", base);
        let body = format!(
            r"INSTANCE FiniteSetsExt INSTANCE Bags INSTANCE BagsExt CONSTANT Nodes VARIABLES owner, ticks
Swaps == Permutations(Nodes)  View == <<owner, 0>>
Init == owner \in Nodes /\ ticks = 0  Next == owner' \in Nodes /\ ticks' = ticks + 1
weight == [n \in Nodes |-> IF n = owner THEN 2 ELSE 1]
Safe == {{{fold}}} # {{}}"
        );
        let config =
            "INIT Init NEXT Next INVARIANT Safe SYMMETRY Swaps VIEW View CONSTANT Nodes = {a, z}";
        let result = check_main(&create_sandbox(&body, config), "--allow symmetry", 0);
        assert_eq!(result["doubts"].is_array(), has_doubt, "{step}");
    }
}

#[test]
fn a_quantified_property_is_a_doubt_only_over_an_asymmetric_set() {
    for (set, has_doubt) in [("Nodes", false), (r"{CHOOSE node \in Nodes : TRUE}", true)] {
        let body = format!(r"TRUE  Always == \A node \in {set} : [](owner = node \/ owner # node)");
        let sandbox = create_symmetric_sandbox(&body, &format!("{UNBOUNDED} PROPERTY Always"));
        let result = check_main(&sandbox, "--allow symmetry", 0);
        assert_eq!(result["doubts"].is_array(), has_doubt, "{set}");
    }
}

/// No sample, walk or bounded search reaches `Late`, in which `owner` has the value of `Init` in the
/// search with symmetry. `formula` is on line 7.
fn create_late_sandbox(formula: &str, config: &str) -> Sandbox {
    let body = format!(
        r"INSTANCE FiniteSets INSTANCE Bags CONSTANTS Nodes, Wide VARIABLES clock, owner, members
Swaps == Permutations(Nodes)  Late == clock = <<62, 2, 59>>
Init == clock = <<0, 0, 0>> /\ owner \in Nodes /\ members = {{}}
Weight(node) == IF node = owner THEN 1 ELSE 0  Inverse(node) == 1 \div Weight(node)
Formula == Late => {formula}
Tick == \E i \in 1..3 : clock[i] < 66 /\ clock' = [clock EXCEPT ![i] = @ + 1]
Step == Tick /\ members' = (IF clock[1] = 0 THEN {{}} ELSE Nodes) /\ UNCHANGED owner
Guarded == Step /\ Formula"
    );
    let constants =
        "INIT Init SYMMETRY Swaps CHECK_DEADLOCK FALSE CONSTANTS Nodes = {a, z} Wide = {1, 2, 3}";
    create_sandbox(&body, &format!("{constants} {config}"))
}

/// The search of orbits skips an error, which the next one finds without symmetry.
#[track_caller]
fn assert_search_is_repeated(sandbox: &Sandbox, options: &str) {
    let result = check_main(
        sandbox,
        &format!("{options} --space flat --allow symmetry"),
        1,
    );
    let reason = result["reductions"]["symmetry_off_reason"].to_string();
    assert_contains(&reason, "that it may skip");
}

#[test]
fn an_error_that_the_samples_skip_is_found() {
    let invariant = r"\E node \in Nodes : 1 \div (IF node = owner THEN 1 ELSE 0) = 1";
    assert_search_is_repeated(&create_symmetric_sandbox(invariant, BOUNDED), "");
}

#[test]
fn an_error_on_an_element_that_a_quantifier_skips_is_found() {
    let (invariant, guard) = ("NEXT Step INVARIANT Formula", "NEXT Guarded");
    for (formula, config) in [
        (r"\E node \in Nodes : Inverse(node) = 1", invariant),
        (r"\E node \in members : Inverse(node) = 1", invariant),
        (r"~\A node \in members : Inverse(node) = 0", invariant),
        (
            r"\E i \in 1..2, node \in Nodes : Inverse(node) = i",
            invariant,
        ),
        (
            r"\E S \in SUBSET (members \X Wide) : \E pair \in S : Inverse(pair[1]) = 1",
            invariant,
        ),
        (
            r"ENABLED \E node \in Nodes : owner' = node /\ Inverse(node) = 1",
            invariant,
        ),
        (
            r"\A node \in Nodes : Inverse(node) = 0",
            "NEXT Step CONSTRAINT Formula",
        ),
        (r"\A node \in Nodes : Inverse(node) = 0", guard),
        (r"\A node \in members : Inverse(node) = 0", guard),
        (
            r"\A node \in Nodes : Inverse(node) = 0 /\ owner' = owner",
            guard,
        ),
    ] {
        let sandbox = create_late_sandbox(formula, config);
        assert_search_is_repeated(&sandbox, "");
        let total_formula = formula.replace("Inverse", "Weight");
        check_main(&create_late_sandbox(&total_formula, config), "", 0);
    }
}

/// `formula` fails only where `owner = z`, through `Inverse` or `Mixed`.
#[track_caller]
fn assert_skipped_error_is_found(formula: &str, config: &str, options: &str) {
    let create_variant = |inverse: &str, other: &str| {
        let mixed = format!("[key \\in Nodes |-> IF key = owner THEN 1 ELSE {other}]");
        let formula = formula.replace("Inverse", inverse).replace("Mixed", &mixed);
        create_late_sandbox(&formula, config)
    };
    let sandbox = create_variant("Inverse", r#""x""#);
    assert_search_is_repeated(&sandbox, options);
    let total_result = check_main(&create_variant("Weight", "0"), options, 0);
    assert!(total_result["doubts"].is_null(), "{formula}");
}

#[test]
fn an_error_on_an_element_that_an_inclusion_skips_is_found() {
    for formula in [
        r"~(Nodes \subseteq {node \in Nodes \cup Nat : Inverse(node) = 0})",
        r"members \notin SUBSET {node \in Nodes \cup Nat : Inverse(node) = 0}",
        r"~({<<n, Mixed[n]>> : n \in members} \subseteq Nodes \X (2..3))",
        r"Mixed \notin [Nodes -> 2..3]",
        r"ENABLED (owner' \in Nodes /\ Inverse(owner') = 1)",
        r"ENABLED (members' \subseteq Nodes /\ members' # {} /\ \A n \in members' : Inverse(n) = 1)",
    ] {
        assert_skipped_error_is_found(formula, "NEXT Step INVARIANT Formula", "");
    }
}

#[test]
fn an_error_on_an_item_that_a_comparison_skips_is_found() {
    let (invariant, guard) = ("NEXT Step INVARIANT Formula", "NEXT Guarded");
    for (formula, config) in [
        (r"Mixed # [n \in Nodes |-> 2]", invariant),
        (r"Mixed # [n \in Nodes |-> clock[2]]", guard),
        (r"Mixed \notin {[n \in Nodes |-> 2]}", invariant),
        (
            r"Cardinality({<<Mixed>>, <<[n \in Nodes |-> 2]>>}) = 2",
            guard,
        ),
        (
            r"{Mixed} \cup {[n \in Nodes |-> 2]} # {}",
            "NEXT Step CONSTRAINT Formula",
        ),
        (
            r"{<<n, Mixed[n]>> : n \in members} # Nodes \X {2}",
            invariant,
        ),
    ] {
        assert_skipped_error_is_found(formula, config, "");
    }
}

#[test]
fn a_sum_that_overflows_in_another_order_is_found() {
    let formula = r"LET F[S \in SUBSET Nodes] == IF S = {} THEN 1 ELSE LET n == CHOOSE m \in S : TRUE IN F[S \ {n}] + (IF n = owner THEN LIMIT ELSE 0 - 1) IN F[members] > 0";
    let create_variant = |limit| {
        create_late_sandbox(
            &formula.replace("LIMIT", limit),
            "NEXT Step INVARIANT Formula",
        )
    };
    let sandbox = create_variant("2147483647");
    assert_search_is_repeated(&sandbox, "");
    check_main(&create_variant("100000"), "", 0);
}

/// `BagUnion` is not watched, so it must reject a count that could cancel another one.
#[test]
fn a_bag_with_a_negative_count_fails_in_every_order() {
    for operand in ["n = owner", "n # owner"] {
        let counts = format!(
            r"[k \in {{<<0, 0>>}} \cup {{<<1, n>> : n \in members}} |-> LET n == k[2] IN IF k[1] = 0 THEN 1 ELSE IF {operand} THEN 2147483647 ELSE 0 - 1]"
        );
        for formula in [
            r"BagUnion({[e \in {k, <<2, 0>>} |-> IF e = k THEN 1 ELSE C[k]] : k \in DOMAIN C}) # <<>>",
            "BagOfAll(LAMBDA k : 0, C) # <<>>",
            "BagCardinality(C) > 0",
        ] {
            let formula = format!("LET C == {counts} IN {formula}");
            let sandbox = create_late_sandbox(&formula, "NEXT Step INVARIANT Formula");
            let result = check_main(&sandbox, "--space flat", 1);
            assert_eq!(result["violation"]["length"], 123, "{formula}");
        }
    }
}

#[test]
#[ignore = "needs the corpus in FLEETCHECK_SHARED"]
fn an_error_on_an_element_that_a_fold_skips_is_found() {
    let library = crate::tla_corpus::get_shared_directory("tla/tlaplus_CommunityModules");
    let options = format!("--library {}", library.display());
    for (step, base) in [
        (r"r \/ Inverse(n) = 1", "FALSE"),
        (r"r /\ Inverse(n) = 0", "TRUE"),
        (r"r \cap {Mixed[n]}", "{2}"),
        (r"IF n \in Nodes THEN r \/ Inverse(n) = 1 ELSE r", "FALSE"),
    ] {
        let formula = format!(
            r"LET E == INSTANCE FiniteSetsExt IN {{E!FoldSet(LAMBDA n, r : {step}, {base}, members)}} # {{}}"
        );
        assert_skipped_error_is_found(&formula, "NEXT Step INVARIANT Formula", &options);
    }
}

#[test]
fn a_late_tie_on_sets_names_its_line() {
    let formula = r"(CHOOSE node \in members : TRUE) \in Nodes";
    for config in [
        "NEXT Step INVARIANT Formula",
        "NEXT Step CONSTRAINT Formula",
        "NEXT Guarded",
    ] {
        let sandbox = create_late_sandbox(formula, config);
        let output = sandbox.run_command("check Main.tla --space sets", 2);
        assert_contains(&output.stderr, "Main.tla:7: the SYMMETRY may not hold");
        let unique = create_late_sandbox(&formula.replace("TRUE", "node = owner"), config);
        assert_eq!(
            check_main(&unique, "--space sets", 0)["execution"]["space"],
            "sets"
        );
    }
}

#[test]
fn sets_widen_their_layout_under_a_symmetry() {
    let body = r"CONSTANT Nodes VARIABLES flags, digits, mark
Swaps == Permutations(Nodes)
Init == flags = [n \in Nodes |-> 0] /\ digits = [i \in 1..8 |-> 0] /\ mark = 0
Next == \/ \E n \in Nodes : flags' = [flags EXCEPT ![n] = 1 - @] /\ UNCHANGED <<digits, mark>>
        \/ \E i \in 1..8 : digits' = [digits EXCEPT ![i] = (@ + 1) % 7] /\ UNCHANGED <<flags, mark>>
        \/ digits = <<3, 1, 4, 1, 5, 2, 6, 5>> /\ mark' = 77 /\ UNCHANGED <<flags, digits>>";
    let sandbox = create_sandbox(
        body,
        "INIT Init NEXT Next SYMMETRY Swaps CONSTANT Nodes = {a, z}",
    );
    assert_eq!(
        check_main(&sandbox, "--space sets", 0)["states"],
        6 * 7_u64.pow(8)
    );
}

#[test]
fn an_invariant_does_not_bound_the_state_within_a_composition() {
    let body = r"VARIABLES x, y, ghost
Init == x = 0 /\ y = 0 /\ ghost = 0
Raise == x' = 9 /\ UNCHANGED y  Copy == y' = x /\ x' = 0
Next == (UNCHANGED ghost /\ (Raise \cdot Copy)) \/ (ghost' = y /\ UNCHANGED <<x, y>>)
TypeOK == x \in 0..3 /\ ghost \in 0..3  View == <<x, y>>";
    let sandbox = create_sandbox(body, "INIT Init NEXT Next INVARIANT TypeOK VIEW View");
    assert_doubt(&check_main(&sandbox, "", 1), "view", 7);
}

#[test]
fn only_a_confirmed_result_excludes_an_error_in_every_state() {
    for (config, is_qualified) in [(UNBOUNDED, true), (BOUNDED, false)] {
        let output = create_symmetric_sandbox("TRUE", config).run_command("check Main.tla", 0);
        let claim = "run-time error in the states that represent the others";
        assert_eq!(output.stdout.contains(claim), is_qualified, "{config}");
    }
}

#[test]
fn a_quantifier_whose_order_no_permutation_changes_is_no_doubt() {
    let formula = r"\E i \in {clock[2], clock[3]} : 2 \div (59 - i) = 0";
    check_main(
        &create_late_sandbox(formula, "NEXT Step INVARIANT Formula"),
        "",
        0,
    );
}

#[test]
fn a_tie_on_an_absent_element_is_no_doubt() {
    // The element 2 has a flag, and a tie, but is absent whenever the filter is evaluated.
    let body = r"CONSTANTS Nodes VARIABLES clock, owner, keys
Swaps == Permutations(Nodes)
Init == clock = <<0, 0, 0>> /\ owner \in Nodes /\ keys = {}
Tick == \E i \in 1..3 : clock[i] < 66 /\ clock' = [clock EXCEPT ![i] = @ + 1]
Next == Tick /\ UNCHANGED owner /\ keys' \in IF clock[1] < 3 THEN SUBSET {1, 2} ELSE {{1}}
Safe == clock[1] > 3 => {key \in keys : (CHOOSE node \in Nodes : key = 2 \/ node = owner) = owner} = {1}";
    let config = "INIT Init NEXT Next INVARIANT Safe SYMMETRY Swaps CHECK_DEADLOCK FALSE CONSTANT Nodes = {a, z}";
    assert!(check_main(&create_sandbox(body, config), "", 0)["doubts"].is_null());
}

#[test]
fn a_finished_search_with_a_doubt_is_incomplete_and_keeps_its_counts() {
    let sandbox = create_symmetric_sandbox(r"owner = First \/ TRUE", UNBOUNDED);
    let expected = check_main(&sandbox, "--allow symmetry", 0);
    let cluster = TestCluster::start(&sandbox, 1);
    for options in ["", CLUSTER] {
        let result = check_main(&sandbox, options, 3);
        assert_doubt(&result, "symmetry", 10);
        assert_eq!(result["verdict"], "incomplete");
        assert_eq!(result["properties_checked"].as_array().unwrap().len(), 0);
        for field in ["states", "transitions", "state_digest", "saved"] {
            assert_eq!(result[field], expected[field], "{field}");
        }
        let run_id = &result["run_id"];
        let report = sandbox.run_command(&format!("report {run_id} {options}"), 0);
        assert_contains(report.get_first_line(), "a doubt is unsettled (symmetry)");
        assert_contains(&report.stdout, "--allow symmetry");
        let runs = sandbox.run_command(&format!("runs {options}"), 0);
        assert_contains(&runs.stdout, "incomplete");
    }
    cluster.wait_for_result(1, 3);
    sandbox.run_command("diff 1 2", 0);
    write_suite(&sandbox, "");
    let output = sandbox.run_command("suite suite.toml --junit junit.xml", 3);
    assert_contains(&output.stdout, "doubt: Main.tla:10: ");
    assert_contains(&sandbox.read_file("junit.xml"), "Main.tla:10: ");
}

#[test]
fn a_running_search_prints_its_doubt() {
    let sandbox = create_symmetric_sandbox(r"owner = First \/ TRUE", "CONSTANT Increment = 1");
    for options in ["", "--local-cluster 1"] {
        let mut command =
            sandbox.create_command(&format!("check Main.tla --deadline 300s {options}"));
        let command = command.stdout(std::process::Stdio::null());
        let mut child = command
            .stderr(std::process::Stdio::piped())
            .spawn()
            .unwrap();
        crate::support::read_after_marker(child.stderr.take().unwrap(), "doubt: Main.tla:10: ");
        let pid = rustix::process::Pid::from_child(&child);
        rustix::process::kill_process(pid, rustix::process::Signal::INT).unwrap();
        assert_eq!(child.wait().unwrap().code(), Some(3));
    }
}

/// `Count` is on line 5, and `Safe` on line 8.
fn create_view_sandbox(action: &str, invariant: &str) -> Sandbox {
    let body = format!(
        r"VARIABLES phase, sent
Init == phase = 0 /\ sent = 0
Count == {action}
Next == (phase' = 1 - phase /\ UNCHANGED sent) \/ (Count /\ UNCHANGED phase)
View == phase
Safe == {invariant}"
    );
    create_sandbox(&body, "INIT Init NEXT Next INVARIANT Safe VIEW View")
}

#[test]
fn a_successor_that_violates_an_invariant_is_not_dropped() {
    let sandbox = create_view_sandbox("sent' = sent + 1", "sent < 1");
    let result = check_main(&sandbox, "--schedule-out schedule.json", 1);
    assert_eq!(result["violation"]["length"], 1);
    assert!(
        result["warnings"].is_null(),
        "only a later search has found it"
    );
    sandbox.run_command("replay Main.tla schedule.json", 1);
}

#[test]
fn a_small_model_has_the_violation_that_its_view_hides() {
    let sandbox = create_view_sandbox("sent' = sent + 1", "sent < 300");
    for options in ["", "--view off", "--local-cluster 1"] {
        assert_eq!(check_main(&sandbox, options, 1)["violation"]["length"], 300);
    }
    let result = check_main(&sandbox, "--max-depth 299", 0);
    assert_eq!(result["reductions"]["unreduced_states"], 599);
}

#[test]
fn view_off_counts_all_states() {
    let sandbox = create_view_sandbox("sent' = (sent + 1) % 3", r#"TLCGet("level") < 9"#);
    assert_eq!(check_main(&sandbox, "", 0)["states"], 2);
    assert_eq!(check_main(&sandbox, "--view off", 0)["states"], 6);
}

#[test]
fn a_view_is_a_doubt_only_if_something_depends_on_what_it_hides() {
    for (action, invariant, expected_line) in [
        ("sent' = sent + 1", "phase < 2", None),
        ("LET next == sent + 1 IN sent' = next", "TRUE", None),
        ("sent' = (sent + 1) % 100000", "TRUE", None),
        (r"sent' = sent + 1 + (0 \div (sent + 1))", "TRUE", Some(5)),
        ("sent' = sent + 1", "sent >= 0", Some(8)),
        (r"sent >= 0 /\ sent' = sent + 1", "TRUE", Some(5)),
        (r"sent' = sent + 1 /\ sent' = sent + 1", "TRUE", Some(5)),
        (
            r"LET next == sent + 1 IN next > 0 /\ sent' = next",
            "TRUE",
            Some(5),
        ),
        (
            r#"sent' = IF Assert(sent >= 0, "") THEN sent + 1 ELSE 0"#,
            "TRUE",
            Some(5),
        ),
        (
            "LET next == CASE sent >= 0 -> sent + 1 IN sent' = next",
            "TRUE",
            Some(5),
        ),
        (r"sent' \in {sent + 1}", "TRUE", Some(5)),
        (
            r"Assert(TRUE, <<sent>>) /\ sent' = sent + 1",
            "PrintT(sent)",
            None,
        ),
        (
            r"Assert(TRUE, 1 \div (900000 - sent)) /\ sent' = sent + 1",
            "TRUE",
            Some(5),
        ),
        (
            "sent' = sent + 1",
            r"PrintT(1 \div (900000 - sent))",
            Some(8),
        ),
    ] {
        let result = check_main(&create_view_sandbox(action, invariant), "--allow view", 0);
        assert_eq!(
            result["doubts"][0]["line"].as_u64(),
            expected_line,
            "{action}"
        );
        assert_eq!(result["states"], 2);
    }
    check_main(&create_view_sandbox("sent' = sent + 1", "sent >= 0"), "", 3);
}

/// Returns the line of the doubt of a view that hides `ghost`. `first` is on line 5, and `second` on line 6.
fn find_ghost_doubt(initial: &str, first: &str, second: &str) -> Option<u64> {
    let body = format!(
        r"INSTANCE Sequences INSTANCE FiniteSets VARIABLES phase, ghost, ticks
Max(a, b) == IF a > b THEN a ELSE b  Init == phase = 0 /\ ticks = 0 /\ ghost {initial}
First(key) == ghost' = {first}
Second(key) == ghost' = {second}
Next == phase' = 1 - phase /\ ticks' = ticks + 1 /\ \E key \in 1..2 : First(key) \/ Second(key)
View == phase"
    );
    let sandbox = create_sandbox(&body, "INIT Init NEXT Next VIEW View");
    check_main(&sandbox, "--allow view", 0)["doubts"][0]["line"].as_u64()
}

#[test]
fn counters_and_histories_that_a_view_hides_are_no_doubt() {
    for (initial, first, second) in [
        ("= 0", "IF ghost < 3 THEN ghost + key ELSE 0", "ghost"),
        (r"\in {0, 1}", "Max(ghost, phase)", "ghost + 1"),
        ("= FALSE", r"(ghost \/ ~ghost)", "~ghost"),
        (
            "= <<0, 0>>",
            "[ghost EXCEPT ![key] = @ + 1]",
            "<<0, ghost[1]>>",
        ),
        (
            r"= [k \in 1..2 |-> 0]",
            "[ghost EXCEPT ![key] = ghost[key] + 1]",
            r"[k \in 1..2 |-> ghost[k] % 2]",
        ),
        (
            "= [count |-> 0, log |-> <<>>]",
            "[ghost EXCEPT !.count = ghost.count + 1]",
            "[ghost EXCEPT !.log = Append(@, ghost.count)]",
        ),
        (
            "= <<>>",
            r"ghost \o <<phase>>",
            "IF Len(ghost) > 3 THEN <<>> ELSE Append(ghost, key)",
        ),
        (
            "= {}",
            r"ghost \cup {[from |-> key]}",
            r"ghost \ {[from |-> phase]}",
        ),
        ("= <<>>", "(key :> phase) @@ ghost", "ghost"),
        (r#"= "none""#, "[last |-> key]", "phase"),
        (
            "= {}",
            r"ghost \cup {<<key, ticks'>>}",
            r"{it \in ghost : it[2] > ticks - 3}",
        ),
        (
            "= {}",
            r#"ghost \cup {[kind |-> "a"], [to |-> {key}]}"#,
            "{}",
        ),
        ("= 0", r"ghost + Cardinality({key, phase})", "ghost - 64"),
        ("= 0", "Print(ghost + 1, ghost + 1)", "ghost"),
        ("= 0", "IF ticks' = 3 THEN 0 ELSE ghost", "ticks'"),
    ] {
        assert_eq!(find_ghost_doubt(initial, first, second), None, "{first}");
    }
}

/// Each fails only after more steps than any other search takes.
#[test]
fn a_hidden_value_that_decides_whether_an_assignment_fails_is_a_doubt() {
    let late_text = r#"IF ticks = 50000 THEN "text" ELSE 0"#;
    for (initial, first, second) in [
        ("= 0", r"[n \in 0..20000 |-> n + 1][ghost]", "ghost"),
        (
            "= 0",
            "IF ghost = 50000 THEN <<1>>[2] ELSE ghost + 1",
            "ghost",
        ),
        (
            "= 0",
            r"IF ghost = 50000 THEN 1 \div 0 ELSE ghost + 1",
            "ghost",
        ),
        (
            "= 0",
            r"LET Pick(a, b) == IF a < 50000 THEN a ELSE b IN Pick(ghost + 1, <<1>>[2])",
            "ghost",
        ),
        ("= TRUE", r"(ticks < 50000 \/ <<TRUE>>[2])", "ghost"),
        ("= 0", "ghost + 1", late_text),
        ("= 0", "ghost + 1", r"IF ticks = 50000 THEN {} ELSE 0"),
        ("= 0", "ticks * ticks", "ghost"),
        (
            "= <<0, 0>>",
            "<<ghost[key], 0>>",
            "IF ticks = 50000 THEN <<>> ELSE ghost",
        ),
        (
            "= [a |-> 0]",
            "[a |-> ghost.a]",
            "IF ticks = 50000 THEN [b |-> 0] ELSE ghost",
        ),
        (
            r"= [k \in 1..2 |-> 0]",
            "[ghost EXCEPT ![key] = @ + 1]",
            &format!("[ghost EXCEPT ![1] = {late_text}]"),
        ),
        (
            "= <<>>",
            "Append(ghost, 1)",
            "IF ticks = 50000 THEN [a |-> 0] ELSE <<>>",
        ),
        (r"\in {0, 1}", "ghost + 1", late_text),
        ("= 0", "ghost + 40000", "ghost"),
        ("= 0", "ghost + ticks", "ghost"),
        ("= 0", r"ghost + 20000 * phase", "ghost"),
        (
            "= {}",
            r"ghost \cup {phase}",
            r#"IF ticks = 50000 THEN {"a"} ELSE {}"#,
        ),
        (
            "= {}",
            r"ghost \ {phase}",
            r#"IF ticks = 50000 THEN {"a"} ELSE {}"#,
        ),
        (
            "= {}",
            r"IF phase \in ghost THEN {} ELSE ghost",
            r#"IF ticks = 50000 THEN {"a"} ELSE {}"#,
        ),
        (
            "= {}",
            r"ghost \cup {[a |-> 1]}",
            r#"IF ticks = 50000 THEN {[a |-> "a"]} ELSE {}"#,
        ),
        (
            "= <<>>",
            "(key :> 0) @@ ghost",
            "IF ticks = 50000 THEN [a |-> 0] ELSE <<>>",
        ),
        (
            "= <<1>>",
            "[ghost EXCEPT ![1] = 0]",
            "IF ticks = 50000 THEN [a |-> 0] ELSE <<1>>",
        ),
        ("= 0", r"Print(1 \div (50000 - ticks), 0)", "ghost"),
        (
            "= 0",
            r"IF PrintT(1 \div (50000 - ticks)) THEN 0 ELSE 1",
            "ghost",
        ),
        (
            "= 0",
            r"IF Assert(TRUE, 1 \div (50000 - ticks)) THEN 0 ELSE 1",
            "ghost",
        ),
        ("= 0", r"IF ticks' = 50000 THEN 1 \div 0 ELSE 0", "ghost"),
        ("= 0", r"IF UNCHANGED ticks THEN 1 \div 0 ELSE 0", "ghost"),
    ] {
        assert_eq!(find_ghost_doubt(initial, first, second), Some(5), "{first}");
    }
}

#[test]
fn a_type_invariant_on_a_hidden_variable_is_a_doubt_unless_its_type_proves_it() {
    let records = r#"[op : {"add"}, at : 0..2] \cup [op : {"none"}] \cup {None}"#;
    let choice = r#"IF count = 0 THEN [op |-> "none"] ELSE [op |-> "add", at |-> count]"#;
    for (initial, update, set, is_proved) in [
        ("0", "ghost + count", "Nat", true),
        ("0", "ghost + ticks'", "Nat", false),
        ("90000", "ghost - 1", "Nat", false),
        ("0", "ghost - 1", "Int", true),
        ("0", "ghost + 1", "0..90000", false),
        (
            "<<>>",
            r#"Append(ghost, <<"add", count>>)"#,
            r"Seq(STRING \X (0..2))",
            true,
        ),
        (
            "<<>>",
            "IF ticks = 90000 THEN <<3>> ELSE <<count>>",
            "Seq(0..2)",
            false,
        ),
        ("{}", r"ghost \cup {ticks}", "SUBSET Nat", true),
        (
            "<<0, 0>>",
            "[ghost EXCEPT ![1] = @ + 1]",
            "[1..2 -> Nat]",
            true,
        ),
        (
            "<<0, 0>>",
            "IF ticks = 90000 THEN <<0>> ELSE ghost",
            "[1..2 -> Nat]",
            false,
        ),
        ("None", choice, records, true),
        (
            "None",
            r#"IF ticks = 90000 THEN [op |-> "del"] ELSE None"#,
            records,
            false,
        ),
        (
            "None",
            "IF ticks = 90000 THEN [a |-> 1] ELSE None",
            r#"{None, "none"} \cup [a : Nat]"#,
            false,
        ),
    ] {
        let body = format!(
            r"INSTANCE Integers INSTANCE Sequences CONSTANT None VARIABLES count, ticks, ghost
Init == count = 0 /\ ticks = 0 /\ ghost = {initial}
Next == count' = (IF count < 2 THEN count + 1 ELSE 0) /\ ticks' = ticks + 1 /\ ghost' = {update}
TypeOK == count \in 0..2 /\ ghost \in {set}  View == count"
        );
        let config = "INIT Init NEXT Next INVARIANT TypeOK VIEW View CONSTANT None = None";
        let result = check_main(&create_sandbox(&body, config), "--allow view", 0);
        assert_eq!(result["doubts"].is_null(), is_proved, "{update} in {set}");
        assert_eq!(result["bounds"]["assumptions"][0].is_null(), is_proved);
    }
}

#[test]
fn incomparable_elements_of_a_hidden_set_are_found() {
    let body = r#"VARIABLES phase, seen, ticks
Init == phase = 0 /\ seen = {1} /\ ticks = 0
Next == phase' = 1 - phase /\ ticks' = ticks + 1 /\ seen' = seen \cup (IF ticks = 20000 THEN {"a"} ELSE {})
View == phase"#;
    let sandbox = create_sandbox(body, "INIT Init NEXT Next VIEW View");
    check_main(&sandbox, "--view off", 1);
    let output = sandbox.create_command("check Main.tla").output().unwrap();
    assert!(!output.status.success(), "the error is hidden");
}

#[test]
fn a_comparison_that_fails_only_in_another_order_adds_no_view() {
    let body = r#"CONSTANT Nodes VARIABLES owner, ticks, ghost, clock
Swaps == Permutations(Nodes)  View == <<owner, clock>>
Init == owner = (CHOOSE n \in Nodes : TRUE) /\ ticks = 0 /\ ghost = 0 /\ clock = 0
Next == \/ clock < 3 /\ clock' = clock + 1 /\ ghost' \in 0..1 /\ UNCHANGED <<owner, ticks>>
        \/ ticks' = ticks + 1 /\ UNCHANGED <<owner, ghost, clock>>
Safe == ghost = 1 => [n \in Nodes |-> IF n = owner THEN 1 ELSE "x"] # [n \in Nodes |-> 2]"#;
    let config =
        "INIT Init NEXT Next INVARIANT Safe VIEW View SYMMETRY Swaps CONSTANT Nodes = {a, z}";
    let result = check_main(&create_sandbox(body, config), "--allow symmetry,view", 0);
    assert_eq!(result["states"], 4, "TLC's count");
    assert_doubt(&result, "symmetry", 4);
}

/// `Bound` is on line 7.
fn create_retry_sandbox(next: &str, config: &str) -> Sandbox {
    let body = format!(
        r"VARIABLES attempts, isSent
Retry == attempts' = attempts + 1 /\ UNCHANGED isSent
Send == ~isSent /\ isSent' = TRUE /\ UNCHANGED attempts
Spec == attempts = 0 /\ isSent = FALSE /\ [][{next}]_<<attempts, isSent>> /\ WF_<<attempts, isSent>>({next})
Bound == attempts <= 3
StepBound == attempts' <= 3
Sent == <>isSent
Answered == attempts = 2 ~> isSent"
    );
    create_sandbox(
        &body,
        &format!("SPECIFICATION Spec CHECK_DEADLOCK FALSE {config}"),
    )
}

#[test]
fn a_constraint_that_leaves_a_liveness_property_undecided_is_a_doubt() {
    for (next, config, line) in [
        (r"(~isSent /\ Retry) \/ Send", "CONSTRAINT Bound", 7),
        (
            r"(~isSent /\ Retry) \/ Send",
            "ACTION_CONSTRAINT StepBound",
            8,
        ),
        ("Retry", "CONSTRAINT Bound", 7),
    ] {
        for property in ["Sent", "Answered"] {
            let sandbox = create_retry_sandbox(next, &format!("{config} PROPERTY {property}"));
            let result = check_main(&sandbox, "", 3);
            assert_doubt(&result, "constrained-liveness", line);
            assert!(!result["properties_checked"].to_string().contains(property));
            check_main(&sandbox, "--skip-liveness", 0);
            let output = sandbox.run_command("check Main.tla --allow constrained-liveness", 0);
            assert_contains(
                output.get_first_line(),
                "assuming that the constraints hide no",
            );
        }
    }
}

#[test]
fn a_constraint_that_cuts_no_pending_behaviour_is_no_doubt() {
    for (next, property) in [
        (r"(attempts < 3 /\ Retry) \/ Send", "Answered"),
        (
            r"Send \/ (isSent /\ Retry) \/ (attempts = 1 /\ attempts' = 0 /\ UNCHANGED isSent)",
            "Sent",
        ),
    ] {
        let sandbox = create_retry_sandbox(next, &format!("CONSTRAINT Bound PROPERTY {property}"));
        assert!(check_main(&sandbox, "", 0)["doubts"].is_null());
    }
}
