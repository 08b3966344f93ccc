//! Bit-level access to the packed state.

use std::collections::BTreeMap;
use std::ops::Range;

use cranelift_codegen::ir::condcodes::IntCC;
use cranelift_codegen::ir::types::I64;
use cranelift_codegen::ir::{InstBuilder, MemFlagsData, Value};
use cranelift_frontend::{FuncInstBuilder, FunctionBuilder, Variable};

use fleetcheck_model::create_low_mask;

use super::speculation::Speculation;

/// Where the words of the current state are.
#[derive(Clone, Default)]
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

impl StateStorage {
    pub fn get_pointer(&self) -> Value {
        self.pointer.expect("the prologue sets the state pointer")
    }
}

/// Emits loads and stores of the state at the builder's position.
pub struct StateAccess<'e, 'a> {
    pub builder: &'e mut FunctionBuilder<'a>,
    pub state: &'e StateStorage,
    /// Its predicate masks every store.
    pub speculation: Option<&'e Speculation>,
}

impl<'a> StateAccess<'_, 'a> {
    fn ins(&mut self) -> FuncInstBuilder<'_, 'a> {
        self.builder.ins()
    }

    fn get_load_flags(&self) -> MemFlagsData {
        match self.state.is_writable {
            true => MemFlagsData::trusted(),
            false => MemFlagsData::trusted().with_readonly().with_can_move(),
        }
    }

    pub fn load_word(&mut self, word: usize) -> Value {
        if let Some(&variable) = self.state.registers.get(&word) {
            return self.builder.use_var(variable);
        }
        let (flags, pointer) = (self.get_load_flags(), self.state.get_pointer());
        self.ins().load(I64, flags, pointer, 8 * word as i32)
    }

    /// Replaces the bits under `mask` by `bits`, if the predicate holds.
    pub fn update_word(&mut self, word: usize, mask: Value, bits: Value) {
        let old = self.load_word(word);
        let new = self.merge_bits(old, mask, bits);
        if let Some(&variable) = self.state.registers.get(&word) {
            return self.builder.def_var(variable, new);
        }
        assert!(
            self.state.is_writable,
            "word {word} is outside the write set"
        );
        let pointer = self.state.get_pointer();
        self.ins()
            .store(MemFlagsData::trusted(), new, pointer, 8 * word as i32);
    }

    fn merge_bits(&mut self, old: Value, mask: Value, bits: Value) -> Value {
        let kept = self.ins().band_not(old, mask);
        let new = self.ins().bor(kept, bits);
        let predicate = self
            .speculation
            .and_then(|speculation| speculation.emit_predicate(self.builder));
        predicate.map_or(new, |predicate| self.ins().select(predicate, new, old))
    }

    fn list_register_words(&self, words: &Range<usize>) -> Vec<usize> {
        let registers = self.state.registers.range(words.clone());
        registers.map(|(word, _)| *word).collect()
    }

    /// Returns the index and the address of the word that contains `bit`.
    fn locate_word(&mut self, bit: Value) -> (Value, Value) {
        let index = self.ins().ushr_imm_u(bit, 6);
        let (offset, pointer) = (self.ins().ishl_imm_u(index, 3), self.state.get_pointer());
        (index, self.ins().iadd(pointer, offset))
    }

    pub fn load_bits(&mut self, position: &Position, width: u32) -> Value {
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
                for word in self.list_register_words(words) {
                    let (is_selected, current) = (
                        self.ins().icmp_imm_u(IntCC::Equal, index, word as i64),
                        self.load_word(word),
                    );
                    result = self.ins().select(is_selected, current, result);
                }
                self.ins().ushr(result, bit)
            }
        };
        self.ins()
            .band_imm_s(shifted, create_low_mask(width) as i64)
    }

    pub fn store_bits(&mut self, position: &Position, width: u32, value: Value) {
        let shift = match *position {
            Position::Static { shift, .. } => self.ins().iconst(I64, i64::from(shift)),
            Position::InWord { shift, .. } | Position::Dynamic { bit: shift, .. } => shift,
        };
        let low_mask = self.ins().iconst(I64, create_low_mask(width) as i64);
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
                let ((index, _), zero) = (self.locate_word(bit), self.ins().iconst(I64, 0));
                for word in self.list_register_words(words) {
                    let is_selected = self.ins().icmp_imm_u(IntCC::Equal, index, word as i64);
                    let [mask, bits] =
                        [mask, bits].map(|value| self.ins().select(is_selected, value, zero));
                    self.update_word(word, mask, bits);
                }
            }
        }
    }
}
