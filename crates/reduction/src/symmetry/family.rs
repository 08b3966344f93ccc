//! The fields that permutations act on, grouped so that each group is mapped onto itself.

use fleetcheck_codegen::BitPosition;
use fleetcheck_model::{Field, FieldValues, create_low_mask};

use super::hashing::mix_hash;
use super::multisets::{self, Multiset};
use super::{Action, ValueTable};

/// The fields that differ only in their scalarset subscripts, such as `channel[i][j].kind`.
/// Families of plain values that are adjacent at every subscript are merged into a wider one.
pub(super) struct Family {
    /// The scalarset of each subscript, outermost first.
    pub subscript_scalarsets: Vec<usize>,
    pub values: FieldValues,
    pub width: u32,
    /// The position of each member, in row-major order of the subscripts.
    pub positions: Vec<BitPosition>,
    /// The elements in the subscripts of each member, concatenated.
    elements: Vec<u8>,
    /// Per subscript, the distance in `positions` between consecutive values.
    strides: Vec<usize>,
    value_table: ValueTable,
}

/// The families of a state.
pub(super) struct FamilySet {
    pub families: Vec<Family>,
    /// Their fields are in no family.
    multisets: Vec<Multiset>,
    /// State mask of all members and multisets.
    mask: Vec<u64>,
}

impl Family {
    /// Creates the family whose member with every subscript 0 is field `first`.
    fn new(action: &Action, first: usize) -> Self {
        let coordinates = &action.layout.field_coordinates[first];
        let mut members = vec![first];
        let mut strides: Vec<usize> = Vec::new();
        for coordinate in coordinates {
            let size = action.layout.sizes[coordinate.scalarset];
            let offsets = (0..size).map(|value| value * coordinate.stride);
            members = (members.iter())
                .flat_map(|member| offsets.clone().map(move |offset| member + offset))
                .collect();
            strides.iter_mut().for_each(|stride| *stride *= size);
            strides.push(1);
        }
        Self {
            subscript_scalarsets: coordinates.iter().map(|entry| entry.scalarset).collect(),
            values: action.layout.field_values[first].clone(),
            width: action.fields[first].width,
            positions: (members.iter().map(|&member| &action.fields[member]))
                .map(|&Field { word, shift, .. }| BitPosition { word, shift })
                .collect(),
            elements: (members.iter())
                .flat_map(|&member| &action.layout.field_coordinates[member])
                .map(|coordinate| action.get_element(coordinate) as u8)
                .collect(),
            strides,
            value_table: action.create_value_table(first),
        }
    }

    /// Whether each member of `next` directly follows the corresponding member of this family.
    fn can_absorb(&self, next: &Self) -> bool {
        self.values == FieldValues::None
            && next.values == FieldValues::None
            && self.subscript_scalarsets == next.subscript_scalarsets
            && (self.positions.iter().zip(&next.positions))
                .all(|(low, high)| low.word == high.word && low.shift + self.width == high.shift)
    }

    fn get_value_mask(&self) -> u64 {
        create_low_mask(self.width)
    }

    /// Whether a member relates several elements, so that its signature depends on their colors.
    pub fn is_relation(&self) -> bool {
        self.strides.len() + usize::from(self.values != FieldValues::None) > 1
    }

    /// Calls `visit(subscript elements, code)` for each member that is defined in `state`, until it
    /// returns false. Returns whether it never did.
    #[inline(always)]
    fn visit_members(&self, state: &[u64], mut visit: impl FnMut(&[u8], u64) -> bool) -> bool {
        let (arity, mask) = (self.strides.len(), self.get_value_mask());
        self.positions.iter().enumerate().all(|(member, position)| {
            let code = (state[position.word] >> position.shift) & mask;
            code == 0 || visit(&self.elements[member * arity..][..arity], code)
        })
    }

    /// Returns the position and the code of the image of a defined member.
    #[inline(always)]
    fn map_member(&self, labeling: &[u8], subscripts: &[u8], code: u64) -> (BitPosition, u64) {
        let mut member = 0;
        // The subscripts of member 0 are the first elements of their scalarsets.
        for ((&element, &first), stride) in subscripts.iter().zip(&self.elements).zip(&self.strides)
        {
            member += usize::from(labeling[usize::from(element)] - first) * stride;
        }
        (
            self.positions[member],
            self.value_table.map_code(labeling, code),
        )
    }

