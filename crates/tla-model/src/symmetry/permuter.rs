//! Applies permutations to rows.
//!
//! A permutation first moves the bits of the slots, and then replaces the codes whose values it changes. Both work on
//! the columns of a *tile* of rows. Each [factor](super::factors) is a fixed list of masked rotations, which vector instructions
//! apply to the rows whose permutation has it. The flags of large sets move one by one instead, since few are set.

use std::collections::BTreeMap;
use std::sync::Arc;

use fleetcheck_flat::run_vectorized;
use itertools::Itertools;

use super::code_images::CodeImages;
use super::factors::Factor;
use super::maps::PermutationMaps;
use super::sparse_flags::FlagMask;
use crate::layout::{Bits, FLAG_DICTIONARY, Halt, RowLayout, RowSlot, ValueCodec};
use crate::planted::PlantedFault;

const TILE_LENGTH: usize = 32;
/// For the few rows of a step of a random walk.
const SHORT_TILE_LENGTH: usize = 4;
/// If the group moves more flags, they move one by one.
const MAX_DENSE_FLAG_COUNT: usize = 128;

/// One word of each row of a tile.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Column([u64; TILE_LENGTH]);

/// The bits `mask` of the word `target` come from the word `source`, rotated to the left.
#[derive(Clone, Copy)]
struct Move {
    target: u32,
    source: u32,
    rotation: u32,
    mask: u64,
}

#[derive(Clone)]
pub struct Permuter {
    pub maps: Arc<PermutationMaps>,
    pub code_images: CodeImages,
    /// By factor, and then by target.
    moves: Vec<Vec<Move>>,
    /// The slots in whose dictionaries the group changes a value.
    mapped_slots: Vec<RowSlot>,
    /// The words that `moves` and `mapped_slots` use.
    tile_words: Vec<usize>,
    /// The flags that move one by one.
    sparse_flags: FlagMask,
    /// By slot, the index of its lowest bit in a row, and the inverse of that.
    slot_bits: Vec<u32>,
    bit_slots: Vec<u32>,
    /// By word of a row.
    tile: Vec<Column>,
    /// The new columns of one factor, each with its word.
    new_columns: Vec<(usize, Column)>,
    /// The bit indexes of the sparse flags of one row.
    set_flags: Vec<usize>,
}

impl Permuter {
    pub fn new(maps: PermutationMaps, codec: &ValueCodec) -> Self {
        Self {
            code_images: CodeImages::new(&maps, codec),
            maps: maps.into(),
            moves: Vec::new(),
            mapped_slots: Vec::new(),
            tile_words: Vec::new(),
            sparse_flags: FlagMask::default(),
            slot_bits: Vec::new(),
            bit_slots: Vec::new(),
            tile: Vec::new(),
            new_columns: Vec::new(),
            set_flags: Vec::new(),
        }
    }

    pub fn adopt_layout(&mut self, layout: &RowLayout) {
        let maps = &*self.maps;
        let moved_slots = (0..layout.slots.len()).filter(|&slot| maps.is_moved[slot]);
        let (mut flags, mut slots): (Vec<_>, Vec<_>) = moved_slots
            .partition(|&slot| layout.slots[slot].dictionary as usize == FLAG_DICTIONARY);
        if flags.len() <= MAX_DENSE_FLAG_COUNT {
            slots.append(&mut flags);
        }
        flags.retain(|_| !PlantedFault::UnmovedFlag.is_planted());
        self.sparse_flags = FlagMask::new(layout, flags.into_iter());
        self.slot_bits = Vec::from_iter(
            layout
                .slots
                .iter()
                .map(|it| 64 * it.bits.word + it.bits.shift),
        );
        self.bit_slots = Vec::from_iter(layout.bit_slots.iter().map(|&(slot, _)| slot));
        let list_moves = |factor: &Factor| {
            let mut masks = BTreeMap::<_, u64>::new();
            for &slot in &slots {
                let [source, target] = [slot, maps.list[factor.permutation].targets[slot] as usize]
                    .map(|it| layout.slots[it]);
                let pairs = [
                    (source.bits, target.bits),
                    (source.extension, target.extension),
                ];
                let count = 2 - usize::from(PlantedFault::UnmovedExtension.is_planted());
                for (source, target) in pairs[..count].iter().filter(|it| it.0 != it.1) {
                    *masks
                        .entry((
                            target.word,
                            source.word,
                            target.shift.wrapping_sub(source.shift) % 64,
                        ))
                        .or_default() |= target.get_mask();
                }
            }
            Vec::from_iter(
                masks
                    .into_iter()
                    .map(|((target, source, rotation), mask)| Move {
                        target,
                        source,
                        rotation,
                        mask,
                    }),
            )
        };
        self.moves = maps.factors.iter().map(list_moves).collect();
        self.tile = vec![Column::default(); layout.word_count];
        self.new_columns = vec![Default::default(); layout.word_count];
        self.select_mapped_slots(layout);
    }

