//! The terms of the rules and properties of one version of the trees.

use std::cell::Cell;
use std::sync::Arc;

use fleetcheck_model::{DecisionTree, DecisionTrees, Exit, Selector};
use itertools::Itertools;
use rustc_hash::FxHashMap;

use super::trees::{Alternative, Outcomes, TreeTranslator};
use super::updates::simplify_updates;
use crate::symbolic::commands::{ConditionTerms, RuleTerms};
use crate::symbolic::execution::disjoin_all;
use crate::term::{TermId, Terms};

/// The translation of each tree, by its address.
pub type TreeCache = FxHashMap<usize, (Arc<DecisionTree>, Arc<Outcomes>)>;

#[derive(Default)]
pub struct LearnedTerms {
    /// The alternatives of all rules, each with the index of its rule.
    pub rules: Vec<(usize, RuleTerms)>,
    pub invariants: Vec<Vec<TermId>>,
    pub predicates: Vec<ConditionTerms>,
    /// The other terms are exact where none of these holds.
    pub unknown: Vec<TermId>,
}

impl LearnedTerms {
    /// Returns `None`, and leaves `cache` empty, if that takes `max_work`.
    pub fn new(
        terms: &Terms,
        trees: &DecisionTrees,
        cache: &mut TreeCache,
        max_work: usize,
    ) -> Option<Self> {
        let budget = &Cell::new(max_work);
        let (mut result, old_cache) = (Self::default(), std::mem::take(cache));
        let lists = [
            &trees.rules,
            &trees.invariants,
            &trees.predicates,
            &trees.constraints,
        ];
        let [rules, invariants, predicates, _] = lists.map(|list| {
            let translate = |tree: &Arc<DecisionTree>| {
                let key = Arc::as_ptr(tree).addr();
                let outcomes = (old_cache.get(&key)).map_or_else(
                    || translate_tree(terms, tree, budget).into(),
                    |entry| entry.1.clone(),
                );
                cache.insert(key, (tree.clone(), outcomes.clone()));
                result.unknown.push(outcomes.is_unknown);
                outcomes
            };
            list.iter().map(translate).collect_vec()
        });
        result.invariants = invariants.iter().map(|it| it.exits.to_vec()).collect();
        result
            .predicates
            .extend(predicates.iter().map(|it| ConditionTerms {
                holds: terms.negate_term(it.has_exit(terms)),
                fails: create_failure(terms, it),
            }));
        for (rule, outcomes) in rules.iter().enumerate() {
            // A rule without a step still has its failures.
            let disabled = [Alternative {
                guard: TermId::FALSE,
                writes: Vec::new(),
                max_growths: Vec::new(),
            }];
            let alternatives = outcomes.alternatives.iter();
            for alternative in
                alternatives.chain(&disabled[..outcomes.alternatives.is_empty().into()])
            {
                let terms = result.create_rule(
                    terms,
                    (trees, &invariants),
                    alternative,
                    outcomes.has_exit(terms),
                    budget,
                );
                if budget.get() == 0 {
                    cache.clear();
                    return None;
                }
                result.rules.push((rule, terms));
            }
        }
        result.unknown.retain(|&term| term != TermId::FALSE);
        (budget.get() > 0).then_some(result)
    }

