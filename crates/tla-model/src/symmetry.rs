//! Exact canonical forms under `SYMMETRY`: the least image of a state, slot by slot.

use std::cmp::Ordering;
use std::sync::Arc;

use crate::layout::{Codec, FLAG_DICTIONARY, Frame, Layout, ShapeKind};
use crate::value::functions::permute_value;
use crate::value::{Group, Store, Value};

/// Bound on the order of the group times the number of slots.
pub const MAX_TABLE_SIZE: usize = 1 << 25;

const UNKNOWN_IMAGE: u32 = u32::MAX;

struct SlotMaps {
    /// The first is the identity.
    permutations: Vec<Value>,
    /// By permutation, the index of its inverse.
    inverses: Vec<usize>,
    /// Per permutation and slot, the slot whose image it gets.
    sources: Vec<u32>,
}

#[derive(Clone)]
pub struct Canonicalizer {
    maps: Arc<SlotMaps>,
    /// Per permutation and dictionary, the image of each code.
    images: Vec<Vec<u32>>,
    image: Frame,
}

/// Records in `sources` that `permutation` moves the shape `source` to the shape `target`.
fn map_slots(
    layout: &Layout,
    store: &mut Store,
    permutation: Value,
    (source, target): (usize, usize),
    sources: &mut [u32],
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
                children: targets, ..
            },
        ) => {
            for (index, &child) in children.iter().enumerate() {
                let shapes = (child, targets[find_image(store, *domain, index)]);
                map_slots(layout, store, permutation, shapes, sources);
            }
            return;
        }
        (ShapeKind::Set { universe, .. }, _) => {
            for index in 0..source.slots.len() - 1 {
                sources[target.slots.start + find_image(store, *universe, index)] =
                    (source.slots.start + index) as u32;
            }
        }
        _ => {}
    }
    sources[target.slots.end - 1] = source.slots.end as u32 - 1;
}

impl Canonicalizer {
    /// Returns `None` if the tables would exceed [`MAX_TABLE_SIZE`].
    pub fn new(codec: &mut Codec, group: &Group) -> Option<Self> {
        let (layout, store) = (&*codec.layout, &mut codec.store);
        let slot_count = layout.count_slots();
        let permutations = (group.permutations.len() * slot_count <= MAX_TABLE_SIZE)
            .then(|| group.permutations.clone())?;
        let mut sources = vec![0; permutations.len() * slot_count];
        for (&permutation, sources) in permutations
            .iter()
            .zip(sources.chunks_mut(slot_count.max(1)))
        {
            for &root in &layout.roots {
                map_slots(layout, store, permutation, (root, root), sources);
            }
        }
        Some(Self {
            images: vec![Vec::new(); permutations.len() * codec.dictionaries.len()],
            maps: Arc::new(SlotMaps {
                inverses: group.list_inverses(store),
                permutations,
                sources,
            }),
            image: Frame::default(),
        })
    }

    /// Returns the code of `slot` in the image of `frame`.
    #[inline]
    fn compute_code(
        &mut self,
        codec: &mut Codec,
        frame: &Frame,
        permutation: usize,
        slot: usize,
    ) -> u32 {
        let layout = &*codec.layout;
        let code = frame.get_code(
            layout,
            self.maps.sources[permutation * layout.count_slots() + slot] as usize,
        );
        let dictionary = layout.slots[slot].dictionary;
        if permutation == 0 || dictionary == FLAG_DICTIONARY {
            return code;
        }
        let images = &mut self.images[permutation * codec.dictionaries.len() + dictionary];
        if let Some(&image) = images
            .get(code as usize)
            .filter(|&&image| image != UNKNOWN_IMAGE)
        {
            return image;
        }
        images.resize(images.len().max(code as usize + 1), UNKNOWN_IMAGE);
        let value = codec.dictionaries[dictionary].get_value(code);
        let image = permute_value(&mut codec.store, self.maps.permutations[permutation], value);
        images[code as usize] = codec
            .intern_value(dictionary, image)
            .expect("the dictionary is closed under the group");
        images[code as usize]
    }

    fn compare_images(
        &mut self,
        codec: &mut Codec,
        frame: &Frame,
        left: usize,
        right: usize,
    ) -> Ordering {
        for slot in 0..codec.layout.count_slots() {
            let (left, right) = (
                self.compute_code(codec, frame, left, slot),
                self.compute_code(codec, frame, right, slot),
            );
            if left == right {
                continue;
            }
            // The order of local codes differs among threads.
            let dictionary = &codec.dictionaries[codec.layout.slots[slot].dictionary];
            return match left.min(right) < dictionary.size {
                true => left.cmp(&right),
                false => dictionary
                    .get_encoding(left)
                    .cmp(dictionary.get_encoding(right)),
            };
        }
        Ordering::Equal
    }

    /// Returns the permutation that restores `frame`.
    pub fn canonicalize_frame(&mut self, codec: &mut Codec, frame: &mut Frame) -> usize {
        let mut least = 0;
        for permutation in 1..self.maps.permutations.len() {
            if self
                .compare_images(codec, frame, permutation, least)
                .is_lt()
            {
                least = permutation;
            }
        }
        self.permute_frame(codec, frame, least);
        self.maps.inverses[least]
    }

    pub fn permute_frame(&mut self, codec: &mut Codec, frame: &mut Frame, permutation: usize) {
        if permutation == 0 {
            return;
        }
        self.image.words.clone_from(&frame.words);
        self.image.escapes.clear();
        for slot in 0..codec.layout.count_slots() {
            let code = self.compute_code(codec, frame, permutation, slot);
            self.image.set_code(&codec.layout, slot, code);
        }
        std::mem::swap(frame, &mut self.image);
    }

    pub fn count_bytes(&self) -> usize {
        self.images.iter().map(|images| images.len() * 4).sum()
    }
}
