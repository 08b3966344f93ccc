//! Random specifications whose results pass through several caches: nested filters and quantifiers,
//! counts over logs and message sets, `ENABLED`, action arguments and constraints. Most are small
//! enough to be compared in every state.

use std::ops::Range;

use fleetcheck_tla_model::{PLANTED_FAULT, PlantedFault};
use itertools::Itertools;

use crate::generator::{Generator, format_init, format_unchanged};
use crate::productions::Type::{self, *};
use crate::productions::{PRELUDE, VARIABLES};
use crate::{Coverage, MAX_STATE_COUNT, compare_states, load_specification};

const OPERATORS: &str = "Guarded(condition, action) == condition /\\ action
Either(first, second) == first \\/ second
Store(variable, value) == variable' = value
Can(action) == ENABLED action
Select(set, Test(_)) == {element \\in set : Test(element)}
Load == Len(queue) + Cardinality(messages)
Supporters(group, offset) ==
  {p \\in group : \\E limit \\in IF p = CHOOSE q \\in Process : TRUE THEN {9} ELSE {0, 2} : Load + offset < limit}
";

/// The bodies of `Condition0` and `Condition1`.
const CONDITIONS: [&str; 7] = [
    "ENABLED <<flag' = FALSE>>_flag",
    "ENABLED <<count' = 0 /\\ flag' = TRUE>>_<<flag, count>>",
    "ENABLED (flag' = TRUE /\\ UNCHANGED <<flag, last>>)",
    "ENABLED <<$B /\\ count' = $I>>_count",
    "Can(\\E %M \\in messages : $B /\\ Store(last, $M))",
    "\\E %M \\in messages : $B",
    "$B",
];

/// The bodies of `Scan0` and `Scan1`, which may become summaries.
const SCANS: [&str; 8] = [
    "Cardinality({i \\in DOMAIN queue : queue[i] = 1})",
    "Cardinality({i \\in DOMAIN queue : Condition0 \\/ queue[i] = 0})",
    "IF Condition0 THEN 0 ELSE Sum(queue)",
    "Len(SelectSeq(queue, LAMBDA item : (item = 1) = Condition1))",
    "Cardinality({i \\in DOMAIN queue : \\E j \\in DOMAIN queue : queue[j] > queue[i]})",
    "Cardinality({votes[p] : p \\in DOMAIN votes})",
    "Cardinality({i \\in 0..2 : i < count \\/ Condition1})",
    "Cardinality({%M \\in messages : $B})",
];

/// By variable, actions that make it take many values.
const DRIVERS: [&[&str]; VARIABLES.len()] = [
    &["Store(flag, ~flag)"],
    &[
        "count' = (count + 1) % 4",
        "count < 35 /\\ count' = count + 1",
    ],
    &["owner' \\in Process"],
    &["phases' = [phases EXCEPT ![owner] = \"b\"]"],
    &[
        "\\E m \\in Message : Either(messages' = messages \\cup {m}, messages' = messages \\ {m})",
        "\\E m \\in [round : 0..2, sender : Process] :
            messages' = {old \\in messages : old.sender # m.sender} \\cup {m}",
    ],
    &["last' \\in Message"],
    &["\\E p \\in Process : record' = [record EXCEPT !.members = @ \\cup {p}]"],
    &["Len(queue) < 3 /\\ \\E item \\in 0..1 : queue' = Append(queue, item)"],
    &["\\E p \\in Process, vote \\in 0..1 : votes' = p :> vote @@ votes"],
];

fn list_nested_productions(kind: Type) -> &'static [&'static str] {
    match kind {
        Boolean => &[
            "Condition0",
            "Condition1",
            "{%H \\in {\"a\"} : \\E %T \\in {Process} : Supporters(%, 0) = %} # {}",
            "Scan0 > 0",
            "Condition0 = (Scan0 > $I)",
            "\\E %I \\in {2, 3} : % <= Scan1 /\\ $B",
            "\\E %T \\in SUBSET Process : $T = {%P \\in $T : \\E %I \\in 0..1 : $B}",
            "{%P \\in $T : \\E %I \\in 0..1 : $T = $T} # {}",
            "\\A %I \\in 0..1 : \\E %M \\in $S : $I >= $I",
            "Can(Guarded($B, count' \\in 0..$I))",
        ],
        Integer => &[
            "Scan0",
            "Scan1",
            "(IF Condition1 THEN Scan1 ELSE Scan1 + Scan0)",
            "Cardinality($S)",
            "Cardinality({%I \\in 3..4 : \\E %T \\in {Process, {}} : Supporters(%, $I) = $T})",
            "Cardinality({%I \\in 0..2 : \\E %P \\in $T : $I >= $I})",
            "Cardinality({%I \\in DOMAIN queue : queue[%] = $I})",
        ],
        Processes => &[
            "{%P \\in Process : \\E %M \\in $S : $B}",
            "{%P \\in Process : \\A %I \\in 0..1 : $I >= $I}",
            "{%P \\in $T : $I <= Cardinality({%M \\in messages : $B})}",
            "Select($T, LAMBDA %P : $T # {})",
        ],
        Messages => &[
            "{%M \\in messages : %.round = $I}",
            "{%M \\in $S : \\A %M \\in $S : $B}",
        ],
        _ => &[],
    }
}

