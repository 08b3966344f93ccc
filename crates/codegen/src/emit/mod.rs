//! Translates the IR to Cranelift IR.
//!
//! A *flag* is an `i8` that is 0 or 1; every other value is an `i64`. Code is emitted either with
//! branches or *speculatively*: both sides of each condition are computed, and a predicate flag
//! masks the stores and failures of the side that does not apply.

mod access;
mod arithmetic;
mod call;
mod condition;
mod control;
mod filter;
mod locals;
mod operand;
mod patterns;
mod routine;
mod row_keys;
mod row_sort;
mod speculation;
mod state;

use cranelift_codegen::ir::condcodes::IntCC;
use cranelift_codegen::ir::types::{I8, I64};
use cranelift_codegen::ir::{Block, InstBuilder, MemFlagsData, StackSlot, Value};
use cranelift_codegen::isa::TargetFrontendConfig;
use cranelift_frontend::{FuncInstBuilder, FunctionBuilder, Variable};
use fleetcheck_model::FailureId;
use fleetcheck_model::ir::{Expr, Kind, Label};
use rustc_hash::FxHashMap;

use self::access::SlotKind;
use self::call::Budget;
pub use self::filter::emit_filter;
use self::locals::Locals;
pub use self::row_sort::emit_row_routine;
use self::speculation::Speculation;
use self::state::{StateAccess, StateStorage};
use crate::runtime::Runtime;

/// How a routine ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    /// A guard or a condition is false, or the rule is abandoned.
    False,
    True,
    Failed(FailureId),
}

impl Status {
    fn encode(self) -> i64 {
        match self {
            Self::False => 0,
            Self::True => 1,
            Self::Failed(failure) => 2 + i64::from(failure),
        }
    }

    /// Returns the result of a condition or a check.
    #[inline]
    pub fn into_truth(self) -> Result<bool, FailureId> {
        match self {
            Self::Failed(failure) => Err(failure),
            _ => Ok(self != Self::False),
        }
    }

    #[inline]
    pub fn decode(code: u64) -> Self {
        match code {
            0 => Self::False,
            1 => Self::True,
            _ => Self::Failed((code - 2) as FailureId),
        }
    }
}

/// Emits one routine.
pub struct Emitter<'a> {
    builder: FunctionBuilder<'a>,
    runtime: &'a Runtime,
    /// Receives the status of a failure or of an abandoned rule.
    stop_block: Block,
    /// If set, speculative code sets this flag on a failure and continues with arbitrary values.
    failure_flag: Option<Variable>,
    state: StateStorage,
    locals: Locals,
    stack_slots: FxHashMap<SlotKind, StackSlot>,
    covers: Option<Value>,
    budget: Budget,
    /// The continuations of the enclosing blocks that were emitted with branches.
    exits: Vec<(Label, Block)>,
    speculation: Option<Speculation>,
}

impl<'a> Emitter<'a> {
    pub fn new(mut builder: FunctionBuilder<'a>, runtime: &'a Runtime) -> Self {
        let stop_block = builder.create_block();
        builder.append_block_param(stop_block, I64);
        Self {
            builder,
            runtime,
            stop_block,
            failure_flag: None,
            state: StateStorage::default(),
            locals: Locals::default(),
            stack_slots: FxHashMap::default(),
            covers: None,
            budget: Budget::default(),
            exits: Vec::new(),
            speculation: None,
        }
    }

    pub fn finish_routine(mut self, config: TargetFrontendConfig) {
        self.builder.seal_all_blocks();
        self.builder.finalize(config);
    }

    fn ins(&mut self) -> FuncInstBuilder<'_, 'a> {
        self.builder.ins()
    }

    fn access_state(&mut self) -> StateAccess<'_, 'a> {
        StateAccess {
            builder: &mut self.builder,
            state: &self.state,
            speculation: self.speculation.as_ref(),
        }
    }

    fn emit_constant(&mut self, value: i64) -> Value {
        self.ins().iconst(I64, value)
    }

    fn emit_constant_flag(&mut self, value: bool) -> Value {
        self.ins().iconst(I8, i64::from(value))
    }

