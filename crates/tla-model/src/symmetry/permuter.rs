//! Applies permutations to rows.
//!
//! The image of a row is the union of the images of its *chunks*, which are runs of slots. A table per
//! chunk maps a permutation and the chunk's bits to the bits of that image.

use std::ops::Range;
use std::sync::Arc;

use fleetcheck_flat::{prefetch_element, specialize_constant};

use super::maps::PermutationMaps;
use crate::buffer::reserve_buffer;
use crate::layout::{Halt, RowLayout, ValueCodec};
use crate::tables::{Lookups, MaskedTable, RowBatch};
use crate::value::functions::permute_value;

/// A chunk begins with at most this many bits of a state.
const MAX_CHUNK_WIDTH: u32 = 32;

#[derive(Clone)]
struct Chunk {
    slots: Range<usize>,
    /// The tag is the permutation, and the value is the start of a row in `images`.
    table: MaskedTable,
    /// The first row is unused.
    images: Vec<u64>,
}

impl Chunk {
    fn new(slots: Range<usize>, layout: &RowLayout) -> Self {
        let mut mask = vec![0; layout.word_count];
        (layout.slots[slots.clone()].iter()).for_each(|slot| slot.add_to_mask(&mut mask));
        Self {
            slots,
            table: MaskedTable::new(&mask),
            images: vec![0; layout.word_count],
        }
    }

    /// The first part ends where the slots reach half of the bits.
    fn split_slots(&self, layout: &RowLayout) -> [Self; 2] {
        let get_width =
            |slot: usize| layout.slots[slot].bits.width + layout.slots[slot].extension.width;
        let (Range { start, end }, mut width) = (self.slots.clone(), 0);
        let total: u32 = (start..end).map(get_width).sum();
        let middle = (start + 1..end).find(|&slot| {
            width += get_width(slot - 1);
            2 * width + get_width(slot) >= total
        });
        let middle = middle.unwrap_or(end - 1);
        [start..middle, middle..end].map(|slots| Self::new(slots, layout))
    }
}

/// The images of codes and of chunks, which are computed on demand.
#[derive(Clone)]
pub struct Permuter {
    pub maps: Arc<PermutationMaps>,
    /// From a permutation, a dictionary and a code to the image of the code, plus 1.
    code_images: MaskedTable,
    chunks: Vec<Chunk>,
    /// A chunk with more entries is halved.
    max_entry_count: usize,
    /// The index and the permutation of each row of a batch that changes.
    moved_rows: Vec<u32>,
    permutations: Vec<u32>,
    /// A copy of the batch.
    sources: Vec<u64>,
    lookups: Lookups,
}

impl Permuter {
    pub fn new(maps: PermutationMaps, layout: &RowLayout, max_entry_count: usize) -> Self {
        let (mut chunks, mut start, mut width) = (Vec::new(), 0, 0);
        for (index, slot) in layout.slots.iter().enumerate() {
            width += slot.bits.width;
            if width > MAX_CHUNK_WIDTH {
                chunks.push(Chunk::new(start..index, layout));
                (start, width) = (index, slot.bits.width);
            }
        }
        chunks.push(Chunk::new(start..layout.slots.len(), layout));
        Self {
            maps: maps.into(),
            code_images: MaskedTable::new(&[u64::MAX]),
            chunks,
            max_entry_count,
            moved_rows: Vec::new(),
            sources: Vec::new(),
            permutations: Vec::new(),
            lookups: Lookups::default(),
        }
    }

    pub fn adopt_layout(&mut self, layout: &RowLayout) {
        for chunk in &mut self.chunks {
            *chunk = Chunk::new(chunk.slots.clone(), layout);
        }
    }

    pub fn count_bytes(&self) -> usize {
        let count_bytes = |chunk: &Chunk| chunk.table.count_bytes() + 8 * chunk.images.len();
        self.code_images.count_bytes()
            + self.lookups.count_bytes()
            + 8 * (self.sources.capacity() + self.moved_rows.len())
            + self.chunks.iter().map(count_bytes).sum::<usize>()
    }

    #[inline]
    pub fn permute_code(
        &mut self,
        codec: &mut ValueCodec,
        permutation: u32,
        dictionary: u32,
        code: u32,
    ) -> u32 {
        let size = codec.dictionaries[dictionary as usize].size;
        if permutation == 0 || code < size && self.maps.is_fixed[dictionary as usize] {
            return code;
        }
        let key = [u64::from(dictionary) << 32 | u64::from(code)];
        (self
            .code_images
            .find_value(permutation, &key)
            .checked_sub(1))
        .unwrap_or_else(|| {
            let value = codec.dictionaries[dictionary as usize].get_value(code);
            let mapping = self.maps.list[permutation as usize].permutation;
            let image = permute_value(&mut codec.store, mapping, value);
            let image = (codec.intern_value(dictionary as usize, image))
                .expect("the dictionary is closed under the group");
            self.code_images.insert_value(permutation, &key, image + 1);
            image
        })
    }

