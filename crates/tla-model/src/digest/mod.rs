//! The checksum terms of states, as a function of their values alone.
//!
//! The exponent of a value is a sum over its atoms, set elements, sets and functions, each hashed
//! with its *path*: the variable and the keys that lead to it. So the exponent of a state is the sum
//! over the slots of any layout. Model values that the `SYMMETRY` exchanges are hashed under the names of
//! a [marking](crate::digest::markings), even if the search does not use the symmetry.

pub mod image_ranks;
pub mod markings;
mod orbit_terms;

use fleetcheck_flat::prefetch_element;
use fleetcheck_model::{
    Exponent, Field, StateChecksum, add_exponents, divide_checksum, raise_generator,
    subtract_exponents,
};
use fleetcheck_tla::Specification;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use crate::fault::grow_stack;
use crate::layout::{BitReader, Escape, Formats, ShapeKind, ValueCodec};
use crate::value::{Kind, Store, Value};
use markings::{Marking, list_markings};
pub use orbit_terms::OrbitTerms;

/// The sum of 2^23 exponents of this width does not overflow.
const EXPONENT_BITS: u32 = 40;

/// One thread's cache of the exponents of escaped values.
#[derive(Clone, Default)]
pub struct EscapeExponents {
    /// By slot and by local code, from the size of the dictionary. 0 where it is not known.
    values: Vec<Vec<Exponent>>,
    /// By path, by key or else `Value::NONE`, and by item.
    parts: FxHashMap<(u64, Value, Value), Exponent>,
    /// By the path of a sequence, a position, and the kind of the item there: the path of that item, and
    /// its exponent if it is empty.
    items: FxHashMap<(u64, Value, Kind), (u64, Exponent)>,
}

impl EscapeExponents {
    #[inline]
    fn hash_part(&mut self, orbits: &Orbits, store: &Store, part: (u64, Value, Value)) -> Exponent {
        *(self.parts.entry(part)).or_insert_with(|| orbits.hash_part(store, part.0, part.1, part.2))
    }

    pub fn count_bytes(&self) -> usize {
        let value_bytes = self.values.iter().map(|it| size_of_val(&it[..]));
        value_bytes.sum::<usize>() + self.parts.capacity() * 33 + self.items.capacity() * 41
    }
}

/// Computes the exponent of an encoded value without creating its sets and sequences.
struct EncodingHasher<'a> {
    orbits: &'a Orbits,
    formats: &'a Formats,
    store: &'a mut Store,
    cache: &'a mut EscapeExponents,
    reader: BitReader<'a>,
}

impl EncodingHasher<'_> {
    fn hash_value(&mut self, path: u64, format: usize) -> Exponent {
        if let Some(header) = self.formats.read_header(format, &mut self.reader) {
            return self.add_items(hash_bytes(path, header.0, &[]), path, header);
        }
        let value = self
            .formats
            .read_value(self.store, format, &mut self.reader);
        (self.orbits).sum_parts(self.store, path, value, |key, item| {
            self.cache
                .hash_part(self.orbits, self.store, (path, key, item))
        })
    }

    fn add_items(
        &mut self,
        mut sum: Exponent,
        path: u64,
        (kind, format, count): (Kind, usize, u64),
    ) -> Exponent {
        for position in 1..=count as i32 {
            let (key, header) = match kind {
                Kind::Set => (Value::NONE, None),
                _ => (
                    self.store.create_integer(position),
                    self.formats.read_header(format, &mut self.reader),
                ),
            };
            let exponent = if let Some(header) = header {
                let (path, empty) = *self
                    .cache
                    .items
                    .entry((path, key, header.0))
                    .or_insert_with(|| {
                        let path = self.orbits.extend_path(self.store, path, key);
                        (path, hash_bytes(path, header.0, &[]))
                    });
                grow_stack(|| self.add_items(empty, path, header))
            } else {
                let item = self
                    .formats
                    .read_value(self.store, format, &mut self.reader);
                self.cache
                    .hash_part(self.orbits, self.store, (path, key, item))
            };
            sum = add_exponents(sum, exponent);
        }
        sum
    }
}

