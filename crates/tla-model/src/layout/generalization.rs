//! Predicts the unsampled values of a slot by recombining the parts of the sampled ones.
//!
//! A value that the search never meets costs only a code, whereas a missing one costs a restart.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use crate::value::{Kind, Store, Value};

/// A range of this length is that of a counter whose limit is probably far, so it grows faster.
const MIN_COUNTER_LENGTH: i32 = 64;
const COUNTER_MARGIN_FACTOR: i32 = 3;

/// How far a prediction goes beyond the samples.
#[derive(Clone, Copy)]
struct Reach {
    /// The levels of nesting that are recombined. The parts below them stay as they are.
    depth: u32,
    /// Ranges of integers and the lengths of sequences grow.
    has_margin: bool,
}

struct Generalizer<'a> {
    store: &'a mut Store,
    max_count: usize,
}

/// Returns the widest prediction with at most `max_count` values, or else just `values`.
pub fn generalize_values(
    store: &mut Store,
    values: &BTreeSet<Value>,
    max_count: usize,
) -> BTreeSet<Value> {
    let mut generalizer = Generalizer { store, max_count };
    let mut reaches = [
        (3, true),
        (2, true),
        (3, false),
        (2, false),
        (1, true),
        (1, false),
    ]
    .into_iter();
    let predicted = reaches.find_map(|(depth, has_margin)| {
        generalizer.predict_values(values, Reach { depth, has_margin })
    });
    predicted.unwrap_or_else(|| values.clone())
}

/// Whether the items of `values` have at most `max_count` combinations.
pub fn is_predictable(store: &mut Store, values: &[Value], max_count: usize) -> bool {
    let reach = Reach {
        depth: 1,
        has_margin: false,
    };
    let values = values.iter().copied().collect();
    Generalizer { store, max_count }
        .predict_values(&values, reach)
        .is_some()
}

