//! Decides how the guard conjuncts of many rules are evaluated together.
//!
//! Each distinct conjunct is evaluated once, and adds the rules that contain it to up to three
//! rule sets, the *columns*. Conjuncts that read a few adjacent bits go into lookup tables.

use std::ops::Range;

use fleetcheck_model::Field;
use fleetcheck_model::ir::{Effects, Expr};
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;

use super::conjunct::{RuleWord, Test};
use super::table::{self, Table};
use rayon::prelude::*;

/// One routine covers at most this many words of a rule set, so its columns mostly fit registers.
const MAX_PLAN_WORDS: usize = 8;

/// A routine takes no further word once its conjuncts have this many nodes.
const MAX_PLAN_SIZE: usize = 20_000;

/// The conjuncts of one rule that a filter evaluates.
#[derive(Default)]
pub struct Guard {
    /// In evaluation order.
    pub conjuncts: Vec<Expr>,
}

pub fn can_fail(conjunct: &Expr) -> bool {
    conjunct.get_effects().contains(Effects::FAIL)
}

/// The work of one filter routine.
pub struct Plan {
    /// The words of the rule sets that it writes.
    pub words: Range<usize>,
    pub tables: Vec<Table>,
    /// The tests that are in no table, smallest first.
    pub tests: Vec<Test>,
    pub rule_count: usize,
}

/// Returns word `word` of the set `0..count`, in which that word is not empty.
pub fn get_word_mask(count: usize, word: usize) -> u64 {
    u64::MAX >> (64 * (word + 1)).saturating_sub(count)
}

/// Returns plans that together cover `guards`.
pub fn create_plans(fields: &[Field], guards: &[Guard]) -> Vec<Plan> {
    partition_words(guards)
        .par_iter()
        .map(|words| create_plan(fields, guards, words.clone()))
        .collect()
}

/// Splits a rule set into the ranges of words that each get a plan.
fn partition_words(guards: &[Guard]) -> Vec<Range<usize>> {
    let mut ranges: Vec<Range<usize>> = Vec::new();
    let mut size = 0;
    for (word, guards) in guards.chunks(64).enumerate() {
        match ranges.last_mut() {
            Some(range) if range.len() < MAX_PLAN_WORDS && size < MAX_PLAN_SIZE => range.end += 1,
            _ => {
                ranges.push(word..word + 1);
                size = 0;
            }
        }
        size += guards
            .iter()
            .flat_map(|guard| &guard.conjuncts)
            .map(Expr::get_size)
            .sum::<usize>();
    }
    ranges
}

fn create_plan(fields: &[Field], guards: &[Guard], words: Range<usize>) -> Plan {
    let rule_count = guards.len();
    let guards = &guards[64 * words.start..rule_count.min(64 * words.end)];
    let tests = collect_tests(guards);
    let (tables, mut tests) = table::build_tables(fields, tests);
    tests.sort_by_key(|test| test.conjunct.get_size());
    Plan {
        words,
        tables,
        tests,
        rule_count,
    }
}

fn collect_tests(guards: &[Guard]) -> Vec<Test> {
    let mut tests = IndexMap::<&Expr, Vec<RuleWord>, FxBuildHasher>::default();
    for (rule, Guard { conjuncts }) in guards.iter().enumerate() {
        let first_fallible = conjuncts.iter().position(can_fail);
        for (index, conjunct) in conjuncts.iter().enumerate() {
            let rules = tests.entry(conjunct).or_default();
            if rules.last().is_none_or(|last| last.word != rule / 64) {
                rules.push(RuleWord {
                    word: rule / 64,
                    masks: [0; 3],
                });
            }
            // A rule that cannot fail needs no `Disabled` bit.
            let columns = [
                true,
                can_fail(conjunct),
                first_fallible.is_some_and(|first| index <= first),
            ];
            let last = rules.len() - 1;
            for (mask, is_member) in rules[last].masks.iter_mut().zip(columns) {
                *mask |= u64::from(is_member) << (rule % 64);
            }
        }
    }
    let create_test = |(conjunct, rules): (&Expr, _)| Test {
        conjunct: conjunct.clone(),
        rules,
    };
    tests.into_iter().map(create_test).collect()
}
