//! Fuzz targets. libFuzzer and the seeded tests run the same checks; see `README.md`.

mod block;
mod engine;
mod java_class;
mod json;
mod language;
mod pluscal;
mod tla;

use fleetcheck_cluster::fuzzing::{generate_frames, read_frames};

pub use block::BLOCK;
pub use engine::{BATCH, CHECKPOINT, REPORT, TUNING};
pub use java_class::JAVA_CLASS;
pub use json::JSON;
pub use language::{FRONT_END, SCHEDULE, SEARCH};
pub use pluscal::PLUSCAL;
pub use tla::TLA;

pub struct Target {
    pub name: &'static str,
    /// Returns the valid input of a seed.
    pub generate_input: fn(u64) -> Vec<u8>,
    /// Panics if the product mishandles the input. Returns the name of the case that occurred.
    pub check_input: fn(&[u8]) -> String,
}

pub const TARGETS: [Target; 13] = [
    BATCH, BLOCK, CHECKPOINT, FRAMES, FRONT_END, JAVA_CLASS, JSON, PLUSCAL, REPORT, SCHEDULE,
    SEARCH, TLA, TUNING,
];

pub const FRAMES: Target = Target {
    name: "frames",
    generate_input: generate_frames,
    check_input: |input| describe_acceptance(read_frames(input) > 0),
};

/// A libFuzzer mutator for models. Few of libFuzzer's own mutations pass the type checker.
#[cfg(feature = "libfuzzer")]
pub fn mutate_in_place(buffer: &mut [u8], size: usize, max_size: usize, seed: u32) -> usize {
    if size == 0 || seed.is_multiple_of(4) {
        return libfuzzer_sys::fuzzer_mutate(buffer, size, max_size);
    }
    let mut mutant = fleetcheck_testkit::mutation::mutate_model(&buffer[..size], seed.into());
    mutant.truncate(max_size);
    buffer[..mutant.len()].copy_from_slice(&mutant);
    mutant.len()
}

fn describe_acceptance(is_accepted: bool) -> String {
    if is_accepted { "Accepted" } else { "Refused" }.to_owned()
}
