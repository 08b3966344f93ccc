//! Turns decision trees into terms.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use fleetcheck_model::ir::Operator;
use fleetcheck_model::{CancellationToken, DecisionTree, Exit, Selector, SharedTree, poll_memory};
use itertools::Itertools;
use rustc_hash::FxHashMap;

use super::code_tables::{create_table, list_runs};
use super::updates::Write;
use crate::symbolic::execution::disjoin_all;
use crate::term::{Shape, TermId, Terms};

/// The work between two checks of the memory limit.
const POLL_INTERVAL: usize = 1 << 10;

/// A guard and the writes that give at most one successor.
#[derive(Clone)]
pub struct Alternative {
    pub guard: TermId,
    /// Sorted by field. The values are arbitrary where `guard` does not hold.
    pub writes: Vec<Write>,
}

/// The conditions under which a tree has each outcome. The others are exact only where `is_unknown`
/// does not hold.
#[derive(Clone)]
pub struct Outcomes {
    pub is_unknown: TermId,
    /// By [`Exit`].
    pub exits: [TermId; 3],
    pub alternatives: Vec<Alternative>,
    /// Those of the nested tree of an assignment, sorted by field. They are arbitrary where it exits.
    writes: Vec<Write>,
    /// The code of the [`DecisionTree::Value`] that it reaches unless it exits, and in ascending order those that it can reach.
    value: TermId,
    pub value_codes: Vec<u32>,
}

impl Outcomes {
    const EMPTY: Self = Self {
        is_unknown: TermId::FALSE,
        exits: [TermId::FALSE; 3],
        alternatives: Vec::new(),
        writes: Vec::new(),
        value: TermId::FALSE,
        value_codes: Vec::new(),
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
    /// The terms of the selectors of several fields, by the writes to those.
    sums: RefCell<FxHashMap<(Selector, Writes), TermId>>,
    /// The fields that each tree reads.
    read_fields: RefCell<FxHashMap<SharedTree, Arc<FixedBitSet>>>,
}

impl TreeCache {
    pub fn count_entries(&self) -> usize {
        self.outcomes.borrow().len()
    }

    pub fn list_read_fields(&self, tree: &SharedTree) -> Arc<FixedBitSet> {
        if let Some(fields) = self.read_fields.borrow().get(tree) {
            return fields.clone();
        }
        let (mut fields, subtrees) = match &**tree {
            DecisionTree::Switch(Selector::Value(nested), cases) => (
                FixedBitSet::new(),
                cases.iter().map(|case| &case.1).chain([nested]).collect(),
            ),
            DecisionTree::Switch(selector, cases) => (
                selector.get_fields().map(|field| field as usize).collect(),
                cases.iter().map(|case| &case.1).collect(),
            ),
            DecisionTree::Fork(branches) => (FixedBitSet::new(), branches.iter().collect()),
            DecisionTree::Condition(parts) => (FixedBitSet::new(), parts.iter().collect()),
            DecisionTree::Assignment(parts) => (FixedBitSet::new(), parts.iter().collect()),
            _ => (FixedBitSet::new(), Vec::new()),
        };
        for subtree in subtrees {
            fields.union_with(&self.list_read_fields(subtree));
        }
        let fields = Arc::new(fields);
        (self.read_fields.borrow_mut()).insert(tree.clone(), fields.clone());
        fields
    }

