//! Estimates of what it costs to have one field above another, and far from it.

use itertools::Itertools;
use rustc_hash::FxHashSet;

use super::sample::Sample;
use crate::SymbolicModel;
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
}

impl Affinities {
    pub fn new(model: &SymbolicModel, sample: &Sample) -> Self {
        let empty = vec![vec![0.0; model.fields.len()]; model.fields.len()];
        let [mut footprint, mut guard, mut source] = [empty.clone(), empty.clone(), empty];
        for (rule, &firing_count) in model.rules.iter().zip(&sample.firing_counts) {
            let weight = if firing_count > 0 { 1.0 } else { 0.25 };
            let guards = list_fields(model, [rule.is_enabled]);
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
        Self {
            information: sample.compute_information(&model.fields),
            footprint,
            guard,
            source,
        }
    }

    /// Returns a field that shares rules with `field`, more probably one that shares many.
    pub fn draw_related_field(&self, field: usize, random: &mut fastrand::Rng) -> usize {
        let weights = self.footprint[field]
            .iter()
            .map(|weight| weight * random.f32());
        weights.position_max_by(f32::total_cmp).unwrap_or(field)
    }

    /// Combines the evidence with random weights.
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
        costs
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
