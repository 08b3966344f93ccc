//! The steps between cores, for a caller that stores them and follows them backwards many times.

use crate::operations::cores::{list_core_steps, read_labels};
use crate::operations::event_store::Source;
use crate::operations::{action, algebra, backward, learning};
use crate::term::{Shape, TermId};
use crate::{RuleSelection, SetContext, SetId, SetResult, SetSpace};

impl SetSpace {
    /// Returns the highest layer that helps to decide whether one of `rules` fires.
    pub fn find_highest_layer(&self, rules: RuleSelection) -> usize {
        let tables = self.lock_tables();
        let mut pending = Vec::from_iter(
            tables
                .model
                .select_rules(rules)
                .iter()
                .map(|rule| rule.fires),
        );
        let (mut seen, mut layer) = (rustc_hash::FxHashSet::default(), u16::MAX);
        while let Some(term) = pending.pop() {
            match tables.model.terms.get_shape(term) {
                _ if !seen.insert(term) => {}
                Shape::Field(field) => {
                    layer = layer.min(tables.memos.terms.get_position(field).layer)
                }
                shape => shape.visit_operands(|operand| pending.push(operand)),
            }
        }
        layer.into()
    }
}

impl SetContext {
    /// Calls `emit` with the target core and the *action* of each step of `rules` that changes
    /// `core` in some state of `set`. An action stays valid through [`SetSpace::collect_sets`].
    ///
    /// [`SetSpace::collect_sets`]: crate::SetSpace::collect_sets
    pub fn list_edges(
        &mut self,
        rules: RuleSelection,
        core: &[u64],
        set: SetId,
        mut emit: impl FnMut(&[u64], u32),
    ) -> SetResult<()> {
        self.run_operation(|scope, layer| {
            let labels = read_labels(scope, core);
            learning::learn_set(scope, &labels, set)?;
            let mut target_core = core.to_vec();
            for (target_labels, residual) in
                list_core_steps(scope, Source::Rules(rules), &labels, set)?
            {
                let (guard, _) = scope.get_terms().split_action(residual);
                if action::apply_action(scope, guard, set, layer)?.is_empty() {
                    continue;
                }
                target_core.copy_from_slice(core);
                for (index, (old, new)) in labels.iter().zip(&target_labels).enumerate() {
                    if old != new {
                        scope.tables.layers[index].toggle_label(old ^ new, &mut target_core);
                    }
                }
                emit(&target_core, residual.0);
            }
            Ok(())
        })
    }

    /// Returns `whole` without its `subset`, and remembers that the difference is its complement.
    pub fn remove_subset(&mut self, whole: SetId, subset: SetId) -> SetResult {
        self.run_operation(|scope, _| algebra::remove_subset(scope, whole, subset))
    }

    /// Returns the states of the non-empty `sources` that the edge with `action` takes into `targets`.
    pub fn select_sources(&mut self, action: u32, sources: SetId, targets: SetId) -> SetResult {
        self.run_operation(|scope, layer| {
            backward::select_sources(scope, TermId(action), (sources, targets), layer)
        })
    }
}