/// Hashes values under one marking.
struct Orbits(Marking);

/// Returns the path of `variable`, which is derived if `names` lacks it.
fn hash_variable_name(names: &[String], variable: usize) -> u64 {
    match names.get(variable) {
        Some(name) => xxh3_64(name.as_bytes()),
        None => xxh3_64(&(variable - names.len()).to_le_bytes()),
    }
}

fn hash_bytes(path: u64, kind: Kind, bytes: &[u8]) -> Exponent {
    let hash = xxh3_128_with_seed(bytes, path.wrapping_add(kind as u64));
    [hash as u64, (hash >> 64) as u64].map(|half| half >> (64 - EXPONENT_BITS))
}

/// Hashes the `exponent` of an element or a key at the `path` of its container.
fn hash_exponent(path: u64, exponent: Exponent) -> Exponent {
    hash_bytes(
        path,
        Kind::Set,
        exponent.map(u64::to_le_bytes).as_flattened(),
    )
}

fn convert_to_path([low, high]: Exponent) -> u64 {
    low ^ high.rotate_left(32)
}

impl Orbits {
    fn hash_element(&self, store: &Store, path: u64, element: Value) -> Exponent {
        hash_exponent(path, self.hash_value(store, 0, element))
    }

    fn extend_path(&self, store: &Store, path: u64, key: Value) -> u64 {
        convert_to_path(self.hash_element(store, !path, key))
    }

    /// Hashes the item of a function at `key`, or the element of a set if that is `Value::NONE`.
    fn hash_part(&self, store: &Store, path: u64, key: Value, item: Value) -> Exponent {
        match key {
            Value::NONE => self.hash_element(store, path, item),
            _ => self.hash_value(store, self.extend_path(store, path, key), item),
        }
    }

    fn hash_value(&self, store: &Store, path: u64, value: Value) -> Exponent {
        self.sum_parts(store, path, value, |key, item| {
            grow_stack(|| self.hash_part(store, path, key, item))
        })
    }

    /// Hashes `value`, with `hash_part` in place of the method of that name.
    #[inline]
    fn sum_parts(
        &self,
        store: &Store,
        path: u64,
        value: Value,
        mut hash_part: impl FnMut(Value, Value) -> Exponent,
    ) -> Exponent {
        let kind = store.get_kind(value);
        if let Ok(integer) = store.get_integer(value) {
            return hash_bytes(path, kind, &integer.to_le_bytes());
        }
        let items = store.get_items(value).iter();
        match (kind, store.get_domain(value)) {
            (_, Ok(domain)) => (store.get_items(domain).iter().zip(items))
                .map(|(&key, &item)| hash_part(key, item))
                .fold(hash_bytes(path, kind, &[]), add_exponents),
            (Kind::Set, _) => items
                .map(|&element| hash_part(Value::NONE, element))
                .fold(hash_bytes(path, kind, &[]), add_exponents),
            (Kind::Boolean, _) => hash_bytes(path, kind, &[u8::from(value == Value::TRUE)]),
            _ => {
                let name = store.get_symbol(value).as_str();
                let text = self.0.get(name).filter(|_| kind == Kind::Model);
                hash_bytes(path, kind, text.map_or(name, String::as_str).as_bytes())
            }
        }
    }
}

/// The terms of the keys of one layout. They lack a common factor, so that the code 0 adds nothing.
pub struct Digest {
    /// The slots of the key that have bits.
    pub fields: Vec<Field>,
    pub common_factor: u128,
    orbits: Orbits,
    /// By slot.
    paths: Vec<u64>,
    /// Absent in a digest for ranks.
    checksum: Option<StateChecksum>,
    /// The logarithm of `common_factor`.
    pub common_exponent: Exponent,
    pub variables: Vec<String>,
    /// All markings, starting with `orbits`. The mean of their terms of a state is the mean term of its orbit.
    markings: Vec<Orbits>,
    /// The inverse of their number, as a checksum.
    pub marking_share: u128,
    /// Hashes each model value under its own name, if the marking does not and the states have ranks.
    pub rank_digest: Option<Box<Digest>>,
}