    fn select_mapped_slots(&mut self, layout: &RowLayout) {
        self.mapped_slots.clone_from(&layout.slots);
        (self.mapped_slots).retain(|slot| self.code_images.is_moved(slot.dictionary));
        let mapped_words = self
            .mapped_slots
            .iter()
            .flat_map(|it| [it.bits.word, it.extension.word]);
        let words = (self.moves.iter().flatten().map(|it| it.target)).chain(mapped_words);
        self.tile_words = words.map(|word| word as usize).sorted().dedup().collect();
    }

    /// Must precede the use of rows that may have new codes.
    pub fn check_new_codes(&mut self, layout: &RowLayout, codec: &mut ValueCodec) {
        if self.code_images.check_new_codes(&self.maps, codec) {
            self.select_mapped_slots(layout);
        }
    }

    pub fn count_mapped_slots(&self) -> usize {
        self.mapped_slots.len()
    }

    pub fn count_bytes(&self) -> usize {
        self.code_images.count_bytes()
            + size_of_val(&self.slot_bits[..])
            + size_of_val(&self.bit_slots[..])
            + size_of_val(&self.tile[..])
            + size_of_val(&self.new_columns[..])
    }

    /// Applies to each of `rows` its entry of `permutations`.
    pub fn permute_rows(
        &mut self,
        layout: &RowLayout,
        codec: &mut ValueCodec,
        permutations: &[u32],
        rows: &mut [u64],
    ) -> Result<(), Halt> {
        if permutations.iter().all(|&permutation| permutation == 0) {
            return Ok(());
        }
        self.check_new_codes(layout, codec);
        run_vectorized(
            #[inline(always)]
            || match permutations.len() {
                ..=SHORT_TILE_LENGTH => {
                    self.permute_tile::<SHORT_TILE_LENGTH>(layout, codec, permutations, rows)
                }
                _ => {
                    let tiles = rows.chunks_mut(TILE_LENGTH * layout.word_count);
                    for (rows, permutations) in tiles.zip(permutations.chunks(TILE_LENGTH)) {
                        self.permute_tile::<TILE_LENGTH>(layout, codec, permutations, rows)?;
                    }
                    Ok(())
                }
            },
        )
    }

