//! The terms of orbits under a `SYMMETRY`.
//!
//! An orbit has one exponent per [marking](super::markings). They form a *vector*, so a part of a state is looked up
//! once for all markings. A row's vector is that of the previous row, corrected in the slots that differ.

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};
use fleetcheck_flat::{prefetch_element, run_vectorized};
use fleetcheck_model::{Exponent, add_checksums, multiply_checksums, sum_terms};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Digest, Orbits, convert_to_path, hash_bytes, hash_exponent, hash_variable_name};
use crate::fault::grow_stack;
use crate::layout::{RowLayout, ShapeKind, ValueCodec};
use crate::planted::PlantedFault;
use crate::tables::RowBatch;
use crate::value::{Kind, Store, Value};

/// The caches are emptied before a batch if they have more vectors.
const MAX_VECTOR_COUNT: usize = 1 << 15;
const ZERO_VECTOR: Vector = 0;
const UNKNOWN_VECTOR: Vector = u32::MAX;
/// The path of an element of a set, or of a key, before it is hashed with that of its container.
const EMPTY_PATH: Path = 0;

/// The exponents of four markings.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C, align(64))]
struct Block([u64; 8]);

/// The index of the first block of a vector.
type Vector = u32;
/// The index of the path under the first marking. Those under the others follow.
type Path = u32;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Part {
    Whole(Value),
    Element(Value),
    /// A set or a function, without its items.
    Header(Kind),
}

/// Computes and keeps the vectors of the parts of values.
#[derive(Clone, Default)]
struct Vectors {
    blocks: Vec<Block>,
    block_count: usize,
    paths: Vec<u64>,
    item_paths: FxHashMap<(Path, Value), Path>,
    parts: FxHashMap<(Path, Part), Vector>,
}

impl Vectors {
    fn new(marking_count: usize) -> Self {
        let block_count = marking_count.div_ceil(4);
        Self {
            blocks: vec![Block::default(); block_count],
            block_count,
            paths: vec![0; marking_count],
            ..Self::default()
        }
    }

    #[inline(always)]
    fn get_blocks(&self, vector: Vector) -> &[Block] {
        &self.blocks[vector as usize..][..self.block_count]
    }

    /// Adds the first vector of each of `changes` to `sum`, and subtracts the second.
    #[inline(always)]
    fn apply_changes(&self, changes: &[[Vector; 2]], sum: &mut [Block]) {
        for change in changes {
            let [added, removed] = change.map(|it| self.get_blocks(it));
            for ((Block(sum), Block(added)), Block(removed)) in
                sum.iter_mut().zip(added).zip(removed)
            {
                *sum = std::array::from_fn(|lane| {
                    (sum[lane].wrapping_add(added[lane])).wrapping_sub(removed[lane])
                });
            }
        }
    }

    fn get_exponent(&self, vector: Vector, marking: usize) -> Exponent {
        cast_slice(self.get_blocks(vector))[marking]
    }

    fn push_vector(
        &mut self,
        marking_count: usize,
        get_exponent: impl Fn(&Self, usize) -> Exponent,
    ) -> Vector {
        let start = self.blocks.len();
        self.blocks
            .resize(start + self.block_count, Block::default());
        for marking in 0..marking_count {
            let exponent = get_exponent(self, marking);
            cast_slice_mut(&mut self.blocks[start..])[marking] = exponent;
        }
        Vector::try_from(start).expect("the vectors of a batch take under 256 GiB")
    }

    fn push_sum(&mut self, vectors: &[Vector]) -> Vector {
        let start = self.push_vector(0, |_, _| [0; 2]);
        let (earlier, sum) = self.blocks.split_at_mut(start as usize);
        for &vector in vectors {
            for (Block(sum), Block(added)) in sum.iter_mut().zip(&earlier[vector as usize..]) {
                *sum = std::array::from_fn(|lane| sum[lane].wrapping_add(added[lane]));
            }
        }
        start
    }

    fn extend_path(&mut self, markings: &[Orbits], store: &Store, path: Path, key: Value) -> Path {
        if let Some(&item_path) = self.item_paths.get(&(path, key)) {
            return item_path;
        }
        let vector = self.find_vector(markings, store, EMPTY_PATH, Part::Whole(key));
        let item_path = self.paths.len() as Path;
        for marking in 0..markings.len() {
            let exponent = hash_exponent(
                !self.paths[path as usize + marking],
                self.get_exponent(vector, marking),
            );
            self.paths.push(convert_to_path(exponent));
        }
        self.item_paths.insert((path, key), item_path);
        item_path
    }

