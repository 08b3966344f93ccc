//! Chooses a *key*: a core of fields from anywhere in the order, which no cycle changes.
//!
//! A *slice* is the part of a diagram with one value of the key. A member needs the slices of its
//! cores, so the next field is the one that shrinks the slices most for the edges that it duplicates.

use itertools::Itertools;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::affinity::{list_fields, list_guard_fields};
use crate::operations::Tables;
use crate::{SetId, SymbolicModel};

/// A field with more codes than this is no candidate.
const MAX_CODE_COUNT: usize = 32;
/// The candidates have at most 64 times this many codes together.
const WORD_COUNT: usize = 4;
/// A field must shrink the mean slice by this factor.
const MIN_REDUCTION: f64 = 1.1;
/// The cost of more cores, as a logarithm of duplication. It favours the fields that divide most.
const FIELD_COST: f64 = 0.02;
/// The further cost of a field that no guard reads. A field that decides which rules apply removes work
/// from each core, while one that only holds data turns more steps into exchanges between cores.
const DATA_FIELD_COST: f64 = 1.0;
/// Slices beyond this many are sampled.
const MAX_SLICE_COUNT: usize = 96;
/// Bound on the estimated number of cores.
const MAX_CORE_COUNT: f64 = 20_000.0;

/// One bit for each code of each candidate.
type CodeSet = [u64; WORD_COUNT];

/// The key that ends with `field`. Sizes are edges, relative to those of the diagram.
#[derive(Clone, Copy, Debug)]
pub struct KeyStep {
    pub field: u32,
    /// The size of all slices together.
    pub duplication: f64,
    /// The size of the slice of a random edge.
    pub slice_share: f64,
}

#[derive(Clone, Copy)]
struct Edge {
    parent: u32,
    child: u32,
    /// An index into the code sets of the labels.
    label: u32,
}

/// Its edges are sorted by layer, and its nodes are numbered from 0.
struct Slice {
    edges: Vec<Edge>,
    node_count: usize,
}

fn unite_codes(left: CodeSet, right: CodeSet) -> CodeSet {
    std::array::from_fn(|word| left[word] | right[word])
}

impl Slice {
    /// Copies the diagram at `root`. Also returns the codes of each distinct label.
    fn new(tables: &Tables, root: SetId, candidates: &[Candidate]) -> (Self, Vec<CodeSet>) {
        let mut indexes = FxHashMap::from_iter([(root, 0)]);
        let (mut nodes, mut edges) = (vec![(root, 0)], Vec::new());
        let (mut label_indexes, mut labels) = (FxHashMap::default(), Vec::new());
        let mut parent = 0;
        while let Some(&(node, layer)) = nodes.get(parent).filter(|node| node.0 != SetId::UNIT) {
            for (label, child) in tables.nodes.get_edges(node) {
                let child = *indexes.entry(child).or_insert_with(|| {
                    nodes.push((child, layer + 1));
                    nodes.len() as u32 - 1
                });
                let label = *label_indexes.entry((layer, label)).or_insert_with(|| {
                    let mut codes = CodeSet::default();
                    for candidate in candidates {
                        let position = tables.memos.terms.get_position(candidate.field);
                        if position.layer == layer {
                            let bit = candidate.bits.start
                                + ((label & position.mask) >> position.shift) as usize;
                            codes[bit / 64] |= 1 << (bit % 64);
                        }
                    }
                    labels.push(codes);
                    labels.len() as u32 - 1
                });
                edges.push(Edge {
                    parent: parent as u32,
                    child,
                    label,
                });
            }
            parent += 1;
        }
        (
            Self {
                edges,
                node_count: nodes.len(),
            },
            labels,
        )
    }

    /// Returns, for each edge, the codes on the paths through it.
    fn list_path_codes(&self, labels: &[CodeSet]) -> Vec<CodeSet> {
        let [mut above, mut below] = [(); 2].map(|()| vec![CodeSet::default(); self.node_count]);
        for edge in &self.edges {
            let codes = unite_codes(above[edge.parent as usize], labels[edge.label as usize]);
            above[edge.child as usize] = unite_codes(above[edge.child as usize], codes);
        }
        let mut path_codes = vec![CodeSet::default(); self.edges.len()];
        for (edge, path_codes) in self.edges.iter().zip(&mut path_codes).rev() {
            let codes = unite_codes(below[edge.child as usize], labels[edge.label as usize]);
            below[edge.parent as usize] = unite_codes(below[edge.parent as usize], codes);
            *path_codes = unite_codes(above[edge.parent as usize], codes);
        }
        path_codes
    }

    /// Returns the part whose paths have the code `bit`.
    fn select_part(&self, path_codes: &[CodeSet], bit: usize) -> Self {
        let (mut indexes, mut node_count) = (vec![u32::MAX; self.node_count], 0);
        let mut renumber_node = |node: u32| {
            let index = &mut indexes[node as usize];
            if *index == u32::MAX {
                (*index, node_count) = (node_count as u32, node_count + 1);
            }
            *index
        };
        let edges = (self.edges.iter().zip(path_codes))
            .filter(|(_, codes)| codes[bit / 64] >> (bit % 64) & 1 == 1);
        let edges = Vec::from_iter(edges.map(|(edge, _)| Edge {
            parent: renumber_node(edge.parent),
            child: renumber_node(edge.child),
            ..*edge
        }));
        Self { edges, node_count }
    }
}

