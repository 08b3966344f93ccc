//! Runs a check on a range of seeds.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;

/// Counts the kinds of cases that a test met, so that it can assert that it was not vacuous.
#[derive(Debug, Default)]
pub struct Statistics(Mutex<BTreeMap<String, u64>>);

impl Statistics {
    pub fn count_case(&self, label: impl Into<String>) {
        self.add_cases(label, 1);
    }

    pub fn add_cases(&self, label: impl Into<String>, count: u64) {
        *self
            .0
            .lock()
            .expect("no holder panics")
            .entry(label.into())
            .or_default() += count;
    }

    pub fn get_count(&self, label: &str) -> u64 {
        self.0
            .lock()
            .expect("no holder panics")
            .get(label)
            .copied()
            .unwrap_or(0)
    }

    /// Asserts that each label was counted, unless `FLEETCHECK_SEED_COUNT` selects the seeds.
    pub fn assert_cases_occur(&self, labels: &[&str]) {
        if read_variable("FLEETCHECK_SEED_COUNT").is_none() {
            for label in labels {
                assert!(self.get_count(label) > 0, "no seed gave the case {label:?}");
            }
        }
    }
}

fn read_variable(name: &str) -> Option<u64> {
    let text = std::env::var(name).ok()?;
    Some(
        text.parse()
            .unwrap_or_else(|error| panic!("{name}={text} is not a count: {error}")),
    )
}

/// Calls `handle_item` for each of `items`, on threads outside the rayon pool: a rayon worker that
/// waits inside the product would steal further items, and nest their runs without bound.
pub fn run_in_parallel<T>(items: impl Iterator<Item = T> + Send, handle_item: impl Fn(T) + Sync) {
    let items = Mutex::new(items);
    let take_item = || items.lock().expect("no holder panics").next();
    std::thread::scope(|scope| {
        for _ in 0..rayon::current_num_threads() {
            scope.spawn(|| std::iter::from_fn(take_item).for_each(&handle_item));
        }
    });
}

/// Runs `check` in parallel on `FLEETCHECK_SEED_COUNT` seeds (by default `default_count`) from
/// `FLEETCHECK_FIRST_SEED` (by default 0), and panics with the seeds on which it panicked.
/// `RAYON_NUM_THREADS` limits the threads.
pub fn check_seeds(default_count: u64, check: impl Fn(u64, &Statistics) + Sync) -> Statistics {
    let first_seed = read_variable("FLEETCHECK_FIRST_SEED").unwrap_or(0);
    let seed_count = read_variable("FLEETCHECK_SEED_COUNT").unwrap_or(default_count);
    let statistics = Statistics::default();
    let failed_seeds = Mutex::new(Vec::new());
    run_in_parallel(first_seed..first_seed + seed_count, |seed| {
        if catch_unwind(AssertUnwindSafe(|| check(seed, &statistics))).is_err() {
            eprintln!("seed {seed} failed");
            failed_seeds.lock().expect("no holder panics").push(seed);
        }
    });
    let failed_seeds = failed_seeds.into_inner().expect("no holder panics");
    println!(
        "{seed_count} seeds from {first_seed}: {:#?}",
        statistics.0.lock().expect("no holder panics")
    );
    assert!(
        failed_seeds.is_empty(),
        "{} seeds failed: {failed_seeds:?}; `cargo run -p fleetcheck-testkit SEED` prints a model",
        failed_seeds.len()
    );
    statistics
}
