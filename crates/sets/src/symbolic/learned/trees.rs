//! Turns decision trees into terms.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use fleetcheck_model::ir::Operator;
use fleetcheck_model::{CancellationToken, DecisionTree, Exit, Selector, SharedTree};
use itertools::Itertools;
use rustc_hash::FxHashMap;

use crate::symbolic::execution::disjoin_all;
use crate::term::{Shape, TermId, Terms};

/// A guard and the writes that give at most one successor.
#[derive(Clone)]
pub struct Alternative {
    pub guard: TermId,
    /// Sorted by field. The values are arbitrary where `guard` does not hold.
    pub writes: Vec<(u32, TermId)>,
    /// By write, a bound on what it adds to a [`Selector::Occupancy`]. Empty in a subtree.
    pub max_growths: Vec<i32>,
}

/// The conditions under which a tree has each outcome. The others are exact only where `is_unknown`
/// does not hold.
#[derive(Clone)]
pub struct Outcomes {
    pub is_unknown: TermId,
    /// By [`Exit`].
    pub exits: [TermId; 3],
    pub alternatives: Vec<Alternative>,
}

impl Outcomes {
    const EMPTY: Self = Self {
        is_unknown: TermId::FALSE,
        exits: [TermId::FALSE; 3],
        alternatives: Vec::new(),
    };

    pub fn has_exit(&self, terms: &Terms) -> TermId {
        disjoin_all(terms, self.exits)
    }

    /// Returns the conditions that the test of a [`DecisionTree::Condition`] fails fatally, has an
    /// error, and hits. The first that holds applies.
    pub fn list_test_cases(&self, terms: &Terms) -> [TermId; 3] {
        let [is_refuted, has_error, is_fatal] = self.exits;
        let has_step = disjoin_all(terms, self.alternatives.iter().map(|it| it.guard));
        [
            is_fatal,
            has_error,
            terms.disjoin_terms(is_refuted, has_step),
        ]
    }
}

type Writes = Vec<(u32, TermId)>;

/// What earlier translations with the same terms have found.
#[derive(Default)]
pub struct TreeCache {
    /// By a tree, and by the writes to fields that it reads.
    outcomes: RefCell<FxHashMap<(SharedTree, Writes), Arc<Outcomes>>>,
    /// The terms of [`Selector::Occupancy`], by its fields and the writes to them.
    occupancies: RefCell<FxHashMap<(Range<u32>, Writes), TermId>>,
    /// The fields that each tree reads, in ascending order.
    read_fields: RefCell<FxHashMap<SharedTree, Arc<[u32]>>>,
}

impl TreeCache {
    pub fn count_entries(&self) -> usize {
        self.outcomes.borrow().len()
    }

    pub fn list_read_fields(&self, tree: &SharedTree) -> Arc<[u32]> {
        if let Some(fields) = self.read_fields.borrow().get(tree) {
            return fields.clone();
        }
        let (mut fields, subtrees) = match &**tree {
            DecisionTree::Switch(selector, cases) => (
                selector.get_fields().collect(),
                cases.iter().map(|case| &case.1).collect(),
            ),
            DecisionTree::Fork(branches) => (Vec::new(), branches.iter().collect()),
            DecisionTree::Condition(parts) => (Vec::new(), parts.iter().collect()),
            _ => (Vec::new(), Vec::new()),
        };
        for subtree in subtrees {
            fields.extend_from_slice(&self.list_read_fields(subtree));
        }
        let fields: Arc<[u32]> = fields.into_iter().sorted_unstable().dedup().collect();
        (self.read_fields.borrow_mut()).insert(tree.clone(), fields.clone());
        fields
    }

    /// Returns those of `writes` whose field `tree` reads.
    pub fn select_writes(&self, tree: &SharedTree, writes: &[(u32, TermId)]) -> Writes {
        if writes.is_empty() {
            return Vec::new();
        }
        let fields = self.list_read_fields(tree);
        let is_read = |write: &&(u32, TermId)| fields.binary_search(&write.0).is_ok();
        writes.iter().filter(is_read).copied().collect()
    }
}

/// Translates trees for the state that `writes` make of the current one.
#[derive(Clone, Copy)]
pub struct TreeTranslator<'a> {
    pub terms: &'a Terms,
    pub writes: &'a [(u32, TermId)],
    pub cache: &'a TreeCache,
    /// The nodes and cases that may still be translated. At 0, the results are meaningless.
    pub budget: &'a Cell<usize>,
    /// Once it is set, `budget` becomes 0.
    pub stop: &'a CancellationToken,
}

