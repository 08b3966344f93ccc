//! Random handlers that share some of their guards, in a next-state action with a shared conjunct and a filter.

use fleetcheck_tla_model::{PLANTED_FAULT, PlantedFault, REACH_COUNTS};
use itertools::Itertools;

use crate::generator::{Generator, format_init, format_unchanged};
use crate::productions::{PRELUDE, VARIABLES};
use crate::{Coverage, compare_specification, load_specification};

const SEED_COUNT: u64 = 60;
const FAULTS: [PlantedFault; 3] = [
    PlantedFault::UncollectedElement,
    PlantedFault::UncoveredGuard,
    PlantedFault::DroppedConjunct,
];

/// They read the state, and some fail on some messages.
const STATE_GUARDS: [&str; 6] = [
    "Cardinality({other \\in messages : other.round <= count}) # 1",
    "phases[message.sender] # \"c\"",
    "2 \\div (message.round + 1 - count) >= 0",
    "phases[process] = \"a\" \\/ flag",
    "Receivable(message, message.round % 2)",
    "message.sender \\in DOMAIN votes => queue[1] = 0",
];
const PLAIN_GUARDS: [&str; 5] = [
    "process = message.sender",
    "message.round = 0",
    "message.round \\in {1, 2}",
    "<<TRUE, FALSE>>[message.round]",
    "LET round == message.round IN round > 1 \\/ process # message.sender",
];

fn generate_specification(seed: u64) -> (String, String) {
    let mut generator = Generator::new(seed);
    let find_variable = |name| VARIABLES.iter().position(|it| it.0 == name).unwrap();
    let mut module = PRELUDE.to_owned() + &format_init();
    module += "Receivable(message, parity) == count # message.round + 2 /\\ parity = 0\n";
    let shared_guard = generator.random.choice(STATE_GUARDS).unwrap();
    for index in 0..3 {
        let random = &mut generator.random;
        let first_guard = random.bool().then_some(shared_guard);
        let guards = (0..random.usize(1..4)).map(|_| {
            let guards: &[&str] = if random.u8(..3) == 0 {
                &STATE_GUARDS
            } else {
                &PLAIN_GUARDS
            };
            *random.choice(guards).unwrap()
        });
        let guards = (first_guard.into_iter().chain(guards))
            .map(|it| format!("({it})"))
            .join(" /\\ ");
        let written = [random.usize(..VARIABLES.len())];
        module += &format!(
            "Handler{index}(process) == \\E message \\in messages : {guards} /\\ {} /\\ {}\n",
            generator.generate_action(&written, 1),
            format_unchanged(&written)
        );
    }
    module += &format!(
        "Send == \\E round \\in 0..2, sender \\in Process : messages' = messages \\cup {{[round |-> round, sender |-> sender]}}\n\
         Tick == ((Send /\\ UNCHANGED count) \\/ (count' = (count + 1) % 4 /\\ UNCHANGED messages)) /\\ {} /\\ {}\n\
         Toggle == Cardinality({{other \\in messages : other.round <= count}}) = 1 /\\ flag' = ~flag /\\ {}\n\
         Next == Tick \\/ Toggle \\/ \\E process \\in Process : Handler0(process) \\/ Handler1(process) \\/ Handler2(process)\n\
         Spec == Init /\\ [][Next]_vars /\\ WF_vars(Tick)\n",
        format_unchanged(&["messages", "count"].map(find_variable)),
        generator.expand_template("($B \\/ count' # 3)", 2),
        format_unchanged(&[find_variable("flag")]),
    );
    let config = "CONSTANTS Process = {p1, p2, p3} Nil = Nil Typed = T_1 SPECIFICATION Spec";
    let symmetry = if seed % 4 == 3 {
        " SYMMETRY Symmetry"
    } else {
        ""
    };
    (module + "====\n", config.to_owned() + symmetry)
}

fn is_equivalent(seed: u64) -> bool {
    let (module, config) = generate_specification(seed);
    let specification = load_specification(&module, &config);
    let compare = || compare_specification(&specification, seed, &mut Coverage::default());
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(compare)).is_ok()
}

#[test]
fn split_rules_and_hoisted_guards_agree_with_the_interpreter() {
    let mut reach_counts = [0; FAULTS.len()];
    for seed in 0..SEED_COUNT {
        REACH_COUNTS.with_borrow_mut(|counts| counts.fill(0));
        assert!(is_equivalent(seed), "{}", generate_specification(seed).0);
        for (count, fault) in reach_counts.iter_mut().zip(FAULTS) {
            *count += u64::from(REACH_COUNTS.with_borrow(|counts| counts[fault as usize] > 0));
        }
    }
    println!("Coverage: {reach_counts:?}");
    // Only the specifications with an open layout collect the filter.
    let [collection_count, other_counts @ ..] = reach_counts;
    assert!(8 * collection_count > SEED_COUNT);
    assert!(other_counts.iter().all(|&count| 4 * count > SEED_COUNT));
}

#[test]
fn planted_faults_in_splitting_and_hoisting_are_caught() {
    for fault in FAULTS {
        PLANTED_FAULT.set(Some(fault));
        let seed = (0..SEED_COUNT).find(|&seed| !is_equivalent(seed));
        PLANTED_FAULT.set(None);
        println!("{fault:?}: seed {seed:?}");
        assert!(seed.is_some(), "{fault:?}");
    }
}
