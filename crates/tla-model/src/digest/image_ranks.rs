//! The ranks of all images of a state. By them, a search of orbits selects the counterexample of a search of all states.

use fleetcheck_model::convert_to_rank;
use rustc_hash::FxHashMap;

use super::{Orbits, hash_bytes, hash_variable_name};
use crate::value::functions::permute_value;
use crate::value::{Group, Kind, Store, Value};

/// The cache is cleared beyond this many ranks.
const MAX_RANK_COUNT: usize = 1 << 21;

/// By variable, key and item, the rank of that part under each permutation. An element of a set has the key
/// `Value::NONE`, and an atom the item `Value::NONE`.
#[derive(Clone, Default)]
pub struct ImageRanks(FxHashMap<(usize, Value, Value), Vec<i64>>);

impl ImageRanks {
    /// Lists the rank of the image of `values` under each permutation of `group`. `names` are those of the variables.
    pub fn compute_ranks(
        &mut self,
        store: &mut Store,
        group: &Group,
        names: &[String],
        values: &[Value],
    ) -> Vec<i64> {
        let (orbits, mut ranks) = (
            Orbits(Default::default()),
            vec![0; group.permutations.len()],
        );
        if self.0.len() * ranks.len() > MAX_RANK_COUNT {
            self.0.clear();
        }
        for (variable, &value) in values.iter().enumerate() {
            let (path, kind) = (hash_variable_name(names, variable), store.get_kind(value));
            let parts = match (kind, store.get_domain(value)) {
                (_, Ok(domain)) => {
                    let keys = store.get_items(domain).iter().copied();
                    keys.zip(store.get_items(value).iter().copied()).collect()
                }
                (Kind::Set, _) => {
                    Vec::from_iter(store.get_items(value).iter().map(|&it| (Value::NONE, it)))
                }
                _ => vec![(value, Value::NONE)],
            };
            if matches!(kind, Kind::Set | Kind::Function) {
                let empty_rank = convert_to_rank(hash_bytes(path, kind, &[]));
                ranks.iter_mut().for_each(|rank| *rank += empty_rank);
            }
            for (key, item) in parts {
                let compute_rank = |&permutation: &Value| {
                    let [key, item] = [key, item].map(|it| match it {
                        Value::NONE => it,
                        _ => permute_value(store, permutation, it),
                    });
                    convert_to_rank(match item {
                        Value::NONE => orbits.hash_value(store, path, key),
                        _ => orbits.hash_part(store, path, key, item),
                    })
                };
                let part_ranks = (self.0.entry((variable, key, item)))
                    .or_insert_with(|| group.permutations.iter().map(compute_rank).collect());
                (ranks.iter_mut().zip(part_ranks)).for_each(|(rank, part)| *rank += *part);
            }
        }
        ranks
    }
}
