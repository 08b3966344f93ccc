//! Functions from varying keys to integers, such as a bag of messages.
//!
//! Each frequent *entry*, which is a key with a count, has a flag, and at most one flag of a key is set.
//! Two scalar slots hold the other entries as functions: the *rare counts* of the keys that have flags, and
//! the *remainder* with the keys that have none. So a key with flags is read without the remainder.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use itertools::Itertools;
use rustc_hash::{FxHashMap, FxHashSet};

use super::cells::{create_checked_set, get_keys};
use super::samples::Samples;
use crate::fault::{Fallible, Fault};
use crate::value::functions::{create_function, permute_value};
use crate::value::{Group, Store, Value, sets};

/// The slots after the flags: the rare counts, then the remainder.
pub const BAG_SCALAR_COUNT: usize = 2;
/// A count gets a flag for every key if at least this fraction of the sampled entries have it.
const COMMON_COUNT_DIVISOR: usize = 16;
/// The flags of one key are read by one or two queries.
const MAX_KEY_FLAG_COUNT: usize = 5;
/// The search for the orbits of the keys ends after this many images.
const MAX_IMAGE_COUNT: usize = 1 << 15;

#[derive(Debug)]
pub struct BagMap {
    /// The empty function.
    pub empty: Value,
    /// The set of the keys that have flags. They are comparable with each other and with those of the remainder.
    pub keys: Value,
    /// By flag, the key and the count. The keys ascend.
    pub entries: Vec<(Value, Value)>,
    key_flags: FxHashMap<Value, Range<usize>>,
    /// Only positive counts fit the shape, as the operators of the module `Bags` require.
    pub is_positive: bool,
}

/// How often the samples have a key, and with which counts.
#[derive(Default)]
struct KeyStatistics {
    frequency: usize,
    counts: BTreeSet<Value>,
}

impl BagMap {
    /// Gives flags to the most frequent entries of `samples`, up to `max_flag_count`. Returns `None` unless all
    /// samples are functions to integers, and the keys with flags are comparable in every order.
    pub fn infer(
        store: &mut Store,
        group: &Group,
        samples: &Samples,
        max_flag_count: usize,
    ) -> Option<Self> {
        let mut statistics = BTreeMap::<Value, KeyStatistics>::new();
        let mut count_frequencies = BTreeMap::<Value, usize>::new();
        for value in samples.list_values() {
            store.get_domain(value).ok()?;
            for (&key, &count) in get_keys(store, value).iter().zip(store.get_items(value)) {
                store.get_integer(count).ok()?;
                let key_statistics = statistics.entry(key).or_default();
                key_statistics.frequency += 1;
                key_statistics.counts.insert(count);
                *count_frequencies.entry(count).or_default() += 1;
            }
        }
        let entry_count: usize = count_frequencies.values().sum();
        let (mut key_counts, mut flag_count) = (BTreeMap::new(), 0);
        for (keys, orbit) in list_orbits(store, group, &statistics) {
            let is_flagged = |&(count, frequency): &(&Value, &usize)| {
                frequency * COMMON_COUNT_DIVISOR >= entry_count || orbit.counts.contains(count)
            };
            let counts = count_frequencies.iter().filter(is_flagged);
            let counts = counts.k_largest_by_key(MAX_KEY_FLAG_COUNT, |&(count, &it)| (it, count));
            let counts = Vec::from_iter(counts.map(|it| *it.0).sorted());
            if flag_count + keys.len() * counts.len() <= max_flag_count {
                flag_count += keys.len() * counts.len();
                key_counts.extend(keys.into_iter().map(|key| (key, counts.clone())));
            }
        }
        let keys = create_checked_set(store, key_counts.keys().copied())?;
        (group.is_trivial() || !store.has_masked_conflict(store.get_items(keys))).then_some(())?;
        let mut map = Self {
            empty: store.finish_sequence(store.stack.len()),
            keys,
            entries: Vec::new(),
            key_flags: FxHashMap::default(),
            is_positive: (count_frequencies.keys())
                .all(|&count| store.get_integer(count).is_ok_and(|it| it > 0)),
        };
        for &key in store.get_items(keys) {
            let start = map.entries.len();
            (map.entries).extend(key_counts[&key].iter().map(|&count| (key, count)));
            map.key_flags.insert(key, start..map.entries.len());
        }
        Some(map)
    }

    #[inline]
    pub fn find_key_flags(&self, key: Value) -> Option<Range<usize>> {
        self.key_flags.get(&key).cloned()
    }

    pub fn find_flag(&self, key: Value, count: Value) -> Option<usize> {
        (self.find_key_flags(key)?).find(|&flag| self.entries[flag].1 == count)
    }

    /// Whether an entry with `key` and `count` fits the shape.
    pub fn accepts_entry(&self, store: &Store, key: Value, count: Value) -> bool {
        (store.get_integer(count)).is_ok_and(|count| count > 0 || !self.is_positive)
            && (self.key_flags.contains_key(&key)
                || sets::check_absent(store, key, self.keys).is_ok())
    }

    /// Returns the flags that `value` sets, and its rare counts and remainder.
    pub fn split_value(
        &self,
        store: &mut Store,
        value: Value,
    ) -> Fallible<(Vec<usize>, [Value; BAG_SCALAR_COUNT])> {
        store.get_domain(value).map_err(|_| Fault::Overflow)?;
        let (mut flags, mut scalars) = (Vec::new(), [Vec::new(), Vec::new()]);
        for (&key, &count) in get_keys(store, value).iter().zip(store.get_items(value)) {
            match self.find_flag(key, count) {
                Some(flag) => flags.push(flag),
                None if !self.accepts_entry(store, key, count) => return Err(Fault::Overflow),
                None => scalars[usize::from(!self.key_flags.contains_key(&key))].push((key, count)),
            }
        }
        Ok((flags, scalars.map(|it| create_function(store, &it))))
    }
}

/// Lists the orbits of the sampled keys under `group`, by descending frequency per key.
fn list_orbits(
    store: &mut Store,
    group: &Group,
    statistics: &BTreeMap<Value, KeyStatistics>,
) -> Vec<(Vec<Value>, KeyStatistics)> {
    let (mut orbits, mut known_keys) = (Vec::new(), FxHashSet::default());
    'orbits: for (&first, _) in statistics
        .iter()
        .sorted_by_key(|it| Reverse(it.1.frequency))
    {
        let mut keys = Vec::from_iter(known_keys.insert(first).then_some(first));
        let (mut orbit, mut index) = (KeyStatistics::default(), 0);
        while let Some(&key) = keys.get(index) {
            if known_keys.len() > MAX_IMAGE_COUNT {
                break 'orbits;
            }
            let images = (group.generators.iter()).map(|&it| permute_value(store, it, key));
            keys.extend(images.filter(|&image| known_keys.insert(image)));
            if let Some(key_statistics) = statistics.get(&key) {
                orbit.frequency += key_statistics.frequency;
                orbit.counts.extend(&key_statistics.counts);
            }
            index += 1;
        }
        orbits.extend((index > 0).then_some((keys, orbit)));
    }
    orbits.sort_by_key(|(keys, orbit)| Reverse((orbit.frequency << 8) / keys.len()));
    orbits
}
