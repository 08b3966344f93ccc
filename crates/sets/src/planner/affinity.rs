//! Estimates of what it costs to have one field above another, and far from it.

use std::sync::Arc;

use fleetcheck_model::KeyReference;
use itertools::Itertools;
use rustc_hash::{FxHashMap, FxHashSet};

use super::sample::Sample;
use crate::SymbolicModel;
use crate::symbolic::KeyedFields;
use crate::term::{Shape, TermId};

/// Entry `[upper][lower]` is the cost per position between the two fields.
pub type Matrix = Vec<Vec<f32>>;

/// How the kinds of evidence are combined. No setting suits all models, so trials decide.
#[derive(Clone, Copy, Debug)]
struct Weights {
    information: f32,
    /// A field is related to only this many others by information, which counts dependencies twice.
    neighbor_count: usize,
    footprint: f32,
    guard: f32,
    source: f32,
    /// From 0 to 1, how much it is preferred that a guard lies above the other fields of its rule.
    guard_direction: f32,
    /// The same for the inputs of a write.
    source_direction: f32,
}

impl Weights {
    fn draw_weights(random: &mut fastrand::Rng) -> Self {
        let mut draw_value = |values: &[f32]| values[random.usize(..values.len())];
        Self {
            information: draw_value(&[0.0, 0.3, 1.0]),
            neighbor_count: draw_value(&[3.0, 6.0]) as usize,
            footprint: draw_value(&[0.05, 0.5]),
            guard: draw_value(&[1.0, 2.0]),
            source: draw_value(&[0.5, 1.5]),
            guard_direction: draw_value(&[0.5, 0.9]),
            source_direction: draw_value(&[0.5, 0.9]),
        }
    }
}

pub struct Affinities {
    /// Mutual information in the sample, with the entropies on the diagonal.
    pub information: Matrix,
    /// A rule touches both fields.
    footprint: Matrix,
    /// The row guards a rule that touches the column.
    guard: Matrix,
    /// The row is an input of a value that is written to the column.
    source: Matrix,
    /// By grouping, the fields of its references that share a rule with their selector. Each comes with whether it is the
    /// selector, or has one code in the sampled states in which that names no key.
    dependent_fields: Vec<Vec<(u32, bool)>>,
    keyed_fields: Arc<KeyedFields>,
}

impl Affinities {
    pub fn new(model: &SymbolicModel, sample: &Sample) -> Self {
        let empty = vec![vec![0.0; model.fields.len()]; model.fields.len()];
        let [mut footprint, mut guard, mut source] = [empty.clone(), empty.clone(), empty];
        let rules = model.rules.iter().zip(list_guard_fields(model));
        for ((rule, guards), &firing_count) in rules.zip(&sample.firing_counts) {
            let weight = if firing_count > 0 { 1.0 } else { 0.25 };
            let mut touched = list_fields(model, rule.writes.iter().map(|write| write.1));
            touched.extend(rule.writes.iter().map(|write| write.0 as usize));
            touched.extend(&guards);
            touched.sort_unstable();
            touched.dedup();
            add_pairs(
                &mut footprint,
                &touched,
                &touched,
                weight / touched.len() as f32,
            );
            add_pairs(&mut guard, &guards, &touched, weight / guards.len() as f32);
            for &(field, value) in &rule.writes {
                let inputs = list_fields(model, [value]);
                add_pairs(
                    &mut source,
                    &inputs,
                    &[field as usize],
                    weight / inputs.len() as f32,
                );
            }
        }
        let get_code =
            |field: u32, state: &[u64]| model.fields[field as usize].get_code(state) as usize;
        let list_dependents = |reference: &KeyReference| {
            let selector = reference.selector;
            let states = (sample.states.iter())
                .filter(|it| reference.code_keys[get_code(selector, it)] == 0);
            let is_reset = |field| states.clone().map(|it| get_code(field, it)).all_equal();
            let fields = (reference.fields.iter())
                .filter(|&&it| it == selector || footprint[selector as usize][it as usize] > 0.0);
            Vec::from_iter(fields.map(|&it| (it, it == selector || is_reset(it))))
        };
        let groupings = model.keyed_fields.groupings.iter();
        Self {
            dependent_fields: groupings
                .map(|it| it.references.iter().flat_map(list_dependents).collect())
                .collect(),
            keyed_fields: model.keyed_fields.clone(),
            information: sample.compute_information(&model.fields),
            footprint,
            guard,
            source,
        }
    }

    /// Lists the fields that may gain from parts in `grouping`, or with `is_reset` only those that mean nothing without a key.
    pub fn list_dependent_fields(&self, grouping: usize, is_reset: bool) -> Vec<u32> {
        let fields = self.dependent_fields[grouping].iter();
        fields
            .filter(|it| it.1 || !is_reset)
            .map(|it| it.0)
            .collect()
    }

    /// Returns a field that shares rules with `field`, more probably one that shares many.
    pub fn draw_related_field(&self, field: usize, random: &mut fastrand::Rng) -> usize {
        let weights = self.footprint[field]
            .iter()
            .map(|weight| weight * random.f32());
        weights.position_max_by(f32::total_cmp).unwrap_or(field)
    }

