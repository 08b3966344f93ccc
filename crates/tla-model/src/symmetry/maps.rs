//! How each permutation moves the slots of a layout.

use crate::layout::{Bits, Codec, Layout, ShapeKind};
use crate::value::functions::permute_value;
use crate::value::{Group, Store, Value};

/// Moves slots whose codes the group does not change.
#[derive(Clone, Copy)]
pub struct Move {
    pub source_word: u32,
    pub rotation: u32,
    /// In the source word.
    pub mask: u64,
}

/// Moves one slot and replaces its code.
#[derive(Clone, Copy)]
pub struct Substitution {
    pub source: Bits,
    pub shift: u32,
    pub dictionary: u32,
}

/// Computes one word of an image.
#[derive(Clone, Default)]
pub struct WordMap {
    pub moves: Vec<Move>,
    pub substitutions: Vec<Substitution>,
}

pub struct PermutationMap {
    pub permutation: Value,
    /// The index of the inverse permutation.
    pub inverse: usize,
    /// By slot, the slot that gets its image.
    pub targets: Vec<u32>,
    /// One per word of [`list_slot_words`].
    pub words: Vec<WordMap>,
}

/// Lists the words that hold slots.
pub fn list_slot_words(layout: &Layout) -> Vec<usize> {
    let slots = layout.slots[..layout.count_slots()]
        .iter()
        .filter(|slot| slot.bits.width > 0);
    let mut words: Vec<_> = slots.map(|slot| slot.bits.word as usize).collect();
    words.dedup();
    words
}

/// Records in `targets` that `permutation` moves the shape `source` to the shape `target`.
fn map_slots(
    layout: &Layout,
    store: &mut Store,
    permutation: Value,
    (source, target): (usize, usize),
    targets: &mut [u32],
) {
    let (source, target) = (&layout.shapes[source], &layout.shapes[target]);
    let find_image = |store: &mut Store, set: Value, index: usize| {
        let image = permute_value(store, permutation, store.get_items(set)[index]);
        store
            .find_element(set, image)
            .expect("the layout is closed under the group")
    };
    match (&source.kind, &target.kind) {
        (
            ShapeKind::Function { domain, children },
            ShapeKind::Function {
                children: images, ..
            },
        ) => {
            for (index, &child) in children.iter().enumerate() {
                let shapes = (child, images[find_image(store, *domain, index)]);
                map_slots(layout, store, permutation, shapes, targets);
            }
            return;
        }
        (ShapeKind::Set { universe, .. }, _) => {
            for index in 0..source.slots.len() - 1 {
                targets[source.slots.start + index] =
                    (target.slots.start + find_image(store, *universe, index)) as u32;
            }
        }
        _ => {}
    }
    targets[source.slots.end - 1] = target.slots.end as u32 - 1;
}

pub fn create_maps(codec: &mut Codec, group: &Group) -> Vec<PermutationMap> {
    let (layout, store) = (&*codec.layout, &mut codec.store);
    let is_fixed: Vec<bool> = (codec.dictionaries.iter())
        .map(|dictionary| {
            (0..dictionary.size).all(|code| group.fixes_value(store, dictionary.get_value(code)))
        })
        .collect();
    let slot_words = list_slot_words(layout);
    let inverses = group.list_inverses(store);
    let create_map = |(&permutation, inverse): (&Value, usize)| {
        let mut targets = vec![0; layout.count_slots()];
        for &root in &layout.roots {
            map_slots(layout, store, permutation, (root, root), &mut targets);
        }
        let mut words = vec![WordMap::default(); slot_words.len()];
        for (slot, &target) in layout
            .slots
            .iter()
            .zip(&targets)
            .filter(|pair| pair.0.bits.width > 0)
        {
            let (source, target) = (slot.bits, layout.slots[target as usize].bits);
            let map = &mut words[slot_words.partition_point(|&word| word < target.word as usize)];
            let rotation = target.shift.wrapping_sub(source.shift) % 64;
            let is_same_move =
                |other: &&mut Move| (other.source_word, other.rotation) == (source.word, rotation);
            if !is_fixed[slot.dictionary] {
                map.substitutions.push(Substitution {
                    source,
                    shift: target.shift,
                    dictionary: slot.dictionary as u32,
                });
            } else if let Some(other) = map.moves.iter_mut().find(is_same_move) {
                other.mask |= source.get_mask();
            } else {
                map.moves.push(Move {
                    source_word: source.word,
                    rotation,
                    mask: source.get_mask(),
                });
            }
        }
        PermutationMap {
            permutation,
            inverse,
            targets,
            words,
        }
    };
    group
        .permutations
        .iter()
        .zip(inverses)
        .map(create_map)
        .collect()
}
