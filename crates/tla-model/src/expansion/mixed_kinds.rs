//! Finds the steps on which a fairness action compares values of different kinds.
//!
//! TLC evaluates `<<A>>_v` on every step, whereas the search only runs `A` from every state. That
//! finds every error but one: `x' = e` in `A`, on a step that gives `x` a value of another kind than `e`.
//! The successors of `A` show that kind. For a branch without one, see `TemporalChecks::step_checks`.

use std::hash::{BuildHasher, Hash};

use fleetcheck_model::{Expansion, FailureId};
use itertools::Itertools;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::successor_list::Successors;
use crate::fault::grow_stack;
use crate::layout::ValueCodec;
use crate::tables::{RowBatch, TableContext};
use crate::value::{Kind, Store, Value};

/// The items of a function with more keys than this share one path.
const MAX_RECORD_LENGTH: usize = 16;
const RECENT_VALUE_COUNT: usize = 1 << 10;

/// The type at each path into some values. Two values are comparable if no path has two types.
#[derive(Clone, Default)]
struct PathTypes {
    /// By the hash of the path. A collision can only make comparable values seem incomparable.
    types: FxHashMap<u64, (Kind, u8)>,
    /// A direct-mapped cache of the sets and functions that were added, with their paths.
    recent: Vec<(u64, Value)>,
}

fn extend_path(path: u64, step: impl Hash) -> u64 {
    FxBuildHasher.hash_one((path, step))
}

impl PathTypes {
    /// Returns false if `value` may be incomparable with an earlier value at `path`.
    fn add_value(&mut self, store: &Store, path: u64, value: Value) -> bool {
        let Some(value_type) = store.get_type(value) else {
            return true;
        };
        if value_type.0 < Kind::Set {
            return *self.types.entry(path).or_insert(value_type) == value_type;
        }
        let index = extend_path(path, value) as usize % RECENT_VALUE_COUNT;
        if self.recent.get(index) == Some(&(path, value)) {
            return true;
        }
        let is_comparable = *self.types.entry(path).or_insert(value_type) == value_type
            && grow_stack(|| self.add_items(store, path, value));
        if let Some(entry) = self.recent.get_mut(index).filter(|_| is_comparable) {
            *entry = (path, value);
        }
        is_comparable
    }

    fn add_items(&mut self, store: &Store, path: u64, value: Value) -> bool {
        let (items, domain) = (store.get_items(value), store.get_domain(value).ok());
        if domain.is_some_and(|domain| !self.add_value(store, extend_path(path, 1), domain)) {
            return false;
        }
        if domain.is_none() || items.len() > MAX_RECORD_LENGTH {
            return (items.iter()).all(|&item| self.add_value(store, extend_path(path, 2), item));
        }
        // A comparison ends at the first difference, so the variants of a record have their own paths.
        let mut tag = None;
        items.iter().enumerate().all(|(index, &item)| {
            let item_path = extend_path(path, (domain, index, tag));
            tag = tag.or((store.get_kind(item) == Kind::String).then_some(item));
            self.add_value(store, item_path, item)
        })
    }
}

/// Knows the dictionaries of one thread that may hold incomparable values.
#[derive(Clone, Default)]
pub struct KindChecker {
    types: PathTypes,
    /// By dictionary, the number of codes in `types`, or `None` once two may be incomparable.
    code_counts: Vec<Option<u32>>,
}

impl KindChecker {
    pub fn count_bytes(&self) -> usize {
        self.types.types.capacity() * size_of::<(u64, (Kind, u8))>()
    }

    /// Returns whether a dictionary of `codec` may hold incomparable values.
    pub fn has_mixed_kinds(&mut self, codec: &ValueCodec) -> bool {
        self.code_counts.resize(codec.dictionaries.len(), Some(0));
        (self.types.recent).resize(RECENT_VALUE_COUNT, (0, Value::NONE));
        let dictionaries = codec.dictionaries.iter().zip(&mut self.code_counts);
        for ((dictionary, code_count), path) in dictionaries.zip(1..) {
            let end = dictionary.size + dictionary.count_local_codes() as u32;
            let add_code =
                |code| (self.types).add_value(&codec.store, path, dictionary.get_value(code));
            *code_count = code_count
                .is_some_and(|start| (start..end).all(add_code))
                .then_some(end);
        }
        self.code_counts.contains(&None)
    }

    /// Evaluates the fairness actions on the kept steps of each of `sources` that has, together with its
    /// kept and its excluded `successors`, values of different kinds in one slot. The failures go to `expansion`.
    pub fn check_steps(
        &mut self,
        context: &mut TableContext,
        sources: RowBatch,
        successors: [&Successors; 2],
        expansion: &mut Expansion,
    ) {
        let tasks = context.runner.tasks.fair_actions.clone();
        if tasks.is_empty() || !self.has_mixed_kinds(&context.runner.evaluator.reader.inputs.codec)
        {
            return;
        }
        let [kept, excluded] = successors.map(|successors| {
            let rows = successors.get_batch(0).iterate_rows();
            (successors.transitions.iter().zip(rows)).into_group_map_by(|step| step.0.source)
        });
        for (index, steps) in kept.iter().sorted_by_key(|entry| entry.0) {
            let source = sources.get_row(*index);
            let all_steps = steps
                .iter()
                .chain(excluded.get(index).into_iter().flatten());
            if !self.has_mixed_slot(context, all_steps.map(|step| step.1).chain([source])) {
                continue;
            }
            for &(&transition, successor) in steps.iter().filter(|step| step.1 != source) {
                context.load_inputs(&[source, successor].concat());
                let find_fault = |task| context.runner.test_predicates(task..task + 1).err();
                let fault = tasks.clone().find_map(find_fault);
                (expansion.failures).extend(fault.map(|fault| (transition, fault as FailureId)));
            }
        }
    }

    /// Whether two of `rows` have incomparable values in one slot. That depends on no cache.
    fn has_mixed_slot<'a>(
        &self,
        context: &TableContext,
        rows: impl Iterator<Item = &'a [u64]> + Clone,
    ) -> bool {
        let codec = &context.runner.evaluator.reader.inputs.codec;
        (codec.layout.slots.iter().zip(&context.layout.slots))
            .take(codec.layout.count_slots())
            .filter(|(slot, _)| self.code_counts[slot.dictionary].is_none())
            .any(|(slot, row_slot)| {
                let dictionary = &codec.dictionaries[slot.dictionary];
                let codes = rows.clone().map(|row| row_slot.get_code(row)).dedup();
                (codes
                    .map(|code| dictionary.get_value(code))
                    .tuple_combinations())
                .any(|(left, right)| match slot.is_bag_scalar && left != right {
                    true => codec.check_slot_values(slot, [left, right]).is_err(),
                    false => codec.store.test_equality(left, right).is_err(),
                })
            })
    }
}