    /// Adds to the signature of each element a hash of the members in which it occurs. The hash
    /// sees other elements only through `colors` and equality, so it is invariant under labelings.
    fn add_signatures(&self, salt: u64, state: &[u64], colors: &[u8], signatures: &mut [u64]) {
        self.visit_members(state, |subscripts, code| {
            let value = self.value_table.find_element(code);
            let mut hash = mix_hash(salt, value.map_or(code, |value| colors[value].into()));
            let mut previous = value;
            for element in subscripts.iter().map(|&element| usize::from(element)) {
                let is_repeated = previous.replace(element) == Some(element);
                hash = mix_hash(
                    hash,
                    u64::from(colors[element]) << 1 | u64::from(is_repeated),
                );
            }
            for element in subscripts
                .iter()
                .map(|&element| element.into())
                .chain(value)
            {
                signatures[element] = signatures[element].wrapping_add(hash);
                hash = mix_hash(hash, 0);
            }
            true
        });
    }
}

impl FamilySet {
    pub fn new(action: &Action) -> Self {
        let mut families: Vec<Family> = Vec::new();
        for (index, coordinates) in action.layout.field_coordinates.iter().enumerate() {
            let is_fixed =
                coordinates.is_empty() && action.layout.field_values[index] == FieldValues::None;
            let is_first = coordinates.iter().all(|coordinate| coordinate.value == 0);
            if is_fixed || !is_first || action.layout.find_multiset(index).is_some() {
                continue;
            }
            let family = Family::new(action, index);
            match families.last_mut() {
                Some(last) if last.can_absorb(&family) => last.width += family.width,
                _ => families.push(family),
            }
        }
        let mut mask = vec![0; action.word_count];
        for family in &families {
            for position in &family.positions {
                mask[position.word] |= family.get_value_mask() << position.shift;
            }
        }
        let layouts = action.layout.multisets.iter();
        for field in layouts
            .clone()
            .flat_map(|it| &action.fields[it.get_fields()])
        {
            mask[field.word] |= field.get_mask();
        }
        Self {
            families,
            multisets: layouts
                .map(|layout| Multiset::new(action, layout))
                .collect(),
            mask,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.families.is_empty() && self.multisets.is_empty()
    }

    /// Overwrites this set's fields in `image` with those of the image of `state`.
    pub fn write_image(&self, labeling: &[u8], state: &[u64], image: &mut [u64]) {
        for (word, mask) in image.iter_mut().zip(&self.mask) {
            *word &= !mask;
        }
        for family in &self.families {
            family.visit_members(state, |subscripts, code| {
                let (position, code) = family.map_member(labeling, subscripts, code);
                image[position.word] |= code << position.shift;
                true
            });
        }
        multisets::write_images(&self.multisets, labeling, state, image);
    }

    /// Whether `labeling` leaves this set's fields of `state` unchanged. It suffices to test the
    /// defined members, because a bijection that maps them to defined members does so for no other.
    pub fn is_automorphism(&self, labeling: &[u8], state: &[u64]) -> bool {
        self.families.iter().all(|family| {
            family.visit_members(state, |subscripts, code| {
                let (position, code) = family.map_member(labeling, subscripts, code);
                (state[position.word] >> position.shift) & family.get_value_mask() == code
            })
        }) && multisets::is_automorphism(&self.multisets, labeling, state)
    }

    /// Overwrites `signatures` from the families that satisfy `is_included`. Returns whether a
    /// relation was among them. Multisets are relations, and always included.
    pub fn compute_signatures(
        &self,
        is_included: impl Fn(&Family) -> bool,
        state: &[u64],
        colors: &[u8],
        signatures: &mut [u64],
    ) -> bool {
        signatures.fill(0);
        let mut has_relation = !self.multisets.is_empty();
        for multiset in &self.multisets {
            multiset.add_signatures(state, colors, signatures);
        }
        for (family, index) in self.families.iter().zip(1..) {
            if is_included(family) {
                has_relation |= family.is_relation();
                family.add_signatures(mix_hash(0, index), state, colors, signatures);
            }
        }
        has_relation
    }
}
