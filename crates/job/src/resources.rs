//! The default resources of a node.

use sysinfo::System;

/// The stack size of every thread that parses, compiles or runs a model.
pub const MODEL_STACK_BYTES: usize = fleetcheck_engine::STACK_SIZE;

/// Returns the number of cores that this process may use.
pub fn get_default_thread_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Returns 80% of the memory of the machine or of the cgroup, whichever is less, in bytes.
pub fn get_default_memory_limit() -> u64 {
    let mut system = System::new();
    system.refresh_memory();
    let total_bytes = system
        .cgroup_limits()
        .map_or(system.total_memory(), |limits| limits.total_memory);
    total_bytes / 5 * 4
}
