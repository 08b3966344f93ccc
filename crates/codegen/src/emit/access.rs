//! Loads, stores, copies and comparisons of slots.

use cranelift_codegen::ir::condcodes::IntCC;
use cranelift_codegen::ir::types::{I8, I64};
use cranelift_codegen::ir::{InstBuilder, MemFlagsData, StackSlotData, StackSlotKind, Value};
use cranelift_frontend::Variable;
use fleetcheck_model::ir::{Base, Expr, Kind, Location};
use rustc_hash::FxHashMap;

use super::Emitter;
use super::state::Position;
use crate::runtime;

/// Longer aggregates go through a helper, unless they are at a static position in the state.
const MAX_INLINE_LENGTH: usize = 128;

/// Locals are variables, except those that need an address.
#[derive(Default)]
pub struct Locals {
    variables: FxHashMap<usize, Variable>,
    /// Maps each local in the frame to its index there. Neighbours stay neighbours.
    frame_indexes: FxHashMap<usize, usize>,
    frame: Option<Value>,
}

/// A location whose indexes have been evaluated.
struct Operand {
    base: Base,
    /// The slots that it may denote, the least one first.
    slots: Vec<usize>,
    /// Per dynamic index: its distance from its lowest value, and its stride.
    indexes: Vec<(Value, usize)>,
}