    /// There are at most `LENGTH` rows.
    #[inline(always)]
    fn permute_tile<const LENGTH: usize>(
        &mut self,
        layout: &RowLayout,
        codec: &mut ValueCodec,
        permutations: &[u32],
        rows: &mut [u64],
    ) -> Result<(), Halt> {
        let stride = layout.word_count;
        for &word in &self.tile_words {
            assert!(word < stride);
            for (value, row) in self.tile[word].0.iter_mut().zip(rows.chunks_exact(stride)) {
                *value = row[word];
            }
        }
        self.move_columns::<LENGTH>(permutations);
        for index in 0..self.mapped_slots.len() {
            self.map_codes::<LENGTH>(codec, self.mapped_slots[index], permutations)?;
        }
        for &word in &self.tile_words {
            assert!(word < stride);
            for (&value, row) in self.tile[word].0.iter().zip(rows.chunks_exact_mut(stride)) {
                row[word] = value;
            }
        }
        if !self.sparse_flags.is_empty() {
            for (row, &permutation) in rows.chunks_exact_mut(stride).zip(permutations) {
                if permutation != 0 {
                    self.move_flags(permutation, row);
                }
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn move_columns<const LENGTH: usize>(&mut self, permutations: &[u32]) {
        let (mut codes, tile) = ([0; LENGTH], &mut self.tile[..]);
        for (code, &permutation) in codes.iter_mut().zip(permutations) {
            *code = self.maps.factor_codes[permutation as usize];
        }
        for (factor, moves) in self.maps.factors.iter().zip(&self.moves) {
            let mut selected = [0; LENGTH];
            for row in 0..LENGTH {
                selected[row] = u64::from(codes[row] & factor.mask == factor.digit).wrapping_neg();
            }
            let mut count = 0;
            for moves in moves.chunk_by(|left, right| left.target == right.target) {
                let old = &tile[moves[0].target as usize].0;
                let mut changes = [0; LENGTH];
                for &Move {
                    source,
                    rotation,
                    mask,
                    ..
                } in moves
                {
                    let source = &tile[source as usize].0;
                    for row in 0..LENGTH {
                        changes[row] |= (source[row].rotate_left(rotation) ^ old[row]) & mask;
                    }
                }
                let (word, Column(new)) = &mut self.new_columns[count];
                for row in 0..LENGTH {
                    new[row] = old[row] ^ changes[row] & selected[row];
                }
                (*word, count) = (moves[0].target as usize, count + 1);
            }
            for (word, column) in &self.new_columns[..count] {
                tile[*word].0[..LENGTH].copy_from_slice(&column.0[..LENGTH]);
            }
        }
    }

    #[inline(always)]
    fn map_codes<const LENGTH: usize>(
        &mut self,
        codec: &mut ValueCodec,
        slot: RowSlot,
        permutations: &[u32],
    ) -> Result<(), Halt> {
        let ([mut codes, mut extensions], tile) = ([[0; LENGTH]; 2], &mut self.tile[..]);
        read_column(tile, slot.bits, &mut codes);
        read_column(tile, slot.extension, &mut extensions);
        for row in 0..LENGTH {
            codes[row] += extensions[row].saturating_sub(1);
        }
        let (used_codes, padding) = codes.split_at_mut(permutations.len());
        padding.fill(0);
        (self.code_images).permute_codes(
            (&self.maps, codec),
            permutations,
            slot.dictionary,
            used_codes,
        );
        let mut used_bits = 0;
        for row in 0..LENGTH {
            extensions[row] = (codes[row] + 1).saturating_sub(slot.escape_code);
            codes[row] = codes[row].min(slot.escape_code);
            used_bits |= extensions[row] & u32::from(row < permutations.len()).wrapping_neg();
        }
        write_column(tile, slot.bits, &codes);
        write_column(tile, slot.extension, &extensions);
        (u64::from(used_bits) >> slot.extension.width == 0)
            .then_some(())
            .ok_or(Halt::Narrow)
    }

    #[inline(always)]
    fn move_flags(&mut self, permutation: u32, row: &mut [u64]) {
        let targets = &self.maps.list[permutation as usize].targets[..];
        self.set_flags.clear();
        (self.sparse_flags).visit_set_flags(row, |bit| self.set_flags.push(bit));
        // A flag that moves to the position of another toggles that twice.
        for &source in &self.set_flags {
            let target = self.slot_bits[targets[self.bit_slots[source] as usize] as usize] as usize;
            row[source / 64] ^= 1 << (source % 64);
            row[target / 64] ^= 1 << (target % 64);
        }
    }
}

#[inline(always)]
fn read_column<const LENGTH: usize>(tile: &[Column], bits: Bits, codes: &mut [u32; LENGTH]) {
    let (Column(column), mask) = (&tile[bits.word as usize], bits.get_mask());
    for row in 0..LENGTH {
        codes[row] = ((column[row] & mask) >> bits.shift) as u32;
    }
}

#[inline(always)]
fn write_column<const LENGTH: usize>(tile: &mut [Column], bits: Bits, codes: &[u32; LENGTH]) {
    let (Column(column), mask) = (&mut tile[bits.word as usize], bits.get_mask());
    for row in 0..LENGTH {
        column[row] = column[row] & !mask | u64::from(codes[row]) << bits.shift & mask;
    }
}
