//! Guards and properties, fused into few routines.

mod fused;

pub use fused::FusedFilters;

use fleetcheck_model::CompileError;
use fleetcheck_model::analysis::Analysis;
use fleetcheck_model::ir::{Expr, Program};

use crate::filter_plan::{Guard, create_plans, get_word_mask};
use crate::native::{Compiler, NativeFilter};

/// Evaluates one guard per bit of a set.
struct SetFilter(Vec<NativeFilter>);

impl SetFilter {
    fn compile(
        compiler: &Compiler,
        program: &Program,
        guards: &[Guard],
    ) -> Result<Self, CompileError> {
        let plans = create_plans(program.layout.get_fields(), guards);
        compiler.compile_filters(plans).map(Self)
    }

    #[inline]
    fn run_filter(&self, state: &[u64], possible: &mut [u64], failing: &mut [u64]) {
        for filter in &self.0 {
            filter.run_filter(state, possible, failing);
        }
    }
}

/// Pure conditions that are evaluated independently of each other.
pub struct Predicates {
    filter: SetFilter,
    count: usize,
}

impl Predicates {
    pub(crate) fn compile(
        compiler: &Compiler,
        program: &Program,
        predicates: &[Expr],
    ) -> Result<Self, CompileError> {
        let analysis = Analysis::new(program);
        let create_guard = |predicate: &Expr| {
            assert!(
                analysis.get_footprint(predicate).is_pure(),
                "a predicate has side effects"
            );
            Guard {
                conjuncts: vec![predicate.clone()],
            }
        };
        let guards: Vec<_> = predicates.iter().map(create_guard).collect();
        Ok(Self {
            filter: SetFilter::compile(compiler, program, &guards)?,
            count: predicates.len(),
        })
    }

    /// Overwrites two disjoint bit sets: the predicates that are false, and those that fail.
    pub fn evaluate_predicates(
        &self,
        state: &[u64],
        false_set: &mut [u64],
        failing_set: &mut [u64],
    ) {
        self.filter.run_filter(state, false_set, failing_set);
        for word in 0..self.count.div_ceil(64) {
            false_set[word] =
                get_word_mask(self.count, word) & !(false_set[word] | failing_set[word]);
        }
    }
}
