//! Compares an interpreter that reuses evaluations with the reference, in every state of random specifications.

use std::cell::Cell;

use indexmap::IndexSet;
use rand::prelude::*;

use super::PlantedFault;
use crate::frontend::CheckedSpecification;
use crate::{Inputs, Interpreter, SourceFile, Specification, State, Value, load_specification};

const SEED_COUNT: u64 = 200;
const STATE_COUNT: usize = 10;

thread_local! {
    pub static PLANTED_FAULT: Cell<Option<PlantedFault>> = const { Cell::new(None) };
    pub static SKIP_COUNT: Cell<u64> = const { Cell::new(0) };
    /// Of quantifiers, and of calls.
    pub static HIT_COUNTS: [Cell<u64>; 2] = const { [Cell::new(0), Cell::new(0)] };
}

struct Generator {
    random: StdRng,
    /// The names in scope that have an integer value.
    locals: Vec<String>,
    allows_primes: bool,
}

impl Generator {
    fn select_text(&mut self, texts: &[&str]) -> String {
        texts.choose(&mut self.random).unwrap().to_string()
    }

    fn generate_integer(&mut self) -> String {
        match self.random.random_range(0..20) {
            0..9 if let Some(local) = self.locals.choose(&mut self.random) => local.clone(),
            9..12 if self.allows_primes => self.select_text(&["x'", "y'", "z'"]),
            12..14 => format!(
                "(({} + {}) % 3)",
                self.generate_integer(),
                self.generate_integer()
            ),
            _ => self.select_text(&["x", "y", "z", "0", "1", "2"]),
        }
    }

    fn generate_set(&mut self) -> String {
        match self.random.random_range(0..4) {
            0 => format!("0..({})", self.generate_integer()),
            1 => format!("{{{}, 2}}", self.generate_integer()),
            _ => "0..2".to_owned(),
        }
    }

    /// Returns `count` new names, and a predicate in their scope.
    fn generate_scope(&mut self, count: usize, depth: u32) -> (Vec<String>, String) {
        let outer_count = self.locals.len();
        (self.locals).extend((0..count).map(|index| format!("n{depth}x{index}")));
        let body = self.generate_predicate(depth - 1);
        (self.locals.split_off(outer_count), body)
    }

