//! Conversion between values, frames and encoded states.

use std::sync::Arc;

use super::{Dictionary, Layout, ShapeKind};
use crate::fault::{Fallible, Fault};
use crate::value::{Kind, Store, Value, sets};

/// A state whose overflow areas are decoded. Their words are not meaningful.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Frame {
    pub words: Vec<u64>,
    /// Each escaped slot with its local code, in the order of the slots.
    pub escapes: Vec<(u32, u32)>,
}

/// A layout with one thread's values and local codes.
#[derive(Clone, Default)]
pub struct Codec {
    pub layout: Arc<Layout>,
    pub store: Store,
    pub dictionaries: Vec<Dictionary>,
}

impl Frame {
    #[inline]
    pub fn copy_frame(&mut self, other: &Self) {
        self.words.clone_from(&other.words);
        self.escapes.clone_from(&other.escapes);
    }

    /// Sets `slot`, which is not in `escapes`, to a dictionary code or a local code.
    #[inline]
    pub fn set_code(&mut self, layout: &Layout, slot: usize, code: u32) {
        let super::Slot {
            bits, escape_code, ..
        } = layout.slots[slot];
        bits.write_code(&mut self.words, code.min(escape_code));
        if code >= escape_code {
            let index = (self.escapes).partition_point(|&(other, _)| other < slot as u32);
            self.escapes.insert(index, (slot as u32, code));
        }
    }

    #[inline]
    pub fn get_code(&self, layout: &Layout, slot: usize) -> u32 {
        let super::Slot {
            bits, escape_code, ..
        } = layout.slots[slot];
        let code = bits.read_code(&self.words);
        if code < escape_code {
            return code;
        }
        let escape = self
            .escapes
            .iter()
            .find(|&&(other, _)| other == slot as u32);
        escape.expect("every escaped slot has a local code").1
    }
}

impl Codec {
    /// Returns the code of `value` in `dictionary`.
    #[inline]
    pub fn intern_value(&mut self, dictionary: usize, value: Value) -> Fallible<u32> {
        let dictionary = &mut self.dictionaries[dictionary];
        match dictionary.find_code(value) {
            Some(code) => Ok(code),
            None if !self.layout.is_open => Err(Fault::Overflow),
            None => Ok(dictionary.add_value(&self.layout.formats, &self.store, value)),
        }
    }

    /// Overwrites `escapes` with the escaped slots of `state`.
    #[inline]
    pub fn decode_escapes(&mut self, state: &[u64], escapes: &mut Vec<(u32, u32)>) {
        escapes.clear();
        let layout = &*self.layout;
        for segment in &layout.segments {
            let mut bytes: &[u8] = bytemuck::cast_slice(&state[segment.overflow_words.clone()]);
            let mut slots = segment.escapable_slots.iter();
            while bytes.first().is_some_and(|&byte| byte != 0) {
                let is_escaped = |&&slot: &&u32| {
                    let slot = &layout.slots[slot as usize];
                    slot.bits.read_code(state) == slot.escape_code
                };
                let slot = *slots.find(is_escaped).expect("each encoding has a slot");
                let length = read_varint(&mut bytes);
                let encoding;
                (encoding, bytes) = bytes.split_at(length);
                let dictionary = &mut self.dictionaries[layout.slots[slot as usize].dictionary];
                let code = dictionary.intern_bytes(&layout.formats, &mut self.store, encoding);
                escapes.push((slot, code));
            }
        }
    }

    /// Overwrites the overflow areas of `state` with `escapes`.
    pub fn encode_escapes(&self, escapes: &[(u32, u32)], state: &mut [u64]) -> Fallible<()> {
        let mut escapes = escapes.iter().peekable();
        for segment in &self.layout.segments {
            let words = &mut state[segment.overflow_words.clone()];
            words.fill(0);
            let mut bytes: &mut [u8] = bytemuck::cast_slice_mut(words);
            while let Some(&(slot, code)) =
                escapes.next_if(|&&(slot, _)| (slot as usize) < segment.slots.end)
            {
                let dictionary = &self.dictionaries[self.layout.slots[slot as usize].dictionary];
                let encoding = dictionary.get_encoding(code);
                write_varint(&mut bytes, encoding.len())?;
                let target = bytes.split_off_mut(..encoding.len());
                target.ok_or(Fault::Overflow)?.copy_from_slice(encoding);
            }
        }
        Ok(())
    }

    /// Returns the frame of one value per variable.
    pub fn create_frame(&mut self, values: &[Value]) -> Fallible<Frame> {
        let layout = Arc::clone(&self.layout);
        let mut frame = Frame {
            words: vec![0; layout.word_count],
            escapes: Vec::new(),
        };
        for (&shape, &value) in layout.roots.iter().zip(values) {
            self.split_value(&layout, shape, value, &mut |slot, code| {
                frame.set_code(&layout, slot, code);
            })?;
        }
        Ok(frame)
    }

    /// Calls `set_code` with each slot of `shape`, in order, and the code that `value` gives it.
    pub fn split_value(
        &mut self,
        layout: &Layout,
        shape: usize,
        value: Value,
        set_code: &mut impl FnMut(usize, u32),
    ) -> Fallible<()> {
        let slots = layout.shapes[shape].slots.clone();
        let last_value = match &layout.shapes[shape].kind {
            ShapeKind::Scalar => value,
            ShapeKind::Function { domain, children }
                if self.store.get_domain(value) == Ok(*domain) =>
            {
                return children.iter().enumerate().try_for_each(|(index, &child)| {
                    self.split_value(layout, child, self.store.get_items(value)[index], set_code)
                });
            }
            ShapeKind::Set { universe, .. } if self.store.get_kind(value) == Kind::Set => {
                for (slot, &element) in slots.clone().zip(self.store.get_items(*universe)) {
                    set_code(
                        slot,
                        self.store.find_element(value, element).is_some().into(),
                    );
                }
                let remainder =
                    sets::update_set(&mut self.store, value, Value::EMPTY_SET, *universe);
                // Lazy set operations rely on a remainder that is comparable with the universe.
                sets::check_sets(&self.store, remainder, *universe).map_err(|_| Fault::Overflow)?;
                remainder
            }
            _ => return Err(Fault::Overflow),
        };
        let code = self.intern_value(layout.slots[slots.end - 1].dictionary, last_value)?;
        set_code(slots.end - 1, code);
        Ok(())
    }
}

#[inline]
fn read_varint(bytes: &mut &[u8]) -> usize {
    let (mut value, mut shift) = (0, 0);
    while let Some(&byte) = bytes.split_off_first() {
        value |= usize::from(byte & 0x7f) << shift;
        shift += 7;
        if byte < 0x80 {
            break;
        }
    }
    value
}

#[inline]
fn write_varint(bytes: &mut &mut [u8], mut value: usize) -> Fallible<()> {
    while value != 0 {
        let byte = bytes.split_off_first_mut().ok_or(Fault::Overflow)?;
        *byte = value as u8 & 0x7f | u8::from(value >= 0x80) << 7;
        value >>= 7;
    }
    Ok(())
}
