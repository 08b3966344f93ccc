//! Specifications on which a cache, a caught fault or a speculation changed a result.

use std::sync::Arc;

use fleetcheck_model::{CancellationToken, Expansion, Instance, Model, Outcome};
use fleetcheck_tla::Value::{Bool, Int};
use fleetcheck_tla_model::{LoweredSpecification, LoweringOptions, lower_specification};

use crate::{Coverage, MAX_STATE_COUNT, compare_states, load_specification};

fn load_definitions(definitions: &str, config: &str) -> fleetcheck_tla::Specification {
    let module = format!(
        "---- MODULE Random ----\nEXTENDS Integers, Sequences, FiniteSets, TLC\n{definitions}\n===="
    );
    load_specification(&module, config)
}

/// Compares each combination of the options of lowering with the interpreter.
fn compare_definitions(definitions: &str, config: &str) -> Coverage {
    let specification = load_definitions(definitions, &format!("INIT Init NEXT Next {config}"));
    let mut coverage = Coverage::default();
    for seed in 0..6 {
        compare_states(&specification, seed, MAX_STATE_COUNT, &mut coverage);
    }
    assert_eq!(coverage.refused_count, 0);
    coverage
}

fn lower_definitions(
    definitions: &str,
    config: &str,
    options: LoweringOptions,
) -> LoweredSpecification {
    let specification = load_definitions(definitions, config);
    lower_specification(&specification, &options, &|_| Instance::default()).unwrap()
}

fn get_start_state(model: &dyn Model) -> Vec<u64> {
    let mut state = vec![0; model.get_description().word_count];
    assert_eq!(
        model.run_start_state(0, &mut state, &mut []),
        Outcome::Fired
    );
    state
}

#[test]
fn a_filter_takes_no_elements_of_a_nested_filter() {
    compare_definitions(
        r#"VARIABLES clock, skew
        Init == clock = 0 /\ skew = 0
        Next == clock < 9 /\ clock' = clock + 1 /\ UNCHANGED skew
        Grantors(q) == {n \in q : \E expiry \in <<{90}, {1}, {9}>>[n] : clock + skew < expiry}
        HasLeader == {s \in {"a"} : \E q \in {{1, 2}, {1, 3}} : Grantors(q) = q} # {}"#,
        "INVARIANT HasLeader",
    );
}

#[test]
fn a_summary_depends_on_the_subscripts_under_enabled() {
    for condition in [
        "<<dirty' = FALSE>>_dirty",
        r"(dirty' = TRUE /\ UNCHANGED dirty)",
    ] {
        let definitions = format!(
            r"VARIABLES log, dirty, status
            Init == log = <<>> /\ dirty \in BOOLEAN /\ status = <<FALSE, 0>>
            CanFlush == ENABLED {condition}
            Count == IF CanFlush THEN 0 ELSE Cardinality({{i \in DOMAIN log : log[i] = 2}})
            Next == \/ Len(log) < 3 /\ \E v \in 1..2 : log' = Append(log, v) /\ UNCHANGED <<dirty, status>>
                    \/ status' = <<CanFlush, Count>> /\ UNCHANGED <<log, dirty>>"
        );
        compare_definitions(&definitions, "");
    }
}

