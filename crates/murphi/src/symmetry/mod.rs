//! Decides which scalarsets can be permuted without changing a model's behaviour.
//!
//! `docs/reductions.md` states the conditions and why they suffice. Start states are not analysed
//! here: the caller runs them and tests that their set is closed under permutation.

mod access;
mod expressions;
mod layout;
mod multisets;
mod statements;
mod strict;
mod walker;

use std::collections::{BTreeMap, BTreeSet};

use crate::TypedModel;
use crate::typed::{FunctionId, TypeId};

pub use layout::describe_scalarsets;
pub use multisets::PlantedFault;
pub use strict::make_iteration_strict;

/// The scalarsets that occur in the state and have at least two values.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SymmetryAnalysis {
    /// Those under whose permutations the result of [`make_iteration_strict`] is closed.
    pub symmetric: Vec<TypeId>,
    /// The others, each with the first reason that was found.
    pub asymmetric: BTreeMap<TypeId, String>,
    /// The functions that a rule or a checked property calls.
    analyzed_functions: BTreeSet<FunctionId>,
}

impl SymmetryAnalysis {
    /// Makes asymmetric each scalarset whose index in `symmetric` satisfies `is_rejected`. Returns
    /// whether there was one.
    pub fn reject_scalarsets(&mut self, is_rejected: impl Fn(usize) -> bool, reason: &str) -> bool {
        let old_count = self.symmetric.len();
        for (index, scalarset) in std::mem::take(&mut self.symmetric).into_iter().enumerate() {
            if is_rejected(index) {
                self.asymmetric.insert(scalarset, reason.to_owned());
            } else {
                self.symmetric.push(scalarset);
            }
        }
        self.symmetric.len() < old_count
    }
}

/// Analyses the rules and properties of `model`. Liveness properties count only if
/// `check_liveness` is set.
pub fn analyze_symmetry(model: &TypedModel, check_liveness: bool) -> SymmetryAnalysis {
    analyze_with_fault(model, check_liveness, None)
}

/// [`analyze_symmetry`] with a `fault` that a test plants, to show that it would find it.
pub fn analyze_with_fault(
    model: &TypedModel,
    check_liveness: bool,
    fault: Option<PlantedFault>,
) -> SymmetryAnalysis {
    let candidates = layout::list_state_scalarsets(model);
    let mut analysis = SymmetryAnalysis::default();
    if candidates.is_empty() {
        return analysis;
    }
    let walker = walker::walk_model(model, check_liveness, fault);
    analysis.analyzed_functions = walker.visited_functions;
    let mut reasons = walker.reasons;
    let limit = fleetcheck_model::ScalarsetLayout::MAX_VALUE_COUNT;
    let mut value_count = 0;
    for (scalarset, size) in candidates {
        if let Some(reason) = reasons.remove(&scalarset) {
            analysis.asymmetric.insert(scalarset, reason);
        } else if size > limit - value_count {
            let reason = format!("at most {limit} scalarset values can be permuted in total");
            analysis.asymmetric.insert(scalarset, reason);
        } else {
            value_count += size;
            analysis.symmetric.push(scalarset);
        }
    }
    analysis
}

/// Lists the lines at which the behaviour of `model` may depend on the order of the elements of a
/// multiset, each with the reason.
pub fn list_order_dependencies(model: &TypedModel) -> BTreeMap<u32, String> {
    if !model.types.0.iter().any(|it| it.has_multiset) {
        return BTreeMap::new();
    }
    let mut walker = walker::walk_model(model, true, None);
    model
        .start_states
        .iter()
        .for_each(|it| walker.visit_rule(it));
    walker.order_reasons
}

/// Returns the name of `scalarset` for use in messages.
pub fn format_scalarset(model: &TypedModel, scalarset: TypeId) -> String {
    let name = model.types[scalarset].name.clone();
    name.unwrap_or_else(|| "an unnamed scalarset".to_owned())
}
