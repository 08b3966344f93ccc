//! How permutations of scalarsets act on fields and rule instances.

/// The scalarsets that a symmetry reduction permutes, and where they occur.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScalarsetLayout {
    /// The number of values of each scalarset.
    pub sizes: Vec<usize>,
    /// Per field, its array subscripts of scalarset type, outermost first.
    pub field_coordinates: Vec<Vec<Coordinate>>,
    /// Per field, the scalarset whose values it holds.
    pub field_scalarsets: Vec<Option<usize>>,
    /// Per rule instance, its ruleset parameters of scalarset type.
    pub rule_coordinates: Vec<Vec<Coordinate>>,
    /// The same per cover.
    pub cover_coordinates: Vec<Vec<Coordinate>>,
    /// The same per cycle query. Every permutation fixes a query without any.
    pub query_coordinates: Vec<Vec<Coordinate>>,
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

    /// Returns the least index of the fields that differ from `field` only in scalarset subscripts.
    pub fn get_field_orbit(&self, field: usize) -> usize {
        field - sum_offsets(&self.field_coordinates[field])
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
        Self {
            sizes: kept.iter().map(|&index| self.sizes[index]).collect(),
            field_coordinates: self
                .field_coordinates
                .iter()
                .map(select_coordinates)
                .collect(),
            field_scalarsets: (self.field_scalarsets.iter())
                .map(|scalarset| scalarset.and_then(renumber))
                .collect(),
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