    fn create_rule(
        &mut self,
        terms: &Terms,
        (trees, invariants): (&DecisionTrees, &[Arc<Outcomes>]),
        alternative @ Alternative { guard, writes, .. }: &Alternative,
        rule_fails: TermId,
        budget: &Cell<usize>,
    ) -> RuleTerms {
        let translator = TreeTranslator {
            terms,
            writes,
            budget,
        };
        let mut conjuncts = Vec::new();
        for constraint in &trees.constraints {
            list_affected_conjuncts(constraint, writes, &mut conjuncts);
        }
        conjuncts.retain(|conjunct| !is_preserved_bound(conjunct, alternative));
        let constraints = translator.translate_fork(&conjuncts);
        let is_excluded = constraints.exits[Exit::Refuted as usize];
        let (mut step_fails, mut is_unknown) =
            (create_failure(terms, &constraints), constraints.is_unknown);
        let invariants = trees.invariants.iter().zip(invariants);
        for (tree, unaffected) in invariants.filter(|_| is_excluded != TermId::FALSE) {
            let invariant = match is_affected(tree, writes) {
                true => &translator.translate_tree(tree),
                false => &**unaffected,
            };
            let add_case =
                |term, case| terms.disjoin_terms(term, terms.conjoin_terms(is_excluded, case));
            step_fails = add_case(step_fails, invariant.has_exit(terms));
            is_unknown = add_case(is_unknown, invariant.is_unknown);
        }
        let is_reached = terms.conjoin_terms(*guard, terms.negate_term(rule_fails));
        self.unknown
            .push(terms.conjoin_terms(is_reached, is_unknown));
        let fails = terms.disjoin_terms(rule_fails, terms.conjoin_terms(*guard, step_fails));
        let is_kept = terms.negate_term(terms.disjoin_terms(is_excluded, constraints.is_unknown));
        RuleTerms::new(terms, *guard, fails, is_kept, writes.clone())
    }
}

fn translate_tree(terms: &Terms, tree: &DecisionTree, budget: &Cell<usize>) -> Outcomes {
    let mut outcomes = TreeTranslator {
        terms,
        writes: &[],
        budget,
    }
    .translate_tree(tree);
    simplify_updates(terms, tree, &mut outcomes.alternatives);
    outcomes
}

fn create_failure(terms: &Terms, outcomes: &Outcomes) -> TermId {
    disjoin_all(
        terms,
        [Exit::Error, Exit::Fatal].map(|exit| outcomes.exits[exit as usize]),
    )
}

/// Omits the conjuncts that read no field of `writes`. Where they are known on the state, they
/// hold on its successor.
fn list_affected_conjuncts<'a>(
    tree: &'a DecisionTree,
    writes: &[(u32, TermId)],
    conjuncts: &mut Vec<&'a DecisionTree>,
) {
    match tree {
        DecisionTree::Fork(branches) => {
            (branches.iter()).for_each(|branch| list_affected_conjuncts(branch, writes, conjuncts));
        }
        _ => conjuncts.extend(is_affected(tree, writes).then_some(tree)),
    }
}

/// Whether `conjunct` is an upper bound on an occupancy that `alternative` cannot raise.
fn is_preserved_bound(conjunct: &DecisionTree, alternative: &Alternative) -> bool {
    let DecisionTree::Switch(Selector::Occupancy(fields), cases) = conjunct else {
        return false;
    };
    let writes = alternative.writes.iter().zip(&alternative.max_growths);
    let growths = writes.filter_map(|(write, growth)| fields.contains(&write.0).then_some(growth));
    let open_cases =
        (cases.iter()).filter(|it| !matches!(it.1, DecisionTree::Exit(_) | DecisionTree::Unknown));
    let counts = open_cases.clone().flat_map(|case| &case.0).sorted();
    growths.sum::<i32>() <= 0
        && open_cases
            .clone()
            .all(|case| matches!(case.1, DecisionTree::Empty))
        && counts.zip(0..).all(|(&count, index)| count == index)
}

fn is_affected(tree: &DecisionTree, writes: &[(u32, TermId)]) -> bool {
    match tree {
        DecisionTree::Switch(selector, cases) => {
            writes
                .iter()
                .any(|write| selector.get_fields().contains(&write.0))
                || cases.iter().any(|case| is_affected(&case.1, writes))
        }
        DecisionTree::Fork(branches) => branches.iter().any(|it| is_affected(it, writes)),
        DecisionTree::Condition(parts) => parts.iter().any(|it| is_affected(it, writes)),
        _ => false,
    }
}
