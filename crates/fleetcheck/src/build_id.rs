//! The identity of this binary.

/// Identifies the sources of this binary. See `build.rs`.
pub const BUILD_ID: &str = env!("FLEETCHECK_BUILD_ID");