    /// Returns those of `writes` whose field `tree` reads.
    pub fn select_writes(&self, tree: &SharedTree, writes: &[(u32, TermId)]) -> Writes {
        if writes.is_empty() {
            return Vec::new();
        }
        let fields = self.list_read_fields(tree);
        let is_read = |write: &&(u32, TermId)| fields.contains(write.0 as usize);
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
    /// The alternatives have no writes, so their guards only count the steps. All terms are arbitrary where a tree is
    /// unknown, and so need not tell known paths from others. `is_unknown` is true if no path is known, and else false.
    pub is_counting: bool,
}

impl TreeTranslator<'_> {
    /// Returns whether some of the budget is left.
    pub fn charge_work(&self, work: usize) -> bool {
        if self.budget.get() % POLL_INTERVAL < work {
            poll_memory();
        }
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
        let mut outcomes = self.translate_node(tree);
        if self.is_counting && outcomes.is_unknown != TermId::TRUE {
            outcomes.is_unknown = TermId::FALSE;
        }
        let outcomes = Arc::new(outcomes);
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
                writes: self.convert_writes(writes),
            }),
            DecisionTree::Writes(writes) => outcomes.writes = self.convert_writes(writes),
            &DecisionTree::Value(code) => {
                (outcomes.value, outcomes.value_codes) = (TermId::from_code(code), vec![code]);
            }
            DecisionTree::Assignment(parts) => return self.translate_assignment(parts),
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
        add_writes(&mut left.writes, right.writes);
        left
    }

    fn create_code(&self, field: u32) -> TermId {
        let written = self.writes.iter().find(|write| write.0 == field);
        written.map_or_else(|| self.terms.create_term(Shape::Field(field)), |it| it.1)
    }

    /// Returns what `fields` add to `selector`, which has several.
    fn create_sum(&self, selector: &Selector, fields: Range<u32>) -> TermId {
        let (terms, middle) = (self.terms, fields.start.midpoint(fields.end));
        if fields.len() > 1 {
            let [left, right] =
                [fields.start..middle, middle..fields.end].map(|it| self.create_sum(selector, it));
            return terms.create_binary(Operator::Add, left, right);
        }
        let code = self.create_code(middle);
        match selector {
            Selector::Sum(first, weights) => {
                let weights = &weights[(middle - first) as usize];
                let entries = (0..).zip(weights.iter().map(|&it| TermId::from_code(it)));
                match weights.iter().copied().eq(0..weights.len() as u32) {
                    true => code,
                    false => create_table(terms, code, &list_runs(entries, None, 0)),
                }
            }
            _ => terms.create_condition(code),
        }
    }

    /// Returns the value of `selector`, and its upper bound.
    pub fn translate_selector(&self, selector: &Selector) -> (TermId, u32) {
        let (terms, fields) = (self.terms, selector.get_fields());
        let bound = match selector {
            &Selector::Code(field) => {
                return (self.create_code(field), terms.get_position(field).max_code);
            }
            Selector::Value(nested) => {
                let outcomes = self.translate_tree(nested);
                return (
                    outcomes.value,
                    outcomes.value_codes.last().copied().unwrap_or(0),
                );
            }
            Selector::Occupancy(_) => fields.len() as u32,
            Selector::Sum(_, weights) => weights.iter().flat_map(|it| it.iter().max()).sum(),
        };
        let writes = self.writes.iter().filter(|write| fields.contains(&write.0));
        let mut sums = self.cache.sums.borrow_mut();
        let entry = sums.entry((selector.clone(), writes.copied().collect()));
        let sum = entry.or_insert_with(|| self.create_sum(selector, fields));
        (*sum, bound)
    }

    fn translate_switch(&self, selector: &Selector, cases: &[(Vec<u32>, SharedTree)]) -> Outcomes {
        let (terms, (value, max_code)) = (self.terms, self.translate_selector(selector));
        let outcomes = cases
            .iter()
            .map(|case| self.translate_tree(&case.1))
            .collect_vec();
        let get_codes =
            |case: usize, field| (*selector == Selector::Code(field)).then(|| &cases[case].0[..]);
        let value_codes = match selector {
            Selector::Value(nested) => Some(self.translate_tree(nested).value_codes.clone()),
            _ => None,
        };
        self.merge_cases(&outcomes, get_codes, |case_terms, default| {
            // Cases with the default term need no entry.
            let case_terms = case_terms.iter().filter(|it| Some(it.1) != default);
            let code_count = case_terms.clone().map(|it| cases[it.0].0.len()).sum();
            if !self.charge_work(code_count) {
                return TermId::FALSE;
            }
            let codes = case_terms
                .flat_map(|&(case, term)| cases[case].0.iter().map(move |&code| (code, term)));
            let runs = match value_codes.as_ref().zip(default) {
                // The codes of other expressions lie between those that can occur.
                Some((value_codes, default)) => {
                    let defaults = value_codes.iter().map(|&code| (code, default));
                    let entries = codes.chain(defaults).sorted_by_key(|it| it.0);
                    list_runs(
                        entries.dedup_by(|left, right| left.0 == right.0),
                        None,
                        max_code,
                    )
                }
                None => list_runs(codes.sorted_unstable(), default, max_code),
            };
            create_table(terms, value, &runs)
        })
    }

    fn translate_condition(&self, parts: &[SharedTree; 4]) -> Outcomes {
        let terms = self.terms;
        let test = self.translate_tree(&parts[0]);
        let [is_fatal, has_error, has_hit] = test.list_test_cases(terms);
        let [unknown, fatal] = [DecisionTree::Unknown, DecisionTree::Exit(Exit::Fatal)]
            .map(|leaf| Arc::new(self.translate_node(&leaf)));
        let [error, hit, miss] = [3, 2, 1].map(|part| self.translate_tree(&parts[part]));
        let tests = [test.is_unknown, is_fatal, has_error, has_hit, TermId::TRUE];
        self.select_first_case(&tests, &[unknown, fatal, error, hit, miss])
    }

    fn translate_assignment(&self, parts: &[SharedTree; 3]) -> Outcomes {
        let [nested, mut success, failure] = parts.each_ref().map(|it| self.translate_tree(it));
        let writes = (nested.writes.iter()).filter(|write| !write.is_identity(self.terms));
        for alternative in &mut Arc::make_mut(&mut success).alternatives {
            add_writes(&mut alternative.writes, writes.clone().cloned());
        }
        let unknown = Arc::new(self.translate_node(&DecisionTree::Unknown));
        let tests = [nested.is_unknown, nested.has_exit(self.terms), TermId::TRUE];
        self.select_first_case(&tests, &[unknown, failure, success])
    }

    /// The first of `outcomes` whose test holds applies.
    fn select_first_case(&self, tests: &[TermId], outcomes: &[Arc<Outcomes>]) -> Outcomes {
        let terms = self.terms;
        let is_possible = |it: &(&TermId, &Arc<Outcomes>)| *it.0 != TermId::FALSE;
        let cases = tests.iter().zip(outcomes).filter(is_possible);
        let cases = cases.take_while_inclusive(|it| *it.0 != TermId::TRUE);
        let (tests, outcomes): (Vec<TermId>, Vec<_>) =
            cases.map(|it| (*it.0, it.1.clone())).unzip();
        self.merge_cases(
            &outcomes,
            |_, _| None,
            |case_terms, default| {
                let cases = (0..tests.len()).rev().filter_map(|case| {
                    let term = case_terms.iter().find(|it| it.0 == case).map(|it| it.1);
                    Some((tests[case], term.or(default)?))
                });
                let select = |other, (test, then)| {
                    Some(terms.create_select(test, then, Option::unwrap_or(other, then)))
                };
                cases.fold(None, select).expect("some case has a term")
            },
        )
    }

    fn convert_writes(&self, writes: &[(u32, u32)]) -> Vec<Write> {
        let writes = writes.iter().filter(|_| !self.is_counting);
        Vec::from_iter(writes.map(|&(field, code)| Write::create_constant(field, code)))
    }

    /// See [`merge_cases`]. With `is_counting`, `select` gets a term for each known case, and no default.
    fn merge_cases<'b>(
        &self,
        cases: &[Arc<Outcomes>],
        get_codes: impl Fn(usize, u32) -> Option<&'b [u32]>,
        select: impl Fn(&[(usize, TermId)], Option<TermId>) -> TermId,
    ) -> Outcomes {
        if !self.is_counting {
            return merge_cases(self.terms, cases, get_codes, select);
        }
        let known_cases =
            Vec::from_iter(cases.iter().positions(|it| it.is_unknown != TermId::TRUE));
        if known_cases.is_empty() {
            return self.translate_node(&DecisionTree::Unknown);
        }
        merge_cases(self.terms, cases, get_codes, |case_terms, default| {
            let Some(default) = default else {
                return select(case_terms, None);
            };
            let known_terms = known_cases.iter().map(|&case| {
                let index = case_terms.binary_search_by_key(&case, |it| it.0);
                (case, index.map_or(default, |index| case_terms[index].1))
            });
            select(&known_terms.collect_vec(), None)
        })
    }
}

