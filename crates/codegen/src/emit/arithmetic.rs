//! Checked arithmetic and range checks.

use cranelift_codegen::ir::condcodes::IntCC;
use cranelift_codegen::ir::{InstBuilder, Value};
use fleetcheck_model::FailureId;
use fleetcheck_model::ir::{Expr, Interval, Operator};

use super::Emitter;

pub fn get_condition_code(operator: Operator) -> Option<IntCC> {
    Some(match operator {
        Operator::Equal => IntCC::Equal,
        Operator::NotEqual => IntCC::NotEqual,
        Operator::Less => IntCC::SignedLessThan,
        Operator::LessEqual => IntCC::SignedLessThanOrEqual,
        Operator::Greater => IntCC::SignedGreaterThan,
        Operator::GreaterEqual => IntCC::SignedGreaterThanOrEqual,
        _ => return None,
    })
}

impl Emitter<'_> {
    pub(super) fn emit_arithmetic(
        &mut self,
        operator: Operator,
        left: &Expr,
        right: &Expr,
        failure: Option<FailureId>,
    ) -> Value {
        let (x, y) = (self.emit_value(left), self.emit_value(right));
        let (result, has_failed) = match (operator, failure) {
            (Operator::Add, Some(_)) => self.ins().sadd_overflow(x, y),
            (Operator::Subtract, Some(_)) => self.ins().ssub_overflow(x, y),
            (Operator::Multiply, Some(_)) => self.ins().smul_overflow(x, y),
            (Operator::Divide | Operator::Remainder, _) => self.emit_division(operator, x, y),
            (Operator::Add, None) => return self.ins().iadd(x, y),
            (Operator::Subtract, None) => return self.ins().isub(x, y),
            (Operator::Multiply, None) => return self.ins().imul(x, y),
            (Operator::BitAnd, _) => return self.ins().band(x, y),
            (Operator::BitOr, _) => return self.ins().bor(x, y),
            (Operator::BitXor, _) => return self.ins().bxor(x, y),
            (Operator::ShiftLeft, _) => return self.ins().ishl(x, y),
            (Operator::ShiftRight, _) => return self.ins().sshr(x, y),
            _ => unreachable!("{operator:?} yields a flag"),
        };
        if let Some(failure) = failure {
            self.fail_if(has_failed, failure);
        }
        result
    }

    /// Replaces a divisor that would trap even where ranges exclude it, because speculative code
    /// runs on values outside their ranges. The test folds away for a constant divisor.
    fn emit_division(
        &mut self,
        operator: Operator,
        dividend: Value,
        divisor: Value,
    ) -> (Value, Value) {
        let is_zero = self.ins().icmp_imm_s(IntCC::Equal, divisor, 0);
        let is_minus_one = self.ins().icmp_imm_s(IntCC::Equal, divisor, -1);
        let is_minimum = self.ins().icmp_imm_s(IntCC::Equal, dividend, i64::MIN);
        let overflows = self.ins().band(is_minus_one, is_minimum);
        let has_failed = self.ins().bor(is_zero, overflows);
        let one = self.emit_constant(1);
        let divisor = self.ins().select(has_failed, one, divisor);
        let result = match operator {
            Operator::Divide => self.ins().sdiv(dividend, divisor),
            _ => self.ins().srem(dividend, divisor),
        };
        (result, has_failed)
    }

    pub(super) fn emit_range_check(
        &mut self,
        operand: &Expr,
        allowed: Interval,
        failure: FailureId,
    ) -> Value {
        let value = self.emit_value(operand);
        let range = operand.get_range();
        let is_outside = if range.high <= allowed.high {
            self.ins()
                .icmp_imm_s(IntCC::SignedLessThan, value, allowed.low)
        } else if range.low >= allowed.low {
            self.ins()
                .icmp_imm_s(IntCC::SignedGreaterThan, value, allowed.high)
        } else {
            let offset = self.ins().iadd_imm_s(value, allowed.low.wrapping_neg());
            self.ins().icmp_imm_s(
                IntCC::UnsignedGreaterThan,
                offset,
                allowed.high.wrapping_sub(allowed.low),
            )
        };
        self.fail_if(is_outside, failure);
        value
    }
}