/// Returns a module named `Random`, and its configuration.
fn generate_specification(seed: u64) -> (String, String) {
    let mut generator = Generator::new(seed);
    let mut module = format!("{PRELUDE}{OPERATORS}{}", format_init());
    for (name, templates) in [("Condition", &CONDITIONS[..]), ("Scan", &SCANS)] {
        for index in 0..2 {
            let template = generator.random.choice(templates).unwrap();
            module += &format!(
                "{name}{index} == {}\n",
                generator.expand_template(template, 2)
            );
        }
    }
    generator.list_extensions = list_nested_productions;
    let find_variable = |name| VARIABLES.iter().position(|it| it.0 == name).unwrap();
    let log = generator.random.choice(["queue", "messages"]).unwrap();
    let other = generator.random.usize(..VARIABLES.len());
    let active = [find_variable("flag"), find_variable(log), other];
    let mut active = active.into_iter().unique().collect_vec();
    let mut actions = Vec::new();
    for &variable in &active {
        let driver = generator.random.choice(DRIVERS[variable]).unwrap();
        actions.push(format!("({driver}) /\\ {}", format_unchanged(&[variable])));
    }
    for _ in 0..3 {
        generator.random.shuffle(&mut active);
        let written = &active[..generator.random.usize(1..=2)];
        let [first, second] = [(); 2].map(|()| generator.generate_action(written, 2));
        let [condition, set] = ["$B", "$S"].map(|it| generator.expand_template(it, 3));
        let action = match generator.random.u8(..5) {
            0 => format!("Guarded({condition}, {first})"),
            1 => format!("Guarded({condition}, Either({first}, {second}))"),
            2 => format!("IF Can({first}) THEN {first} ELSE {second}"),
            3 => format!("Guarded((Condition0 = Condition1) = (Scan0 + Scan1 > 1), {first})"),
            _ => format!(
                "LET set == {set} IN Cardinality(set) > 0
                    /\\ ((Cardinality(set) > 1 /\\ {first}) \\/ (set # messages /\\ {second}))"
            ),
        };
        actions.push(format!("({action}) /\\ {}", format_unchanged(written)));
    }
    module += &format!("Next == ({})\n", actions.join(")\n  \\/ ("));
    let mut config = "CONSTANTS Process = {p1, p2} Nil = Nil Typed = T_1\n".to_owned();
    for (keyword, name, template, percentage) in [
        ("INVARIANT", "Invariant", "$B \\/ $B \\/ Load > 9", 100),
        ("CONSTRAINT", "Constraint", "$B \\/ $I + Load < 3", 50),
        (
            "ACTION_CONSTRAINT",
            "StepBound",
            "$B \\/ Len(queue') >= $I",
            10,
        ),
        (
            "SPECIFICATION",
            "Spec",
            "Init /\\ [][Next]_vars /\\ WF_vars(Next) /\\ SF_flag($B /\\ flag' = ~flag)",
            100,
        ),
        ("PROPERTY", "Live", "[]<>($B \\/ Load > 9)", 15),
        ("PROPERTY", "Step", "[][$B \\/ Load' >= Load]_vars", 10),
        ("SYMMETRY", "Exchanges", "Symmetry", 10),
        ("VIEW", "View", "<<flag, messages, Load, $I>>", 10),
    ] {
        module += &format!("{name} == {}\n", generator.expand_template(template, 3));
        if generator.random.u8(..100) < percentage {
            config += &format!("{keyword} {name}\n");
        }
    }
    (module + "====\n", config)
}

/// Returns the specification of `seed` if its lowered model differs from the interpreter.
fn find_difference(seed: u64, coverage: &mut Coverage) -> Option<String> {
    let (module, config) = generate_specification(seed);
    let specification = load_specification(&module, &config);
    let compare = || compare_states(&specification, seed, MAX_STATE_COUNT, coverage);
    let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(compare));
    (result.is_err()).then(|| format!("seed {seed}:\n{module}\n{config}"))
}

fn compare_seeds(seeds: Range<u64>) {
    let (mut coverage, seed_count) = (Coverage::default(), seeds.clone().count());
    let differences = seeds
        .filter_map(|seed| find_difference(seed, &mut coverage))
        .join("\n");
    assert!(differences.is_empty(), "{differences}");
    println!("{coverage:?}");
    assert!(
        2 * coverage.exhaustive_count > seed_count && 4 * coverage.learned_count > seed_count,
        "{coverage:?}"
    );
}

const QUICK_SEEDS: Range<u64> = 0..90;

#[test]
fn nested_specifications_agree_with_the_interpreter() {
    compare_seeds(QUICK_SEEDS);
}

/// `FLEETCHECK_TEST_SEEDS=START..END` selects other seeds.
#[test]
#[ignore = "takes minutes"]
fn many_nested_specifications_agree_with_the_interpreter() {
    let seeds = std::env::var("FLEETCHECK_TEST_SEEDS").unwrap_or("90..600".to_owned());
    let (start, end) = seeds.split_once("..").unwrap();
    compare_seeds(start.parse().unwrap()..end.parse().unwrap());
}

#[test]
fn nested_specifications_catch_planted_faults_in_trees_summaries_and_tables() {
    for fault in [
        PlantedFault::LeakedItems,
        PlantedFault::IncompleteMask,
        PlantedFault::MissingRead,
    ] {
        PLANTED_FAULT.set(Some(fault));
        let is_failing = |&seed: &u64| find_difference(seed, &mut Coverage::default()).is_some();
        let seed = QUICK_SEEDS.into_iter().find(is_failing);
        PLANTED_FAULT.set(None);
        println!("{fault:?}: seed {seed:?}");
        assert!(seed.is_some(), "{fault:?}");
    }
}
