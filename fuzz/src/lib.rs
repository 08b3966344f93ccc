//! Fuzz targets. libFuzzer and the seeded tests run the same checks; see `README.md`.

mod engine;
mod language;

use fleetcheck_cluster::fuzzing::{generate_frames, read_frames};

pub use engine::{BATCH, CHECKPOINT, REPORT};
pub use language::{FRONT_END, SCHEDULE, SEARCH};

pub struct Target {
    pub name: &'static str,
    /// Returns the valid input of a seed.
    pub generate_input: fn(u64) -> Vec<u8>,
    /// Panics if the product mishandles the input. Returns the name of the case that occurred.
    pub check_input: fn(&[u8]) -> String,
}

pub const TARGETS: [Target; 7] = [
    BATCH, CHECKPOINT, FRAMES, FRONT_END, REPORT, SCHEDULE, SEARCH,
];

pub const FRAMES: Target = Target {
    name: "frames",
    generate_input: generate_frames,
    check_input: |input| describe_acceptance(read_frames(input) > 0),
};

fn describe_acceptance(is_accepted: bool) -> String {
    if is_accepted { "Accepted" } else { "Refused" }.to_owned()
}
