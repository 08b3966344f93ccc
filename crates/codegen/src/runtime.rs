//! The tables and helper functions that generated code refers to by address.
//!
//! A *reference* is a field index, or the address of a local divided by 8. Adding `n` to either
//! moves it `n` slots, and no address is small enough to be taken for a field.
#![allow(unsafe_code)]

use std::sync::atomic::AtomicUsize;

use fleetcheck_model::Field;
use fleetcheck_model::ir::Program;

/// Must stay at one address for as long as code that was generated for it can run.
pub struct Runtime {
    pub fields: Vec<Field>,
    pub word_count: usize,
    pub cover_count: usize,
    /// Per field, `64 * word + shift`.
    pub positions: Vec<u64>,
    /// Per function, the address of its code.
    pub function_table: Vec<AtomicUsize>,
}

/// The type of every helper. Arguments after the state that it does not need are ignored.
///
/// # Safety
///
/// `state` points to a whole state, which is writable if a field is written. Every reference is
/// followed by as many live slots as the helper accesses.
pub type Helper = unsafe extern "C" fn(&Runtime, state: *mut u64, u64, u64, u64) -> u64;

impl Runtime {
    pub fn new(program: &Program) -> Self {
        let fields = program.layout.get_fields().to_vec();
        Self {
            word_count: program.layout.get_word_count(),
            cover_count: program.covers.len(),
            positions: fields
                .iter()
                .map(|field| 64 * field.word as u64 + u64::from(field.shift))
                .collect(),
            function_table: program
                .functions
                .iter()
                .map(|_| AtomicUsize::new(0))
                .collect(),
            fields,
        }
    }

    /// Returns the word that holds the slot `reference`, and the shift and mask of the slot.
    fn locate_slot(&self, state: *mut u64, reference: u64) -> (*mut u64, u32, u64) {
        match self.fields.get(reference as usize) {
            Some(field) => (
                state.wrapping_add(field.word),
                field.shift,
                field.get_mask(),
            ),
            None => (get_pointer(8 * reference), 0, u64::MAX),
        }
    }
}

pub unsafe extern "C" fn load_slot(
    runtime: &Runtime,
    state: *mut u64,
    source: u64,
    _: u64,
    _: u64,
) -> u64 {
    let (word, shift, mask) = runtime.locate_slot(state, source);
    // SAFETY: the contract of `Helper` makes `word` readable.
    (unsafe { *word } & mask) >> shift
}

pub unsafe extern "C" fn fill_slots(
    runtime: &Runtime,
    state: *mut u64,
    target: u64,
    value: u64,
    length: u64,
) -> u64 {
    for reference in target..target + length {
        let (word, shift, mask) = runtime.locate_slot(state, reference);
        // SAFETY: the contract of `Helper` makes `word` writable.
        unsafe { *word = (*word & !mask) | (value << shift) };
    }
    0
}

pub unsafe extern "C" fn copy_slots(
    runtime: &Runtime,
    state: *mut u64,
    target: u64,
    source: u64,
    length: u64,
) -> u64 {
    for offset in 0..length {
        // SAFETY: both slots lie in the runs that the contract of `Helper` keeps live.
        unsafe {
            fill_slots(
                runtime,
                state,
                target + offset,
                load_slot(runtime, state, source + offset, 0, 0),
                1,
            )
        };
    }
    0
}

pub unsafe extern "C" fn compare_slots(
    runtime: &Runtime,
    state: *mut u64,
    left: u64,
    right: u64,
    length: u64,
) -> u64 {
    // SAFETY: the slot lies in one of the runs that the contract of `Helper` keeps live.
    let load = |reference| unsafe { load_slot(runtime, state, reference, 0, 0) };
    (0..length)
        .all(|offset| load(left + offset) == load(right + offset))
        .into()
}

/// Takes the addresses of two disjoint runs of words, not references.
pub unsafe extern "C" fn copy_words(
    _: &Runtime,
    _: *mut u64,
    target: u64,
    source: u64,
    length: u64,
) -> u64 {
    // SAFETY: the caller guarantees that both runs are live.
    unsafe { get_pointer(target).copy_from_nonoverlapping(get_pointer(source), length as usize) };
    0
}

/// Takes the address of a run of words, not a reference.
pub unsafe extern "C" fn clear_words(
    _: &Runtime,
    _: *mut u64,
    target: u64,
    _: u64,
    length: u64,
) -> u64 {
    // SAFETY: the caller guarantees that the run is live.
    unsafe { get_pointer(target).write_bytes(0, length as usize) };
    0
}

fn get_pointer(address: u64) -> *mut u64 {
    std::ptr::with_exposed_provenance_mut(address as usize)
}
