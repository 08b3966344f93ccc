//! Random specifications with bags of messages in every idiom, and with a history per process.

use std::ops::Range;
use std::path::PathBuf;

use fleetcheck_tla_model::{PLANTED_FAULT, PlantedFault, REACH_COUNTS};
use itertools::Itertools;
use rayon::prelude::*;

use crate::generator::Generator;
use crate::productions::Type::{self, *};
use crate::productions::{PRELUDE, Variable};
use crate::{Coverage, compare_states, load_with_libraries};

const STATE_COUNT: usize = 250;

const OPERATORS: &str = r"WithMessage(message, bag) ==
  IF message \in DOMAIN bag THEN [bag EXCEPT ![message] = @ + 1] ELSE bag @@ (message :> 1)
WithoutMessage(message, bag) ==
  CASE message \notin DOMAIN bag -> bag
    [] message \in DOMAIN bag /\ bag[message] <= 1 -> [key \in DOMAIN bag \ {message} |-> bag[key]]
    [] OTHER -> [bag EXCEPT ![message] = @ - 1]
Increment(bag, message) == [key \in DOMAIN bag \cup {message} |-> CopiesIn(key, bag) + IF key = message THEN 1 ELSE 0]
Select(bag, Test(_)) == [key \in {other \in DOMAIN bag : Test(other)} |-> bag[key]]
RECURSIVE Discard(_, _, _)
Discard(bag, keys, depth) == IF depth = 0 THEN bag (-) SetToBag(keys) ELSE Discard(bag, keys, depth - 1)
Letter(round, sender) == [round |-> round, sender |-> sender]
";

/// Without the community modules, a fold has no shortcut.
const OWN_FOLD: &str = r"RECURSIVE FoldSet(_, _, _)
FoldSet(Operator(_, _), base, set) ==
  IF set = {} THEN base ELSE LET first == CHOOSE key \in set : TRUE IN FoldSet(Operator, Operator(first, base), set \ {first})
";

const BAG_VARIABLES: [Variable; 3] = [
    (
        "network",
        "= EmptyBag",
        &["? = $G", "? = $G", "? \\in {$G, $G}"],
    ),
    (
        "inboxes",
        "= [p \\in Process |-> EmptyBag]",
        &[
            "? = [inboxes EXCEPT ![$P] = $G]",
            "? = [inboxes EXCEPT ![$P] = @ (+) SetToBag({$M})]",
        ],
    ),
    (
        "histories",
        "= [p \\in Process |-> <<>>]",
        &[
            "? = [histories EXCEPT ![$P] = $L]",
            "? = [histories EXCEPT ![$P] = Append(@, $M)]",
        ],
    ),
];

/// The ways to send `message` and to consume it. The last keeps counts that are not positive.
const IDIOMS: [[&str; 2]; 4] = [
    [
        "network (+) SetToBag({message})",
        "network (-) SetToBag({message})",
    ],
    [
        "WithMessage(message, network)",
        "WithoutMessage(message, network)",
    ],
    [
        "Increment(network, message)",
        "Select(network, LAMBDA key : key # message)",
    ],
    [
        "WithMessage(message, network)",
        "[network EXCEPT ![message] = IF @ >= 0 THEN @ - 1 ELSE @]",
    ],
];

fn list_extensions(kind: Type) -> &'static [&'static str] {
    match kind {
        Boolean => &[
            "BagIn($M, $G)",
            "$G = EmptyBag",
            "$G = $G",
            "DOMAIN $G # $S",
            "IsABag($G)",
            "$G \\sqsubseteq $G",
            "BagToSet($G) \\subseteq Message",
            "DOMAIN network \\in SUBSET Message",
            "\\E %M \\in DOMAIN network : network[%] > $I /\\ $B",
            "\\A %M \\in BagToSet($G) : $B",
            "\\E %M \\in DOMAIN network \\cup DOMAIN inboxes[$P] : $B",
            "\\E %M \\in DOMAIN network : \\E other% \\in DOMAIN network : other%.round < %.round /\\ $B",
            "~\\E %M \\in DOMAIN inboxes[owner] \\cup DOMAIN network : %.sender = $P",
            "ENABLED (network' = $G /\\ BagCardinality(network') > $I)",
            "\\A index \\in DOMAIN histories[owner] : histories[owner][index].round <= $I",
        ],
        Integer => &[
            "BagCardinality($G)",
            "CopiesIn($M, $G)",
            "Cardinality(DOMAIN $G)",
            "Cardinality({%M \\in DOMAIN network : $B})",
            "Len($L)",
            "LET %I == $I IN FoldSet(LAMBDA key%, sum% : IF key%.round = % THEN sum% + network[key%] ELSE sum%, 0, DOMAIN network)",
            "LET %P == $P IN FoldSet(LAMBDA key%, last% : IF key%.sender = % THEN key%.round - last% ELSE last%, 0, DOMAIN $G)",
        ],
        Message => &[
            "LET %G == $G IN IF % = EmptyBag THEN $M ELSE CHOOSE key% \\in DOMAIN % : %[key%] > 0 \\/ key%.round = 0",
            "IF \\E key \\in DOMAIN network : key.round = 1 THEN CHOOSE key \\in DOMAIN network : key.round = 1 ELSE Letter(2, $P)",
            "LET %L == $L IN IF % = <<>> THEN $M ELSE %[Len(%)]",
        ],
        Messages => &[
            "DOMAIN network",
            "BagToSet($G)",
            "{%M \\in DOMAIN network : $B}",
            "LET %L == $L IN {%[index%] : index% \\in DOMAIN %}",
        ],
        _ => &[],
    }
}

