//! Shows that adding an element to a set cannot fail, whichever set its slot holds.
//!
//! Every `messages \cup {m}` tests whether `m` is comparable with the elements. If that made the set a
//! part of a table's key, a rule that sends a message would have one entry per set.

use rustc_hash::{FxHashMap, FxHashSet};

use super::ValueCodec;
use crate::value::{Store, Value};

const MAX_ELEMENT_COUNT: usize = 1 << 16;

/// Pairwise comparable values, which include the elements of the first `code_count` sets.
#[derive(Clone, Default)]
struct Elements {
    sorted: Vec<Value>,
    members: FxHashSet<Value>,
    code_count: u32,
}

impl Elements {
    /// Returns false, and adds nothing, if `element` is incomparable with another one.
    fn add_element(&mut self, store: &Store, element: Value) -> bool {
        if self.members.contains(&element) {
            return true;
        }
        let index = (self.sorted).partition_point(|&it| store.compare_values(it, element).is_lt());
        let (lower, higher) = self.sorted.split_at(index);
        let is_added = self.sorted.len() < MAX_ELEMENT_COUNT
            && store.check_neighbors(element, lower.iter().rev()).is_ok()
            && store.check_neighbors(element, higher).is_ok();
        if is_added {
            self.sorted.insert(index, element);
            self.members.insert(element);
        }
        is_added
    }

    /// Returns false if the new sets of `dictionary` have an incomparable element.
    fn add_sets(&mut self, codec: &ValueCodec, dictionary: usize) -> bool {
        let (store, dictionary) = (&codec.store, &codec.dictionaries[dictionary]);
        let end = dictionary.size + dictionary.count_local_codes() as u32;
        (std::mem::replace(&mut self.code_count, end)..end)
            .flat_map(|code| store.get_items(dictionary.get_value(code)))
            .all(|&element| self.add_element(store, element))
    }
}

/// By dictionary. `None` if it has incomparable elements.
#[derive(Clone, Default)]
pub struct Comparability(FxHashMap<usize, Option<Elements>>);

impl Comparability {
    pub fn count_bytes(&self) -> usize {
        self.0
            .values()
            .flatten()
            .map(|it| 16 * it.sorted.capacity())
            .sum()
    }

    /// Returns true only if `element` is comparable with the elements of every set in `dictionary`,
    /// until [`Self::check_new_sets`] returns false.
    pub fn assume_comparable(
        &mut self,
        codec: &ValueCodec,
        dictionary: usize,
        element: Value,
    ) -> bool {
        let elements = self.0.entry(dictionary).or_insert_with(|| {
            let mut elements = Elements::default();
            elements.add_sets(codec, dictionary).then_some(elements)
        });
        (elements.as_mut()).is_some_and(|elements| elements.add_element(&codec.store, element))
    }

    /// Returns whether the assumptions also hold for the sets that got a code since the last call.
    #[inline]
    pub fn check_new_sets(&mut self, codec: &ValueCodec) -> bool {
        let mut holds = true;
        for (&dictionary, elements) in &mut self.0 {
            holds &= elements
                .take_if(|it| !it.add_sets(codec, dictionary))
                .is_none();
        }
        holds
    }
}