/// Returns how many of `sets` have each code. It adds all codes at once, in bit planes.
fn count_codes(sets: &[CodeSet]) -> Vec<u64> {
    let mut planes = [CodeSet::default(); 32];
    for &set in sets {
        let (mut carry, mut planes) = (set, planes.iter_mut());
        while carry != CodeSet::default()
            && let Some(plane) = planes.next()
        {
            for (word, carry) in plane.iter_mut().zip(&mut carry) {
                (*word, *carry) = (*word ^ *carry, *word & *carry);
            }
        }
    }
    let read_count = |bit: usize| {
        (planes.iter().zip(0..))
            .map(|(plane, shift)| (plane[bit / 64] >> (bit % 64) & 1) << shift)
            .sum()
    };
    (0..64 * WORD_COUNT).map(read_count).collect()
}

struct Candidate {
    field: u32,
    bits: std::ops::Range<usize>,
    /// What the diagram does not show, as a logarithm of duplication.
    cost: f64,
}

/// Whether `field` has few codes, and no cycle changes it.
fn is_candidate(model: &SymbolicModel, field: u32) -> bool {
    (model.terms.get_position(field).max_code as usize) < MAX_CODE_COUNT
        && (model.estimate_cycle_classes()).is_frozen(&model.fields[field as usize])
}

/// Returns the candidate that the most guards read, among those whose new code is always a function of the old one.
pub fn find_main_counter(model: &SymbolicModel) -> Option<u32> {
    let writes = (model.rules.iter().flat_map(|rule| &rule.writes))
        .copied()
        .into_group_map();
    let is_counter = |field: u32| {
        let is_increment = |&value| list_fields(model, [value]) == [field as usize];
        (writes.get(&field)).is_some_and(|values| values.iter().all(is_increment))
    };
    let guard_counts = list_guard_fields(model).into_iter().flatten().counts();
    let fields = (guard_counts
        .into_iter()
        .map(|(field, count)| (count, field as u32))
        .sorted_unstable())
    .rev();
    fields
        .map(|it| it.1)
        .find(|&field| is_counter(field) && is_candidate(model, field))
}

/// Returns the candidates that `tables` store whole, the narrowest first.
fn list_candidates(tables: &Tables) -> Vec<Candidate> {
    let model = &tables.model;
    let count_codes = |field: u32| model.terms.get_position(field).max_code as usize + 1;
    let mut fields = Vec::from_iter(
        (0..model.fields.len() as u32)
            .filter(|&it| is_candidate(model, it) && tables.parts.is_whole(it)),
    );
    fields.sort_by_key(|&field| count_codes(field));
    let guard_counts = list_guard_fields(model).into_iter().flatten().counts();
    let mut end = 0;
    let candidates = fields.into_iter().map_while(|field| {
        end += count_codes(field);
        let guard_count = guard_counts.get(&(field as usize)).unwrap_or(&0);
        (end <= 64 * WORD_COUNT).then(|| Candidate {
            field,
            bits: end - count_codes(field)..end,
            cost: FIELD_COST + DATA_FIELD_COST / (1 + guard_count) as f64,
        })
    });
    candidates.collect()
}

/// Returns the sum of `sizes`, and their mean weighted by size.
fn compute_moments(sizes: impl Iterator<Item = u64>) -> (f64, f64) {
    let (sum, squares) = sizes.fold((0.0, 0.0), |(sum, squares), size| {
        (sum + size as f64, squares + (size as f64).powi(2))
    });
    (sum, squares / sum)
}

/// Returns fields in the order in which they join a key of the diagram at `root`, until a slice has
/// at most `min_share` of its edges.
pub fn rank_fields(tables: &Tables, root: SetId, min_share: f64) -> Vec<KeyStep> {
    let candidates = list_candidates(tables);
    if candidates.is_empty() || root.is_empty() {
        return Vec::new();
    }
    let (diagram, labels) = Slice::new(tables, root, &candidates);
    let (mut slices, mut steps, mut random) =
        (vec![diagram], Vec::new(), fastrand::Rng::with_seed(0));
    let (mut duplication, mut slice_share, mut core_count) = (1.0, 1.0, 1.0);
    while slice_share > min_share {
        let path_codes: Vec<_> = slices
            .par_iter()
            .map(|slice| slice.list_path_codes(&labels))
            .collect();
        let counts: Vec<_> = path_codes
            .par_iter()
            .map(|sets| count_codes(sets))
            .collect();
        let (total, mean) = compute_moments(slices.iter().map(|slice| slice.edges.len() as u64));
        let scores = candidates.iter().filter_map(|candidate| {
            let (new_total, new_mean) = compute_moments(
                counts
                    .iter()
                    .flat_map(|counts| &counts[candidate.bits.clone()])
                    .copied(),
            );
            let (growth, reduction) = (new_total / total, mean / new_mean);
            (reduction > MIN_REDUCTION).then(|| {
                (
                    (growth.ln() + candidate.cost) / reduction.ln(),
                    candidate,
                    growth,
                    reduction,
                )
            })
        });
        let Some((_, candidate, growth, reduction)) =
            scores.min_by(|left, right| left.0.total_cmp(&right.0))
        else {
            break;
        };
        let mut parts = Vec::from_iter(
            itertools::iproduct!(0..slices.len(), candidate.bits.clone())
                .filter(|&(slice, bit)| counts[slice][bit] > 0),
        );
        core_count *= parts.len() as f64 / slices.len() as f64;
        if core_count > MAX_CORE_COUNT {
            break;
        }
        (duplication, slice_share) = (duplication * growth, slice_share / reduction);
        steps.push(KeyStep {
            field: candidate.field,
            duplication,
            slice_share,
        });
        random.shuffle(&mut parts);
        parts.truncate(MAX_SLICE_COUNT);
        slices = parts
            .par_iter()
            .map(|&(slice, bit)| slices[slice].select_part(&path_codes[slice], bit))
            .collect();
    }
    steps
}