#[test]
fn a_new_summary_does_not_enter_a_removed_fork() {
    compare_definitions(
        r"VARIABLES log, snapshot
        Count == Cardinality({i \in DOMAIN log : log[i] # 0})
        Init == log = <<>> /\ snapshot = 0
        Next == \/ Len(log) < 4 /\ \E c \in 0..2 : log' = Append(log, c) /\ UNCHANGED snapshot
                \/ Count > 0 /\ \E size \in {3, 4} : size <= Count /\ snapshot' = size /\ UNCHANGED log",
        "",
    );
}

#[test]
fn a_cell_stays_read_after_a_branch_counts_it() {
    let coverage = compare_definitions(
        r#"CONSTANT Client
        VARIABLES msgs, round
        Init == msgs = {} /\ round = 0
        Send(m) == msgs' = msgs \cup {m} /\ UNCHANGED round
        Count == LET votes == {m \in msgs : m.type = "vote"}
                 IN /\ Cardinality(votes) > 0
                    /\ \/ Cardinality(votes) > 1 /\ round' = 0 /\ UNCHANGED msgs
                       \/ msgs' = msgs \ votes /\ round' = (round + 1) % 3
        Next == \/ Count
                \/ Send([type |-> "stop"])
                \/ \E c \in Client : Send([type |-> "vote", src |-> c])
                \/ \E c \in Client, n \in 1..6 :
                     /\ \A m \in msgs : m.type = "request" => m.src # c
                     /\ Send([type |-> "request", src |-> c, n |-> n])"#,
        "CONSTANT Client = {c1, c2, c3}",
    );
    assert!(coverage.learned_count > 0, "{coverage:?}");
}

#[test]
fn a_predicate_need_not_terminate_on_absent_elements() {
    for selection in [
        r"{n \in members : Len(Route(parent, n, <<>>)) > 1}",
        r"{CHOOSE n \in members : Len(Route(parent, n, <<>>)) > 0}",
    ] {
        let definitions = format!(
            r"VARIABLES members, parent, deep
            RECURSIVE Route(_, _, _)
            Route(links, n, hops) == IF n = 0 THEN hops ELSE Route(links, links[n], Append(hops, n))
            Init == members = {{}} /\ parent = <<1, 2, 3>> /\ deep = {{}}
            Join == \E n \in 1..3 \ members, p \in members \cup {{0}} :
                members' = members \cup {{n}} /\ parent' = [parent EXCEPT ![n] = p] /\ UNCHANGED deep
            Scan == /\ 1 \in members /\ Len(Route(parent, 1, <<>>)) = 1
                    /\ deep' = {selection} /\ UNCHANGED <<members, parent>>
            Next == Join \/ Scan"
        );
        assert!(compare_definitions(&definitions, "").learned_count > 0);
    }
}

#[test]
fn a_membership_test_need_not_terminate_on_other_values_of_a_variable() {
    compare_definitions(
        r"VARIABLE x
        RECURSIVE Halve(_, _)
        Halve(n, steps) == IF n = 0 THEN steps ELSE Halve(n - 2, Append(steps, n))
        Init == x = 0
        Next == x' = (x + 1) % 6
        IsShort == x \in {0, 2, 4} => x \in {n \in Nat : Len(Halve(n, <<>>)) < 3}",
        "INVARIANT IsShort",
    );
}

#[test]
fn a_choice_ignores_limits_on_the_elements_after_the_chosen_one() {
    for failure in ["Distance(low + 1, high)", "Cardinality(Nat)"] {
        let definitions = format!(
            r"CONSTANT Node
            VARIABLES owner, budget
            Symmetry == Permutations(Node)
            RECURSIVE Distance(_, _)
            Distance(low, high) == IF low <= high THEN high - low ELSE {failure}
            Offers == {{<<0, owner>>}} \cup {{<<9, n>> : n \in Node}}
            Winner == CHOOSE o \in Offers : \E extra \in {{0, 1}} : Distance(o[1], budget + extra) < 8
            Init == owner \in Node /\ budget = 0
            Next == \/ budget > 4 /\ owner' = Winner[2] /\ budget' = 0
                    \/ owner' \in Node /\ budget' = (budget + 1) % 7"
        );
        compare_definitions(&definitions, "CONSTANT Node = {a, b, c} SYMMETRY Symmetry");
    }
}

#[test]
fn evaluation_recovers_from_a_limit_under_a_quantifier() {
    for condition in [
        r#"Assert(d > 0, <<"overdue", \E e \in deadlines : TLCGet("duration") > e>>)"#,
        r"[k \in 0..1 |-> k = 0 \/ \E e \in deadlines : Cardinality(Nat) > e][0]",
    ] {
        let definitions = format!(
            r"VARIABLE deadlines
            Init == deadlines = {{}}
            Next == \E d \in 1..3 : deadlines' = deadlines \cup {{d}} /\ {condition}"
        );
        compare_definitions(&definitions, "");
    }
}

#[test]
fn a_stop_ends_the_export_of_decision_trees() {
    let definitions =
        r"VARIABLES x, y  Init == x = 0 /\ y = 0  Next == x < 3 /\ x' = x + 1 /\ y' = x";
    let model =
        lower_definitions(definitions, "INIT Init NEXT Next", Default::default()).get_model();
    for is_stopped in [false, true] {
        let mut learner = model.create_learner().unwrap();
        (learner.learn_states(&get_start_state(&*model), &CancellationToken::default())).unwrap();
        let stop = CancellationToken::default();
        stop.set_aborted(is_stopped);
        let rules = learner.export_trees(&stop).rules;
        assert_eq!(
            *rules[0] == fleetcheck_model::DecisionTree::Unknown,
            is_stopped
        );
    }
}

#[test]
fn a_learner_enumerates_no_large_set_in_an_unreachable_state() {
    for (set, size) in [("Permutations(InFlight)", 9), ("SUBSET InFlight", 20)] {
        let definitions = format!(
            r"VARIABLES sent, received
            InFlight == IF sent - received > 1 THEN 1..{size} ELSE 1..1
            Init == sent = 0 /\ received = 0
            Next == \/ sent < 3 /\ sent = received /\ sent' = sent + 1 /\ UNCHANGED received
                    \/ Cardinality({set}) > 0 /\ received' = sent /\ UNCHANGED sent"
        );
        let lowered = lower_definitions(&definitions, "INIT Init NEXT Next", Default::default());
        let (model, stop) = (lowered.get_model(), Arc::default());
        let mut learner = model.create_learner().unwrap();
        assert!(matches!(
            learner.learn_states(&get_start_state(&*model), &stop),
            Ok(true)
        ));
        learner.explore_states(&stop).unwrap();
        learner.complete_trees();
        // A speculation that exceeds its budget discards the trees.
        let rules = learner.export_trees(&stop).rules;
        assert!(
            *rules[1] == fleetcheck_model::DecisionTree::Unknown,
            "{set}"
        );
    }
}

#[test]
fn a_layout_hint_holds_in_a_compilation_with_other_symbols() {
    let lower = |checks_liveness: bool, layout_hint| {
        lower_definitions(
            r#"CONSTANT Node
            VARIABLE lease
            Spec == lease \in [status : {"free"}, owner : Node] /\ [][UNCHANGED lease]_lease
            Symmetry == Permutations(Node)
            Settles == <>(lease.status \in {"held", "revoked", "expired", "lost"})"#,
            "SPECIFICATION Spec PROPERTY Settles SYMMETRY Symmetry CONSTANT Node = {a, b}",
            LoweringOptions {
                checks_liveness,
                uses_symmetry: !checks_liveness,
                layout_hint,
                ..LoweringOptions::default()
            },
        )
    };
    let safety = lower(false, String::new());
    let state = get_start_state(&*safety.get_model());
    let hint = safety.widen_layout(&state);
    let liveness = lower(true, hint.clone());
    let state = liveness.encode_state(&safety.decode_state(&state)).unwrap();
    assert_eq!(liveness.widen_layout(&state), hint.repeat(2));
    // Earlier releases stored lines without a prefix.
    assert!(lower(true, "ffff\n".to_owned()).is_learnable);
}

#[test]
fn an_overflow_area_is_no_larger_than_the_size_limit_allows() {
    let lower = |layout_hint| {
        let specification = load_definitions(
            r"CONSTANT Node
            VARIABLES link, round
            Idle == [a \in Node |-> [b \in Node |-> <<>>]]
            Init == link = Idle /\ round = 0
            Next == /\ round' = round + 1
                    /\ \E a \in Node : link' = [Idle EXCEPT ![a][a] = [i \in 1..400 |-> round * 400 + i]]",
            "INIT Init NEXT Next CONSTANT Node = {n1, n2, n3, n4, n5, n6, n7, n8, n9, n10}",
        );
        let options = LoweringOptions {
            skips_overflow_search: true,
            sampling_steps: Some(100_000),
            layout_hint,
            ..LoweringOptions::default()
        };
        lower_specification(&specification, &options, &|_| Instance::default()).unwrap()
    };
    let lowered = lower(String::new());
    let state = get_start_state(&*lowered.get_model());
    assert_eq!(size_of_val(&state[..]), 32 << 10);
    let widened = lower(lowered.widen_layout(&state)).get_model();
    assert_eq!(widened.get_description().word_count, state.len());
}

#[test]
fn an_error_in_a_fair_action_does_not_depend_on_earlier_states() {
    for (fair_action, expected) in [("step > 9", None), ("step < 9", Some(true))] {
        let definitions = format!(
            r"VARIABLES x, step
            Fair == x' = TRUE /\ {fair_action} /\ step' = -1
            Next == Fair \/ (x' = x /\ step' \in {{-1, (step + 1) % 3}})
            Spec == x = 0 /\ step = 0 /\ [][Next]_<<x, step>> /\ WF_<<x, step>>(Fair)
            Bound == step >= 0
            Recurs == []<>(step = 0)"
        );
        let options = LoweringOptions {
            checks_liveness: true,
            skips_overflow_search: true,
            sampling_steps: Some(1),
            ..LoweringOptions::default()
        };
        let config = "SPECIFICATION Spec PROPERTY Recurs CONSTRAINT Bound";
        let lowered = lower_definitions(&definitions, config, options);
        let (mut expander, mut expansion) =
            (lowered.get_model().create_expander(), Expansion::default());
        let [before, _, after] = [Int(0), Bool(false), Int(0)].map(|value| {
            let state = lowered.encode_state(&[value, Int(0)]).unwrap();
            expander.expand_states(&state, None, &mut expansion, &mut []);
            !expansion.failures.is_empty()
        });
        assert_eq!(
            [before, after],
            [expected.unwrap_or(before); 2],
            "{fair_action}"
        );
    }
}

#[test]
fn successors_are_tested_after_a_table_is_reset_among_their_sources() {
    const COPY_COUNT: usize = 8;
    // Only the first source reads `z`. With one of these counts, the last one resets the table.
    for source_count in 1..40 {
        let lowered = lower_definitions(
            r"VARIABLES x, z
            Init == x \in 0..40 /\ z = 0
            Next == z' = 1 /\ UNCHANGED x
            Bound == x + 1 # 1 \/ z = 0",
            "INIT Init NEXT Next CONSTRAINT Bound",
            LoweringOptions {
                miss_window: Some(4),
                warmup_row_count: (2 * COPY_COUNT * source_count) as u64,
                ..LoweringOptions::default()
            },
        );
        let encode_copies = |x| {
            lowered
                .encode_state(&[Int(x as i32), Int(0)])
                .unwrap()
                .repeat(COPY_COUNT)
        };
        let sources = Vec::from_iter((0..source_count).flat_map(encode_copies));
        let (mut expander, mut expansion) =
            (lowered.get_model().create_expander(), Expansion::default());
        // The first batch fills the tree, and the second postpones the next revision of the groups.
        for batch in [&sources, &encode_copies(0).repeat(250), &sources] {
            expander.expand_states(batch, None, &mut expansion, &mut []);
        }
        assert_eq!(expansion.pruned.len(), COPY_COUNT, "{source_count} sources");
    }
}

#[test]
fn an_unused_domain_of_another_kind_of_value_is_an_error() {
    for condition in [
        "Assert(TRUE, DOMAIN x)",
        "<<DOMAIN x, TRUE>>[2]",
        "[<<1, 2>> EXCEPT ![1] = DOMAIN x][2] = 2",
        r"Len([i \in {1} |-> DOMAIN x]) = 1",
        r"<<>> \in Seq(DOMAIN x)",
        r"DOMAIN x \notin 1..0",
        r"((x' = DOMAIN x /\ n < 0) \/ TRUE)",
    ] {
        let definitions = format!(
            r"VARIABLES x, n
            Init == x = <<>> /\ n = 0
            Next == n + 1 < 9 /\ {condition} /\ n' = n + 1 /\ x' = IF n > 5 THEN 3 ELSE <<>>"
        );
        println!("{condition}");
        compare_definitions(&definitions, "");
    }
}

#[test]
fn a_view_of_all_variables_fails_only_in_kept_states() {
    for bound in [2, 4] {
        let definitions = format!(
            r"VARIABLE x
            Init == x = 0
            Next == x' = x + 1
            View == <<x, 1 \div (2 - x)>>
            StepBound == x' < {bound}"
        );
        compare_definitions(&definitions, "VIEW View ACTION_CONSTRAINT StepBound");
    }
}

/// TLC compares `x'` with `TRUE` on the step of the other action, and fails.
#[test]
fn a_disabled_fair_action_is_compared_with_other_steps() {
    let lowered = lower_definitions(
        r"VARIABLE x
        Reset == x' = TRUE /\ x > 9
        Next == Reset \/ x' = 1 - x
        Spec == x = 0 /\ [][Next]_x /\ WF_x(Reset) /\ WF_x(Next)
        Recurs == []<>(x = 0)",
        "SPECIFICATION Spec PROPERTY Recurs",
        LoweringOptions {
            checks_liveness: true,
            ..LoweringOptions::default()
        },
    );
    let (model, mut expansion) = (lowered.get_model(), Expansion::default());
    let state = get_start_state(&*model);
    model
        .create_expander()
        .expand_states(&state, None, &mut expansion, &mut []);
    assert!(
        !expansion.failures.is_empty(),
        "the type error is not reported"
    );
}

#[test]
fn an_operator_of_a_large_specification_assigns_the_variable_that_it_denotes() {
    let mut definitions = "VARIABLES x, y\nLevel0(k) == k + 1\n".to_owned();
    for level in 0..10 {
        let next_level = level + 1;
        definitions += &format!(
            "Level{next_level}(k) ==
                IF k = 0 THEN Level{level}(k + 1) ELSE IF k = 1 THEN Level{level}(k + 2) ELSE Level{level}(k - 1)\n"
        );
    }
    definitions += r"Wrap(variable) == <<variable, Level5(0)>>
        Init == x = 0 /\ y = 0
        Next == \/ Level10(x) >= 0 /\ x' = 1 /\ UNCHANGED Wrap(y)
                \/ y' = 1 /\ UNCHANGED Wrap(x)";
    compare_definitions(&definitions, "");
}

/// The samples have short logs. A longer one has the same shape, so it should need no other layout.
#[test]
#[should_panic(expected = "the search starts again")]
fn known_issue_a_full_overflow_area_does_not_start_the_search_again() {
    let definitions = r"VARIABLE log
        Init == log = <<>>
        Next == \E entry \in 1..4 : log' = Append(log, entry)";
    let specification = load_definitions(definitions, "INIT Init NEXT Next");
    let options = LoweringOptions {
        sampling_steps: Some(2_000),
        skips_overflow_search: true,
        ..LoweringOptions::default()
    };
    let lowered = lower_specification(&specification, &options, &|_| Instance::default()).unwrap();
    let (model, mut expansion) = (lowered.get_model(), Expansion::default());
    let (mut expander, mut state) = (model.clone().create_expander(), get_start_state(&*model));
    for _ in 0..500 {
        expander.expand_states(&state, None, &mut expansion, &mut []);
        let mut failures = expansion.failures.iter();
        let has_overflow = failures.any(|failure| lowered.is_overflow(failure.1));
        assert!(!has_overflow, "the search starts again");
        state = expansion.get_successors()[..state.len()].to_vec();
    }
}

#[test]
fn records_of_an_unsampled_kind_fit_a_small_overflow_area() {
    let definitions = r"VARIABLES clock, last
        Init == clock = 0 /\ last = 0
        Next == /\ clock' = (clock + 1) % 9
                /\ last' = IF clock < 7 THEN 0 ELSE [a |-> 0, b |-> 0, c |-> 0, d |-> 0, e |-> 0, f |-> 0, j |-> clock]";
    let specification = load_definitions(definitions, "INIT Init NEXT Next");
    let options = LoweringOptions {
        max_depth: Some(6),
        skips_overflow_search: true,
        ..LoweringOptions::default()
    };
    let lowered = lower_specification(&specification, &options, &|_| Instance::default()).unwrap();
    let (model, mut expansion) = (lowered.get_model(), Expansion::default());
    let (mut expander, mut state) = (model.clone().create_expander(), get_start_state(&*model));
    for _ in 0..8 {
        expander.expand_states(&state, None, &mut expansion, &mut []);
        assert_eq!(expansion.failures, []);
        state = expansion.get_successors().to_vec();
    }
    assert!(
        lowered.decode_state(&state)[1]
            .to_string()
            .contains("j |-> 7")
    );
}

#[test]
fn an_ignored_deadlock_does_not_end_the_sampling() {
    let definitions = r"VARIABLES x, y
        Init == x = 0 /\ y = 0
        Next == x >= 0 /\ x' \in {-1, (x + 1) % 200} /\ y' \in {y, (y + 1) % 10}";
    let specification = load_definitions(definitions, "INIT Init NEXT Next");
    let has_overflow_area = [false, true].map(|ignores_deadlocks| {
        let options = LoweringOptions {
            ignores_deadlocks,
            skips_overflow_search: true,
            ..LoweringOptions::default()
        };
        let lowered = lower_specification(&specification, &options, &|_| Instance::default());
        lowered.unwrap().get_model().get_description().word_count > 1
    });
    assert_eq!(has_overflow_area, [true, false]);
}
