//! Where the slots of a location are: in the state, in variables, in the frame or behind a reference.

use cranelift_codegen::ir::types::I64;
use cranelift_codegen::ir::{InstBuilder, MemFlagsData, Value};
use fleetcheck_model::ir::{Base, Expr, Location};

use super::Emitter;
use super::access::SlotKind;
use super::locals::Locals;
use super::state::Position;
use crate::runtime;

/// A location whose indexes have been evaluated.
pub(super) struct Operand {
    base: Base,
    /// The slots that it may denote, the least one first.
    slots: Vec<usize>,
    /// Per dynamic index: its distance from its lowest value, and its stride.
    indexes: Vec<(Value, usize)>,
}

impl Emitter<'_> {
    /// Starts a set of locals, all 0, for `exprs`.
    pub(super) fn begin_locals(&mut self, exprs: &[&Expr]) {
        self.locals = Locals::new(exprs);
        let length = self.locals.get_frame_length();
        if length > 0 {
            let frame = self.allocate_words(SlotKind::Locals, length);
            self.clear_words(frame, length);
            self.locals.frame = Some(frame);
        }
    }

    /// Clamps each index to its range, which keeps speculative accesses in bounds.
    pub(super) fn evaluate_location(&mut self, location: &Location) -> Operand {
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

    pub(super) fn emit_reference(&mut self, operand: &Operand) -> Value {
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
        let (frame, index) = self.locals.find_in_frame(operand.slots[0] + offset)?;
        let first = self.ins().iadd_imm_u(frame, 8 * index as i64);
        Some(self.sum_indexes(operand, first, |stride| 8 * stride as u64))
    }

    /// Splits `length` slots into `(offset, count)` pairs that move as one value. Fields move
    /// together where they share a word in every slot that the operands may denote.
    pub(super) fn split_into_runs(
        &self,
        operands: &[&Operand],
        length: usize,
    ) -> Vec<(usize, usize)> {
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

    pub(super) fn load_run(&mut self, source: &Operand, offset: usize, count: usize) -> Value {
        match source.base {
            Base::State => {
                let (position, width) = self.locate_run(source, offset, count);
                self.access_state().load_bits(&position, width)
            }
            Base::Local if let Some(address) = self.find_local_address(source, offset) => {
                self.ins().load(I64, MemFlagsData::trusted(), address, 0)
            }
            Base::Local => {
                let variable = self
                    .locals
                    .get_variable(&mut self.builder, source.slots[0] + offset);
                self.builder.use_var(variable)
            }
            Base::Reference(_) => {
                let reference = self.emit_reference(source);
                self.call_helper(runtime::load_slot, reference, reference, 1)
            }
        }
    }

    pub(super) fn store_run(
        &mut self,
        target: &Operand,
        offset: usize,
        count: usize,
        value: Value,
    ) {
        match target.base {
            Base::State => {
                let (position, width) = self.locate_run(target, offset, count);
                self.access_state().store_bits(&position, width, value);
            }
            Base::Local => {
                let value =
                    self.select_if_active(value, |emitter| emitter.load_run(target, offset, 1));
                if let Some(address) = self.find_local_address(target, offset) {
                    self.ins().store(MemFlagsData::trusted(), value, address, 0);
                } else {
                    let variable = self
                        .locals
                        .get_variable(&mut self.builder, target.slots[0] + offset);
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
