//! Bit-level access to the packed state.

use std::collections::BTreeMap;
use std::ops::Range;

use cranelift_codegen::ir::condcodes::IntCC;
use cranelift_codegen::ir::types::I64;
use cranelift_codegen::ir::{InstBuilder, MemFlagsData, Value};
use cranelift_frontend::Variable;
use fleetcheck_model::ir::{Base, Expr, Kind, Operator};

use super::Emitter;

/// Where the words of the current state are.
#[derive(Default)]
pub struct StateStorage {
    pub pointer: Option<Value>,
    /// Whether stores go through `pointer`. If not, they go to `registers`.
    pub is_writable: bool,
    /// Words that are held in variables and are stale in memory.
    pub registers: BTreeMap<usize, Variable>,
}

/// The bit at which a run of fields starts.
pub enum Position {
    Static {
        word: usize,
        shift: u32,
    },
    InWord {
        word: usize,
        shift: Value,
    },
    /// `bit` is `64 * word + shift` for some word in `words`.
    Dynamic {
        words: Range<usize>,
        bit: Value,
    },
}

/// Per word, a mask and the bits under it.
type BitPatterns = BTreeMap<usize, (u64, u64)>;

fn get_low_mask(width: u32) -> i64 {
    (u64::MAX >> (64 - width)) as i64
}

impl Emitter<'_> {
    pub(super) fn get_state_pointer(&self) -> Value {
        self.state
            .pointer
            .expect("the prologue sets the state pointer")
    }

    fn get_load_flags(&self) -> MemFlagsData {
        match self.state.is_writable {
            true => MemFlagsData::trusted(),
            false => MemFlagsData::trusted().with_readonly().with_can_move(),
        }
    }

    pub(super) fn load_word(&mut self, word: usize) -> Value {
        if let Some(&variable) = self.state.registers.get(&word) {
            return self.builder.use_var(variable);
        }
        let (flags, pointer) = (self.get_load_flags(), self.get_state_pointer());
        self.ins().load(I64, flags, pointer, 8 * word as i32)
    }

    /// Replaces the bits under `mask` by `bits`, if the predicate holds.
    fn update_word(&mut self, word: usize, mask: Value, bits: Value) {
        let old = self.load_word(word);
        let new = self.merge_bits(old, mask, bits);
        if let Some(&variable) = self.state.registers.get(&word) {
            return self.builder.def_var(variable, new);
        }
        assert!(
            self.state.is_writable,
            "word {word} is outside the write set"
        );
        let pointer = self.get_state_pointer();
        self.ins()
            .store(MemFlagsData::trusted(), new, pointer, 8 * word as i32);
    }

    fn merge_bits(&mut self, old: Value, mask: Value, bits: Value) -> Value {
        let kept = self.ins().band_not(old, mask);
        let new = self.ins().bor(kept, bits);
        self.select_if_active(new, |_| old)
    }

    /// Returns the index and the address of the word that contains `bit`.
    fn locate_word(&mut self, bit: Value) -> (Value, Value) {
        let index = self.ins().ushr_imm_u(bit, 6);
        let (offset, pointer) = (self.ins().ishl_imm_u(index, 3), self.get_state_pointer());
        (index, self.ins().iadd(pointer, offset))
    }

    pub(super) fn load_bits(&mut self, position: &Position, width: u32) -> Value {
        let shifted = match *position {
            Position::Static { word, shift } => {
                let word = self.load_word(word);
                self.ins().ushr_imm_u(word, i64::from(shift))
            }
            Position::InWord { word, shift } => {
                let word = self.load_word(word);
                self.ins().ushr(word, shift)
            }
            Position::Dynamic { ref words, bit } => {
                let ((index, address), flags) = (self.locate_word(bit), self.get_load_flags());
                let mut result = self.ins().load(I64, flags, address, 0);
                let stale_words: Vec<_> = self
                    .state
                    .registers
                    .range(words.clone())
                    .map(|entry| *entry.0)
                    .collect();
                for word in stale_words {
                    let (is_selected, current) = (
                        self.ins().icmp_imm_u(IntCC::Equal, index, word as i64),
                        self.load_word(word),
                    );
                    result = self.ins().select(is_selected, current, result);
                }
                self.ins().ushr(result, bit)
            }
        };
        self.ins().band_imm_s(shifted, get_low_mask(width))
    }

    pub(super) fn store_bits(&mut self, position: &Position, width: u32, value: Value) {
        let shift = match *position {
            Position::Static { shift, .. } => self.emit_constant(shift.into()),
            Position::InWord { shift, .. } | Position::Dynamic { bit: shift, .. } => shift,
        };
        let low_mask = self.emit_constant(get_low_mask(width));
        let (mask, bits) = (
            self.ins().ishl(low_mask, shift),
            self.ins().ishl(value, shift),
        );
        match *position {
            Position::Static { word, .. } | Position::InWord { word, .. } => {
                self.update_word(word, mask, bits)
            }
            Position::Dynamic { bit, .. } if self.state.is_writable => {
                let (_, address) = self.locate_word(bit);
                let old = self.ins().load(I64, MemFlagsData::trusted(), address, 0);
                let new = self.merge_bits(old, mask, bits);
                self.ins().store(MemFlagsData::trusted(), new, address, 0);
            }
            Position::Dynamic { ref words, bit } => {
                let ((index, _), zero) = (self.locate_word(bit), self.emit_constant(0));
                let written_words: Vec<_> = self
                    .state
                    .registers
                    .range(words.clone())
                    .map(|entry| *entry.0)
                    .collect();
                for word in written_words {
                    let is_selected = self.ins().icmp_imm_u(IntCC::Equal, index, word as i64);
                    let [mask, bits] =
                        [mask, bits].map(|value| self.ins().select(is_selected, value, zero));
                    self.update_word(word, mask, bits);
                }
            }
        }
    }

    /// Emits all of a sequence but its last item, which it returns. Consecutive stores of constants
    /// become one update per word.
    pub(super) fn emit_leading_statements<'e>(&mut self, items: &'e [Expr]) -> &'e Expr {
        static SKIP: std::sync::LazyLock<Expr> = std::sync::LazyLock::new(Expr::skip);
        let mut patterns = BitPatterns::new();
        for (index, item) in items.iter().enumerate() {
            if let Some((fields, code)) = match_constant_store(item) {
                fields.for_each(|field| self.add_to_pattern(&mut patterns, field, code));
                continue;
            }
            self.store_patterns(std::mem::take(&mut patterns));
            if index + 1 == items.len() {
                return item;
            }
            self.emit_value(item);
        }
        self.store_patterns(patterns);
        &SKIP
    }

    fn store_patterns(&mut self, patterns: BitPatterns) {
        for (word, (mask, bits)) in patterns {
            let [mask, bits] = [mask, bits].map(|value| self.emit_constant(value as i64));
            self.update_word(word, mask, bits);
        }
    }

    fn add_to_pattern(&self, patterns: &mut BitPatterns, field: usize, code: i64) {
        let field = &self.runtime.fields[field];
        let (mask, bits) = patterns.entry(field.word).or_default();
        *mask |= field.get_mask();
        *bits = (*bits & !field.get_mask()) | (code as u64) << field.shift;
    }

    /// Among operands of a connective that can be reordered, emits those that compare a field with
    /// a constant as one comparison per word. Returns their flags and the other operands.
    pub(super) fn emit_masked_comparisons<'e>(
        &mut self,
        items: &'e [Expr],
        is_conjunction: bool,
    ) -> (Vec<Value>, Vec<&'e Expr>) {
        let mut patterns = BitPatterns::new();
        let mut fields = Vec::new();
        let mut rest = Vec::new();
        for item in items {
            match match_required_code(item, is_conjunction) {
                Some((field, code)) if !fields.contains(&field) => {
                    fields.push(field);
                    self.add_to_pattern(&mut patterns, field, code);
                }
                _ => rest.push(item),
            }
        }
        if patterns.len() == fields.len() {
            return (Vec::new(), items.iter().collect());
        }
        let code = if is_conjunction {
            IntCC::Equal
        } else {
            IntCC::NotEqual
        };
        let compare_word = |(word, (mask, bits))| {
            let word = self.load_word(word);
            let masked = self.ins().band_imm_s(word, mask as i64);
            self.ins().icmp_imm_s(code, masked, bits as i64)
        };
        (patterns.into_iter().map(compare_word).collect(), rest)
    }
}

