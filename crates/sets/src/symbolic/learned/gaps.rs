//! The conditions under which trees are unknown, in states whose codes have all been reached.
//!
//! Most trees are known on all such states. One condition per field then finds the other states,
//! and it touches only one layer.

use fleetcheck_model::{DecisionTree, Selector, SharedTree};
use itertools::Itertools;
use rustc_hash::FxHashMap;

use super::code_tables::{create_table, list_runs};
use super::trees::{TreeCache, TreeTranslator};
use crate::term::{Shape, TermId, Terms};

/// The fields and value trees on which a path has branched, each with the reached codes that it allows.
type Path = Vec<(Selector, Vec<u32>)>;

#[derive(Default)]
pub struct GapTranslator {
    /// See [`fleetcheck_model::DecisionTrees::reached_codes`].
    reached_codes: Vec<Vec<u32>>,
    /// By a tree, and by the part of its path whose fields it reads again.
    cache: FxHashMap<(SharedTree, Path), TermId>,
    path: Path,
}

impl GapTranslator {
    pub fn count_entries(&self) -> usize {
        self.cache.len()
    }

    pub fn set_reached_codes(&mut self, trees: &TreeCache, codes: &[Vec<u32>]) {
        if self.reached_codes != codes {
            let previous = std::mem::replace(&mut self.reached_codes, codes.to_vec());
            let is_unchanged = |field: usize| previous[field] == codes[field];
            (self.cache).retain(|key, _| trees.list_read_fields(&key.0).ones().all(is_unchanged));
        }
    }

    /// Returns the condition that the code of `field` has not been reached.
    pub fn create_novelty(&self, terms: &Terms, field: u32) -> TermId {
        let entries = (self.reached_codes[field as usize].iter()).map(|&it| (it, TermId::FALSE));
        let runs = list_runs(
            entries,
            Some(TermId::TRUE),
            terms.get_position(field).max_code,
        );
        create_table(terms, terms.create_term(Shape::Field(field)), &runs)
    }

    /// The result is arbitrary in a state with a novelty in a field that `tree` reads.
    pub fn translate_tree(&mut self, translator: TreeTranslator, tree: &SharedTree) -> TermId {
        let is_unknown = translator.translate_tree(tree).is_unknown;
        if is_unknown.is_immediate() {
            return is_unknown;
        }
        let fields = translator.cache.list_read_fields(tree);
        let reads = (self.path.iter()).filter(|read| match &read.0 {
            Selector::Value(nested) => translator.cache.list_read_fields(nested).is_subset(&fields),
            selector => fields.contains(selector.get_fields().start as usize),
        });
        let key = (tree.clone(), reads.cloned().collect());
        if let Some(&gap) = self.cache.get(&key) {
            return gap;
        }
        let gap = match &**tree {
            _ if !translator.charge_work(1) => is_unknown,
            DecisionTree::Switch(selector, cases) => {
                self.translate_switch(translator, selector, cases)
            }
            DecisionTree::Fork(branches) => self.translate_fork(translator, branches).0,
            DecisionTree::Condition(parts) => self.translate_condition(translator, parts),
            DecisionTree::Assignment(parts) => {
                let terms = translator.terms;
                let has_exit = translator.translate_tree(&parts[0]).has_exit(terms);
                let [nested, success, failure] = parts
                    .each_ref()
                    .map(|it| self.translate_tree(translator, it));
                terms.disjoin_terms(nested, terms.create_select(has_exit, failure, success))
            }
            _ => is_unknown,
        };
        (self.cache).extend((translator.budget.get() > 0).then_some((key, gap)));
        gap
    }

    /// Also returns the condition that one of `branches`, which are not empty, exits.
    fn translate_fork(
        &mut self,
        translator: TreeTranslator,
        branches: &[SharedTree],
    ) -> (TermId, TermId) {
        let terms = translator.terms;
        if let [branch] = branches {
            let has_exit = translator.translate_tree(branch).has_exit(terms);
            return (self.translate_tree(translator, branch), has_exit);
        }
        let (left, right) = branches.split_at(branches.len() / 2);
        let [left, right] = [left, right].map(|it| self.translate_fork(translator, it));
        let right_gap = terms.conjoin_terms(terms.negate_term(left.1), right.0);
        (
            terms.disjoin_terms(left.0, right_gap),
            terms.disjoin_terms(left.1, right.1),
        )
    }

    fn translate_condition(
        &mut self,
        translator: TreeTranslator,
        parts: &[SharedTree; 4],
    ) -> TermId {
        let terms = translator.terms;
        let [test, miss, hit, error] =
            (parts.each_ref()).map(|it| self.translate_tree(translator, it));
        let [is_fatal, has_error, has_hit] =
            translator.translate_tree(&parts[0]).list_test_cases(terms);
        let cases = [
            (has_hit, hit),
            (has_error, error),
            (is_fatal, TermId::FALSE),
            (test, TermId::TRUE),
        ];
        (cases.into_iter()).fold(miss, |other, (test, then)| {
            terms.create_select(test, then, other)
        })
    }

    fn translate_switch(
        &mut self,
        translator: TreeTranslator,
        selector: &Selector,
        cases: &[(Vec<u32>, SharedTree)],
    ) -> TermId {
        let (value, max_code) = translator.translate_selector(selector);
        let read = self.path.iter().rfind(|read| read.0 == *selector);
        let codes = match (read, selector) {
            (Some((_, codes)), _) => codes.clone(),
            (_, &Selector::Code(field)) => self.reached_codes[field as usize].clone(),
            (_, Selector::Value(nested)) => translator.translate_tree(nested).value_codes.clone(),
            (_, Selector::Occupancy(_) | Selector::Sum(..)) => (0..=max_code).collect(),
        };
        let is_on_path = matches!(selector, Selector::Code(_) | Selector::Value(_));
        if codes.is_empty() || !translator.charge_work(codes.len()) {
            return TermId::FALSE;
        }
        let mut gaps = vec![TermId::TRUE; codes.len()];
        for (case_codes, tree) in cases {
            let indexes = case_codes
                .iter()
                .flat_map(|code| codes.binary_search(code))
                .collect_vec();
            if !indexes.is_empty() {
                let length = self.path.len();
                let list_codes = || indexes.iter().map(|&it| codes[it]).collect();
                (self.path).extend(is_on_path.then(|| (selector.clone(), list_codes())));
                let gap = self.translate_tree(translator, tree);
                self.path.truncate(length);
                indexes.iter().for_each(|&index| gaps[index] = gap);
            }
        }
        let runs = list_runs(codes.into_iter().zip(gaps), None, max_code);
        create_table(translator.terms, value, &runs)
    }
}
