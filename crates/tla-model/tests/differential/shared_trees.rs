//! Random specifications whose assignments use bound variables and definitions, so that paths share their subtrees.

use std::ops::Range;

use fleetcheck_tla_model::{PLANTED_FAULT, PlantedFault};

use crate::assignments::is_different;
use crate::generator::{Generator, format_init};
use crate::productions::PRELUDE;
use crate::{Coverage, load_specification};

/// Each binds a local. Some of the definitions fail or are lazy, and the assignments need not use them.
const BINDERS: [&str; 8] = [
    "\\E %P \\in Process :",
    "\\E %P \\in $T \\cup {owner} :",
    "\\E %I \\in 0..count :",
    "LET %I == $I IN",
    "LET %I == IF phases[$P] = $H THEN 1 \\div count ELSE $I IN",
    "LET %B == $B IN",
    "LET %T == $T IN",
    "LET %H == phases[$P] IN",
];

/// By variable.
const ASSIGNMENTS: [[&str; 2]; 5] = [
    [
        "count' = ($I + record.count) % 3",
        "count' = (count + IF $B THEN 1 ELSE $I) % 3",
    ],
    [
        "record' = [count |-> ($I + count) % 2, members |-> record.members \\cup $T]",
        "record' = [record EXCEPT !.count = (@ + $I) % 2, !.members = @ \\ $T]",
    ],
    [
        "phases' = [p \\in Process |-> IF $B THEN $H ELSE phases[p]]",
        "phases' = [phases EXCEPT ![$P] = $H]",
    ],
    ["flag' = (flag = $B)", "flag' = ($P \\in record.members)"],
    ["owner' = IF flag THEN $P ELSE owner", "owner' = owner"],
];

const QUICK_SEEDS: Range<u64> = 0..40;

fn generate_specification(seed: u64) -> (String, String) {
    let mut generator = Generator::new(seed);
    let actions = [(); 3].map(|()| {
        let random = &mut generator.random;
        let mut conjuncts = ASSIGNMENTS.map(|it| random.choice(it).unwrap());
        random.shuffle(&mut conjuncts);
        let binders =
            [&BINDERS[..3], &BINDERS[3..], &BINDERS].map(|it| *random.choice(it).unwrap());
        let template = format!(
            "({} ($B \\/ $B) /\\ ({}))",
            binders.join(" "),
            conjuncts.join(") /\\ (")
        );
        // After a binder, a bare `%` is the name of its local.
        let action = generator.expand_template(&template.replace(" % ", " \\mod "), 2);
        action.replace(" \\mod ", " % ")
    });
    let module = format!(
        "{PRELUDE}{}Next == ({}) /\\ UNCHANGED <<messages, last, queue, votes>>\n====\n",
        format_init(),
        actions.join(" \\/ "),
    );
    let config = "CONSTANTS Process = {p1, p2} Nil = Nil Typed = T_1 INIT Init NEXT Next";
    (module, config.to_owned())
}

/// Returns the seeds on which the comparison fails.
fn list_differences(seeds: Range<u64>, fault: Option<PlantedFault>) -> Vec<u64> {
    let mut coverage = Coverage::default();
    PLANTED_FAULT.set(fault);
    let differences = Vec::from_iter(seeds.clone().filter(|&seed| {
        let (module, config) = generate_specification(seed);
        is_different(&load_specification(&module, &config), seed, &mut coverage)
    }));
    PLANTED_FAULT.set(None);
    println!("{} differences, {coverage:?}", differences.len());
    let min_count = coverage.exhaustive_count.min(coverage.learned_count);
    assert!(
        fault.is_some() || 2 * min_count > seeds.count(),
        "{coverage:?}"
    );
    differences
}

#[test]
fn shared_trees_agree_with_the_interpreter() {
    assert_eq!(list_differences(QUICK_SEEDS, None), [0; 0]);
}

#[test]
#[ignore = "takes half a minute"]
fn many_shared_trees_agree_with_the_interpreter() {
    assert_eq!(list_differences(QUICK_SEEDS.end..1000, None), [0; 0]);
}

/// Either fault shows only where two paths share a tree, so this also counts the specifications that have such paths.
#[test]
fn a_missing_argument_and_an_inherited_read_are_caught() {
    for fault in [PlantedFault::MissingArgument, PlantedFault::InheritedRead] {
        let differences = list_differences(QUICK_SEEDS, Some(fault));
        assert!(
            10 * differences.len() > QUICK_SEEDS.count(),
            "{differences:?}"
        );
    }
}
