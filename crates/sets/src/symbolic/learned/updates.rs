//! Finds the writes whose new code depends only on the old one, such as an increment.
//!
//! In a tree, a write seems to depend on everything that its path has read.

use std::collections::BTreeMap;

use fleetcheck_model::{DecisionTree, Selector};
use rustc_hash::FxHashMap;

use super::trees::{Alternative, create_table, list_runs};
use crate::term::{Shape, TermId, Terms};

/// What all steps that write the same fields do to one of them.
#[derive(Clone)]
struct Update {
    /// From the old to the new code. `None` if that is no function.
    codes: Option<BTreeMap<u32, u32>>,
    /// An upper bound on the change of "the code is not 0".
    max_growth: i32,
}

#[derive(Default)]
struct Collector<'a> {
    /// The fields that the current path has read, each with the codes that it may have.
    path: Vec<(u32, &'a [u32])>,
    /// By the fields that a step writes, the update of each.
    updates: FxHashMap<Vec<u32>, Vec<Update>>,
}

/// `alternatives` are those of `tree`.
pub fn simplify_updates(terms: &Terms, tree: &DecisionTree, alternatives: &mut [Alternative]) {
    let mut collector = Collector::default();
    collector.visit_tree(tree);
    for Alternative {
        writes,
        max_growths,
        ..
    } in alternatives
    {
        let updates = &collector.updates[&Vec::from_iter(writes.iter().map(|write| write.0))];
        *max_growths = updates.iter().map(|update| update.max_growth).collect();
        for ((field, value), update) in writes.iter_mut().zip(updates) {
            if let Some(update) = &update.codes {
                let entries = update
                    .iter()
                    .map(|(&old, &new)| (old, TermId::from_code(new)));
                *value = create_table(
                    terms,
                    terms.create_term(Shape::Field(*field)),
                    &list_runs(entries, None, 0),
                );
            }
        }
    }
}

impl<'a> Collector<'a> {
    fn visit_tree(&mut self, tree: &'a DecisionTree) {
        match tree {
            DecisionTree::Step(writes) => self.add_step(writes),
            DecisionTree::Switch(Selector::Occupancy(_), cases) => {
                cases.iter().for_each(|case| self.visit_tree(&case.1));
            }
            DecisionTree::Switch(Selector::Code(field), cases) => {
                for (codes, case) in cases {
                    self.path.push((*field, codes));
                    self.visit_tree(case);
                    self.path.pop();
                }
            }
            DecisionTree::Fork(branches) => branches.iter().for_each(|it| self.visit_tree(it)),
            DecisionTree::Condition(parts) => parts[1..].iter().for_each(|it| self.visit_tree(it)),
            _ => {}
        }
    }

    fn add_step(&mut self, writes: &[(u32, u32)]) {
        let updates = self
            .updates
            .entry(writes.iter().map(|write| write.0).collect());
        let updates = updates.or_insert_with(|| {
            vec![
                Update {
                    codes: Some(BTreeMap::new()),
                    max_growth: -1
                };
                writes.len()
            ]
        });
        for (&(field, new), update) in writes.iter().zip(updates) {
            let old_codes = self
                .path
                .iter()
                .rfind(|read| read.0 == field)
                .map(|read| read.1);
            let was_occupied = old_codes.is_some_and(|codes| !codes.contains(&0));
            update.max_growth = update
                .max_growth
                .max(i32::from(new != 0) - i32::from(was_occupied));
            update.codes.take_if(|map| {
                !old_codes.is_some_and(|codes| {
                    codes
                        .iter()
                        .all(|&old| *map.entry(old).or_insert(new) == new)
                })
            });
        }
    }
}
