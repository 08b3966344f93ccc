//! The terms of the rules and properties of one version of the trees.

use std::cell::Cell;

use fleetcheck_model::{
    CancellationToken, DecisionTree, DecisionTrees, Exit, Selector, SharedTree,
};
use itertools::Itertools;

use super::gaps::GapTranslator;
use super::trees::{Alternative, Outcomes, TreeCache, TreeTranslator};
use crate::symbolic::commands::{ConditionTerms, RuleTerms};
use crate::symbolic::execution::disjoin_all;
use crate::term::{TermId, Terms};

/// A larger cache is cleared before the next version.
const MAX_CACHE_ENTRY_COUNT: usize = 1 << 19;
/// The residuals of the conditions in a group multiply, and a change of one discards the memos of all.
pub const TREES_PER_GROUP: usize = 8;

/// What the next version can reuse.
#[derive(Default)]
pub struct VersionCache {
    trees: TreeCache,
    gaps: GapTranslator,
    /// For [`TreeTranslator::is_counting`].
    counted_trees: TreeCache,
}

#[derive(Default)]
pub struct LearnedTerms {
    /// The alternatives of all rules, each with the index of its rule.
    pub rules: Vec<(usize, RuleTerms)>,
    /// See [`Version::step_conditions`](super::Version::step_conditions).
    pub step_conditions: Vec<(usize, TermId)>,
    pub invariants: Vec<Vec<TermId>>,
    pub predicates: Vec<ConditionTerms>,
    /// The other terms are exact where none of these holds. A tree has the same group in every version.
    pub unknown: Vec<Vec<TermId>>,
}

impl LearnedTerms {
    /// Returns `None` if that takes `max_work`, or is interrupted by `stop`.
    pub fn new(
        terms: &Terms,
        trees: &DecisionTrees,
        cache: &mut VersionCache,
        max_work: usize,
        stop: &CancellationToken,
    ) -> Option<Self> {
        if cache.trees.count_entries().max(cache.gaps.count_entries()) > MAX_CACHE_ENTRY_COUNT {
            *cache = VersionCache::default();
        }
        cache
            .gaps
            .set_reached_codes(&cache.trees, &trees.reached_codes);
        let budget = &Cell::new(max_work);
        let translator = TreeTranslator {
            terms,
            writes: &[],
            cache: &cache.trees,
            budget,
            stop,
            is_counting: false,
        };
        let mut result = Self::default();
        let counter = TreeTranslator {
            cache: &cache.counted_trees,
            is_counting: true,
            ..translator
        };
        for (rule, tree) in trees.rules.iter().enumerate() {
            let outcomes = counter.translate_tree(tree);
            (result.step_conditions)
                .extend(outcomes.alternatives.iter().map(|it| (rule, it.guard)));
        }
        let lists = [
            &trees.rules,
            &trees.invariants,
            &trees.predicates,
            &trees.constraints,
        ];
        let [rules, invariants, predicates, _] = lists.map(|list| {
            let translate = |tree: &SharedTree| {
                let outcomes = translator.translate_tree(tree);
                result
                    .unknown
                    .push(vec![cache.gaps.translate_tree(translator, tree)]);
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
            }];
            let alternatives = outcomes.alternatives.iter();
            for alternative in
                alternatives.chain(&disabled[..outcomes.alternatives.is_empty().into()])
            {
                let terms = result.create_rule(
                    translator,
                    trees,
                    rule,
                    alternative,
                    outcomes.has_exit(terms),
                );
                (budget.get() > 0).then_some(())?;
                result.rules.push((rule, terms));
            }
        }
        let fields = lists
            .into_iter()
            .flatten()
            .flat_map(|tree| cache.trees.list_read_fields(tree).ones().collect_vec());
        let novelties = (fields.sorted_unstable().dedup())
            .map(|field| cache.gaps.create_novelty(terms, field as u32));
        let groups = result.unknown.chunks(TREES_PER_GROUP).map(<[_]>::concat);
        result.unknown = groups.chain([novelties.collect()]).collect();
        for group in &mut result.unknown {
            group.retain(|&term| term != TermId::FALSE);
        }
        (budget.get() > 0).then_some(())?;
        Some(result)
    }

