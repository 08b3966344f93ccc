//! Estimates of what it costs to have one field above another, and far from it.

use rustc_hash::FxHashSet;

use super::sample::Sample;
use crate::SymbolicModel;
use crate::term::{Shape, TermId};

/// Entry `[upper][lower]` is the cost per position between the two fields.
pub type Matrix = Vec<Vec<f32>>;

/// How the kinds of evidence are combined. No setting suits all models, so trials decide.
#[derive(Clone, Copy, Debug)]
pub struct Weights {
    pub information: f32,
    pub neighbor_count: usize,
    pub footprint: f32,
    pub guard: f32,
    pub source: f32,
    pub guard_direction: f32,
    pub source_direction: f32,
    pub kinship: f32,
    pub normalization: f32,
    pub power: i32,
    pub effort: usize,
    pub layer_bits: f32,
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
    /// The fields are parts of one record or array.
    kinship: Matrix,
    pub bits: Vec<f32>,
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
            add_pairs(&mut footprint, &touched, &touched, weight / touched.len() as f32);
            add_pairs(&mut guard, &guards, &touched, weight / guards.len() as f32);
            for &(field, value) in &rule.writes {
                let inputs = list_fields(model, [value]);
                add_pairs(&mut source, &inputs, &[field as usize], weight / inputs.len() as f32);
            }
        }
        Self {
            information: sample.compute_information(&model.fields),
            footprint,
            guard,
            source,
            kinship: compute_kinship(model),
            bits: model.fields.iter().map(|field| (sample.states.iter().map(|state| field.get_code(state)).collect::<FxHashSet<_>>().len() as f32 + 0.2).log2()).collect(),
        }
    }

    pub fn combine_costs(&self, weights: &Weights) -> Matrix {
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
            (&self.kinship, weights.kinship, 0.0),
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
        for _ in 0..if weights.normalization > 0.0 { 3 } else { 0 } {
            let scales = Vec::from_iter((0..field_count).map(|field| {
                let total: f32 = (0..field_count).map(|other| costs[field][other] + costs[other][field]).sum();
                let target = if weights.normalization > 1.0 { self.bits[field] } else { 1.0 };
                (target / total.max(1e-6)).sqrt()
            }));
            for (row, upper) in costs.iter_mut().zip(&scales) {
                row.iter_mut().zip(&scales).for_each(|(cost, lower)| *cost *= upper * lower);
            }
        }
        costs
    }
}

fn add_pairs(matrix: &mut Matrix, rows: &[usize], columns: &[usize], weight: f32) {
    for &row in rows {
        (columns.iter().filter(|&&column| column != row)).for_each(|&column| matrix[row][column] += weight);
    }
}

/// Lists the fields that `roots` read.
fn list_fields(model: &SymbolicModel, roots: impl IntoIterator<Item = TermId>) -> Vec<usize> {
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

/// Relates the fields below each prefix of their names.
fn compute_kinship(model: &SymbolicModel) -> Matrix {
    let mut families = rustc_hash::FxHashMap::<&str, Vec<usize>>::default();
    for (index, field) in model.fields.iter().enumerate() {
        for (end, _) in field.name.match_indices(['.', '[']) {
            families.entry(&field.name[..end]).or_default().push(index);
        }
    }
    let mut kinship = vec![vec![0.0; model.fields.len()]; model.fields.len()];
    for family in families.values() {
        add_pairs(&mut kinship, family, family, (family.len() as f32).powf(-1.5));
    }
    kinship
}
