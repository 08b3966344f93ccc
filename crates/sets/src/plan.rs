//! The order of the fields, their grouping into layers, and the split into core and set.

use fleetcheck_model::{Description, Field};
use serde::{Deserialize, Serialize};

use crate::SymbolicModel;
use crate::symbolic::list_slices;
use crate::term::{MAX_LAYER_WIDTH, Position};

/// How states are stored. It affects the cost of a search, and never its result.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Plan {
    /// The fields of each layer, from the top. Every field occurs once.
    pub(crate) layers: Vec<Vec<u32>>,
    /// The first layers, which form the core. At least one layer is left.
    pub(crate) core_layer_count: usize,
    /// The core is a key: members that divide its values repeat little of each other's work.
    pub(crate) has_key: bool,
}

impl Plan {
    /// Returns an arbitrary valid plan, for tests.
    pub fn create_random(model: &SymbolicModel, seed: u64) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut fields = Vec::from_iter(0..model.fields.len() as u32);
        if random.bool() {
            random.shuffle(&mut fields);
        }
        let layers = Self::group_fields(model, &fields, random.u32(1..=MAX_LAYER_WIDTH));
        Self {
            core_layer_count: random.usize(..layers.len()),
            has_key: random.bool(),
            layers,
        }
    }

    /// Cuts `fields` into layers of at most `max_width` bits, or of one field.
    pub(crate) fn group_fields(
        model: &SymbolicModel,
        fields: &[u32],
        max_width: u32,
    ) -> Vec<Vec<u32>> {
        let mut layers: Vec<Vec<u32>> = Vec::new();
        let mut width = MAX_LAYER_WIDTH;
        for &field in fields {
            let field_width = model.fields[field as usize].width;
            width += field_width;
            match layers.last_mut() {
                Some(layer) if width <= max_width => layer.push(field),
                _ => {
                    layers.push(vec![field]);
                    width = field_width;
                }
            }
        }
        layers
    }

    /// Returns the plan with `fields` as its core. Both parts keep their order.
    pub(crate) fn move_to_key(&self, model: &SymbolicModel, fields: &[u32]) -> Self {
        let [mut layers, rest] = [true, false].map(|is_core| {
            let parts = self.layers.iter().flat_map(|layer| {
                let part = layer
                    .iter()
                    .filter(|field| fields.contains(field) == is_core);
                Self::group_fields(model, &Vec::from_iter(part.copied()), MAX_LAYER_WIDTH)
            });
            Vec::from_iter(parts)
        });
        let core_layer_count = layers.len();
        layers.extend(rest);
        Self {
            core_layer_count: core_layer_count.min(layers.len() - 1),
            layers,
            has_key: true,
        }
    }

    pub fn has_key(&self) -> bool {
        self.has_key
    }

    /// Whether the plan fits `model`. One that comes from a file or a peer may not.
    pub fn is_valid(&self, model: &SymbolicModel) -> bool {
        let mut fields = self.layers.concat();
        fields.sort_unstable();
        let get_width = |&field: &u32| model.fields[field as usize].width;
        let is_layer_valid =
            |layer: &Vec<u32>| (1..=MAX_LAYER_WIDTH).contains(&layer.iter().map(get_width).sum());
        fields.into_iter().eq(0..model.fields.len() as u32)
            && self.layers.iter().all(is_layer_valid)
            && self.core_layer_count < self.layers.len()
    }

    /// Returns the state mask of the core's fields.
    pub fn get_core_mask(&self, description: &Description) -> Vec<u64> {
        let (mut mask, slices) = (
            vec![0; description.word_count],
            list_slices(&description.fields),
        );
        for &field in self.layers[..self.core_layer_count].iter().flatten() {
            let field = &slices[field as usize].1;
            mask[field.word] |= field.get_mask();
        }
        mask
    }

    pub(crate) fn list_positions(&self, model: &SymbolicModel) -> Vec<Position> {
        let mut positions = vec![Position::default(); model.fields.len()];
        for (layer, fields) in self.layers.iter().enumerate() {
            let mut shift = 0;
            for &field in fields {
                let width = model.fields[field as usize].width;
                positions[field as usize] = Position {
                    layer: layer as u16,
                    shift,
                    mask: ((1 << width) - 1) << shift,
                    ..model.terms.get_position(field)
                };
                shift += width;
            }
        }
        positions
    }
}

/// Converts between the labels of one layer and the words of a state.
pub struct Layer {
    fields: Vec<(Field, Position)>,
}

impl Layer {
    pub fn list_layers(model: &SymbolicModel, plan: &Plan, positions: &[Position]) -> Vec<Self> {
        let get_field = |&field: &u32| {
            (
                model.fields[field as usize].clone(),
                positions[field as usize],
            )
        };
        let create_layer = |fields: &Vec<u32>| Self {
            fields: fields.iter().map(get_field).collect(),
        };
        plan.layers.iter().map(create_layer).collect()
    }

    #[inline]
    pub fn read_label(&self, state: &[u64]) -> u32 {
        let codes = (self.fields.iter())
            .map(|(field, position)| (field.get_code(state) as u32) << position.shift);
        codes.sum()
    }

    /// Inverts the bits of `state` that correspond to the set bits of `label`.
    #[inline]
    pub fn toggle_label(&self, label: u32, state: &mut [u64]) {
        for (field, position) in &self.fields {
            state[field.word] ^=
                u64::from((label & position.mask) >> position.shift) << field.shift;
        }
    }

    /// Whether `label` consists of one code of each field.
    pub fn is_label_valid(&self, label: u32) -> bool {
        let clamp_code = |(_, position): &(Field, Position)| {
            ((label & position.mask) >> position.shift).min(position.max_code) << position.shift
        };
        self.fields.iter().map(clamp_code).sum::<u32>() == label
    }
}