/// Returns the fields that `statement` sets to a constant code, and that code.
fn match_constant_store(statement: &Expr) -> Option<(Range<usize>, i64)> {
    let (location, length, code) = match statement.get_kind() {
        Kind::Store(location, value) => (location, 1, value.get_constant()?),
        Kind::Undefine(location, length) => (location, *length, 0),
        _ => return None,
    };
    (location.base == Base::State && location.is_static())
        .then(|| (location.offset..location.offset + length, code))
}

/// Returns a field and a code if `condition` has the value `truth` exactly when they are equal.
fn match_required_code(condition: &Expr, truth: bool) -> Option<(usize, i64)> {
    let (load, code) = match condition.get_kind() {
        Kind::Not(operand) => return match_required_code(operand, !truth),
        Kind::Binary(Operator::Equal, load, code, _) if truth => (load, code.get_constant()?),
        Kind::Binary(Operator::NotEqual, load, code, _) if !truth => (load, code.get_constant()?),
        Kind::Binary(Operator::Add, load, addend, None) => {
            (load, i64::from(truth).checked_sub(addend.get_constant()?)?)
        }
        _ => return None,
    };
    match load.get_kind() {
        Kind::Load(location)
            if location.base == Base::State
                && location.is_static()
                && load.get_range().contains(code) =>
        {
            Some((location.offset, code))
        }
        _ => None,
    }
}
