//! Finds the writes whose new code depends only on the old one, such as an increment.
//!
//! In a tree, a write seems to depend on everything that its path has read.

use std::collections::BTreeMap;

use fleetcheck_model::{DecisionTree, Selector, SharedTree};
use rustc_hash::{FxHashMap, FxHashSet};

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

/// Deeper subtrees are small, so they are visited again whenever their parent has changed.
const MAX_REMEMBERED_DEPTH: usize = 8;

/// The steps of all versions of one rule.
#[derive(Default)]
pub struct RuleUpdates {
    /// By the fields that a step writes, the update of each.
    updates: FxHashMap<Vec<u32>, Vec<Update>>,
    /// From the id of a path and one more read to the id of that path. The empty path has the id 0.
    path_ids: FxHashMap<(u32, u32, Vec<u32>), u32>,
    /// The subtrees whose steps `updates` has, each with the id of its path.
    visited: FxHashSet<(u32, SharedTree)>,
}

struct Collector<'a> {
    /// The fields that the current path has read, each with the codes that it may have.
    path: Vec<(u32, &'a [u32])>,
    rule: &'a mut RuleUpdates,
}

impl RuleUpdates {
    pub fn count_entries(&self) -> usize {
        self.visited.len()
    }
}

/// `alternatives` are those of `tree`, which is the latest version of `rule`.
pub fn simplify_updates(
    terms: &Terms,
    tree: &DecisionTree,
    rule: &mut RuleUpdates,
    alternatives: &mut [Alternative],
) {
    Collector {
        path: Vec::new(),
        rule,
    }
    .visit_tree(tree, 0);
    for Alternative {
        writes,
        max_growths,
        ..
    } in alternatives
    {
        let updates = &rule.updates[&Vec::from_iter(writes.iter().map(|write| write.0))];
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
    fn visit_tree(&mut self, tree: &'a DecisionTree, path_id: u32) {
        match tree {
            DecisionTree::Step(writes) => self.add_step(writes),
            DecisionTree::Switch(Selector::Occupancy(_), cases) => {
                cases
                    .iter()
                    .for_each(|case| self.visit_tree(&case.1, path_id));
            }
            DecisionTree::Switch(Selector::Code(field), cases) => {
                for (codes, case) in cases {
                    self.path.push((*field, codes));
                    let is_leaf = matches!(**case, DecisionTree::Empty | DecisionTree::Step(_));
                    if is_leaf || self.path.len() > MAX_REMEMBERED_DEPTH {
                        self.visit_tree(case, path_id);
                    } else {
                        let next_id = self.rule.path_ids.len() as u32 + 1;
                        let entry = self.rule.path_ids.entry((path_id, *field, codes.clone()));
                        let path_id = *entry.or_insert(next_id);
                        if self.rule.visited.insert((path_id, case.clone())) {
                            self.visit_tree(case, path_id);
                        }
                    }
                    self.path.pop();
                }
            }
            DecisionTree::Fork(branches) => {
                branches.iter().for_each(|it| self.visit_tree(it, path_id))
            }
            DecisionTree::Condition(parts) => parts[1..]
                .iter()
                .for_each(|it| self.visit_tree(it, path_id)),
            _ => {}
        }
    }

    fn add_step(&mut self, writes: &[(u32, u32)]) {
        let updates = self
            .rule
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
