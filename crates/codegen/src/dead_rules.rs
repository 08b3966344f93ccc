//! Removes the rules that can never fire, and finds the words of a state that never change.
//!
//! A rule is *blocked* while a conjunct of its guard is false on fields that still have the one
//! value that all start states give them. Every other rule may change the fields that it writes.

use fleetcheck_model::Field;
use fleetcheck_model::analysis::{Analysis, merge_masks};
use fleetcheck_model::ir::{Command, Expr, Program};

use crate::filter_plan::{evaluate_expr, find_input_bits};
use crate::start_states::StartStates;

/// Constant words are worth skipping if there are this many, and they are most of the state.
const MIN_CONSTANT_WORD_COUNT: usize = 8;

/// Returns [`Description::constant_words`](fleetcheck_model::Description::constant_words).
pub fn remove_dead_rules(program: &mut Program, start: StartStates) -> Vec<Option<u64>> {
    let (analysis, fields) = (Analysis::new(program), program.layout.get_fields());
    let StartStates {
        first_state,
        mut varying_bits,
    } = start;
    let list_blockers = |rule| list_false_conjuncts(fields, rule, &first_state);
    let mut blocked = Vec::from_iter(program.rules.iter().map(list_blockers).enumerate());
    let mut previous_count = usize::MAX;
    while std::mem::replace(&mut previous_count, blocked.len()) != blocked.len() {
        blocked.retain(|(rule, blockers)| {
            let is_blocked = blockers
                .iter()
                .any(|&(word, mask)| varying_bits[word] & mask == 0);
            if !is_blocked {
                merge_masks(
                    &mut varying_bits,
                    &analysis
                        .get_command_footprint(&program.rules[*rule])
                        .write_mask,
                );
            }
            is_blocked
        });
    }
    for (rule, _) in blocked {
        (program.rules[rule].guard, program.rules[rule].body) =
            (Expr::boolean(false), Expr::skip());
    }
    let words = Vec::from_iter(
        (first_state.iter().zip(varying_bits)).map(|(&word, bits)| (bits == 0).then_some(word)),
    );
    let constant_count = words.iter().flatten().count();
    match (MIN_CONSTANT_WORD_COUNT.max(words.len() / 2)..words.len()).contains(&constant_count) {
        true => words,
        false => Vec::new(),
    }
}

/// Returns the word and the input bits of each conjunct that disables `rule` in `state` whatever the
/// other bits are.
fn list_false_conjuncts(fields: &[Field], rule: &Command, state: &[u64]) -> Vec<(usize, u64)> {
    let mut blockers = Vec::new();
    for conjunct in rule.guard.get_conjuncts() {
        if let Some((word, bits)) = find_input_bits(fields, conjunct)
            && evaluate_expr(fields, conjunct, state[word]) == Some(0)
        {
            blockers.push((
                word,
                fleetcheck_model::create_low_mask(bits.len() as u32) << bits.start,
            ));
        }
        if !conjunct.get_effects().is_empty() {
            break;
        }
    }
    blockers
}
