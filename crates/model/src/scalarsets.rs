//! How permutations of scalarsets act on fields and rule instances.

use std::ops::Range;

/// The scalarsets that a symmetry reduction permutes, and where they occur.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScalarsetLayout {
    /// The number of values of each scalarset.
    pub sizes: Vec<usize>,
    /// Per field, its array subscripts of scalarset type, outermost first.
    pub field_coordinates: Vec<Vec<Coordinate>>,
    pub field_values: Vec<FieldValues>,
    /// The multisets whose entries a permutation can reorder, by ascending first field.
    pub multisets: Vec<MultisetLayout>,
    /// Per rule instance, its ruleset parameters of scalarset type.
    pub rule_coordinates: Vec<Vec<Coordinate>>,
    /// The same per cover.
    pub cover_coordinates: Vec<Vec<Coordinate>>,
    /// The same per cycle query. Every permutation fixes a query without any.
    pub query_coordinates: Vec<Vec<Coordinate>>,
}

/// The permuted values that a field may hold.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FieldValues {
    None,
    /// Those of one scalarset, and no others.
    Scalarset(usize),
    /// Those of at least one scalarset, each with the code of its first value, and possibly others.
    Union(Vec<(usize, usize)>),
}

impl FieldValues {
    /// Lists the scalarsets, each with the code of its first value.
    pub fn list_scalarsets(&self) -> Vec<(usize, usize)> {
        match self {
            Self::None => Vec::new(),
            &Self::Scalarset(scalarset) => vec![(scalarset, 1)],
            Self::Union(members) => members.clone(),
        }
    }

    pub fn from_members(members: Vec<(usize, usize)>) -> Self {
        match members.is_empty() {
            true => Self::None,
            false => Self::Union(members),
        }
    }
}

/// Consecutive entries of consecutive fields. In a state, the entries whose first field is defined
/// come first, in ascending lexicographic order of their codes, and the others are wholly undefined.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MultisetLayout {
    pub first_field: usize,
    pub entry_count: usize,
    pub entry_length: usize,
}

impl MultisetLayout {
    pub fn get_fields(&self) -> Range<usize> {
        self.first_field..self.first_field + self.entry_count * self.entry_length
    }
}

/// A scalarset value that contributes `value * stride` to the index of a field or rule instance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Coordinate {
    /// Index into [`ScalarsetLayout::sizes`].
    pub scalarset: usize,
    pub value: usize,
    pub stride: usize,
}

impl ScalarsetLayout {
    /// Bound on the sum of `sizes`.
    pub const MAX_VALUE_COUNT: usize = 255;

    /// Returns the least index of the fields that differ from `field` only in scalarset subscripts,
    /// and in the entry of one of `multisets`.
    pub fn get_field_orbit(&self, field: usize) -> usize {
        let field = field - sum_offsets(&self.field_coordinates[field]);
        self.find_multiset(field).map_or(field, |multiset| {
            multiset.first_field + (field - multiset.first_field) % multiset.entry_length
        })
    }

    /// Returns the element of `multisets` that contains `field`.
    pub fn find_multiset(&self, field: usize) -> Option<&MultisetLayout> {
        let index = (self.multisets).partition_point(|multiset| multiset.get_fields().end <= field);
        (self.multisets.get(index)).filter(|multiset| multiset.first_field <= field)
    }

    /// Whether a permutation renames the values of a union or reorders a multiset.
    pub fn has_unions_or_multisets(&self) -> bool {
        !self.multisets.is_empty()
            || (self.field_values.iter()).any(|values| matches!(values, FieldValues::Union(_)))
    }

    /// Whether every permutation fixes each of the first `query_count` cycle queries.
    pub fn fixes_queries(&self, query_count: usize) -> bool {
        (0..query_count).all(|query| self.query_coordinates.get(query).is_some_and(Vec::is_empty))
    }

    /// Returns the layout of the scalarsets whose index satisfies `is_kept`, in the same order.
    pub fn select_scalarsets(&self, is_kept: impl Fn(usize) -> bool) -> Self {
        let kept: Vec<usize> = (0..self.sizes.len())
            .filter(|&index| is_kept(index))
            .collect();
        let renumber = |scalarset| kept.binary_search(&scalarset).ok();
        let select_coordinates = |coordinates: &Vec<Coordinate>| {
            let selected = coordinates.iter().filter_map(|&coordinate| {
                let scalarset = renumber(coordinate.scalarset)?;
                Some(Coordinate {
                    scalarset,
                    ..coordinate
                })
            });
            selected.collect()
        };
        let select_values = |values: &FieldValues| match values {
            &FieldValues::Scalarset(scalarset) => {
                renumber(scalarset).map_or(FieldValues::None, FieldValues::Scalarset)
            }
            _ => FieldValues::from_members(
                (values.list_scalarsets().into_iter())
                    .filter_map(|(scalarset, code)| Some((renumber(scalarset)?, code)))
                    .collect(),
            ),
        };
        Self {
            sizes: kept.iter().map(|&index| self.sizes[index]).collect(),
            field_coordinates: self
                .field_coordinates
                .iter()
                .map(select_coordinates)
                .collect(),
            field_values: self.field_values.iter().map(select_values).collect(),
            multisets: self.multisets.clone(),
            rule_coordinates: self
                .rule_coordinates
                .iter()
                .map(select_coordinates)
                .collect(),
            cover_coordinates: self
                .cover_coordinates
                .iter()
                .map(select_coordinates)
                .collect(),
            query_coordinates: (self.query_coordinates.iter())
                .map(select_coordinates)
                .collect(),
        }
    }

    /// Returns an index that `cover` shares exactly with the covers that a permutation maps it to:
    /// that of the one whose values are numbered in the order of their first use.
    pub fn get_cover_orbit(&self, cover: usize) -> usize {
        let mut used_values = vec![Vec::new(); self.sizes.len()];
        let renumber = |index: usize, coordinate: &Coordinate| {
            let values = &mut used_values[coordinate.scalarset];
            let position = values.iter().position(|&value| value == coordinate.value);
            let number = position.unwrap_or(values.len());
            values.extend(position.is_none().then_some(coordinate.value));
            index - coordinate.value * coordinate.stride + number * coordinate.stride
        };
        self.cover_coordinates[cover].iter().fold(cover, renumber)
    }

    /// Marks every cover whose orbit has a marked one.
    pub fn close_covers(&self, covers_hit: &mut [bool]) {
        for cover in 0..covers_hit.len() {
            covers_hit[self.get_cover_orbit(cover)] |= covers_hit[cover];
        }
        for cover in 0..covers_hit.len() {
            covers_hit[cover] = covers_hit[self.get_cover_orbit(cover)];
        }
    }
}

fn sum_offsets(coordinates: &[Coordinate]) -> usize {
    let offsets = coordinates.iter().map(|entry| entry.value * entry.stride);
    offsets.sum()
}
