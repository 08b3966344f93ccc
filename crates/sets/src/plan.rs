//! The order of the fields, their grouping into layers, and the split into core and set.

use fleetcheck_model::{Description, Field};
use serde::{Deserialize, Serialize};

use crate::SymbolicModel;
use crate::store::mix_bits;
use crate::symbolic::list_slices;
use crate::term::{MAX_LAYER_WIDTH, Position};

/// How states are stored. It affects the cost of a search, and never its result.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Plan {
    /// The fields of each layer, from the top. Every field of the model occurs once, with all or none of the
    /// [fields that are derived](crate::symbolic::KeyedFields) from it.
    pub(crate) layers: Vec<Vec<u32>>,
    /// The first layers, which form the core. At least one layer is left. They have only whole fields.
    pub(crate) core_layer_count: usize,
    /// The core is a key: members that divide its values repeat little of each other's work.
    pub(crate) has_key: bool,
}

impl Plan {
    /// Returns an arbitrary valid plan, for tests.
    pub fn create_random(model: &SymbolicModel, seed: u64) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut fields = Vec::from_iter(0..model.fields.len() as u32);
        let added = &model.keyed_fields.added;
        let added = added.get(mix_bits(seed) as usize % added.len().max(1));
        let grouping = added.map_or(0, |it| it.grouping);
        let has_parts = |origin: u32| mix_bits(seed ^ u64::from(origin) << 32) & 3 > 0;
        fields.extend(model.list_added_fields(grouping, has_parts));
        if random.bool() {
            random.shuffle(&mut fields);
        }
        let layers = Self::group_fields(model, &fields, random.u32(1..=MAX_LAYER_WIDTH));
        let parts = FieldParts::new(model, &layers);
        let is_whole = |layer: &&Vec<u32>| layer.iter().all(|&field| parts.is_whole(field));
        let whole_count = layers.iter().take_while(is_whole).count();
        Self {
            core_layer_count: random.usize(..layers.len()).min(whole_count),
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
            let field_width = model.get_width(field);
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

    /// Returns the plan with the whole ones of `fields` as its core. Both parts keep their order.
    pub(crate) fn move_to_key(&self, model: &SymbolicModel, fields: &[u32]) -> Self {
        let parts = FieldParts::new(model, &self.layers);
        let fields = Vec::from_iter(fields.iter().copied().filter(|&it| parts.is_whole(it)));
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

    /// Whether it stores some field of `model` as parts.
    pub fn has_parts(&self, model: &SymbolicModel) -> bool {
        self.layers.iter().map(Vec::len).sum::<usize>() > model.fields.len()
    }

    /// Whether the plan fits `model`. One that comes from a file or a peer may not.
    pub fn is_valid(&self, model: &SymbolicModel) -> bool {
        let mut fields = self.layers.concat();
        fields.sort_unstable();
        let get_width = |&field: &u32| model.get_width(field);
        let is_layer_valid =
            |layer: &Vec<u32>| (1..=MAX_LAYER_WIDTH).contains(&layer.iter().map(get_width).sum());
        let is_core_whole = || {
            let parts = FieldParts::new(model, &self.layers);
            (self.layers[..self.core_layer_count].iter().flatten()).all(|&it| parts.is_whole(it))
        };
        model.list_required_fields(&fields) == fields
            && self.layers.iter().all(is_layer_valid)
            && self.core_layer_count < self.layers.len()
            && is_core_whole()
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
        let mut positions =
            vec![Position::default(); model.fields.len() + model.keyed_fields.added.len()];
        for (layer, fields) in self.layers.iter().enumerate() {
            let mut shift = 0;
            for &field in fields {
                let width = model.get_width(field);
                positions[field as usize] = Position {
                    layer: layer as u16,
                    shift,
                    mask: ((1 << width) - 1) << shift,
                    max_code: (model.find_added_field(field)).map_or_else(
                        || model.terms.get_position(field).max_code,
                        |it| it.max_code,
                    ),
                };
                shift += width;
            }
        }
        positions
    }
}

/// The fields of the model that one plan stores as [parts](crate::symbolic::KeyedFields).
pub struct FieldParts {
    /// Arbitrary if there are none.
    pub grouping: usize,
    /// By field of the model, its reference and its part for the first key.
    first_parts: Vec<Option<(usize, u32)>>,
    /// By field of the model, the reference with parts to which it belongs, as a set.
    reference_sets: Vec<u64>,
    /// The same for its tag.
    tags: Vec<Option<u32>>,
    key_count: u32,
}

impl FieldParts {
    pub fn new(model: &SymbolicModel, layers: &[Vec<u32>]) -> Self {
        let (count, keyed) = (model.fields.len(), &model.keyed_fields);
        let mut parts = Self {
            first_parts: vec![None; count],
            reference_sets: vec![0; count],
            tags: vec![None; count],
            grouping: 0,
            key_count: 0,
        };
        for &field in layers.iter().flatten() {
            let Some(added) = model.find_added_field(field) else {
                continue;
            };
            let grouping = &keyed.groupings[added.grouping];
            (parts.grouping, parts.key_count) = (added.grouping, grouping.key_count);
            let selector = grouping.references[added.reference].selector;
            for member in [added.origin, selector] {
                parts.reference_sets[member as usize] = 1 << added.reference;
            }
            match added.key {
                0 => parts.tags[added.origin as usize] = Some(field),
                1 => parts.first_parts[added.origin as usize] = Some((added.reference, field)),
                _ => {}
            }
        }
        parts
    }

    /// Whether `field` of the plan has the code that some bits of a state have.
    pub fn is_whole(&self, field: u32) -> bool {
        self.first_parts.get(field as usize) == Some(&None)
    }

    /// Returns the reference of `field`, and each key with its part.
    pub fn find_parts(
        &self,
        field: u32,
    ) -> Option<(usize, impl Iterator<Item = (u32, u32)> + use<>)> {
        let (reference, first) = self.first_parts[field as usize]?;
        Some((reference, (1..=self.key_count).zip(first..)))
    }

    pub fn find_tag(&self, selector: u32) -> Option<u32> {
        self.tags[selector as usize]
    }

    pub fn get_reference_set(&self, field: u32) -> u64 {
        self.reference_sets[field as usize]
    }
}

/// How the code of a field of a plan follows from that of its origin in the model.
enum Derivation {
    Whole,
    /// A selector, the key of each of its codes, and the key of the part.
    Part(Field, Vec<u32>, u32),
    /// The key of each code.
    Tag(Vec<u32>),
}

/// Converts between the labels of one layer and the words of a state.
pub struct Layer {
    fields: Vec<(Field, Derivation, Position)>,
}

impl Layer {
    pub fn list_layers(model: &SymbolicModel, plan: &Plan, positions: &[Position]) -> Vec<Self> {
        let parts = FieldParts::new(model, &plan.layers);
        let get_field = |&field: &u32| {
            let (origin, added) = (model.get_origin(field), model.find_added_field(field));
            let derivation =
                parts
                    .find_parts(origin)
                    .map_or(Derivation::Whole, |(reference, _)| {
                        let reference =
                            &model.keyed_fields.get_references(parts.grouping)[reference];
                        let (selector, keys) = (
                            &model.fields[reference.selector as usize],
                            reference.code_keys.clone(),
                        );
                        match added.map(|it| it.key) {
                            Some(0) => Derivation::Tag(keys),
                            key => Derivation::Part(selector.clone(), keys, key.unwrap_or(0)),
                        }
                    });
            let position = positions[field as usize];
            (model.fields[origin as usize].clone(), derivation, position)
        };
        let create_layer = |fields: &Vec<u32>| Self {
            fields: fields.iter().map(get_field).collect(),
        };
        plan.layers.iter().map(create_layer).collect()
    }

    #[inline]
    pub fn read_label(&self, state: &[u64]) -> u32 {
        let codes = self.fields.iter().map(|(field, derivation, position)| {
            let code = field.get_code(state) as u32;
            let code = match derivation {
                Derivation::Whole => code,
                Derivation::Part(selector, keys, key) => {
                    code * u32::from(keys[selector.get_code(state) as usize] == *key)
                }
                Derivation::Tag(keys) => keys[code as usize],
            };
            code << position.shift
        });
        codes.sum()
    }

    /// Inverts the bits of `state` that correspond to the set bits of `label`.
    #[inline]
    pub fn toggle_label(&self, label: u32, state: &mut [u64]) {
        for (field, derivation, position) in &self.fields {
            if !matches!(derivation, Derivation::Tag(_)) {
                state[field.word] ^=
                    u64::from((label & position.mask) >> position.shift) << field.shift;
            }
        }
    }

    /// Whether `label` consists of one code of each field.
    pub fn is_label_valid(&self, label: u32) -> bool {
        let clamp_code = |(.., position): &(Field, Derivation, Position)| {
            ((label & position.mask) >> position.shift).min(position.max_code) << position.shift
        };
        self.fields.iter().map(clamp_code).sum::<u32>() == label
    }
}