/// Returns whether the operation needs its operands in memory, for a helper or a callee.
pub fn needs_references(kind: &Kind) -> bool {
    matches!(kind, Kind::Address { .. } | Kind::Call(..))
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

impl Emitter<'_> {
    /// Starts a set of locals, all 0, for `exprs`.
    pub(super) fn begin_locals(&mut self, exprs: &[&Expr]) {
        let mut in_frame = Vec::new();
        for expr in exprs {
            expr.visit_nodes(&mut |node| {
                for access in node
                    .get_kind()
                    .get_accesses()
                    .filter(|access| access.location.base == Base::Local)
                {
                    if !access.location.is_static() || needs_references(node.get_kind()) {
                        let slots = access.location.list_slots();
                        in_frame.push(slots[0]..slots[slots.len() - 1] + access.length);
                    }
                }
            });
        }
        in_frame.sort_unstable_by_key(|locals| locals.start);
        self.locals = Locals::default();
        let mut end = 0;
        for locals in in_frame {
            for local in locals.start.max(end)..locals.end {
                self.locals
                    .frame_indexes
                    .insert(local, self.locals.frame_indexes.len());
            }
            end = end.max(locals.end);
        }
        if !self.locals.frame_indexes.is_empty() {
            let length = self.locals.frame_indexes.len();
            let frame = self.allocate_words(length);
            self.clear_words(frame, length);
            self.locals.frame = Some(frame);
        }
    }

    /// Returns the address of `word_count` uninitialized words on the stack.
    pub(super) fn allocate_words(&mut self, word_count: usize) -> Value {
        let size = u32::try_from(8 * word_count)
            .unwrap_or(u32::MAX)
            .min(1 << 24);
        let slot = self.builder.create_sized_stack_slot(StackSlotData::new(
            StackSlotKind::ExplicitSlot,
            size,
            3,
        ));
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

    /// Clamps each index to its range, which keeps speculative accesses in bounds.
    fn evaluate_location(&mut self, location: &Location) -> Operand {
        let mut indexes = Vec::new();
        for index in &location.indexes {
            let (value, range) = (self.emit_value(&index.value), index.value.get_range());
            if range.low < range.high {
                let distance = self.ins().iadd_imm_s(value, -range.low);
                let limit = self.emit_constant(range.high - range.low);
                indexes.push((self.ins().umin(distance, limit), index.stride));
            }
        }
        Operand {
            base: location.base,
            slots: location.list_slots(),
            indexes,
        }
    }

    /// Returns `first` plus the sum of each index times `scale(stride)`.
    fn sum_indexes(
        &mut self,
        operand: &Operand,
        first: Value,
        scale: impl Fn(usize) -> u64,
    ) -> Value {
        operand.indexes.iter().fold(first, |sum, &(index, stride)| {
            let term = self.ins().imul_imm_u(index, scale(stride) as i64);
            self.ins().iadd(sum, term)
        })
    }

    fn emit_reference(&mut self, operand: &Operand) -> Value {
        let first = match operand.base {
            Base::State => self.emit_constant(operand.slots[0] as i64),
            Base::Local => {
                let address = self
                    .find_local_address(operand, 0)
                    .expect("a referenced local is in the frame");
                return self.ins().ushr_imm_u(address, 3);
            }
            Base::Reference(parameter) => {
                let reference = self.emit_load(&Location::new(Base::Local, parameter));
                self.ins().iadd_imm_u(reference, operand.slots[0] as i64)
            }
        };
        self.sum_indexes(operand, first, |stride| stride as u64)
    }

    fn find_local_address(&mut self, operand: &Operand, offset: usize) -> Option<Value> {
        let index = *self
            .locals
            .frame_indexes
            .get(&(operand.slots[0] + offset))?;
        let frame = self.locals.frame?;
        let first = self.ins().iadd_imm_u(frame, 8 * index as i64);
        Some(self.sum_indexes(operand, first, |stride| 8 * stride as u64))
    }

    fn get_variable(&mut self, local: usize) -> Variable {
        *self
            .locals
            .variables
            .entry(local)
            .or_insert_with(|| self.builder.declare_var(I64))
    }

    /// Splits `length` slots into `(offset, count)` pairs that move as one value. Fields move
    /// together where they share a word in every slot that the operands may denote.
    fn split_into_runs(&self, operands: &[&Operand], length: usize) -> Vec<(usize, usize)> {
        let fields = &self.runtime.fields;
        let continues_run = |operand: &&Operand, offset: usize| {
            operand.base == Base::State
                && operand
                    .slots
                    .iter()
                    .all(|slot| fields[slot + offset].shift != 0)
        };
        let mut runs: Vec<(usize, usize)> = Vec::new();
        for offset in 0..length {
            match runs.last_mut() {
                Some(run)
                    if operands
                        .iter()
                        .all(|operand| continues_run(operand, offset)) =>
                {
                    run.1 += 1
                }
                _ => runs.push((offset, 1)),
            }
        }
        runs
    }

    /// Returns the position and width of `count` fields, from `offset` slots after `operand`.
    fn locate_run(&mut self, operand: &Operand, offset: usize, count: usize) -> (Position, u32) {
        let runtime = self.runtime;
        let slot = operand.slots[0] + offset;
        let (first, last) = (
            &runtime.fields[slot],
            &runtime.fields[operand.slots[operand.slots.len() - 1] + offset],
        );
        let position = if operand.indexes.is_empty() {
            Position::Static {
                word: first.word,
                shift: first.shift,
            }
        } else if first.word == last.word {
            let start = self.emit_constant(first.shift.into());
            let shift = self.sum_indexes(operand, start, |stride| {
                runtime.positions[slot + stride] - runtime.positions[slot]
            });
            Position::InWord {
                word: first.word,
                shift,
            }
        } else {
            let table = self.emit_constant(runtime.positions[slot..].as_ptr() as i64);
            let address = self.sum_indexes(operand, table, |stride| 8 * stride as u64);
            let bit = self.ins().load(
                I64,
                MemFlagsData::trusted().with_readonly().with_can_move(),
                address,
                0,
            );
            Position::Dynamic {
                words: first.word..last.word + 1,
                bit,
            }
        };
        (
            position,
            runtime.fields[slot..slot + count]
                .iter()
                .map(|field| field.width)
                .sum(),
        )
    }

    fn load_run(&mut self, source: &Operand, offset: usize, count: usize) -> Value {
        match source.base {
            Base::State => {
                let (position, width) = self.locate_run(source, offset, count);
                self.load_bits(&position, width)
            }
            Base::Local if let Some(address) = self.find_local_address(source, offset) => {
                self.ins().load(I64, MemFlagsData::trusted(), address, 0)
            }
            Base::Local => {
                let variable = self.get_variable(source.slots[0] + offset);
                self.builder.use_var(variable)
            }
            Base::Reference(_) => {
                let reference = self.emit_reference(source);
                self.call_helper(runtime::load_slot, reference, reference, 1)
            }
        }
    }

    fn store_run(&mut self, target: &Operand, offset: usize, count: usize, value: Value) {
        match target.base {
            Base::State => {
                let (position, width) = self.locate_run(target, offset, count);
                self.store_bits(&position, width, value);
            }
            Base::Local => {
                let value =
                    self.select_if_active(value, |emitter| emitter.load_run(target, offset, 1));
                if let Some(address) = self.find_local_address(target, offset) {
                    self.ins().store(MemFlagsData::trusted(), value, address, 0);
                } else {
                    let variable = self.get_variable(target.slots[0] + offset);
                    self.builder.def_var(variable, value);
                }
            }
            Base::Reference(_) => {
                let reference = self.emit_reference(target);
                self.call_helper(runtime::fill_slots, reference, value, 1);
            }
        }
    }
}