impl Generalizer<'_> {
    fn predict_values(
        &mut self,
        values: &BTreeSet<Value>,
        reach: Reach,
    ) -> Option<BTreeSet<Value>> {
        let mut predicted = values.clone();
        if reach.depth == 0 {
            return Some(predicted);
        }
        let integers = values
            .iter()
            .filter_map(|&it| self.store.get_integer(it).ok())
            .collect_vec();
        predicted.extend(self.predict_integers(&integers, reach));
        let sets = self.select_values(values, |store, it| store.get_kind(it) == Kind::Set);
        predicted.extend(self.predict_sets(&sets, reach)?);
        let functions = self.select_values(values, |store, it| store.get_domain(it).is_ok());
        predicted.extend(self.predict_functions(&functions, reach)?);
        (predicted.len() <= self.max_count).then_some(predicted)
    }

    fn select_values(
        &self,
        values: &BTreeSet<Value>,
        test: impl Fn(&Store, Value) -> bool,
    ) -> Vec<Value> {
        values
            .iter()
            .copied()
            .filter(|&it| test(self.store, it))
            .collect()
    }

    fn predict_parts(&mut self, parts: &BTreeSet<Value>, reach: Reach) -> Option<Vec<Value>> {
        let depth = reach.depth - 1;
        Some(
            self.predict_values(parts, Reach { depth, ..reach })?
                .into_iter()
                .collect(),
        )
    }

    /// Only a dense range is filled and extended.
    fn predict_integers(&mut self, integers: &[i32], reach: Reach) -> Vec<Value> {
        let Some((&low, &high)) = integers.iter().minmax().into_option() else {
            return Vec::new();
        };
        if low == high || high.abs_diff(low) as usize > 2 * integers.len() {
            return Vec::new();
        }
        let free_count = self.max_count as i32 - (high - low) - 1;
        let margin = match high - low {
            _ if !reach.has_margin => 0,
            length @ MIN_COUNTER_LENGTH.. => length
                .saturating_mul(COUNTER_MARGIN_FACTOR)
                .min(free_count / 2)
                .max(0),
            length => 1 + length / 2,
        };
        // A counter that counts down ends at 0, unless it is negative already.
        let low = match low {
            -1..=1 => low,
            ..-1 => low.saturating_sub(margin),
            _ => (low - margin).max(0),
        };
        (low..=high.saturating_add(margin))
            .map(|it| self.store.create_integer(it))
            .collect()
    }

    fn list_items(&self, values: &[Value]) -> BTreeSet<Value> {
        values
            .iter()
            .flat_map(|&it| self.store.get_items(it))
            .copied()
            .collect()
    }

    fn find_max_length(&self, values: &[Value]) -> Option<usize> {
        values
            .iter()
            .map(|&it| self.store.get_items(it).len())
            .max()
    }

    /// Lists the subsets of `elements` with at most `max_size` elements.
    fn list_subsets(&mut self, elements: &[Value], max_size: usize) -> Option<Vec<Value>> {
        let subsets = (0..=max_size).flat_map(|size| elements.iter().combinations(size));
        let subsets = subsets.take(self.max_count + 1).collect_vec();
        (subsets.len() <= self.max_count).then_some(())?;
        let create_set = |elements| {
            let start = self.store.stack.len();
            self.store.stack.extend::<Vec<&Value>>(elements);
            self.store.finish_set(start)
        };
        Some(subsets.into_iter().map(create_set).collect())
    }

    fn predict_sets(&mut self, sets: &[Value], reach: Reach) -> Option<Vec<Value>> {
        let Some(max_size) = self.find_max_length(sets) else {
            return Some(Vec::new());
        };
        let elements = self.predict_parts(&self.list_items(sets), reach)?;
        self.list_subsets(&elements, max_size)
    }

    /// Records keep their domains, and each field its own values. Other functions share theirs.
    fn predict_functions(&mut self, functions: &[Value], reach: Reach) -> Option<Vec<Value>> {
        let get_domain =
            |&function: &Value| self.store.get_domain(function).expect("it is a function");
        let mut groups = BTreeMap::<Value, Vec<Value>>::new();
        functions
            .iter()
            .for_each(|it| groups.entry(get_domain(it)).or_default().push(*it));
        let domains = groups.keys().copied().collect_vec();
        let keys = self.list_items(&domains).into_iter().collect_vec();
        let mut products = Vec::new();
        if groups.len() <= 1
            || keys
                .iter()
                .any(|&key| self.store.get_kind(key) == Kind::String)
        {
            for (domain, records) in groups {
                let fields = (0..self.store.get_items(domain).len()).map(|index| {
                    let items = records.iter().map(|&it| self.store.get_items(it)[index]);
                    self.predict_parts(&items.collect(), reach)
                });
                products.push((domain, fields.collect::<Option<Vec<_>>>()?));
            }
        } else {
            let max_length = self.find_max_length(functions)?;
            let items = self.predict_parts(&self.list_items(functions), reach)?;
            let domains = match functions
                .iter()
                .all(|&it| self.store.get_sequence(it).is_ok())
            {
                true => (0..=max_length + usize::from(reach.has_margin))
                    .map(|it| self.store.get_index_set(it))
                    .collect(),
                false => self.list_subsets(&keys, max_length)?,
            };
            // The lists below repeat the items for every key, so they can be far larger than the samples.
            if (items.len() as f64).powi(max_length as i32) > self.max_count as f64 {
                return None;
            }
            let repeat_items = |domain| {
                (
                    domain,
                    vec![items.clone(); self.store.get_items(domain).len()],
                )
            };
            products.extend(domains.into_iter().map(repeat_items));
        }
        self.create_functions(&products)
    }

    /// Each product is a domain, and the possible items of each key.
    fn create_functions(&mut self, products: &[(Value, Vec<Vec<Value>>)]) -> Option<Vec<Value>> {
        let counts = products
            .iter()
            .map(|(_, items)| items.iter().map(|it| it.len() as f64).product::<f64>());
        (counts.sum::<f64>() <= self.max_count as f64).then_some(())?;
        let mut functions = Vec::new();
        for (domain, items) in products {
            for combination in items.iter().multi_cartesian_product() {
                let start = self.store.stack.len();
                self.store.stack.extend(combination);
                functions.push(self.store.finish_function(*domain, start));
            }
        }
        Some(functions)
    }
}
