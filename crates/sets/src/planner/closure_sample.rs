//! A sample of the states that a search has found, as a diagram that outlives its space.

use std::fmt;

use rustc_hash::FxHashSet;

use super::diagram::Diagram;
use super::tuning::SAMPLE_EDGES_PER_SECOND;
use crate::operations::Tables;
use crate::operations::cores::{Labels, join_cores};
use crate::{Plan, SetContext, SetId};

/// The search for closures that fit visits at most this many times the edges of the sample.
const MAX_VISITED_EDGE_FACTOR: usize = 8;

#[derive(Clone)]
pub struct ClosureSample(pub(super) Diagram);

impl fmt::Debug for ClosureSample {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "a sample of {} edges", self.0.count_edges())
    }
}

impl ClosureSample {
    /// Copies as many of the recent closures of `context`'s space as a planning round of `seconds` can sift. Returns
    /// `None` if there are none, or if the space does not have `plan`.
    pub fn new(context: &mut SetContext, plan: &Plan, seconds: f64, seed: u64) -> Option<Self> {
        let result = context.run_operation(|scope, _| {
            let tables = scope.tables;
            let mut closures =
                select_closures(tables, (seconds * SAMPLE_EDGES_PER_SECOND) as usize, seed);
            closures.sort_unstable();
            let root = join_cores(scope, &closures, 0)?;
            Ok((tables.plan == *plan && !root.is_empty()).then(|| Diagram::new(tables, root)))
        });
        result.ok()?.map(Self)
    }
}

/// Returns random closures of distinct cores that have at most `max_edge_count` edges together. If no last closure of
/// a core is that small, it takes earlier ones, since a plan whose first closure is huge needs a tuning most.
fn select_closures(tables: &Tables, max_edge_count: usize, seed: u64) -> Vec<(Labels, SetId)> {
    let mut histories = tables.memos.list_closure_histories();
    fastrand::Rng::with_seed(seed).shuffle(&mut histories);
    loop {
        let closures = (histories.iter()).map(|(core, sets)| (core.clone(), sets[sets.len() - 1]));
        let selected = retain_fitting_closures(tables, closures.collect(), max_edge_count);
        if !selected.is_empty() || histories.iter().all(|it| it.1.len() == 1) {
            return selected;
        }
        (histories.iter_mut()).for_each(|(_, sets)| sets.truncate(sets.len().div_ceil(2)));
    }
}

fn retain_fitting_closures(
    tables: &Tables,
    mut closures: Vec<(Labels, SetId)>,
    max_edge_count: usize,
) -> Vec<(Labels, SetId)> {
    let (mut edge_count, mut visited_count) = (0, 0);
    let mut selected = FxHashSet::from_iter([SetId::UNIT]);
    closures.retain(|&(_, set)| {
        let (mut pending, mut added, mut new_count) = (vec![set], Vec::new(), edge_count);
        while new_count <= max_edge_count
            && visited_count < MAX_VISITED_EDGE_FACTOR * max_edge_count
            && let Some(node) = pending.pop()
        {
            if selected.insert(node) {
                let edges = tables.nodes.get_edges(node);
                (new_count, visited_count) = (new_count + edges.len(), visited_count + edges.len());
                pending.extend(edges.map(|edge| edge.1));
                added.push(node);
            }
        }
        match pending.is_empty() {
            true => edge_count = new_count,
            false => added.iter().for_each(|node| _ = selected.remove(node)),
        }
        pending.is_empty()
    });
    closures
}