impl TreeTranslator<'_> {
    /// Returns whether some of the budget is left.
    pub fn charge_work(&self, work: usize) -> bool {
        let work = if self.stop.is_cancelled() {
            usize::MAX
        } else {
            work
        };
        self.budget.update(|budget| budget.saturating_sub(work));
        self.budget.get() > 0
    }

    pub fn translate_tree(&self, tree: &SharedTree) -> Arc<Outcomes> {
        let key = (tree.clone(), self.cache.select_writes(tree, self.writes));
        if let Some(outcomes) = self.cache.outcomes.borrow().get(&key) {
            return outcomes.clone();
        }
        let outcomes = Arc::new(self.translate_node(tree));
        if self.budget.get() > 0 {
            (self.cache.outcomes.borrow_mut()).insert(key, outcomes.clone());
        }
        outcomes
    }

    fn translate_node(&self, tree: &DecisionTree) -> Outcomes {
        let mut outcomes = Outcomes::EMPTY;
        match tree {
            _ if !self.charge_work(1) => {}
            DecisionTree::Empty => {}
            DecisionTree::Unknown => outcomes.is_unknown = TermId::TRUE,
            DecisionTree::Exit(exit) => outcomes.exits[*exit as usize] = TermId::TRUE,
            DecisionTree::Step(writes) => outcomes.alternatives.push(Alternative {
                guard: TermId::TRUE,
                max_growths: Vec::new(),
                writes: (writes
                    .iter()
                    .map(|&(field, code)| (field, TermId::from_code(code))))
                .collect(),
            }),
            DecisionTree::Switch(selector, cases) => return self.translate_switch(selector, cases),
            DecisionTree::Fork(branches) => {
                return self.translate_fork(&branches.iter().collect_vec());
            }
            DecisionTree::Condition(parts) => return self.translate_condition(parts),
        }
        outcomes
    }

    pub fn translate_fork(&self, branches: &[&SharedTree]) -> Outcomes {
        let (left, right) = match branches {
            [] => return Outcomes::EMPTY,
            [branch] => return Arc::unwrap_or_clone(self.translate_tree(branch)),
            _ => branches.split_at(branches.len() / 2),
        };
        let (terms, mut left, right) = (
            self.terms,
            self.translate_fork(left),
            self.translate_fork(right),
        );
        let join_terms = |first, is_skipped, second| {
            terms.disjoin_terms(
                first,
                terms.conjoin_terms(terms.negate_term(is_skipped), second),
            )
        };
        left.is_unknown = join_terms(left.is_unknown, left.has_exit(terms), right.is_unknown);
        left.exits = std::array::from_fn(|exit| {
            let other_exits = [1, 2].map(|offset| left.exits[(exit + offset) % 3]);
            join_terms(
                left.exits[exit],
                disjoin_all(terms, other_exits),
                right.exits[exit],
            )
        });
        left.alternatives.extend(right.alternatives);
        left
    }

    fn create_code(&self, field: u32) -> TermId {
        let written = self.writes.iter().find(|write| write.0 == field);
        written.map_or_else(|| self.terms.create_term(Shape::Field(field)), |it| it.1)
    }

    fn create_occupancy(&self, fields: Range<u32>) -> TermId {
        let (terms, middle) = (self.terms, fields.start.midpoint(fields.end));
        if fields.len() == 1 {
            return terms.create_condition(self.create_code(middle));
        }
        terms.create_binary(
            Operator::Add,
            self.create_occupancy(fields.start..middle),
            self.create_occupancy(middle..fields.end),
        )
    }

    /// Returns the value of `selector`, and its upper bound.
    pub fn translate_selector(&self, selector: &Selector) -> (TermId, u32) {
        let terms = self.terms;
        match selector {
            &Selector::Code(field) => (self.create_code(field), terms.get_position(field).max_code),
            Selector::Occupancy(fields) => {
                let writes = self.writes.iter().filter(|write| fields.contains(&write.0));
                let mut occupancies = self.cache.occupancies.borrow_mut();
                let entry = occupancies.entry((fields.clone(), writes.copied().collect()));
                (
                    *entry.or_insert_with(|| self.create_occupancy(fields.clone())),
                    fields.len() as u32,
                )
            }
        }
    }

    fn translate_switch(&self, selector: &Selector, cases: &[(Vec<u32>, SharedTree)]) -> Outcomes {
        let (terms, (value, max_code)) = (self.terms, self.translate_selector(selector));
        let outcomes = cases
            .iter()
            .map(|case| self.translate_tree(&case.1))
            .collect_vec();
        merge_cases(&outcomes, |case_terms, default| {
            // Cases with the default term need no entry.
            let case_terms = case_terms.iter().filter(|it| Some(it.1) != default);
            let code_count = case_terms.clone().map(|it| cases[it.0].0.len()).sum();
            if !self.charge_work(code_count) {
                return TermId::FALSE;
            }
            let codes = case_terms
                .flat_map(|&(case, term)| cases[case].0.iter().map(move |&code| (code, term)));
            create_table(
                terms,
                value,
                &list_runs(codes.sorted_unstable(), default, max_code),
            )
        })
    }

    fn translate_condition(&self, parts: &[SharedTree; 4]) -> Outcomes {
        let terms = self.terms;
        let test = self.translate_tree(&parts[0]);
        let [is_fatal, has_error, has_hit] = test.list_test_cases(terms);
        let [unknown, fatal] = [DecisionTree::Unknown, DecisionTree::Exit(Exit::Fatal)]
            .map(|leaf| Arc::new(self.translate_node(&leaf)));
        let [error, hit, miss] = [3, 2, 1].map(|part| self.translate_tree(&parts[part]));
        // The first case whose test holds applies.
        let tests = [test.is_unknown, is_fatal, has_error, has_hit, TermId::TRUE];
        let outcomes = [unknown, fatal, error, hit, miss];
        merge_cases(&outcomes, |case_terms, default| {
            let cases = (0..tests.len()).rev().filter_map(|case| {
                let term = case_terms.iter().find(|it| it.0 == case).map(|it| it.1);
                Some((tests[case], term.or(default)?))
            });
            let select = |other, (test, then)| {
                Some(terms.create_select(test, then, Option::unwrap_or(other, then)))
            };
            cases.fold(None, select).expect("some case has a term")
        })
    }
}