fn generate_specification(seed: u64, has_library: bool) -> (String, String) {
    let mut generator = Generator::new(seed);
    generator.list_extensions = list_extensions;
    generator.variables.extend(BAG_VARIABLES);
    let variables = generator.variables.clone();
    let format_unchanged = |written: &[usize]| {
        let unchanged = (0..variables.len()).filter(|variable| !written.contains(variable));
        format!(
            "UNCHANGED <<{}>>",
            unchanged.map(|it| variables[it].0).join(", ")
        )
    };
    let network = variables.len() - BAG_VARIABLES.len();
    let [sent, consumed] = IDIOMS[generator.random.usize(..IDIOMS.len())];
    let mut module = PRELUDE
        .replace(
            "TLC\n",
            ["TLC, Bags\n", "TLC, Bags, FiniteSetsExt\n"][usize::from(has_library)],
        )
        .replace("queue, votes", "queue, votes, network, inboxes, histories")
        + OPERATORS
        + if has_library { "" } else { OWN_FOLD };
    let mut conjuncts = variables
        .iter()
        .map(|(name, value, _)| format!("{name} {value}"));
    module += &format!("Init == {}\n", conjuncts.join(" /\\ "));
    let others = format_unchanged(&[network]);
    module += &format!(
        "Send == \\E round \\in 0..2, sender \\in Process : LET message == Letter(round, sender) IN network' = {sent} /\\ {others}\n\
         Consume == \\E message \\in DOMAIN network : network' = {consumed} /\\ {others}\n"
    );
    module += &format!(
        "Forward == \\E message \\in DOMAIN network : {} /\\ inboxes' = [inboxes EXCEPT ![owner] = @ (+) SetToBag({{message}})] /\\ {}\n",
        r"(~\E other \in DOMAIN network \cup DOMAIN inboxes[owner] : other.sender # owner /\ other.sender = message.sender)",
        format_unchanged(&[network + 1])
    );
    for index in 0..4 {
        let written = [
            network + generator.random.usize(..5) % 3,
            generator.random.usize(..network),
        ];
        let action = generator.generate_action(&written, 2);
        module += &format!(
            "Action{index} == {action} /\\ {}\n",
            format_unchanged(&written)
        );
    }
    module +=
        "Next == Send \\/ Consume \\/ Forward \\/ Action0 \\/ Action1 \\/ Action2 \\/ Action3\n";
    let mut config = "CONSTANTS Process = {p1, p2, p3} Nil = Nil Typed = T_1\n".to_owned();
    for (keyword, name, template, percentage) in [
        (
            "SPECIFICATION",
            "Spec",
            "Init /\\ [][Next]_vars /\\ WF_vars(Action0) /\\ SF_network(Consume)",
            100,
        ),
        (
            "CONSTRAINT",
            "Bound",
            "Cardinality(DOMAIN network) <= 5 /\\ (\\A key \\in DOMAIN network : network[key] <= 7) /\\ \
             \\A process \\in Process : Len(histories[process]) <= 3 /\\ \
             \\A key \\in DOMAIN inboxes[process] : inboxes[process][key] <= 3",
            100,
        ),
        (
            "INVARIANT",
            "Invariant",
            "$B \\/ $B \\/ BagCardinality($G) < 20 \\/ (FALSE /\\ flag)",
            100,
        ),
        (
            "INVARIANT",
            "Small",
            "BagCardinality(network) < 9 \\/ \\A %M \\in DOMAIN network : $B",
            30,
        ),
        (
            "ACTION_CONSTRAINT",
            "StepBound",
            "$B \\/ Cardinality(DOMAIN network') > $I \\/ network' = network",
            15,
        ),
        (
            "PROPERTY",
            "Step",
            "[][$B \\/ DOMAIN network \\subseteq DOMAIN network' \\/ Consume]_network",
            15,
        ),
        ("PROPERTY", "Live", "[]<>(network = EmptyBag)", 15),
        ("SYMMETRY", "Exchanges", "Symmetry", 30),
        (
            "VIEW",
            "View",
            "<<flag, owner, network, Len(histories[owner])>>",
            10,
        ),
    ] {
        module += &format!("{name} == {}\n", generator.expand_template(template, 2));
        if generator.random.u8(..100) < percentage {
            config += &format!("{keyword} {name}\n");
        }
    }
    (module + "====\n", config)
}

