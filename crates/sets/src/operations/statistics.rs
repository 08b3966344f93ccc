//! Firings per rule, covers and orbits of many sets at once.

use ethnum::U256;
use rustc_hash::FxHashMap;

use super::Scope;
use super::action::apply_action;
use super::algebra::subtract_sets;
use super::cores::{Labels, get_lower_events, get_lower_term};
use super::counting::count_states;
use super::event_store::Source;
use super::learning::learn_set;
use super::selection::select_states;
use crate::term::TermId;
use crate::{Predicate, SetError, SetId, SetResult};

/// Sums over states. Each state has the weight of Burnside's lemma, so that over a set that is
/// closed under the symmetry group, a sum is the group's order times that over the orbits. For
/// `rule_counts` this holds of the sum over each orbit of rules. Without symmetry, weights are 1.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SetStatistics {
    /// The sum of the weights.
    pub stabilizer_sum: U256,
    /// Per rule, the weights of the states in which it fires or is pruned.
    pub rule_counts: Vec<U256>,
    /// 1 for each cover that was hit.
    pub covers: Vec<u8>,
}

/// Rules are counted, and their covers hit, only if `is_expanded`.
pub fn compute_statistics(
    scope: &mut Scope,
    entries: &[(Labels, SetId)],
    is_expanded: bool,
    may_violate: bool,
) -> SetResult<SetStatistics> {
    let tables = scope.tables;
    // One version must be exact on all entries.
    while {
        let number = scope.get_version_number();
        for (labels, set) in entries {
            learn_set(scope, labels, *set)?;
        }
        number != scope.get_version_number()
    } {}
    let (model, set_layer) = (scope.get_model(), tables.plan.core_layer_count);
    let import = |term| tables.import_term(term);
    let rules = if is_expanded { &model.rules[..] } else { &[] };

    let mut has_failure = false;
    for (labels, set) in entries.iter().filter(|_| is_expanded && may_violate) {
        let events = get_lower_events(scope, Source::Disjuncts(Predicate::RuleFailed), labels);
        has_failure |= !select_states(scope, events, *set, false)?.is_empty();
    }
    let mut conditions = vec![TermId::TRUE];
    let steps = match is_expanded {
        true => model.list_step_conditions(has_failure),
        false => Vec::new(),
    };
    conditions.extend(steps.iter().map(|step| import(step.1)));
    let mut weighted = Vec::new();
    for class in &model.classes {
        let is_fixed = import(class.is_fixed);
        for (labels, set) in entries {
            let is_fixed = get_lower_term(scope, is_fixed, labels, 0);
            let fixed = apply_action(scope, is_fixed, *set, set_layer)?;
            weighted.extend((!fixed.is_empty()).then_some((labels, fixed, class.size.into())));
        }
    }
    let sums = sum_weights(scope, &weighted, &conditions)?;

    let mut covers = vec![0; model.cover_count];
    hit_state_covers(scope, entries, may_violate, &mut covers)?;
    for (cover, condition) in rules.iter().flat_map(|rule| rule.covers.iter().copied()) {
        let condition = import(condition);
        for (labels, set) in entries {
            if covers[cover] != 0 {
                break;
            }
            let condition = get_lower_term(scope, condition, labels, 0);
            covers[cover] = (count_states(scope, condition, *set, set_layer)? > 0).into();
        }
    }
    let last_rule = model.rules.len().checked_sub(1);
    let mut rule_counts =
        vec![U256::ZERO; last_rule.map_or(0, |rule| model.get_described_rule(rule) + 1)];
    for (&(rule, _), &sum) in steps.iter().zip(&sums[1..]) {
        let orbit = model.rule_orbits.get(rule).unwrap_or(&rule);
        add_product(&mut rule_counts[*orbit], sum, 1)?;
    }
    Ok(SetStatistics {
        stabilizer_sum: sums[0],
        rule_counts,
        covers,
    })
}

/// Like native code, evaluates no cover declaration in a state after a violation in it.
fn hit_state_covers(
    scope: &mut Scope,
    entries: &[(Labels, SetId)],
    may_violate: bool,
    covers: &mut [u8],
) -> SetResult<()> {
    let tables = scope.tables;
    let (conditions, set_layer) = (&tables.model.cover_conditions, tables.plan.core_layer_count);
    for (labels, set) in entries {
        if conditions.iter().all(|(cover, _)| covers[*cover] != 0) {
            break;
        }
        let mut set = *set;
        if may_violate {
            let source = Source::Disjuncts(Predicate::AnyInvariantViolated);
            let events = get_lower_events(scope, source, labels);
            let violations = select_states(scope, events, set, false)?;
            set = subtract_sets(scope, set, violations)?;
        }
        for (cover, condition) in conditions {
            if covers[*cover] == 0 && !set.is_empty() {
                let holds = get_lower_term(scope, tables.import_term(condition.holds), labels, 0);
                covers[*cover] = (count_states(scope, holds, set, set_layer)? > 0).into();
            }
            if condition.fails != TermId::FALSE && !set.is_empty() {
                let fails = get_lower_term(scope, tables.import_term(condition.fails), labels, 0);
                let failures = apply_action(scope, fails, set, set_layer)?;
                set = subtract_sets(scope, set, failures)?;
            }
        }
    }
    Ok(())
}

/// Returns, per condition, the total weight of the states in which it holds. Weights flow down the
/// layers, so that each condition is evaluated only from the first layer that it reads.
fn sum_weights(
    scope: &mut Scope,
    entries: &[(&Labels, SetId, U256)],
    conditions: &[TermId],
) -> SetResult<Vec<U256>> {
    let (set_layer, layer_count) = (
        scope.tables.plan.core_layer_count,
        scope.tables.layers.len(),
    );
    let mut by_layer = vec![Vec::new(); layer_count];
    for (index, &condition) in conditions.iter().enumerate() {
        let layer = usize::from(scope.get_terms().get_support(condition).layer);
        by_layer[if layer < layer_count {
            layer
        } else {
            set_layer
        }]
        .push((index, condition));
    }
    let mut sums = vec![U256::ZERO; conditions.len()];
    let mut weights = FxHashMap::<SetId, U256>::default();
    for &(labels, set, weight) in entries {
        add_product(weights.entry(set).or_default(), weight, 1)?;
        for (layer, conditions) in by_layer[..set_layer].iter().enumerate() {
            for &(index, condition) in conditions {
                let condition = get_lower_term(scope, condition, labels, layer);
                add_product(
                    &mut sums[index],
                    weight,
                    count_states(scope, condition, set, set_layer)?,
                )?;
            }
        }
    }
    while by_layer
        .pop_if(|conditions| conditions.is_empty())
        .is_some()
    {}
    for (layer, conditions) in by_layer.iter().enumerate().skip(set_layer) {
        for (node, weight) in std::mem::take(&mut weights) {
            for &(index, condition) in conditions {
                add_product(
                    &mut sums[index],
                    weight,
                    count_states(scope, condition, node, layer)?,
                )?;
            }
            for (_, child) in scope.get_edges(node) {
                add_product(weights.entry(child).or_default(), weight, 1)?;
            }
        }
    }
    Ok(sums)
}

fn add_product(sum: &mut U256, left: U256, right: u128) -> SetResult<()> {
    let total = left
        .checked_mul(right.into())
        .and_then(|product| sum.checked_add(product));
    *sum = total.ok_or(SetError::CountOverflow)?;
    Ok(())
}