    /// Combines the evidence with random weights, for all fields that a plan can have.
    pub fn draw_costs(&self, random: &mut fastrand::Rng) -> Matrix {
        let weights = Weights::draw_weights(random);
        let field_count = self.information.len();
        let mut neighbors = vec![vec![0.0; field_count]; field_count];
        for (field, row) in self.information.iter().enumerate() {
            let mut others = Vec::from_iter((0..field_count).filter(|&other| other != field));
            others.sort_by(|&left, &right| row[right].total_cmp(&row[left]));
            for &other in others.iter().take(weights.neighbor_count) {
                neighbors[field][other] = row[other];
            }
        }
        let mut costs = vec![vec![0.0; field_count]; field_count];
        for (matrix, weight, direction) in [
            (&neighbors, weights.information, 0.0),
            (&self.footprint, weights.footprint, 0.0),
            (&self.guard, weights.guard, weights.guard_direction),
            (&self.source, weights.source, weights.source_direction),
        ] {
            let scale = weight / matrix.iter().flatten().sum::<f32>().max(1.0);
            for (first, row) in matrix.iter().enumerate() {
                for (second, value) in row.iter().enumerate() {
                    costs[first][second] += scale * value * (1.0 - direction);
                    costs[second][first] += scale * value * (1.0 + direction);
                }
            }
        }
        normalize_costs(&mut costs);
        self.add_derived_costs(costs)
    }

    /// A part has the costs of its origin to the other fields of its key, and a tag to those without a key.
    fn add_derived_costs(&self, costs: Matrix) -> Matrix {
        let KeyedFields { groupings, added } = &*self.keyed_fields;
        if added.is_empty() {
            return costs;
        }
        let find_added = |field: usize| added.get(field.checked_sub(costs.len())?);
        let get_cost = |upper: usize, lower: usize| {
            let fields = [upper, lower].map(|field| (field, find_added(field)));
            let get_keys = |grouping: usize| {
                fields.map(|(field, added)| {
                    added.map_or_else(|| groupings[grouping].field_keys[field], |it| it.key)
                })
            };
            let keys = fields[0].1.or(fields[1].1).map(|it| get_keys(it.grouping));
            let [upper, lower] =
                fields.map(|(field, added)| added.map_or(field, |it| it.origin as usize));
            f32::from(keys.is_none_or(|keys| keys[0] == keys[1])) * costs[upper][lower]
        };
        let count = costs.len() + added.len();
        let list_row = |upper| Vec::from_iter((0..count).map(|lower| get_cost(upper, lower)));
        (0..count).map(list_row).collect()
    }
}

/// Scales the costs so that each field has about the same total. A dependency that crosses a cut
/// multiplies the nodes there, however few rules create it.
fn normalize_costs(costs: &mut Matrix) {
    for _ in 0..3 {
        let scales = Vec::from_iter((0..costs.len()).map(|field| {
            let pairs = (0..costs.len()).map(|other| costs[field][other] + costs[other][field]);
            pairs.sum::<f32>().max(1e-6).sqrt().recip()
        }));
        for (row, upper) in costs.iter_mut().zip(&scales) {
            row.iter_mut()
                .zip(&scales)
                .for_each(|(cost, lower)| *cost *= upper * lower);
        }
    }
}

fn add_pairs(matrix: &mut Matrix, rows: &[usize], columns: &[usize], weight: f32) {
    for &row in rows {
        (columns.iter().filter(|&&column| column != row))
            .for_each(|&column| matrix[row][column] += weight);
    }
}

/// Lists for each rule the fields that decide whether it is enabled. The guard of a learned rule also reads the inputs
/// of its writes, to tell whether those are known.
pub fn list_guard_fields(model: &SymbolicModel) -> Vec<Vec<usize>> {
    let conditions = model
        .list_step_conditions(false)
        .into_iter()
        .into_group_map();
    let deciding_fields = FxHashMap::from_iter(
        (conditions.into_iter()).map(|(rule, terms)| (rule, list_fields(model, terms))),
    );
    Vec::from_iter(model.rules.iter().enumerate().map(|(index, rule)| {
        let mut fields = list_fields(model, [rule.is_enabled]);
        let deciding = deciding_fields.get(&model.get_described_rule(index));
        fields.retain(|field| deciding.is_some_and(|it| it.contains(field)));
        fields
    }))
}

/// Lists the fields that `roots` read.
pub fn list_fields(model: &SymbolicModel, roots: impl IntoIterator<Item = TermId>) -> Vec<usize> {
    let (mut fields, mut seen) = (Vec::new(), FxHashSet::default());
    let mut pending = Vec::from_iter(roots);
    while let Some(term) = pending.pop() {
        match model.terms.get_shape(term) {
            _ if !seen.insert(term) => {}
            Shape::Field(field) => fields.push(field as usize),
            shape => shape.visit_operands(|operand| pending.push(operand)),
        }
    }
    fields
}