impl Digest {
    pub fn new(specification: &Specification, codec: &ValueCodec) -> Self {
        let markings = list_markings(&specification.symmetry);
        let mut digest =
            Self::from_marking(&specification.variables, codec, markings[0].clone(), true);
        let has_ranks = codec.layout.count_key_words() == codec.layout.word_count;
        if has_ranks && digest.orbits.0.iter().any(|(name, text)| name != text) {
            let variables = &specification.variables;
            let rank_digest = Self::from_marking(variables, codec, Marking::default(), false);
            digest.rank_digest = Some(rank_digest.into());
        }
        digest.marking_share = divide_checksum(raise_generator([0; 2]), markings.len() as u32);
        digest.markings = markings.into_iter().map(Orbits).collect();
        digest
    }

    /// Omits variables that have the given values in every state, and that no permutation changes.
    pub fn omit_variables(&mut self, store: &Store, values: &[(usize, Value)]) {
        let exponent = values
            .iter()
            .fold(self.common_exponent, |sum, &(variable, value)| {
                let path = hash_variable_name(&self.variables, variable);
                subtract_exponents(sum, self.orbits.hash_value(store, path, value))
            });
        self.common_factor = raise_generator(exponent);
    }

    fn from_marking(
        variables: &[String],
        codec: &ValueCodec,
        marking: Marking,
        is_tabulated: bool,
    ) -> Self {
        let (layout, store) = (&*codec.layout, &codec.store);
        let orbits = Orbits(marking);
        let key_slots = &layout.segments[0].slots;
        let hash_name = |variable| hash_variable_name(variables, variable);
        let roots = (layout.roots.iter().enumerate())
            .filter(|&(_, &root)| layout.shapes[root].slots.end <= key_slots.end);
        let mut pending =
            Vec::from_iter(roots.map(|(variable, &root)| (root, hash_name(variable))));
        let mut exponents = vec![Vec::new(); key_slots.end];
        let (mut paths, mut common) = (vec![0; key_slots.end], Exponent::default());
        while let Some((shape, path)) = pending.pop() {
            let (kind, slots) = (&layout.shapes[shape].kind, &layout.shapes[shape].slots);
            if let ShapeKind::Function { domain, children } = kind {
                let keys = store.get_items(*domain).iter();
                let paths = keys.map(|&key| orbits.extend_path(store, path, key));
                pending.extend(children.iter().copied().zip(paths));
                common = add_exponents(common, hash_bytes(path, Kind::Function, &[]));
                continue;
            }
            if let ShapeKind::Cells(map) = kind {
                pending.extend((shape - slots.len()..shape).map(|cell| (cell, path)));
                // Each cell adds the exponent of the empty value, which the whole has only once.
                let empty = orbits.hash_value(store, path, map.empty);
                common = (1..slots.len()).fold(common, |sum, _| subtract_exponents(sum, empty));
                continue;
            }
            if let ShapeKind::Bag { map, .. } = kind {
                for (slot, &(key, count)) in slots.clone().zip(&map.entries) {
                    exponents[slot] = vec![[0; 2], orbits.hash_part(store, path, key, count)];
                }
                // The rare counts add the exponent of the empty function, and so does the remainder.
                pending.push((shape - 2, path));
                common = subtract_exponents(common, orbits.hash_value(store, path, map.empty));
            }
            if let ShapeKind::Set { universe, .. } = kind {
                for (slot, &element) in slots.clone().zip(store.get_items(*universe)) {
                    exponents[slot] = vec![[0; 2], orbits.hash_element(store, path, element)];
                }
            }
            let dictionary = &codec.dictionaries[layout.slots[slots.end - 1].dictionary];
            let values = (0..dictionary.size).map(|code| dictionary.get_value(code));
            let mut parts = FxHashMap::default();
            let hash_value = |value| {
                orbits.sum_parts(store, path, value, |key, item| {
                    *(parts.entry((key, item)))
                        .or_insert_with(|| orbits.hash_part(store, path, key, item))
                })
            };
            exponents[slots.end - 1] = (values.map(hash_value))
                .chain(layout.is_open.then_some([0; 2]))
                .collect();
            paths[slots.end - 1] = path;
        }
        let mut fields = Vec::new();
        for ((slot, name), exponents) in layout.slots.iter().zip(&layout.slot_names).zip(exponents)
        {
            let first = exponents.first().copied().unwrap_or_default();
            common = add_exponents(common, first);
            let differences = exponents.iter().map(|&it| subtract_exponents(it, first));
            fields.extend((slot.bits.width > 0).then(|| Field {
                name: name.clone(),
                word: slot.bits.word as usize,
                shift: slot.bits.shift,
                width: slot.bits.width,
                code_exponents: Some(differences.collect()),
            }));
        }
        Self {
            checksum: is_tabulated.then(|| StateChecksum::new(&fields, None)),
            common_factor: raise_generator(common),
            common_exponent: common,
            variables: variables.to_vec(),
            markings: Vec::new(),
            marking_share: 0,
            rank_digest: None,
            fields,
            orbits,
            paths,
        }
    }