    fn find_vector(
        &mut self,
        markings: &[Orbits],
        store: &Store,
        path: Path,
        part: Part,
    ) -> Vector {
        self.parts.get(&(path, part)).copied().unwrap_or_else(|| {
            let vector = grow_stack(|| self.compute_vector(markings, store, path, part));
            self.parts.insert((path, part), vector);
            vector
        })
    }

    fn compute_vector(
        &mut self,
        markings: &[Orbits],
        store: &Store,
        path: Path,
        part: Part,
    ) -> Vector {
        let get_path = |vectors: &Self, marking: usize| vectors.paths[path as usize + marking];
        let value = match part {
            Part::Whole(value) if store.get_kind(value) >= Kind::Set => value,
            Part::Whole(atom) => {
                return self.push_vector(markings.len(), |it, marking| {
                    markings[marking].hash_value(store, get_path(it, marking), atom)
                });
            }
            Part::Header(kind) => {
                return self.push_vector(markings.len(), |it, marking| {
                    hash_bytes(get_path(it, marking), kind, &[])
                });
            }
            Part::Element(element) => {
                let vector = self.find_vector(markings, store, EMPTY_PATH, Part::Whole(element));
                return self.push_vector(markings.len(), |it, marking| {
                    hash_exponent(get_path(it, marking), it.get_exponent(vector, marking))
                });
            }
        };
        let header = self.find_vector(markings, store, path, Part::Header(store.get_kind(value)));
        let mut vectors = SmallVec::<[Vector; 32]>::from_slice(&[header]);
        for (index, &item) in store.get_items(value).iter().enumerate() {
            let (path, part) = match store.get_domain(value) {
                Ok(domain) => (
                    self.extend_path(markings, store, path, store.get_items(domain)[index]),
                    Part::Whole(item),
                ),
                Err(_) => (path, Part::Element(item)),
            };
            vectors.push(self.find_vector(markings, store, path, part));
        }
        self.push_sum(&vectors)
    }
}

/// A slot of the key.
#[derive(Clone, Default)]
struct SlotVectors {
    path: Path,
    /// By code.
    vectors: Vec<Vector>,
    /// That of the previous row.
    current: Vector,
}

/// One thread's caches for the terms of orbits.
#[derive(Clone, Default)]
pub struct OrbitTerms {
    vectors: Vectors,
    slots: Vec<SlotVectors>,
    /// The vector of what no slot holds, without the common exponent of the digest.
    constant: Vector,
    /// For the rows of a batch, the vectors to add and to subtract, and the end of those of each row.
    changes: Vec<[Vector; 2]>,
    change_ends: Vec<usize>,
}

impl OrbitTerms {
    fn new(codec: &ValueCodec, digest: &Digest) -> Self {
        let (layout, store, markings) = (&*codec.layout, &codec.store, &digest.markings[..]);
        let (mut vectors, slot_count) =
            (Vectors::new(markings.len()), layout.segments[0].slots.end);
        let mut slots = vec![SlotVectors::default(); slot_count];
        let mut constants = vec![vectors.push_vector(markings.len(), |_, _| {
            digest.common_exponent.map(u64::wrapping_neg)
        })];
        let mut pending = Vec::new();
        for (variable, &root) in layout.roots.iter().enumerate() {
            if layout.shapes[root].slots.end <= slot_count {
                pending.push((root, vectors.paths.len() as Path));
                let path = hash_variable_name(&digest.variables, variable);
                vectors
                    .paths
                    .extend(std::iter::repeat_n(path, markings.len()));
            }
        }
        while let Some((shape, path)) = pending.pop() {
            let shape = &layout.shapes[shape];
            match &shape.kind {
                ShapeKind::Function { domain, children } => {
                    constants.push(vectors.find_vector(
                        markings,
                        store,
                        path,
                        Part::Header(Kind::Function),
                    ));
                    let keys = store.get_items(*domain).iter();
                    let paths = keys.map(|&key| vectors.extend_path(markings, store, path, key));
                    pending.extend(children.iter().copied().zip(paths));
                    continue;
                }
                ShapeKind::Set { universe, .. } => {
                    for (slot, &element) in shape.slots.clone().zip(store.get_items(*universe)) {
                        let vector =
                            vectors.find_vector(markings, store, path, Part::Element(element));
                        slots[slot].vectors = vec![ZERO_VECTOR, vector];
                    }
                }
                ShapeKind::Bag { map, .. } => {
                    for (slot, &(key, count)) in shape.slots.clone().zip(&map.entries) {
                        let path = vectors.extend_path(markings, store, path, key);
                        let vector = vectors.find_vector(markings, store, path, Part::Whole(count));
                        slots[slot].vectors = vec![ZERO_VECTOR, vector];
                    }
                    // The rare counts add the header of a function, and so does the remainder.
                    slots[shape.slots.end - 2].path = path;
                    let header =
                        vectors.find_vector(markings, store, path, Part::Header(Kind::Function));
                    constants.push(vectors.push_vector(markings.len(), |vectors, marking| {
                        vectors.get_exponent(header, marking).map(u64::wrapping_neg)
                    }));
                }
                ShapeKind::Scalar => {}
                ShapeKind::Cells(_) => unreachable!("a layout with a symmetry has no cells"),
            }
            slots[shape.slots.end - 1].path = path;
        }
        Self {
            constant: vectors.push_sum(&constants),
            vectors,
            slots,
            ..Self::default()
        }
    }

