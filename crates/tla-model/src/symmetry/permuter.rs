//! Applies permutations to rows.

use std::sync::Arc;

use super::maps::PermutationMaps;
use crate::layout::{Codec, Halt, RowLayout};
use crate::tables::MaskedTable;
use crate::value::functions::permute_value;

const UNKNOWN_IMAGE: u32 = u32::MAX;

/// The images of codes, which are computed on demand.
#[derive(Clone)]
pub struct Permuter {
    pub maps: Arc<PermutationMaps>,
    /// Per permutation that has been used, the images at [`PermutationMaps::image_starts`].
    images: Vec<Vec<u32>>,
    image_count: usize,
    /// From a permutation and the result of [`create_key`] to the image of a local code, plus 1.
    local_images: MaskedTable,
}

#[inline]
fn create_key(dictionary: u32, code: u32) -> [u64; 1] {
    [u64::from(dictionary) << 32 | u64::from(code)]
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
            local_images: MaskedTable::new(&[u64::MAX]),
            maps: maps.into(),
        }
    }

    pub fn count_bytes(&self) -> usize {
        4 * self.image_count + self.local_images.count_bytes()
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
            let key = create_key(dictionary, code);
            if let Some(image) = self
                .local_images
                .find_value(permutation as u32, &key)
                .checked_sub(1)
            {
                return image;
            }
            let image = compute_image(&self.maps, codec, permutation, dictionary, code);
            (self.local_images).insert_value(permutation as u32, &key, image + 1);
            return image;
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

    /// Applies to each of `rows` its entry of `permutations`.
    pub fn permute_rows(
        &mut self,
        layout: &RowLayout,
        codec: &mut Codec,
        permutations: &[u32],
        rows: &mut [u64],
    ) -> Result<(), Halt> {
        // The cache misses overlap if the entries are read first.
        for slot in layout
            .extended_slots
            .iter()
            .map(|&slot| &layout.slots[slot as usize])
        {
            for (row, &permutation) in rows.chunks_exact(layout.word_count).zip(permutations) {
                let is_used = slot.is_escaped(row) & (permutation != 0);
                let key = create_key(slot.dictionary, slot.get_code(row) * u32::from(is_used));
                (self.local_images).prefetch_bucket(permutation * u32::from(is_used), &key);
            }
        }
        let mut source = smallvec::SmallVec::<[u64; 16]>::from_elem(0, layout.word_count);
        for (row, &permutation) in rows.chunks_exact_mut(layout.word_count).zip(permutations) {
            if permutation != 0 {
                source.copy_from_slice(row);
                self.permute_row((layout, codec), permutation as usize, &source, row)?;
            }
        }
        Ok(())
    }

    /// Overwrites `image`.
    #[inline(always)]
    fn permute_row(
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
