//! Routines that evaluate properties.

use cranelift_codegen::ir::types::I8;
use cranelift_codegen::ir::{Block, InstBuilder, MemFlagsData};
use fleetcheck_model::analysis::Analysis;
use fleetcheck_model::ir::{Effects, Expr};

use super::Emitter;
use super::access::SlotKind;
use super::filter::emit_any_candidate;
use crate::filter_plan::Check;

impl Emitter<'_> {
    /// The routine takes the state.
    pub fn emit_condition(&mut self, analysis: &Analysis, condition: &Expr) {
        let [state, ..] = self.begin_entry();
        self.state.pointer = Some(state);
        let false_block = self.builder.create_block();
        self.require_isolated_condition(analysis, condition, false_block);
        self.end_routine(false_block);
    }

    /// The routine takes the state and, third, the covers. It is false if an invariant is false or
    /// fails, and fails if a cover condition does.
    pub fn emit_check(&mut self, analysis: &Analysis, check: &Check) {
        let [state, _, covers] = self.begin_entry();
        self.state.pointer = Some(state);
        self.covers = Some(covers);
        let false_block = self.builder.create_block();
        if let Some(plan) = &check.violations {
            let (is_violated, next) = (emit_any_candidate(self, plan), self.builder.create_block());
            self.ins().brif(is_violated, false_block, &[], next, &[]);
            self.enter_block(next);
        }
        let cover_stop_block = self.replace_stop_block();
        for invariant in &check.invariants {
            self.require_isolated_condition(analysis, invariant, false_block);
        }
        let covers_block = self.builder.create_block();
        self.ins().jump(covers_block, &[]);
        self.enter_stop_block();
        self.ins().jump(false_block, &[]);
        self.stop_block = cover_stop_block;
        self.enter_block(covers_block);
        for (index, condition) in &check.covers {
            self.emit_cover_declaration(analysis, *index, condition);
        }
        self.end_routine(false_block);
    }

    /// A cover that has been hit is evaluated again only if its condition may fail.
    fn emit_cover_declaration(&mut self, analysis: &Analysis, index: usize, condition: &Expr) {
        let next = self.builder.create_block();
        if !condition.get_effects().contains(Effects::FAIL) {
            let (covers, body) = (self.get_covers(), self.builder.create_block());
            let is_hit = self
                .ins()
                .load(I8, MemFlagsData::trusted(), covers, index as i32);
            self.ins().brif(is_hit, next, &[], body, &[]);
            self.enter_block(body);
        }
        self.require_isolated_condition(analysis, condition, next);
        self.emit_cover(index);
        self.ins().jump(next, &[]);
        self.enter_block(next);
    }

    /// Continues only if `condition` holds, and otherwise jumps to `otherwise`.
    /// Its writes and cover hits go to scratch buffers.
    fn require_isolated_condition(
        &mut self,
        analysis: &Analysis,
        condition: &Expr,
        otherwise: Block,
    ) {
        let effects = analysis.get_footprint(condition).effects;
        let (state, covers) = (self.state.clone(), self.covers);
        assert!(
            !effects.contains(Effects::ABANDON),
            "a condition can be abandoned"
        );
        self.begin_condition(condition);
        if effects.contains(Effects::WRITE_STATE) {
            let copy = self.allocate_words(SlotKind::StateCopy, self.runtime.word_count);
            self.move_state_to(copy, &[]);
        }
        self.require_condition(condition, otherwise);
        (self.state, self.covers) = (state, covers);
    }

    /// Gives `condition` fresh locals, and a buffer that absorbs its cover hits.
    pub(super) fn begin_condition(&mut self, condition: &Expr) {
        self.begin_locals(&[condition]);
        if condition.get_effects().contains(Effects::COVER) {
            self.covers =
                Some(self.allocate_words(SlotKind::Covers, self.runtime.cover_count.div_ceil(8)));
        }
    }
}