    fn create_rule(
        &mut self,
        translator: TreeTranslator,
        trees: &DecisionTrees,
        rule: usize,
        alternative @ Alternative { guard, writes, .. }: &Alternative,
        rule_fails: TermId,
    ) -> RuleTerms {
        let writes = &Vec::from_iter(writes.iter().map(|it| (it.field, it.value)));
        let translator = TreeTranslator {
            writes,
            ..translator
        };
        let terms = translator.terms;
        // A tree that reads no written field has the same outcome on the successor as on the state.
        let is_affected = |tree| !translator.cache.select_writes(tree, writes).is_empty();
        let holds = |tree: &DecisionTree| *tree == DecisionTree::Empty;
        let is_known = |tree: &DecisionTree| holds(tree) || matches!(tree, DecisionTree::Exit(_));
        let mut conjuncts = Vec::from_iter(trees.constraints.iter().flat_map(list_conjuncts));
        conjuncts.retain(|&it| is_affected(it) && !is_bound_kept(it, alternative, holds));
        let constraints = translator.translate_fork(&conjuncts);
        let is_excluded = match trees.excluded_rules.contains(&rule) {
            true => terms.negate_term(
                terms.disjoin_terms(constraints.is_unknown, create_failure(terms, &constraints)),
            ),
            false => constraints.exits[Exit::Refuted as usize],
        };
        let mut step_fails = create_failure(terms, &constraints);
        let mut is_unknown =
            match (conjuncts.iter()).all(|it| is_bound_kept(it, alternative, is_known)) {
                true => TermId::FALSE,
                false => constraints.is_unknown,
            };
        for tree in (trees.invariants.iter()).filter(|_| is_excluded != TermId::FALSE) {
            let invariant = translator.translate_tree(tree);
            let add_case =
                |term, case| terms.disjoin_terms(term, terms.conjoin_terms(is_excluded, case));
            step_fails = add_case(step_fails, invariant.has_exit(terms));
            if is_affected(tree) {
                is_unknown = add_case(is_unknown, invariant.is_unknown);
            }
        }
        let is_reached = terms.conjoin_terms(*guard, terms.negate_term(rule_fails));
        self.unknown[rule].push(terms.conjoin_terms(is_reached, is_unknown));
        let fails = terms.disjoin_terms(rule_fails, terms.conjoin_terms(*guard, step_fails));
        let is_kept = terms.negate_term(terms.disjoin_terms(is_excluded, constraints.is_unknown));
        RuleTerms::new(terms, *guard, fails, is_kept, writes.clone())
    }
}

fn create_failure(terms: &Terms, outcomes: &Outcomes) -> TermId {
    disjoin_all(
        terms,
        [Exit::Error, Exit::Fatal].map(|exit| outcomes.exits[exit as usize]),
    )
}

fn list_conjuncts(tree: &SharedTree) -> Vec<&SharedTree> {
    match &**tree {
        DecisionTree::Fork(branches) => branches.iter().flat_map(list_conjuncts).collect(),
        _ => vec![tree],
    }
}

/// Whether `conjunct` branches on an occupancy or a sum, and `alternative` leads from each count for which it may hold to one
/// whose subtree `is_accepted`.
fn is_bound_kept(
    conjunct: &DecisionTree,
    alternative: &Alternative,
    is_accepted: impl Fn(&DecisionTree) -> bool,
) -> bool {
    let DecisionTree::Switch(selector @ (Selector::Occupancy(_) | Selector::Sum(..)), cases) =
        conjunct
    else {
        return false;
    };
    let fields = selector.get_fields();
    let writes = (alternative.writes.iter()).filter(|write| fields.contains(&write.field));
    let growths = writes.map(|write| match selector {
        Selector::Sum(first, weights) => {
            write.get_max_weight_growth(&weights[(write.field - first) as usize])
        }
        _ => write.get_max_growth(),
    });
    let growth = growths.sum::<i32>();
    let open_cases =
        (cases.iter()).filter(|it| !matches!(*it.1, DecisionTree::Exit(_) | DecisionTree::Unknown));
    let max_count = open_cases.flat_map(|case| &case.0).max();
    max_count.is_none_or(|&max_count| {
        (0..=max_count + growth.max(0) as u32)
            .all(|count| (cases.iter()).any(|it| it.0.contains(&count) && is_accepted(&it.1)))
    })
}
