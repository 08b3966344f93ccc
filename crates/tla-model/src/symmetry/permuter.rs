//! Applies permutations to rows.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::maps::PermutationMaps;
use crate::layout::{Codec, Halt, RowLayout};
use crate::value::functions::permute_value;

const UNKNOWN_IMAGE: u32 = u32::MAX;

/// The images of codes, which are computed on demand.
#[derive(Clone)]
pub struct Permuter {
    pub maps: Arc<PermutationMaps>,
    /// Per permutation that has been used, the images at [`PermutationMaps::image_starts`].
    images: Vec<Vec<u32>>,
    image_count: usize,
    /// By permutation, dictionary and local code.
    local_images: FxHashMap<(u32, u32, u32), u32>,
}

#[cold]
fn compute_image(
    maps: &PermutationMaps,
    codec: &mut Codec,
    permutation: usize,
    dictionary: u32,
    code: u32,
) -> u32 {
    let value = codec.dictionaries[dictionary as usize].get_value(code);
    let image = permute_value(&mut codec.store, maps.list[permutation].permutation, value);
    (codec.intern_value(dictionary as usize, image))
        .expect("the dictionary is closed under the group")
}

impl Permuter {
    pub fn new(maps: PermutationMaps) -> Self {
        Self {
            images: vec![Vec::new(); maps.list.len()],
            image_count: 0,
            local_images: FxHashMap::default(),
            maps: maps.into(),
        }
    }

    pub fn count_bytes(&self) -> usize {
        4 * self.image_count + 17 * self.local_images.capacity()
    }

    #[inline]
    fn allocate_images(&mut self, permutation: usize) {
        if self.images[permutation].is_empty() {
            self.images[permutation] = vec![UNKNOWN_IMAGE; self.maps.image_count];
            self.image_count += self.maps.image_count;
        }
    }

    #[inline]
    pub fn permute_code(
        &mut self,
        codec: &mut Codec,
        permutation: usize,
        dictionary: u32,
        code: u32,
    ) -> u32 {
        if code >= codec.dictionaries[dictionary as usize].size {
            let entry = self
                .local_images
                .entry((permutation as u32, dictionary, code));
            return *entry.or_insert_with(|| {
                compute_image(&self.maps, codec, permutation, dictionary, code)
            });
        }
        let Some(start) = self.maps.image_starts[dictionary as usize] else {
            return code;
        };
        self.allocate_images(permutation);
        let image = &mut self.images[permutation][(start + code) as usize];
        if *image == UNKNOWN_IMAGE {
            *image = compute_image(&self.maps, codec, permutation, dictionary, code);
        }
        *image
    }

    /// Overwrites `image`.
    #[inline]
    pub fn permute_row(
        &mut self,
        (layout, codec): (&RowLayout, &mut Codec),
        permutation: usize,
        row: &[u64],
        image: &mut [u64],
    ) -> Result<(), Halt> {
        self.allocate_images(permutation);
        let (map, images) = (
            &self.maps.list[permutation],
            &mut self.images[permutation][..],
        );
        for (index, output) in image.iter_mut().enumerate() {
            let Some(map) = map.words.get(index) else {
                *output = 0;
                continue;
            };
            let mut word = (map.moves.iter()).fold(0, |word, part| {
                word | (row[part.source_word as usize] & part.mask).rotate_left(part.rotation)
            });
            for part in &map.substitutions {
                let code = (row[part.source_word as usize] >> part.source_shift) as u32 & part.mask;
                let entry = &mut images[(part.image_start + code) as usize];
                if *entry == UNKNOWN_IMAGE {
                    *entry = match code < codec.dictionaries[part.dictionary as usize].size {
                        true => {
                            compute_image(&self.maps, codec, permutation, part.dictionary, code)
                        }
                        false => code,
                    };
                }
                word |= u64::from(*entry) << part.shift;
            }
            *output = word;
        }
        for &index in &layout.extended_slots {
            let slot = &layout.slots[index as usize];
            if slot.is_escaped(row) {
                let code =
                    self.permute_code(codec, permutation, slot.dictionary, slot.get_code(row));
                let target = self.maps.list[permutation].targets[index as usize];
                layout.slots[target as usize].set_code(image, code)?;
            }
        }
        Ok(())
    }
}
