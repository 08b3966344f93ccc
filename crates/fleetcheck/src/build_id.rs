//! The identity of this binary.

/// Identifies the sources of this binary. See `build.rs`.
pub const BUILD_ID: &str = env!("FLEETCHECK_BUILD_ID");
/// Builds with equal values can share a log.
pub const LOG_SCHEMA_ID: &str = env!("FLEETCHECK_LOG_SCHEMA_ID");
