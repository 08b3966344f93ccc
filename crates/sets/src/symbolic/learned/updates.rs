//! The write to one field in a set of exclusive cases.
//!
//! In a tree, a write seems to depend on everything that its path has read. One whose new code depends only on
//! the old one, such as an increment, gets a term that reads nothing else.

use std::sync::Arc;

use itertools::Itertools;

use super::code_tables::{create_table, list_runs};
use crate::term::{Shape, TermId, Terms};

/// The growth in a case that cannot occur.
const NO_GROWTH: i32 = -1;

/// How the new code follows from the old one.
#[derive(Clone, PartialEq)]
enum Update {
    Constant(u32),
    Identity,
    /// Each old code that can occur, in ascending order, with its new code.
    Table(Arc<[(u32, u32)]>),
    /// It depends on other fields.
    Other,
}

#[derive(Clone)]
pub struct Write {
    pub field: u32,
    pub value: TermId,
    update: Update,
    /// Upper bounds on the change of "the code is not 0", if the old code is 0 and if it is not.
    max_growths: [i32; 2],
}

/// A case, its write, and the old codes that it allows if it has read the written field.
pub type WriteCase<'a> = (usize, &'a Write, Option<&'a [u32]>);

impl Update {
    fn restrict_codes(&self, codes: &[u32]) -> Self {
        let old_codes = codes.iter().copied();
        Self::Table(match self {
            &Self::Constant(new) => old_codes.map(|old| (old, new)).collect(),
            Self::Identity => old_codes.map(|old| (old, old)).collect(),
            Self::Table(entries) => (entries.iter().copied())
                .filter(|entry| codes.binary_search(&entry.0).is_ok())
                .collect(),
            Self::Other => return Self::Other,
        })
    }

    /// Returns an update that agrees with each of `updates`.
    fn merge_updates(updates: &[Self]) -> Self {
        let (mut entries, mut general) = (Vec::new(), None);
        for update in updates.iter().dedup() {
            match update {
                Self::Table(table) => entries.extend_from_slice(table),
                _ if *general.get_or_insert(update) != update => return Self::Other,
                _ => {}
            }
        }
        entries.sort_unstable();
        entries.dedup();
        match general {
            None if entries.is_sorted_by(|left, right| left.0 < right.0) => {
                Self::Table(entries.into())
            }
            Some(&Self::Constant(new)) if entries.iter().all(|it| it.1 == new) => {
                Self::Constant(new)
            }
            Some(Self::Identity) if entries.iter().all(|it| it.0 == it.1) => Self::Identity,
            _ => Self::Other,
        }
    }
}

impl Write {
    pub fn create_constant(field: u32, code: u32) -> Self {
        Self {
            field,
            value: TermId::from_code(code),
            update: Update::Constant(code),
            max_growths: [0, -1].map(|offset| i32::from(code != 0) + offset),
        }
    }

    pub fn create_identity(terms: &Terms, field: u32) -> Self {
        Self {
            field,
            value: terms.create_term(Shape::Field(field)),
            update: Update::Identity,
            max_growths: [0, 0],
        }
    }

    pub fn is_identity(&self, terms: &Terms) -> bool {
        terms.get_shape(self.value) == Shape::Field(self.field)
    }

    /// Returns a bound on what it adds to a [`fleetcheck_model::Selector::Occupancy`].
    pub fn get_max_growth(&self) -> i32 {
        self.max_growths[0].max(self.max_growths[1])
    }

    /// Returns a bound on what it adds to a [`fleetcheck_model::Selector::Sum`], in which its codes have `weights`.
    pub fn get_max_weight_growth(&self, weights: &[u32]) -> i32 {
        let get_weight = |code: u32| weights[code as usize] as i32;
        match &self.update {
            &Update::Constant(code) => get_weight(code),
            Update::Identity => 0,
            Update::Table(entries) => (entries.iter())
                .map(|&(old, new)| get_weight(new) - get_weight(old))
                .max()
                .unwrap_or(0),
            Update::Other => weights.iter().max().map_or(0, |&it| it as i32),
        }
    }

    /// Combines the writes of `cases`, which are not empty. `select` chooses among the terms of some cases.
    pub fn merge_writes(
        terms: &Terms,
        cases: &[WriteCase],
        select: impl Fn(&[(usize, TermId)]) -> TermId,
    ) -> Self {
        let field = cases[0].1.field;
        let updates = cases.iter().map(|(_, write, codes)| {
            codes.map_or_else(
                || write.update.clone(),
                |it| write.update.restrict_codes(it),
            )
        });
        let update = Update::merge_updates(&updates.collect_vec());
        let old_code = || terms.create_term(Shape::Field(field));
        let value = match &update {
            _ if cases.iter().map(|it| it.1.value).all_equal() => cases[0].1.value,
            &Update::Constant(code) => TermId::from_code(code),
            Update::Identity => old_code(),
            Update::Table(entries) if entries.iter().all(|it| it.0 == it.1) => old_code(),
            Update::Table(entries) => {
                let entries = (entries.iter()).map(|&(old, new)| (old, TermId::from_code(new)));
                create_table(terms, old_code(), &list_runs(entries, None, 0))
            }
            Update::Other => select(&cases.iter().map(|it| (it.0, it.1.value)).collect_vec()),
        };
        let max_growths = [false, true].map(|is_occupied| {
            let possible = (cases.iter()).filter(|(.., codes)| {
                codes.is_none_or(|codes| codes.iter().any(|&it| (it != 0) == is_occupied))
            });
            let growths = possible.map(|it| it.1.max_growths[usize::from(is_occupied)]);
            growths.max().unwrap_or(NO_GROWTH)
        });
        Self {
            field,
            value,
            update,
            max_growths,
        }
    }
}
