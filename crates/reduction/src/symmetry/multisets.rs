//! The multisets whose entries a permutation can reorder. The image of one is sorted again, and its
//! signatures do not depend on the order of its entries.

use std::cell::RefCell;

use fleetcheck_model::{Coordinate, Field, MultisetLayout};

use super::hashing::mix_hash;
use super::{Action, ValueTable};

thread_local! {
    /// The codes of the occupied entries of one image.
    static CODES: RefCell<Vec<u64>> = RefCell::default();
}

/// A subscript of scalarset type.
struct Subscript {
    element: usize,
    /// In fields.
    stride: usize,
}

/// One field of every entry.
struct Column {
    /// Equal for the columns that a permutation can exchange.
    salt: u64,
    /// Those within the entry.
    subscripts: Vec<Subscript>,
    values: ValueTable,
}

pub(super) struct Multiset {
    first_field: usize,
    fields: Vec<Field>,
    /// Those of the arrays around the multiset.
    subscripts: Vec<Subscript>,
    columns: Vec<Column>,
}

fn map_index(index: usize, subscripts: &[Subscript], labeling: &[u8]) -> usize {
    subscripts.iter().fold(index, |index, it| {
        index + usize::from(labeling[it.element]) * it.stride - it.element * it.stride
    })
}

fn hash_colors(hash: u64, subscripts: &[Subscript], colors: &[u8]) -> u64 {
    (subscripts.iter()).fold(hash, |hash, it| mix_hash(hash, colors[it.element].into()))
}

/// Adds to the signature of each of `elements` a hash of its position and of `hash`.
fn distribute_hash(mut hash: u64, elements: impl Iterator<Item = usize>, signatures: &mut [u64]) {
    for element in elements {
        hash = mix_hash(hash, 0);
        signatures[element] = signatures[element].wrapping_add(hash);
    }
}

impl Column {
    fn hash_code(&self, code: u64, colors: &[u8]) -> u64 {
        let element = self.values.find_element(code);
        let value = element.map_or(code, |it| !u64::from(colors[it]));
        hash_colors(mix_hash(self.salt, value), &self.subscripts, colors)
    }
}

impl Multiset {
    pub fn new(action: &Action, layout: &MultisetLayout) -> Self {
        let convert_coordinates = |coordinates: &[Coordinate]| {
            Vec::from_iter(coordinates.iter().map(|coordinate| Subscript {
                element: action.get_element(coordinate),
                stride: coordinate.stride,
            }))
        };
        let coordinates = &action.layout.field_coordinates;
        let subscripts = convert_coordinates(&coordinates[layout.first_field]);
        let create_column = |field| Column {
            salt: mix_hash(1, action.layout.get_field_orbit(field) as u64),
            subscripts: convert_coordinates(&coordinates[field][subscripts.len()..]),
            values: action.create_value_table(field),
        };
        Self {
            first_field: layout.first_field,
            fields: action.fields[layout.get_fields()].to_vec(),
            columns: (layout
                .get_fields()
                .take(layout.entry_length)
                .map(create_column))
            .collect(),
            subscripts,
        }
    }

    fn list_occupied_entries(&self, state: &[u64]) -> impl Iterator<Item = &[Field]> {
        let entries = self.fields.chunks_exact(self.columns.len());
        entries.take_while(|entry| entry[0].get_code(state) != 0)
    }

    /// Overwrites `codes` with the sorted images of the occupied entries.
    fn map_entries(&self, labeling: &[u8], state: &[u64], codes: &mut Vec<u64>) {
        let length = self.columns.len();
        codes.clear();
        for entry in self.list_occupied_entries(state) {
            let mut start = codes.len();
            codes.resize(start + length, 0);
            for (offset, (column, field)) in self.columns.iter().zip(entry).enumerate() {
                let code = column.values.map_code(labeling, field.get_code(state));
                codes[start + map_index(offset, &column.subscripts, labeling)] = code;
            }
            while start > 0 {
                let (previous, current) =
                    codes[start - length..][..2 * length].split_at_mut(length);
                if previous <= current {
                    break;
                }
                previous.swap_with_slice(current);
                start -= length;
            }
        }
    }

    pub fn add_signatures(&self, state: &[u64], colors: &[u8], signatures: &mut [u64]) {
        for entry in self.list_occupied_entries(state) {
            let codes = self
                .columns
                .iter()
                .zip(entry.iter().map(|field| field.get_code(state)));
            let hashes = codes
                .clone()
                .map(|(column, code)| column.hash_code(code, colors));
            let hash = hash_colors(hashes.fold(0, u64::wrapping_add), &self.subscripts, colors);
            distribute_hash(
                hash,
                self.subscripts.iter().map(|it| it.element),
                signatures,
            );
            for (column, code) in codes {
                let value = column.values.find_element(code);
                if value.is_some() || !column.subscripts.is_empty() {
                    let elements = column.subscripts.iter().map(|it| it.element).chain(value);
                    distribute_hash(
                        mix_hash(hash, column.hash_code(code, colors)),
                        elements,
                        signatures,
                    );
                }
            }
        }
    }
}

/// Calls `visit(fields, codes)` with the image of each multiset that is not empty, until it returns
/// false. Returns whether it never did. There is one code per field of an occupied entry.
fn visit_images(
    multisets: &[Multiset],
    labeling: &[u8],
    state: &[u64],
    mut visit: impl FnMut(&[Field], &[u64]) -> bool,
) -> bool {
    multisets.iter().all(|multiset| {
        multiset.fields[0].get_code(state) == 0
            || CODES.with_borrow_mut(|codes| {
                multiset.map_entries(labeling, state, codes);
                let first_field = map_index(multiset.first_field, &multiset.subscripts, labeling);
                let target = multisets.partition_point(|it| it.first_field < first_field);
                visit(&multisets[target].fields, codes)
            })
    })
}

/// Writes the images to `image`, in which `multisets` are empty.
pub(super) fn write_images(
    multisets: &[Multiset],
    labeling: &[u8],
    state: &[u64],
    image: &mut [u64],
) {
    visit_images(multisets, labeling, state, |fields, codes| {
        for (field, code) in fields.iter().zip(codes) {
            image[field.word] |= code << field.shift;
        }
        true
    });
}

/// It suffices that each image is a prefix of its target, because the total number of entries stays.
pub(super) fn is_automorphism(multisets: &[Multiset], labeling: &[u8], state: &[u64]) -> bool {
    visit_images(multisets, labeling, state, |fields, codes| {
        (fields.iter().zip(codes)).all(|(field, &code)| field.get_code(state) == code)
    })
}
