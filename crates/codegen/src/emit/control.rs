//! Control flow with branches.

use cranelift_codegen::ir::types::I64;
use cranelift_codegen::ir::{Block, InstBuilder, Value};
use fleetcheck_model::FailureId;
use fleetcheck_model::ir::{Expr, Kind, Label};

use super::{Emitter, Status};

impl Emitter<'_> {
    /// Ends the current block with a jump to `then` or `otherwise`.
    pub(super) fn emit_branch(&mut self, condition: &Expr, then: Block, otherwise: Block) {
        match condition.get_kind() {
            Kind::Not(operand) => self.emit_branch(operand, otherwise, then),
            Kind::All(items) | Kind::Any(items) if !self.should_begin_speculation(condition) => {
                let is_conjunction = matches!(condition.get_kind(), Kind::All(_));
                for item in items {
                    let next = self.builder.create_block();
                    let (then, otherwise) = if is_conjunction {
                        (next, otherwise)
                    } else {
                        (then, next)
                    };
                    self.emit_branch(item, then, otherwise);
                    self.enter_block(next);
                }
                self.ins()
                    .jump(if is_conjunction { then } else { otherwise }, &[]);
            }
            Kind::Sequence(items) => {
                let last = self.emit_leading_statements(items);
                self.emit_branch(last, then, otherwise);
            }
            _ => {
                let flag = self.emit_flag(condition);
                self.ins().brif(flag, then, &[], otherwise, &[]);
            }
        }
    }

    /// Continues only if `condition` holds, and otherwise jumps to `otherwise`.
    pub(super) fn require_condition(&mut self, condition: &Expr, otherwise: Block) {
        if condition.get_constant() != Some(1) {
            let next = self.builder.create_block();
            self.emit_branch(condition, next, otherwise);
            self.enter_block(next);
        }
    }

    pub(super) fn emit_if(&mut self, condition: &Expr, then: &Expr, otherwise: &Expr) -> Value {
        if self.speculation.is_some() {
            return self.speculate_if(condition, then, otherwise);
        }
        let [then_block, otherwise_block] = [(); 2].map(|()| self.builder.create_block());
        let (join_block, result) = self.create_join_block();
        self.emit_branch(condition, then_block, otherwise_block);
        for (block, arm) in [(then_block, then), (otherwise_block, otherwise)] {
            self.enter_block(block);
            let value = self.emit_value(arm);
            self.ins().jump(join_block, &[value.into()]);
        }
        self.enter_block(join_block);
        result
    }

    pub(super) fn emit_block(&mut self, label: Label, body: &Expr) -> Value {
        if self.speculation.is_some() {
            return self.speculate_block(label, body);
        }
        let (join_block, result) = self.create_join_block();
        self.exits.push((label, join_block));
        let value = self.emit_value(body);
        self.exits.pop();
        self.ins().jump(join_block, &[value.into()]);
        self.enter_block(join_block);
        result
    }

    pub(super) fn emit_exit(&mut self, label: Label, value: &Expr) {
        let value = self.emit_value(value);
        if self.speculation.is_some() {
            return self.speculate_exit(label, value);
        }
        let &(_, target) = self
            .exits
            .iter()
            .rfind(|exit| exit.0 == label)
            .expect("an exit lies in its block");
        self.ins().jump(target, &[value.into()]);
        self.enter_unreachable_block();
    }

    pub(super) fn emit_loop(&mut self, body: &Expr, limit: FailureId) {
        self.run_with_budget(|emitter| {
            let header = emitter.builder.create_block();
            emitter.ins().jump(header, &[]);
            emitter.builder.switch_to_block(header);
            emitter.emit_value(body);
            emitter.consume_step(limit);
            emitter.ins().jump(header, &[]);
            emitter.builder.seal_block(header);
        });
        self.enter_unreachable_block();
    }

    /// Ends the routine with `status`, if the predicate holds.
    pub(super) fn emit_stop(&mut self, status: Status) {
        if let (Some(_), Status::Failed(failure)) = (&self.speculation, status) {
            let flag = self.emit_constant_flag(true);
            return self.fail_if(flag, failure);
        }
        let (code, stop_block) = (self.emit_constant(status.encode()), self.stop_block);
        self.ins().jump(stop_block, &[code.into()]);
        self.enter_unreachable_block();
    }

    /// Fails if `flag` and the predicate hold. Failures are rare, so speculative code branches too.
    pub(super) fn fail_if(&mut self, flag: Value, failure: FailureId) {
        let flag = self.apply_predicate(flag);
        if let Some(variable) = self.failure_flag {
            let previous = self.builder.use_var(variable);
            let has_failed = self.ins().bor(previous, flag);
            return self.builder.def_var(variable, has_failed);
        }
        self.stop_if(flag, |emitter| {
            emitter.emit_constant(Status::Failed(failure).encode())
        });
    }

    /// Ends the routine if `flag` holds, with the status that `emit_status` computes out of line.
    pub(super) fn stop_if(&mut self, flag: Value, emit_status: impl FnOnce(&mut Self) -> Value) {
        let [cold, next] = [(); 2].map(|()| self.builder.create_block());
        self.ins().brif(flag, cold, &[], next, &[]);
        self.builder.set_cold_block(cold);
        self.enter_block(cold);
        let (status, stop_block) = (emit_status(self), self.stop_block);
        self.ins().jump(stop_block, &[status.into()]);
        self.enter_block(next);
    }

    fn create_join_block(&mut self) -> (Block, Value) {
        let block = self.builder.create_block();
        (block, self.builder.append_block_param(block, I64))
    }

    /// Gives the code after a jump a block to go into. Cranelift removes it.
    fn enter_unreachable_block(&mut self) {
        let block = self.builder.create_block();
        self.enter_block(block);
    }
}