/// Combines exclusive cases. `select` gets the terms of some cases, and the term of all others if
/// that matters. Alternatives of different cases become one if they write the same fields.
fn merge_cases(
    cases: &[Arc<Outcomes>],
    select: impl Fn(&[(usize, TermId)], Option<TermId>) -> TermId,
) -> Outcomes {
    let select_condition = |get_term: &dyn Fn(&Outcomes) -> TermId, default| {
        select(
            &cases
                .iter()
                .map(|it| get_term(it))
                .enumerate()
                .collect_vec(),
            Some(default),
        )
    };
    let mut groups = BTreeMap::<Vec<u32>, Vec<Vec<(usize, &Alternative)>>>::new();
    for (case, outcomes) in cases.iter().enumerate() {
        for alternative in &outcomes.alternatives {
            let fields = alternative.writes.iter().map(|write| write.0).collect();
            let lists = groups.entry(fields).or_default();
            let index = lists.partition_point(|list| list[list.len() - 1].0 == case);
            lists.resize_with(lists.len().max(index + 1), Vec::new);
            lists[index].push((case, alternative));
        }
    }
    let merge_alternatives = |list: &Vec<(usize, &Alternative)>| {
        let select_term = |get_term: &dyn Fn(&Alternative) -> TermId, default| {
            select(
                &list
                    .iter()
                    .map(|&(case, it)| (case, get_term(it)))
                    .collect_vec(),
                default,
            )
        };
        let writes = list[0].1.writes.iter().enumerate();
        Alternative {
            max_growths: Vec::new(),
            guard: select_term(&|it| it.guard, Some(TermId::FALSE)),
            writes: (writes
                .map(|(index, write)| (write.0, select_term(&|it| it.writes[index].1, None))))
            .collect(),
        }
    };
    Outcomes {
        is_unknown: select_condition(&|it| it.is_unknown, TermId::TRUE),
        exits: std::array::from_fn(|exit| select_condition(&|it| it.exits[exit], TermId::FALSE)),
        alternatives: groups.values().flatten().map(merge_alternatives).collect(),
    }
}

/// Lists the first code and the term of each run of codes with one term. `entries` ascend. The
/// codes without an entry have the term `default`, or any term without one.
pub fn list_runs(
    entries: impl Iterator<Item = (u32, TermId)>,
    default: Option<TermId>,
    max_code: u32,
) -> Vec<(u32, TermId)> {
    let (mut runs, mut next_code) = (Vec::new(), 0);
    for (code, term) in entries {
        runs.extend(
            default
                .filter(|_| code > next_code)
                .map(|default| (next_code, default)),
        );
        runs.push((code, term));
        next_code = code + 1;
    }
    runs.extend(
        default
            .filter(|_| next_code <= max_code)
            .map(|default| (next_code, default)),
    );
    runs.dedup_by_key(|run| run.1);
    runs
}

/// Returns a binary search for `value` among `runs`. It splits at the code with the most trailing
/// zeros, so that a new run changes only the terms on its own path.
pub fn create_table(terms: &Terms, value: TermId, runs: &[(u32, TermId)]) -> TermId {
    let Some(split) = (1..runs.len()).max_by_key(|&index| runs[index].0.trailing_zeros()) else {
        return runs[0].1;
    };
    terms.create_select(
        terms.create_binary(Operator::Less, value, TermId::from_code(runs[split].0)),
        create_table(terms, value, &runs[..split]),
        create_table(terms, value, &runs[split..]),
    )
}
