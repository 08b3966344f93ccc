//! The memory limit bounds the whole process, so this test has a process of its own.
#![cfg(target_os = "linux")]

use fleetcheck_engine::{DeadlockMode, Engine, MemoryPool, Resources, run_alone};
use fleetcheck_job::{RunSpec, prepare};

#[global_allocator]
static ALLOCATOR: fleetcheck_engine::Allocator = fleetcheck_engine::Allocator;

const MEMORY_LIMIT: u64 = 96 << 20;

/// 2^21 states of over 128 bytes each.
const WIDE_STATES: &str = "
    var counters: array [0 .. 6] of 0 .. 7; padding: array [0 .. 63] of 0 .. 65534;
    startstate clear counters; clear padding; end;
    ruleset i: 0 .. 6 do rule counters[i] < 7 ==> counters[i] := counters[i] + 1; end; end;";

fn get_peak_resident_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let mut words = status
        .split_whitespace()
        .skip_while(|&word| word != "VmHWM:");
    1024 * words.nth(1).unwrap().parse::<u64>().unwrap()
}

#[test]
fn a_search_larger_than_the_memory_limit_finishes_within_it() {
    fleetcheck_engine::configure_process();
    let mut spec = RunSpec::new("model.m", WIDE_STATES);
    spec.options.thread_count = Some(2);
    spec.options.deadlock = Some(DeadlockMode::Off);
    spec.options.tuning.space = Some(fleetcheck_engine::Space::Flat);
    let directory = tempfile::TempDir::new().unwrap();
    let resources = Resources {
        directory: Some(directory.path().into()),
        memory_lease: Some(
            MemoryPool::new(MEMORY_LIMIT).create_lease(MEMORY_LIMIT, &Default::default()),
        ),
        ..Resources::new(2, MEMORY_LIMIT)
    };
    let node = Engine::new(prepare(&spec).unwrap().get_problem(), resources).unwrap();
    let summary = run_alone(&node, &[], drop).unwrap();
    assert_eq!(summary.states.count, 1 << 21);
    let peak_bytes = get_peak_resident_bytes();
    assert!(peak_bytes <= MEMORY_LIMIT, "peak_bytes is {peak_bytes}");
}
