//! Loads, stores, copies and comparisons of slots.

use cranelift_codegen::ir::condcodes::IntCC;
use cranelift_codegen::ir::types::{I8, I64};
use cranelift_codegen::ir::{InstBuilder, StackSlotData, StackSlotKind, Value};
use fleetcheck_model::ir::{Base, Expr, Kind, Location};

use super::Emitter;
use crate::runtime;

/// Longer aggregates go through a helper, unless they are at a static position in the state.
const MAX_INLINE_LENGTH: usize = 128;

/// Returns whether the operation needs its operands in memory, for a helper or a callee.
pub fn needs_references(kind: &Kind) -> bool {
    matches!(kind, Kind::Address(..) | Kind::Call(..))
        || kind
            .get_accesses()
            .any(|access| needs_helper(&[access.location], access.length))
}

fn needs_helper(locations: &[&Location], length: usize) -> bool {
    locations.iter().any(|location| match location.base {
        Base::Reference(_) => true,
        Base::State if location.is_static() => false,
        _ => length > MAX_INLINE_LENGTH,
    })
}

/// The purpose of a stack slot. A routine has one live allocation of each kind at a time.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum SlotKind {
    Locals,
    StateCopy,
    Covers,
    Budget,
}

impl Emitter<'_> {
    /// Returns the address of `word_count` uninitialized words on the stack. They replace the previous
    /// allocation of `kind`, so a fused routine needs no more stack than its largest condition.
    pub(super) fn allocate_words(&mut self, kind: SlotKind, word_count: usize) -> Value {
        let size = u32::try_from(8 * word_count)
            .unwrap_or(u32::MAX)
            .min(1 << 24);
        let slot = *self.stack_slots.entry(kind).or_insert_with(|| {
            let data = StackSlotData::new(StackSlotKind::ExplicitSlot, size, 3);
            self.builder.create_sized_stack_slot(data)
        });
        let data = &mut self.builder.func.sized_stack_slots[slot];
        data.size = data.size.max(size);
        self.ins().stack_addr(I64, slot, 0)
    }

    pub(super) fn emit_load(&mut self, location: &Location) -> Value {
        let source = self.evaluate_location(location);
        self.load_run(&source, 0, 1)
    }

    pub(super) fn emit_store(&mut self, location: &Location, value: &Expr) {
        let target = self.evaluate_location(location);
        let value = self.emit_value(value);
        self.store_run(&target, 0, 1, value);
    }

    pub(super) fn set_local(&mut self, local: usize, value: Value) {
        let target = self.evaluate_location(&Location::new(Base::Local, local));
        self.store_run(&target, 0, 1, value);
    }

    pub(super) fn emit_address(&mut self, location: &Location) -> Value {
        let operand = self.evaluate_location(location);
        self.emit_reference(&operand)
    }

    pub(super) fn emit_undefine(&mut self, location: &Location, length: usize) {
        let target = self.evaluate_location(location);
        let zero = self.emit_constant(0);
        if needs_helper(&[location], length) {
            let target = self.emit_reference(&target);
            self.call_helper(runtime::fill_slots, target, zero, length);
            return;
        }
        for (offset, count) in self.split_into_runs(&[&target], length) {
            self.store_run(&target, offset, count, zero);
        }
    }

    pub(super) fn emit_copy(&mut self, target: &Location, source: &Location, length: usize) {
        let is_indirect = needs_helper(&[target, source], length);
        let [target, source] = [target, source].map(|location| self.evaluate_location(location));
        if is_indirect {
            let [target, source] = [target, source].map(|operand| self.emit_reference(&operand));
            self.call_helper(runtime::copy_slots, target, source, length);
            return;
        }
        for (offset, count) in self.split_into_runs(&[&target, &source], length) {
            let value = self.load_run(&source, offset, count);
            self.store_run(&target, offset, count, value);
        }
    }

    pub(super) fn emit_compare(
        &mut self,
        left: &Location,
        right: &Location,
        length: usize,
    ) -> Value {
        let is_indirect = needs_helper(&[left, right], length);
        let [left, right] = [left, right].map(|location| self.evaluate_location(location));
        if is_indirect {
            let [left, right] = [left, right].map(|operand| self.emit_reference(&operand));
            let is_equal = self.call_helper(runtime::compare_slots, left, right, length);
            return self.ins().ireduce(I8, is_equal);
        }
        let mut result = self.emit_constant_flag(true);
        for (offset, count) in self.split_into_runs(&[&left, &right], length) {
            let [left, right] =
                [&left, &right].map(|operand| self.load_run(operand, offset, count));
            let is_equal = self.ins().icmp(IntCC::Equal, left, right);
            result = self.ins().band(result, is_equal);
        }
        result
    }
}