    /// Returns the exponent of `key` without its escaped values.
    #[inline]
    fn sum_fields(&self, key: &[u64]) -> Exponent {
        let get_exponent = |field: &Field| {
            field
                .code_exponents
                .as_ref()?
                .get(field.get_code(key) as usize)
                .copied()
        };
        match &self.checksum {
            Some(checksum) => checksum.compute_exponent(key),
            None => self
                .fields
                .iter()
                .filter_map(get_exponent)
                .fold([0; 2], add_exponents),
        }
    }

    /// Returns the exponent of each of the concatenated `keys`, which have `escapes`.
    pub fn compute_exponents(
        &self,
        codec: &mut ValueCodec,
        keys: &[u64],
        escapes: &[Escape],
        cache: &mut EscapeExponents,
    ) -> Vec<Exponent> {
        let (layout, store) = (&*codec.layout, &mut codec.store);
        let get_dictionary =
            |slot: u32| &codec.dictionaries[layout.slots[slot as usize].dictionary];
        let get_index = |escape: &Escape| (escape.code - get_dictionary(escape.slot).size) as usize;
        cache.values.resize_with(self.paths.len(), Vec::new);
        for escape in escapes {
            prefetch_element(&cache.values[escape.slot as usize], get_index(escape));
        }
        let rows = keys.chunks_exact(layout.count_key_words());
        let mut exponents = Vec::from_iter(rows.map(|key| self.sum_fields(key)));
        for escape in escapes {
            let (row, slot, index) = (escape.row as usize, escape.slot as usize, get_index(escape));
            let mut exponent = cache.values[slot].get(index).copied().unwrap_or_default();
            if exponent == [0; 2] {
                let mut hasher = EncodingHasher {
                    orbits: &self.orbits,
                    formats: &layout.formats,
                    store,
                    cache,
                    reader: BitReader::new(escape.get_encoding(keys)),
                };
                exponent = hasher.hash_value(self.paths[slot], get_dictionary(escape.slot).format);
                if escape.code != Escape::NO_CODE {
                    let values = &mut cache.values[slot];
                    values.resize(values.len().max(index + 1), [0; 2]);
                    values[index] = exponent;
                }
            }
            exponents[row] = add_exponents(exponents[row], exponent);
        }
        exponents
    }
}
