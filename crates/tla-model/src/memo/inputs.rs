//! The state and the successor that queries read.

use std::ops::Range;

use crate::layout::{Codec, Frame};
use crate::value::Value;

#[derive(Clone, Default)]
pub struct Inputs {
    pub codec: Codec,
    /// The state, then the successor.
    pub words: Vec<u64>,
    /// By slot. Meaningful only where the slot is escaped.
    pub local_codes: Vec<u32>,
}

impl Inputs {
    pub fn new(codec: Codec) -> Self {
        Self {
            words: vec![0; codec.layout.word_count * 2],
            local_codes: vec![0; codec.layout.slots.len()],
            codec,
        }
    }

    #[inline]
    pub fn load_frame(&mut self, frame: &Frame, is_successor: bool) {
        let side = usize::from(is_successor);
        let word_count = frame.words.len();
        self.words[side * word_count..][..word_count].copy_from_slice(&frame.words);
        let first_slot = side * self.local_codes.len() / 2;
        for &(slot, code) in &frame.escapes {
            self.local_codes[first_slot + slot as usize] = code;
        }
    }

    #[inline]
    pub fn get_code(&self, slot_index: usize) -> u32 {
        let slot = &self.codec.layout.slots[slot_index];
        match slot.bits.read_code(&self.words) {
            code if code == slot.escape_code => self.local_codes[slot_index],
            code => code,
        }
    }

    #[inline]
    pub fn get_value(&self, slot: usize) -> Value {
        let dictionary = self.codec.layout.slots[slot].dictionary;
        self.codec.dictionaries[dictionary].get_value(self.get_code(slot))
    }

    /// Whether the set in `slot` has `element`.
    #[inline]
    pub fn has_element(&self, slot: usize, element: Value) -> bool {
        (self.codec.store.find_element(self.get_value(slot), element)).is_some()
    }

    /// Whether the successor equals the state in `slots`.
    #[inline]
    pub fn is_unchanged(&self, mut slots: Range<usize>) -> bool {
        let slot_count = self.local_codes.len() / 2;
        slots.all(|slot| self.get_code(slot) == self.get_code(slot + slot_count))
    }
}
