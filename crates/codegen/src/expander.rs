//! Expands batches of states.

use std::sync::Arc;

use fleetcheck_model::{Expander, Expansion, FailureId, Model, Part, PropertyKind, Transition};

use crate::CompiledModel;

pub struct NativeExpander {
    model: Arc<CompiledModel>,
}

impl NativeExpander {
    pub fn new(model: Arc<CompiledModel>) -> Self {
        Self { model }
    }
}

impl Expander for NativeExpander {
    fn expand_states(
        &mut self,
        states: &[u64],
        selected: Option<&[u64]>,
        expansion: &mut Expansion,
        covers: &mut [u8],
    ) {
        let description = self.model.get_description();
        let set_length = description.rules.len().div_ceil(64);
        expansion.reset(description.word_count);
        for (source, state) in states.chunks_exact(description.word_count).enumerate() {
            for rule in 0..description.rules.len() {
                if selected.is_none_or(|sets| {
                    sets[source * set_length + rule / 64] >> (rule % 64) & 1 != 0
                }) {
                    let transition = Transition {
                        source: source as u32,
                        rule: rule as u32,
                    };
                    expansion.record_firing(transition, |successor| {
                        self.model.fire_rule(rule, state, successor, covers)
                    });
                }
            }
        }
    }

    fn check_state(&mut self, state: &[u64], covers: &mut [u8]) -> Result<bool, FailureId> {
        self.model
            .get_filters()
            .check_state(Part::Core, state, covers)
    }

    fn evaluate_property(
        &mut self,
        kind: PropertyKind,
        index: usize,
        state: &[u64],
    ) -> Result<bool, FailureId> {
        self.model.evaluate_property(kind, index, state)
    }
}
