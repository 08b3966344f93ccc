//! Calls, and the budgets that bound loops and recursion.
//!
//! A function takes the state, the covers, the budget and the call depth, then its parameters. It
//! returns a status and its result.

use cranelift_codegen::ir::condcodes::IntCC;
use cranelift_codegen::ir::types::I64;
use cranelift_codegen::ir::{AbiParam, InstBuilder, MemFlagsData, Signature, Value};
use fleetcheck_model::FailureId;
use fleetcheck_model::ir::{Expr, Function, MAX_CALL_DEPTH, MAX_RECURSION_BYTES, MAX_STEP_COUNT};

use super::access::SlotKind;
use super::{Emitter, Status};
use crate::runtime::Helper;

/// Byte offsets in the budget.
const STEPS_OFFSET: i32 = 0;
const STACK_LIMIT_OFFSET: i32 = 8;

#[derive(Default)]
pub struct Budget {
    /// Points to the remaining steps and the stack limit, inside a loop or a function.
    pointer: Option<Value>,
    /// The number of active calls, inside a function.
    call_depth: Option<Value>,
}

impl Emitter<'_> {
    pub fn emit_function(&mut self, function: &Function) {
        let arguments = self.begin_routine(4 + function.parameter_count, 2);
        let &[state, covers, budget, call_depth, ref parameters @ ..] = &arguments[..] else {
            unreachable!("a function has four implicit parameters");
        };
        self.state.pointer = Some(state);
        self.state.is_writable = true;
        self.covers = Some(covers);
        self.budget = Budget {
            pointer: Some(budget),
            call_depth: Some(call_depth),
        };
        self.begin_locals(&[&function.body]);
        parameters
            .iter()
            .enumerate()
            .for_each(|(local, value)| self.set_local(local, *value));
        let result = self.emit_value(&function.body);
        let status = self.emit_constant(Status::True.encode());
        self.ins().return_(&[status, result]);
        let status = self.enter_stop_block();
        self.ins().return_(&[status, status]);
    }

    pub(super) fn emit_call(
        &mut self,
        function: usize,
        arguments: &[Expr],
        limit: FailureId,
    ) -> Value {
        let arguments: Vec<_> = arguments
            .iter()
            .map(|argument| self.emit_value(argument))
            .collect();
        self.run_with_budget(|emitter| {
            emitter.consume_step(limit);
            let call_depth = emitter.check_call_depth(limit);
            let entry =
                emitter.emit_constant(emitter.runtime.function_table[function].as_ptr() as i64);
            let callee = emitter.ins().load(I64, MemFlagsData::trusted(), entry, 0);
            let covers = emitter.get_covers();
            let implicit = [
                emitter.state.get_pointer(),
                covers,
                emitter.get_budget(),
                call_depth,
            ];
            let results = emitter.call_address(callee, &[&implicit[..], &arguments].concat(), 2);
            let has_stopped =
                emitter
                    .ins()
                    .icmp_imm_s(IntCC::NotEqual, results[0], Status::True.encode());
            emitter.stop_if(has_stopped, |_| results[0]);
            results[1]
        })
    }

    /// Calls `helper` on `length` slots, or on none where the predicate is false.
    pub(super) fn call_helper(
        &mut self,
        helper: Helper,
        reference: Value,
        operand: Value,
        length: usize,
    ) -> Value {
        let length = self.emit_constant(length as i64);
        let length = self.select_if_active(length, |emitter| emitter.emit_constant(0));
        let callee = self.emit_constant(helper as usize as i64);
        let runtime = self.emit_constant(std::ptr::from_ref(self.runtime) as i64);
        self.call_address(
            callee,
            &[
                runtime,
                self.state.get_pointer(),
                reference,
                operand,
                length,
            ],
            1,
        )[0]
    }

    /// Runs `emit` with the budget of the enclosing loop or call, or else with a full one.
    pub(super) fn run_with_budget<R>(&mut self, emit: impl FnOnce(&mut Self) -> R) -> R {
        let outer = self.budget.pointer;
        if outer.is_none() {
            let budget = self.allocate_words(SlotKind::Budget, 2);
            let steps = self.emit_constant(MAX_STEP_COUNT as i64);
            let stack_limit = self.ins().get_stack_pointer(I64);
            let stack_limit = self
                .ins()
                .iadd_imm_s(stack_limit, -(MAX_RECURSION_BYTES as i64));
            self.ins()
                .store(MemFlagsData::trusted(), steps, budget, STEPS_OFFSET);
            self.ins().store(
                MemFlagsData::trusted(),
                stack_limit,
                budget,
                STACK_LIMIT_OFFSET,
            );
            self.budget.pointer = Some(budget);
        }
        let result = emit(self);
        self.budget.pointer = outer;
        result
    }

    pub(super) fn consume_step(&mut self, limit: FailureId) {
        let budget = self.get_budget();
        let steps = self
            .ins()
            .load(I64, MemFlagsData::trusted(), budget, STEPS_OFFSET);
        let is_exhausted = self.ins().icmp_imm_s(IntCC::Equal, steps, 0);
        self.fail_if(is_exhausted, limit);
        let steps = self.ins().iadd_imm_s(steps, -1);
        self.ins()
            .store(MemFlagsData::trusted(), steps, budget, STEPS_OFFSET);
    }

    /// Fails if one more call is too many, and returns the call depth inside it.
    fn check_call_depth(&mut self, limit: FailureId) -> Value {
        let Some(call_depth) = self.budget.call_depth else {
            return self.emit_constant(1);
        };
        let budget = self.get_budget();
        let stack_limit = self
            .ins()
            .load(I64, MemFlagsData::trusted(), budget, STACK_LIMIT_OFFSET);
        let stack_pointer = self.ins().get_stack_pointer(I64);
        let is_stack_full = self
            .ins()
            .icmp(IntCC::UnsignedLessThan, stack_pointer, stack_limit);
        let is_too_deep = self.ins().icmp_imm_u(
            IntCC::UnsignedGreaterThanOrEqual,
            call_depth,
            MAX_CALL_DEPTH as i64,
        );
        let has_failed = self.ins().bor(is_stack_full, is_too_deep);
        self.fail_if(has_failed, limit);
        self.ins().iadd_imm_u(call_depth, 1)
    }

    fn get_budget(&self) -> Value {
        self.budget
            .pointer
            .expect("loops and calls run with a budget")
    }

    pub(super) fn create_signature(
        &self,
        parameter_count: usize,
        result_count: usize,
    ) -> Signature {
        Signature {
            params: vec![AbiParam::new(I64); parameter_count],
            returns: vec![AbiParam::new(I64); result_count],
            call_conv: self.builder.func.signature.call_conv,
        }
    }

    fn call_address(
        &mut self,
        callee: Value,
        arguments: &[Value],
        result_count: usize,
    ) -> Vec<Value> {
        let signature = self
            .builder
            .import_signature(self.create_signature(arguments.len(), result_count));
        let call = self.ins().call_indirect(signature, callee, arguments);
        self.builder.inst_results(call).to_vec()
    }
}