    fn generate_predicate(&mut self, depth: u32) -> String {
        let (left, right) = (self.generate_integer(), self.generate_integer());
        let quantifier = self.select_text(&[r"\A", r"\E"]);
        let text = match self
            .random
            .random_range(if depth == 0 { 20..40 } else { 0..25 })
        {
            0..7 => {
                let count = self.random.random_range(1..3);
                let (set, (names, body)) = (self.generate_set(), self.generate_scope(count, depth));
                format!(r"{quantifier} {} \in {set} : {body}", names.join(", "))
            }
            7 => {
                let last = self.select_text(&["<<2, 1>>", "<<2, 1>>", "<<2, 1>>", "<<2, 1, 0>>"]);
                let (names, body) = self.generate_scope(2, depth);
                let names = names.join(", ");
                format!(r"{quantifier} <<{names}>> \in {{<<0, {left}>>, {last}}} : {body}")
            }
            8..10 => {
                let (names, body) = self.generate_scope(1, depth);
                format!("LET {} == {left} IN {body}", names[0])
            }
            10..12 => {
                let (names, body) = self.generate_scope(1, depth);
                format!(
                    "LET Test{depth}({}) == {body} IN Test{depth}({left}) = Test{depth}({right})",
                    names[0]
                )
            }
            12 => {
                let allows_primes = std::mem::replace(&mut self.allows_primes, false);
                let locals = std::mem::take(&mut self.locals);
                let operand = self.generate_predicate(depth - 1);
                (self.allows_primes, self.locals) = (allows_primes, locals);
                match allows_primes {
                    true => format!("({operand})'"),
                    false => format!(
                        r"ENABLED (\E next{depth} \in 0..2 : x' = next{depth} /\ x' > {left} /\ {operand})"
                    ),
                }
            }
            13..20 => {
                let operator = self.select_text(&[r"/\", r"\/", "=>"]);
                let operands = [(); 2].map(|()| self.generate_predicate(depth - 1));
                operands.join(&format!(" {operator} "))
            }
            20 => "TLCSet(0, (TLCGet(0) + 1) % 1000)".to_owned(),
            21 => format!(r"2 \div ({left} + {right} + z) >= 1"),
            22..26 => format!("HasBound({left}, {right})"),
            _ => format!(
                "{left} {} {right}",
                self.select_text(&["=", "#", "<", ">="])
            ),
        };
        format!("({text})")
    }
}

fn generate_specification(seed: u64) -> (String, Specification) {
    let mut generator = Generator {
        random: StdRng::seed_from_u64(seed),
        locals: Vec::new(),
        allows_primes: false,
    };
    let invariant = generator.generate_predicate(3);
    generator.allows_primes = true;
    let property = generator.generate_predicate(3);
    (generator.allows_primes, generator.locals) = (false, vec!["a".to_owned(), "b".to_owned()]);
    // An action repeats its rest for each solution of a guard, so a nested one is only a value.
    let guards = [1, 2].map(|depth| generator.generate_predicate(depth));
    let (guard, value) = (guards.join(r" /\ TRUE = "), generator.generate_integer());
    (generator.allows_primes, generator.locals) = (true, Vec::new());
    let condition = generator.generate_predicate(2).replace("z'", "z");
    let text = format!(
        r"---- MODULE Random ----
EXTENDS Integers, TLC
VARIABLES x, y, z
ASSUME TLCSet(0, 0)
HasBound(low, high) == \E n \in 0..2 : low <= n /\ n + y <= high
Init == x = 0 /\ y = 0 /\ z = 0
Next == \/ x' \in 0..2 /\ y' = y /\ z' = IF {condition} THEN z ELSE 0
        \/ y' = (y + 1) % 3 /\ UNCHANGED <<x, z>>
        \/ UNCHANGED <<x, y>> /\ \E a, b \in 0..2 : {guard} /\ z' = {value}
Invariant == x >= 0 /\ {invariant}
Step == x' >= 0 /\ {property}
Property == [][Step]_<<x, y, z>>
Register == TLCGet(0)
===="
    );
    let config = "INIT Init NEXT Next INVARIANT Invariant PROPERTY Property ALIAS Register";
    let [root, config] =
        [("Random.tla", &*text), ("Random.cfg", config)].map(|(name, text)| SourceFile {
            name: name.to_owned(),
            text: text.to_owned(),
        });
    let result = load_specification(
        root,
        config,
        &Inputs::default(),
        &mut |_| Ok(None),
        &Default::default(),
    );
    let specification = result.unwrap_or_else(|error| panic!("{error}\n{text}"));
    (text, specification)
}

/// Lists the outcome of each evaluation of a search that continues after violations and errors.
fn list_outcomes(specification: &Specification, interpreter: &Interpreter) -> Vec<String> {
    interpreter.check_assumptions().unwrap();
    let next = &specification.behavior.as_ref().unwrap().next;
    let formulas = [
        &specification.invariants[0].formula,
        &specification.action_properties[0].formula,
        specification.alias.as_ref().unwrap(),
    ];
    let mut states = IndexSet::<State>::from([vec![Value::Int(0); 3]]);
    let mut outcomes = Vec::new();
    for index in 0..STATE_COUNT {
        let Some(state) = states.get_index(index).cloned() else {
            break;
        };
        let mut successors = IndexSet::new();
        let result = interpreter.visit_successors(next, &state, &mut |_, successor| {
            // A guard can repeat a successor hundreds of times.
            if !successors.insert(successor.clone()) {
                outcomes.push(format!("{successor:?} again"));
                return Ok(());
            }
            let values =
                formulas.map(|it| interpreter.evaluate(it, &[], Some(&state), Some(&successor)));
            outcomes.push(format!("{state:?} to {successor:?}: {values:?}"));
            states.insert(successor);
            Ok(())
        });
        outcomes.push(format!("{state:?}: {result:?}"));
    }
    outcomes
}

/// Returns the module of `seed` if reuse changes one of its outcomes.
fn find_difference(seed: u64) -> Option<String> {
    let (text, specification) = generate_specification(seed);
    let specification = specification.bind_registers();
    let expected = list_outcomes(&specification, &Interpreter::new(&specification));
    let interpreter = Interpreter::new(&specification).reuse_evaluations();
    (list_outcomes(&specification, &interpreter) != expected).then_some(text)
}

#[test]
fn reuse_changes_no_value_error_successor_or_register() {
    let seed_count =
        std::env::var("FLEETCHECK_SEED_COUNT").map_or(SEED_COUNT, |it| it.parse().unwrap());
    let mut counts = [0; 3];
    for seed in 0..seed_count {
        if let Some(text) = find_difference(seed) {
            panic!("seed {seed} has other outcomes:\n{text}");
        }
        let [quantifier_count, call_count] = HIT_COUNTS.with(|it| it.each_ref().map(Cell::take));
        for (total, count) in
            counts
                .iter_mut()
                .zip([SKIP_COUNT.take(), quantifier_count, call_count])
        {
            *total += u64::from(count > 0);
        }
    }
    println!(
        "of {seed_count} specifications, {counts:?} skip a binding, reuse a quantifier and reuse a call"
    );
    assert!(counts.iter().all(|&it| it > seed_count / 4), "{counts:?}");
}

#[test]
fn each_planted_fault_changes_an_outcome() {
    use PlantedFault::*;
    for fault in [
        IgnoredBindingRead,
        IgnoredBindingEffect,
        UncomparedSets,
        UncomparedNextState,
        MissingLocals,
        LostReads,
        CachedEffect,
        CachedPartialRead,
    ] {
        PLANTED_FAULT.set(Some(fault));
        assert!(
            (0..SEED_COUNT).find_map(find_difference).is_some(),
            "{fault:?}"
        );
    }
}

/// Returns the number of states and whether there is a violation, or `None` if threads change the outcome of `seed`.
fn compare_searches(seed: u64) -> Option<(u128, bool)> {
    let checked = CheckedSpecification::new(generate_specification(seed).1, &Default::default());
    let [expected, actual] = [1, 3].map(|thread_count| {
        let options = fleetcheck_frontend::SequentialOptions {
            allowed_doubts: Default::default(),
            deadlock: fleetcheck_model::DeadlockMode::Stuck,
            max_depth: None,
            checks_liveness: true,
            uses_symmetry: false,
            is_depth_first: seed.is_multiple_of(2),
            thread_count,
        };
        let outcome = checked
            .search_sequentially(&options, &Default::default())
            .unwrap();
        (outcome.level_counts, outcome.rule_counts, outcome.violation)
    });
    (expected == actual).then(|| (expected.0.iter().sum(), expected.2.is_some()))
}

#[test]
fn deferred_checks_change_no_count_or_violation() {
    let outcomes = Vec::from_iter((0..SEED_COUNT).map(|seed| {
        compare_searches(seed).unwrap_or_else(|| panic!("seed {seed} has another outcome"))
    }));
    let passing_count = outcomes.iter().filter(|it| !it.1).count();
    let late_count = outcomes.iter().filter(|it| it.1 && it.0 > 5).count();
    println!(
        "of {SEED_COUNT} searches, {passing_count} pass, and {late_count} have a violation after the first batch"
    );
    assert!(passing_count.min(late_count) >= 5);
    PLANTED_FAULT.set(Some(PlantedFault::UncheckedLastSteps));
    assert!((0..SEED_COUNT).any(|seed| compare_searches(seed).is_none()));
}