    /// Applies to each of `rows` its entry of `permutations`.
    pub fn permute_rows(
        &mut self,
        layout: &RowLayout,
        codec: &mut ValueCodec,
        permutations: &[u32],
        rows: &mut [u64],
    ) -> Result<(), Halt> {
        let (stride, mut count) = (layout.word_count, 0);
        let moved_rows = reserve_buffer(&mut self.moved_rows, permutations.len());
        let tags = reserve_buffer(&mut self.permutations, permutations.len());
        for (&permutation, row) in permutations.iter().zip(0..) {
            (moved_rows[count], tags[count]) = (row, permutation);
            count += usize::from(permutation != 0);
        }
        if count == 0 {
            return Ok(());
        }
        rows.clone_into(&mut self.sources);
        self.lookups.begin_batch();
        let mut index = 0;
        let used_bits = RowBatch {
            words: rows,
            stride,
        }
        .unite_rows();
        while let Some(chunk) = self.chunks.get(index) {
            // The first chunk also clears the rows.
            if index > 0
                && !chunk.table.intersects_mask(&used_bits)
                && self.maps.keeps_codes(layout, chunk.slots.clone())
            {
                index += 1;
                continue;
            }
            if chunk.slots.len() > 1 && chunk.table.count_entries() > self.max_entry_count {
                let parts = chunk.split_slots(layout);

                self.chunks.splice(index..=index, parts);
            }
            self.find_images(layout, codec, index, count)?;
            let (images, kept_bits) = (
                &self.chunks[index].images[..],
                if index == 0 { 0 } else { u64::MAX },
            );
            specialize_constant!(stride, STRIDE in 1 | 2 | 3 | 4 | 5 | 6 => {
                let stride = if STRIDE == 0 { stride } else { STRIDE };
                for (&row, &start) in self.moved_rows[..count].iter().zip(&self.lookups.values) {
                    let row = &mut rows[row as usize * stride..][..stride];
                    let image = &images[start as usize..][..stride];
                    (row.iter_mut().zip(image)).for_each(|(word, bits)| *word = *word & kept_bits | bits);
                }
            });
            index += 1;
        }
        Ok(())
    }

    /// Overwrites `lookups.values` with those of chunk `index` in the first `count` moved rows.
    fn find_images(
        &mut self,
        layout: &RowLayout,
        codec: &mut ValueCodec,
        index: usize,
        count: usize,
    ) -> Result<(), Halt> {
        let chunk = &self.chunks[index];
        let sources = RowBatch {
            words: &self.sources,
            stride: layout.word_count,
        };
        (chunk.table).guess_tagged_values(
            sources,
            &self.moved_rows[..count],
            &self.permutations,
            &mut self.lookups,
        );
        let mut position = 0;
        loop {
            let images = &self.chunks[index].images[..];
            let values = self.lookups.values[position..count]
                .iter()
                .take_while(|&&start| start != 0);
            for &start in values {
                prefetch_element(images, start as usize);
                position += 1;
            }
            if position == count {
                return Ok(());
            }
            self.lookups.values[position] = self.find_image(layout, codec, index, position)?;
        }
    }

    /// Returns the value of chunk `index` in the moved row at `position`.
    #[inline(never)]
    fn find_image(
        &mut self,
        layout: &RowLayout,
        codec: &mut ValueCodec,
        index: usize,
        position: usize,
    ) -> Result<u32, Halt> {
        let (permutation, stride) = (self.permutations[position], layout.word_count);
        let start = self.moved_rows[position] as usize * stride;
        let (chunk, words) = (&self.chunks[index], start..start + stride);
        if let value @ 1.. = chunk
            .table
            .find_value(permutation, &self.sources[words.clone()])
        {
            return Ok(value);
        }
        let mut image = smallvec::SmallVec::<[u64; 16]>::from_elem(0, stride);
        for slot in chunk.slots.clone() {
            let (source, target) = (
                &layout.slots[slot],
                self.maps.list[permutation as usize].targets[slot],
            );
            let code = source.get_code(&self.sources[words.clone()]);
            let code = self.permute_code(codec, permutation, source.dictionary, code);
            layout.slots[target as usize].set_code(&mut image, code)?;
        }
        let chunk = &mut self.chunks[index];
        let value =
            u32::try_from(chunk.images.len()).expect("the images of a chunk take under 32 GiB");
        chunk.images.extend(image);
        chunk
            .table
            .insert_value(permutation, &self.sources[words], value);
        Ok(value)
    }
}
