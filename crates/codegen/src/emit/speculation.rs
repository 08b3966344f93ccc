//! Control flow without branches.
//!
//! Consecutive states differ in unpredictable ways, and one mispredicted branch costs as much as
//! dozens of instructions. So small conditionals compute both sides.

use cranelift_codegen::ir::condcodes::IntCC;
use cranelift_codegen::ir::{InstBuilder, Value};
use cranelift_frontend::FunctionBuilder;
use fleetcheck_model::ir::{Effects, Expr, Kind, Label};

use super::Emitter;

/// The largest expression, in nodes, that is computed in full rather than branched over.
const MAX_SPECULATION_SIZE: usize = 64;

#[derive(Default)]
pub struct Speculation {
    /// The conjunction of the enclosing conditions. `None` is true.
    condition: Option<Value>,
    blocks: Vec<SpeculativeBlock>,
}

struct SpeculativeBlock {
    label: Label,
    /// The flag that an exit was taken, and the value of that exit.
    exit: Option<(Value, Value)>,
}

impl Speculation {
    /// Returns the flag that the conditions hold and no exit was taken, or `None` if that is certain.
    pub fn emit_predicate(&self, builder: &mut FunctionBuilder) -> Option<Value> {
        let exits = self.blocks.iter().filter_map(|block| block.exit);
        exits.fold(self.condition, |predicate, (has_exited, _)| {
            let is_inside = builder.ins().icmp_imm_s(IntCC::Equal, has_exited, 0);
            Some(predicate.map_or(is_inside, |flag| builder.ins().band(flag, is_inside)))
        })
    }
}

/// Returns whether `expr` can be emitted without branches.
pub fn can_speculate(expr: &Expr) -> bool {
    (Effects::FAIL | Effects::WRITE_STATE | Effects::WRITE_LOCAL).contains(expr.get_effects())
}

impl Emitter<'_> {
    pub(super) fn should_begin_speculation(&self, expr: &Expr) -> bool {
        self.speculation.is_none()
            && matches!(
                expr.get_kind(),
                Kind::All(_) | Kind::Any(_) | Kind::If(..) | Kind::Block(..)
            )
            && expr.get_size() <= MAX_SPECULATION_SIZE
            && can_speculate(expr)
    }

    /// Runs `emit`, which emits an expression that satisfies [`can_speculate`], without branches.
    pub(super) fn emit_speculatively(&mut self, emit: impl FnOnce(&mut Self) -> Value) -> Value {
        self.speculation = Some(Speculation::default());
        let result = emit(self);
        self.speculation = None;
        result
    }

    /// Returns the flag that the current code applies, or `None` if it always does.
    pub(super) fn get_predicate(&mut self) -> Option<Value> {
        self.speculation.as_ref()?.emit_predicate(&mut self.builder)
    }

    pub(super) fn apply_predicate(&mut self, flag: Value) -> Value {
        let predicate = self.get_predicate();
        self.conjoin_flags(predicate, flag)
    }

    /// Returns `new` where the current code applies, and otherwise the result of `emit_old`.
    pub(super) fn select_if_active(
        &mut self,
        new: Value,
        emit_old: impl FnOnce(&mut Self) -> Value,
    ) -> Value {
        let Some(predicate) = self.get_predicate() else {
            return new;
        };
        let old = emit_old(self);
        self.ins().select(predicate, new, old)
    }

    pub(super) fn conjoin_flags(&mut self, left: Option<Value>, right: Value) -> Value {
        left.map_or(right, |left| self.ins().band(left, right))
    }

    pub(super) fn speculate_if(
        &mut self,
        condition: &Expr,
        then: &Expr,
        otherwise: &Expr,
    ) -> Value {
        let flag = self.emit_flag(condition);
        let [then, otherwise] = [(then, true), (otherwise, false)]
            .map(|(arm, truth)| self.emit_assuming(flag, truth, arm, Self::emit_value));
        self.ins().select(flag, then, otherwise)
    }

    pub(super) fn speculate_connective(&mut self, items: &[Expr], is_conjunction: bool) -> Value {
        let is_pure = |item: &Expr| item.get_effects().is_empty();
        let mut result = None;
        for run in items.chunk_by(|left, right| is_pure(left) && is_pure(right)) {
            let (mut flags, rest) = self.emit_masked_comparisons(run, is_conjunction);
            flags.extend(rest.into_iter().map(|item| match result {
                Some(flag) => self.emit_assuming(flag, is_conjunction, item, Self::emit_flag),
                None => self.emit_flag(item),
            }));
            result = result
                .into_iter()
                .chain(flags)
                .reduce(|left, right| match is_conjunction {
                    true => self.ins().band(left, right),
                    false => self.ins().bor(left, right),
                });
        }
        result.expect("a connective has operands")
    }

    pub(super) fn speculate_block(&mut self, label: Label, body: &Expr) -> Value {
        self.get_speculation()
            .blocks
            .push(SpeculativeBlock { label, exit: None });
        let value = self.emit_value(body);
        match self
            .get_speculation()
            .blocks
            .pop()
            .and_then(|block| block.exit)
        {
            Some((has_exited, exit_value)) => self.ins().select(has_exited, exit_value, value),
            None => value,
        }
    }

    pub(super) fn speculate_exit(&mut self, label: Label, value: Value) {
        let is_taken = self
            .get_predicate()
            .unwrap_or_else(|| self.emit_constant_flag(true));
        let blocks = &self.get_speculation().blocks;
        let index = blocks
            .iter()
            .rposition(|block| block.label == label)
            .expect("an exit lies in its block");
        let exit = match blocks[index].exit {
            Some((has_exited, earlier)) => (
                self.ins().bor(has_exited, is_taken),
                self.ins().select(has_exited, earlier, value),
            ),
            None => (is_taken, value),
        };
        self.get_speculation().blocks[index].exit = Some(exit);
    }

    /// Emits `expr` so that its effects apply only where `flag` equals `truth`.
    fn emit_assuming(
        &mut self,
        flag: Value,
        truth: bool,
        expr: &Expr,
        emit: fn(&mut Self, &Expr) -> Value,
    ) -> Value {
        if expr.get_effects().is_empty() {
            return emit(self, expr);
        }
        let flag = if truth { flag } else { self.negate_flag(flag) };
        let outer = self.get_speculation().condition;
        self.get_speculation().condition = Some(self.conjoin_flags(outer, flag));
        let result = emit(self, expr);
        self.get_speculation().condition = outer;
        result
    }

    fn get_speculation(&mut self) -> &mut Speculation {
        self.speculation
            .as_mut()
            .expect("the emitter is speculating")
    }
}