    pub fn count_bytes(&self) -> usize {
        let Vectors {
            blocks,
            paths,
            item_paths,
            parts,
            ..
        } = &self.vectors;
        let code_count: usize = self.slots.iter().map(|it| it.vectors.len()).sum();
        size_of_val(&blocks[..])
            + size_of_val(&paths[..])
            + 17 * (item_paths.capacity() + parts.capacity())
            + 4 * code_count
    }

    #[inline(never)]
    fn add_code(&mut self, codec: &ValueCodec, digest: &Digest, slot: usize, code: u32) -> Vector {
        let value = codec.dictionaries[codec.layout.slots[slot].dictionary].get_value(code);
        let SlotVectors { path, vectors, .. } = &mut self.slots[slot];
        vectors.resize(vectors.len().max(code as usize + 1), UNKNOWN_VECTOR);
        vectors[code as usize] = (self.vectors).compute_vector(
            &digest.markings,
            &codec.store,
            *path,
            Part::Whole(value),
        );
        vectors[code as usize]
    }

    /// Appends the change from the previous code of `slot` to `code`, and starts loading its vector.
    #[inline(always)]
    fn push_change(&mut self, (codec, digest): (&ValueCodec, &Digest), slot: usize, code: u32) {
        let vector = match self.slots[slot].vectors.get(code as usize) {
            Some(&vector) if vector != UNKNOWN_VECTOR => vector,
            _ => self.add_code(codec, digest, slot, code),
        };
        for block in 0..self.vectors.block_count {
            prefetch_element(&self.vectors.blocks, vector as usize + block);
        }
        let previous = std::mem::replace(&mut self.slots[slot].current, vector);
        self.changes.push([vector, previous]);
    }

    /// Returns the sum, over the markings of `digest` and the rows of `batch`, of a term times the row's entry of `orbit_sizes`.
    /// The rows hold only keys.
    pub fn sum_terms(
        &mut self,
        (layout, codec): (&RowLayout, &ValueCodec),
        digest: &Digest,
        batch: RowBatch,
        orbit_sizes: impl Iterator<Item = usize>,
    ) -> u128 {
        let Some(mut previous_row) = batch.iterate_rows().next() else {
            return 0;
        };
        let vector_count = self.vectors.blocks.len() / self.vectors.block_count.max(1);
        if vector_count == 0 || vector_count > MAX_VECTOR_COUNT + 32 * self.slots.len() {
            *self = Self::new(codec, digest);
        }
        self.changes.clear();
        self.change_ends.clear();
        for slot in 0..self.slots.len() {
            self.slots[slot].current = ZERO_VECTOR;
            self.push_change(
                (codec, digest),
                slot,
                layout.slots[slot].get_code(previous_row),
            );
        }
        let word_count = match PlantedFault::IgnoredExtension.is_planted() {
            true => layout.state_words.len(),
            false => layout.word_count,
        };
        run_vectorized(
            #[inline(always)]
            || {
                for row in batch.iterate_rows() {
                    for word in 0..word_count {
                        let mut changes = row[word] ^ previous_row[word];
                        while changes != 0 {
                            let (slot, mask) =
                                layout.bit_slots[64 * word + changes.trailing_zeros() as usize];
                            changes &= !mask;
                            let code = layout.slots[slot as usize].get_code(row);
                            self.push_change((codec, digest), slot as usize, code);
                        }
                    }
                    previous_row = row;
                    self.change_ends.push(self.changes.len());
                }
                let mut sum = self.vectors.get_blocks(self.constant).to_vec();
                let (mut checksum, mut start) = (0, 0);
                for (&end, orbit_size) in self.change_ends.iter().zip(orbit_sizes) {
                    (self.vectors).apply_changes(
                        &self.changes[std::mem::replace(&mut start, end)..end],
                        &mut sum,
                    );
                    let exponents = &cast_slice(&sum)[..digest.markings.len()];
                    let weight = orbit_size as u128 * (1 << 64 | 1);
                    checksum =
                        add_checksums(checksum, multiply_checksums(sum_terms(exponents), weight));
                }
                checksum
            },
        )
    }
}
