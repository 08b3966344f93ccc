//! The sampled values of one part of a state.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use crate::value::Value;

/// Distinct values, each with whether it is *early*: it occurs in the first half of the sampled
/// states. Late values predict that the search will meet unsampled ones.
#[derive(Clone, Default)]
pub struct Samples(pub(super) BTreeMap<Value, bool>);

impl From<FxHashMap<Value, bool>> for Samples {
    fn from(entries: FxHashMap<Value, bool>) -> Self {
        Self(entries.into_iter().collect())
    }
}

impl Samples {
    pub fn add_value(&mut self, value: Value, is_early: bool) {
        *self.0.entry(value).or_default() |= is_early;
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn list_entries(&self) -> impl Iterator<Item = (Value, bool)> {
        self.0.iter().map(|(&value, &is_early)| (value, is_early))
    }

    pub fn list_values(&self) -> impl Iterator<Item = Value> {
        self.0.keys().copied()
    }

    pub fn count_late_values(&self) -> usize {
        self.0.values().filter(|&&is_early| !is_early).count()
    }

    pub fn select_values(&self, is_kept: impl Fn(Value) -> bool) -> Self {
        Self((self.list_entries().filter(|&(value, _)| is_kept(value))).collect())
    }

    pub fn flat_map<I: IntoIterator<Item = Value>>(&self, list_items: impl Fn(Value) -> I) -> Self {
        let mut items = FxHashMap::<Value, bool>::default();
        for (value, is_early) in self.list_entries() {
            for item in list_items(value) {
                *items.entry(item).or_default() |= is_early;
            }
        }
        items.into()
    }
}
