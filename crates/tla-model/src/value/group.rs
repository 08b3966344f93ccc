//! Permutation groups on model values.

use rustc_hash::{FxHashMap, FxHashSet};

use super::functions::{merge_functions, permute_value};
use super::{Store, Value};

pub const MAX_GROUP_ORDER: usize = 1 << 19;
/// A search on sets needs a group of at most this order, so that a flat one can rank all images of a state.
pub const MAX_COUNTED_ORDER: usize = 1 << 14;

/// It has no permutations if there is no symmetry.
#[derive(Clone, Default)]
pub struct Group {
    /// None is a product of earlier ones.
    pub generators: Vec<Value>,
    /// The first is the identity. All have the same domain.
    pub permutations: Vec<Value>,
}

/// Returns `outer` after `inner`, on the domain of `inner`.
fn compose_permutations(store: &mut Store, outer: Value, inner: Value) -> Value {
    let start = store.stack.len();
    for index in 0..store.get_items(inner).len() {
        let image = permute_value(store, outer, store.get_items(inner)[index]);
        store.stack.push(image);
    }
    let domain = store
        .get_domain(inner)
        .expect("a permutation is a function");
    store.finish_function(domain, start)
}

impl Group {
    /// Returns `None` if the order exceeds [`MAX_GROUP_ORDER`].
    pub fn generate(store: &mut Store, generators: &[Value]) -> Option<Self> {
        let mut group = Self::default();
        let merge =
            |left, right| merge_functions(store, left, right).expect("a permutation is a function");
        let Some(merged) = generators.iter().copied().reduce(merge) else {
            return Some(group);
        };
        let (domain, start) = (store.get_domain(merged).ok()?, store.stack.len());
        store.push_items(domain, 0..store.get_items(domain).len());
        let identity = store.finish_function(domain, start);
        let mut known = FxHashSet::from_iter([identity]);
        group.permutations.push(identity);
        for &generator in generators {
            if known.contains(&compose_permutations(store, generator, identity)) {
                continue;
            }
            group.generators.push(generator);
            let mut index = 0;
            while let Some(&permutation) = group.permutations.get(index) {
                let products = (group.generators.iter())
                    .map(|&generator| compose_permutations(store, generator, permutation));
                group
                    .permutations
                    .extend(products.filter(|&product| known.insert(product)));
                if group.permutations.len() > MAX_GROUP_ORDER {
                    return None;
                }
                index += 1;
            }
        }
        Some(group)
    }

    /// Lists the index of the inverse of each permutation.
    pub fn list_inverses(&self, store: &mut Store) -> Vec<usize> {
        let indexes: FxHashMap<Value, usize> = self.permutations.iter().copied().zip(0..).collect();
        let find_inverse =
            |&permutation: &Value| indexes[&self.invert_permutation(store, permutation)];
        self.permutations.iter().map(find_inverse).collect()
    }

    pub fn invert_permutation(&self, store: &mut Store, permutation: Value) -> Value {
        let mut power = self.permutations[0];
        loop {
            match compose_permutations(store, permutation, power) {
                product if product == self.permutations[0] => return power,
                product => power = product,
            }
        }
    }

    /// Lists a permutation and the size of each conjugacy class, the identity first.
    pub fn list_conjugacy_classes(&self, store: &mut Store) -> Vec<(Value, usize)> {
        let (mut classes, mut known) = (Vec::new(), FxHashSet::default());
        for &permutation in &self.permutations {
            let mut pending = Vec::from_iter(known.insert(permutation).then_some(permutation));
            let mut size = 0;
            while let Some(member) = pending.pop() {
                size += 1;
                // To rename the keys and the values of a permutation is to conjugate it.
                let conjugates = self
                    .generators
                    .iter()
                    .map(|&it| permute_value(store, it, member));
                pending.extend(conjugates.filter(|&it| known.insert(it)));
            }
            classes.extend((size > 0).then_some((permutation, size)));
        }
        classes
    }

    pub fn is_trivial(&self) -> bool {
        self.generators.is_empty()
    }

    /// Whether every permutation maps `value` to itself.
    pub fn fixes_value(&self, store: &mut Store, value: Value) -> bool {
        (self.generators.iter()).all(|&generator| permute_value(store, generator, value) == value)
    }
}
