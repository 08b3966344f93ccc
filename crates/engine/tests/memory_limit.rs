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

/// Each level triples, and the last of them takes more than the limit as a list of entries.
const GROWING_LEVELS: &str = "
    var path: 0 .. 1000000000; noise: array [0 .. 7] of 0 .. 1000000006; depth: 0 .. 13;
    startstate path := 0; clear noise; depth := 0; end;
    ruleset digit: 0 .. 2 do rule depth < 13 ==>
      path := 3 * path + digit; depth := depth + 1;
      for i: 0 .. 7 do noise[i] := (path + 1) * (7919 + 104729 * i) % 1000000007; end;
    end; end;";

fn get_peak_resident_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let mut words = status
        .split_whitespace()
        .skip_while(|&word| word != "VmHWM:");
    1024 * words.nth(1).unwrap().parse::<u64>().unwrap()
}

fn count_states(model: &str, thread_count: usize) -> u128 {
    let mut spec = RunSpec::new("model.m", model);
    spec.options.thread_count = Some(thread_count);
    spec.options.deadlock = Some(DeadlockMode::Off);
    spec.options.tuning.space = Some(fleetcheck_engine::Space::Flat);
    let directory = tempfile::TempDir::new().unwrap();
    let resources = Resources {
        directory: Some(directory.path().into()),
        memory_lease: Some(
            MemoryPool::new(MEMORY_LIMIT).create_lease(MEMORY_LIMIT, &Default::default()),
        ),
        ..Resources::new(thread_count, MEMORY_LIMIT)
    };
    let node = Engine::new(prepare(&spec).unwrap().get_problem(), resources).unwrap();
    run_alone(&node, &[], drop).unwrap().states.count
}

#[test]
fn a_search_larger_than_the_memory_limit_finishes_within_it() {
    fleetcheck_engine::configure_process();
    assert_eq!(count_states(WIDE_STATES, 2), 1 << 21);
    // A sole thread has a single shard when it first spills.
    assert_eq!(count_states(GROWING_LEVELS, 1), 3_u128.pow(14) / 2);
    let peak_bytes = get_peak_resident_bytes();
    assert!(peak_bytes <= MEMORY_LIMIT, "peak_bytes is {peak_bytes}");
}