fn add_writes(writes: &mut Vec<Write>, added: impl IntoIterator<Item = Write>) {
    writes.extend(added);
    writes.sort_by_key(|write| write.field);
}

/// Combines exclusive cases. `select` gets the terms of some cases, and the term of all others if
/// that matters. Alternatives of different cases become one if they write the same fields.
/// `get_codes` returns the codes to which a case restricts a field, if it does.
fn merge_cases<'a>(
    terms: &Terms,
    cases: &[Arc<Outcomes>],
    get_codes: impl Fn(usize, u32) -> Option<&'a [u32]>,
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
            let fields = alternative.writes.iter().map(|write| write.field).collect();
            let lists = groups.entry(fields).or_default();
            let index = lists.partition_point(|list| list[list.len() - 1].0 == case);
            lists.resize_with(lists.len().max(index + 1), Vec::new);
            lists[index].push((case, alternative));
        }
    }
    let merge_writes = |writes: Vec<(usize, &Write)>| {
        let cases = (writes.into_iter()).map(|(case, it)| (case, it, get_codes(case, it.field)));
        Write::merge_writes(terms, &cases.collect_vec(), |terms| select(terms, None))
    };
    let merge_alternatives = |list: &Vec<(usize, &Alternative)>| {
        let guards = list.iter().map(|&(case, it)| (case, it.guard));
        let list_writes = |index: usize| {
            list.iter()
                .map(move |&(case, it)| (case, &it.writes[index]))
        };
        Alternative {
            guard: select(&guards.collect_vec(), Some(TermId::FALSE)),
            writes: Vec::from_iter(
                (0..list[0].1.writes.len()).map(|index| merge_writes(list_writes(index).collect())),
            ),
        }
    };
    let successful_cases = (cases.iter().enumerate())
        .filter(|(_, it)| it.is_unknown != TermId::TRUE && !it.exits.contains(&TermId::TRUE));
    let written_fields =
        (successful_cases.clone()).flat_map(|(_, it)| it.writes.iter().map(|write| write.field));
    let merge_field = |field| {
        let identity = Write::create_identity(terms, field);
        let writes = successful_cases.clone().map(|(case, it)| {
            let index = it.writes.binary_search_by_key(&field, |write| write.field);
            (case, index.map_or(&identity, |index| &it.writes[index]))
        });
        merge_writes(writes.collect())
    };
    let valued_cases = (successful_cases.clone()).filter(|(_, it)| !it.value_codes.is_empty());
    let values = Vec::from_iter(valued_cases.clone().map(|(case, it)| (case, it.value)));
    let value_codes = valued_cases.flat_map(|(_, it)| &it.value_codes).copied();
    Outcomes {
        value: match values.is_empty() {
            true => TermId::FALSE,
            false => select(&values, None),
        },
        value_codes: value_codes.sorted_unstable().dedup().collect(),
        is_unknown: select_condition(&|it| it.is_unknown, TermId::TRUE),
        exits: std::array::from_fn(|exit| select_condition(&|it| it.exits[exit], TermId::FALSE)),
        alternatives: groups.values().flatten().map(merge_alternatives).collect(),
        writes: written_fields
            .sorted_unstable()
            .dedup()
            .map(merge_field)
            .collect(),
    }
}