/// Returns the specification of `seed` if its lowered model differs from the interpreter.
fn find_difference(seed: u64, libraries: &[PathBuf], coverage: &mut Coverage) -> Option<String> {
    let (module, config) = generate_specification(seed, !libraries.is_empty());
    let specification = load_with_libraries(&module, &config, libraries);
    let compare = || compare_states(&specification, seed, STATE_COUNT, coverage);
    let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(compare));
    (result.is_err()).then(|| format!("seed {seed}:\n{module}\n{config}"))
}

const FAULTS: [PlantedFault; 6] = [
    PlantedFault::UnmergedElement,
    PlantedFault::IgnoredRareCount,
    PlantedFault::IgnoredSourceEdits,
    PlantedFault::KeptKey,
    PlantedFault::UncountedRemainder,
    PlantedFault::TruncatedCollection,
];

fn compare_seeds(seeds: Range<u64>, libraries: &[PathBuf]) {
    let compare_seed = |seed| {
        REACH_COUNTS.with_borrow_mut(|counts| counts.fill(0));
        let difference = find_difference(seed, libraries, &mut Coverage::default());
        (
            difference,
            FAULTS.map(|fault| REACH_COUNTS.with_borrow(|counts| counts[fault as usize] > 0)),
        )
    };
    let results: Vec<_> = seeds.clone().into_par_iter().map(compare_seed).collect();
    let reach_counts: [usize; FAULTS.len()] =
        std::array::from_fn(|index| results.iter().filter(|(_, it)| it[index]).count());
    let differences = results.iter().flat_map(|(it, _)| it).join("\n");
    assert!(differences.is_empty(), "{differences}");
    println!("The specifications that reach {FAULTS:?}: {reach_counts:?}");
    assert!(
        reach_counts
            .iter()
            .all(|&count| 16 * count > seeds.clone().count())
    );
}

const QUICK_SEEDS: Range<u64> = 0..30;

#[test]
fn specifications_with_bags_agree_with_the_interpreter() {
    compare_seeds(QUICK_SEEDS, &[]);
}

/// `FLEETCHECK_TEST_SEEDS=START..END` selects other seeds.
#[test]
#[ignore = "takes minutes, and needs the corpus in FLEETCHECK_SHARED"]
fn many_specifications_with_bags_agree_with_the_interpreter() {
    let seeds = std::env::var("FLEETCHECK_TEST_SEEDS").unwrap_or("30..300".to_owned());
    let (start, end) = seeds.split_once("..").unwrap();
    let shared_directory = std::env::var_os("FLEETCHECK_SHARED").unwrap();
    let library = PathBuf::from(shared_directory).join("tla/tlaplus_CommunityModules");
    compare_seeds(start.parse().unwrap()..end.parse().unwrap(), &[library]);
}

#[test]
fn specifications_with_bags_catch_planted_faults() {
    for fault in FAULTS {
        PLANTED_FAULT.set(Some(fault));
        let is_failing =
            |&seed: &u64| find_difference(seed, &[], &mut Coverage::default()).is_some();
        let seed = QUICK_SEEDS.into_iter().find(is_failing);
        PLANTED_FAULT.set(None);
        println!("{fault:?}: seed {seed:?}");
        assert!(seed.is_some(), "{fault:?}");
    }
}

#[test]
fn incomparable_keys_and_folds_agree_with_the_interpreter_unless_a_fault_is_planted() {
    let config = "INIT Init NEXT Next CONSTRAINT Bound INVARIANTS Union Removal Fold";
    let specification = load_with_libraries(include_str!("TwoBags.tla"), config, &[]);
    for fault in [
        None,
        Some(PlantedFault::UncomparedKeys),
        Some(PlantedFault::SkippedKey),
    ] {
        PLANTED_FAULT.set(fault);
        let compare = || {
            (0..6).for_each(|seed| {
                compare_states(&specification, seed, STATE_COUNT, &mut Coverage::default())
            })
        };
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(compare));
        PLANTED_FAULT.set(None);
        assert_eq!(result.is_err(), fault.is_some(), "{fault:?}");
    }
}