    fn negate_flag(&mut self, flag: Value) -> Value {
        self.ins().icmp_imm_s(IntCC::Equal, flag, 0)
    }

    /// Continues in `block`, all of whose predecessors have been emitted.
    fn enter_block(&mut self, block: Block) {
        self.builder.switch_to_block(block);
        self.builder.seal_block(block);
    }

    fn emit_value(&mut self, expr: &Expr) -> Value {
        if self.should_begin_speculation(expr) {
            return self.emit_speculatively(|emitter| emitter.emit_value(expr));
        }
        match expr.get_kind() {
            Kind::Constant(value) => return self.emit_constant(*value),
            Kind::Binary(operator, left, right, failure)
                if operator.negate_comparison().is_none() =>
            {
                return self.emit_arithmetic(*operator, left, right, *failure);
            }
            Kind::Binary(..) | Kind::Not(_) | Kind::All(_) | Kind::Any(_) | Kind::Compare(..) => {
                let flag = self.emit_flag(expr);
                return self.ins().uextend(I64, flag);
            }
            Kind::Check(value, allowed, failure) => {
                return self.emit_range_check(value, *allowed, *failure);
            }
            Kind::If(condition, then, otherwise) => {
                return self.emit_if(condition, then, otherwise);
            }
            Kind::Sequence(items) => {
                let last = self.emit_leading_statements(items);
                return self.emit_value(last);
            }
            Kind::Block(label, body) => return self.emit_block(*label, body),
            Kind::Call(function, arguments, limit) => {
                return self.emit_call(*function, arguments, *limit);
            }
            Kind::Load(location) => return self.emit_load(location),
            Kind::Address(location, ..) => return self.emit_address(location),
            Kind::Exit(label, value) => self.emit_exit(*label, value),
            Kind::Loop(body, limit) => self.emit_loop(body, *limit),
            Kind::Fail(failure) => self.emit_stop(Status::Failed(*failure)),
            Kind::Abandon => self.emit_stop(Status::False),
            Kind::Cover(index) => self.emit_cover(*index),
            Kind::Store(location, value) => self.emit_store(location, value),
            Kind::Undefine(location, length) => self.emit_undefine(location, *length),
            Kind::Copy(target, source, length) => self.emit_copy(target, source, *length),
        }
        self.emit_constant(0)
    }

    fn emit_flag(&mut self, expr: &Expr) -> Value {
        if self.should_begin_speculation(expr) {
            return self.emit_speculatively(|emitter| emitter.emit_flag(expr));
        }
        match expr.get_kind() {
            Kind::Binary(operator, left, right, _)
                if let Some(code) = arithmetic::get_condition_code(*operator) =>
            {
                let (left, right) = (self.emit_value(left), self.emit_value(right));
                self.ins().icmp(code, left, right)
            }
            // A stored Boolean is tested on its code.
            _ if let Some((code, addend)) = expr.split_sum() => {
                let code = self.emit_value(code);
                self.ins()
                    .icmp_imm_s(IntCC::NotEqual, code, addend.wrapping_neg())
            }
            Kind::Not(operand) => {
                let flag = self.emit_flag(operand);
                self.negate_flag(flag)
            }
            Kind::All(items) | Kind::Any(items) if self.speculation.is_some() => {
                self.speculate_connective(items, matches!(expr.get_kind(), Kind::All(_)))
            }
            Kind::All(_) | Kind::Any(_) => {
                let value = self.emit_if(expr, &Expr::boolean(true), &Expr::boolean(false));
                self.ins().ireduce(I8, value)
            }
            Kind::Compare(left, right, length) => self.emit_compare(left, right, *length),
            _ => {
                let value = self.emit_value(expr);
                self.ins().icmp_imm_s(IntCC::NotEqual, value, 0)
            }
        }
    }

    fn get_covers(&self) -> Value {
        self.covers
            .expect("a routine that may hit a cover has a buffer for it")
    }

    fn emit_cover(&mut self, index: usize) {
        assert!(
            index < self.runtime.cover_count,
            "cover {index} is not declared"
        );
        let (hit, covers) = (self.emit_constant_flag(true), self.get_covers());
        self.ins()
            .store(MemFlagsData::trusted(), hit, covers, index as i32);
    }
}
