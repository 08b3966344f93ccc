//! Scoped threads with stacks deep enough for recursion over the IR.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use fleetcheck_model::ir::RECURSION_STACK_BYTES;

/// A thread is started only for at least this much estimated work.
const MIN_THREAD_WORK: Duration = Duration::from_millis(1);

/// Runs `task` on a thread with a deep stack.
pub fn run_on_deep_stack<R: Send>(task: impl FnOnce() -> R + Send) -> R {
    thread::scope(|scope| join_thread(spawn_thread(scope, task)))
}

/// Maps `items` on up to `thread_count` threads. The caller is one of them, so it must have a
/// deep stack.
pub fn map_in_parallel<'a, T: Sync, R: Send>(
    items: &'a [T],
    thread_count: usize,
    transform: impl Fn(&'a T) -> R + Sync,
) -> Vec<R> {
    let next_index = AtomicUsize::new(0);
    let claim_item = || {
        let index = next_index.fetch_add(1, Ordering::Relaxed);
        Some((index, transform(items.get(index)?)))
    };
    // The time of the first items estimates that of the rest, and so the thread count.
    let start = Instant::now();
    let mut results: Vec<_> =
        std::iter::from_fn(|| (start.elapsed() < MIN_THREAD_WORK).then(claim_item)?).collect();
    let remaining_count = items.len() - results.len();
    let remaining_work = start
        .elapsed()
        .mul_f64(remaining_count as f64 / results.len().max(1) as f64);
    let max_thread_count = remaining_work.div_duration_f64(MIN_THREAD_WORK) as usize;
    let process_items = || std::iter::from_fn(claim_item).collect::<Vec<_>>();
    thread::scope(|scope| {
        let threads: Vec<_> = (1..thread_count.min(remaining_count).min(max_thread_count))
            .map(|_| spawn_thread(scope, process_items))
            .collect();
        results.extend(process_items());
        results.extend(threads.into_iter().flat_map(join_thread));
    });
    results.sort_unstable_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, result)| result).collect()
}

fn spawn_thread<'scope, R: Send + 'scope>(
    scope: &'scope thread::Scope<'scope, '_>,
    task: impl FnOnce() -> R + Send + 'scope,
) -> thread::ScopedJoinHandle<'scope, R> {
    let builder = thread::Builder::new()
        .name("codegen".into())
        .stack_size(RECURSION_STACK_BYTES);
    builder
        .spawn_scoped(scope, task)
        .expect("cannot start a compiler thread")
}

fn join_thread<R>(thread: thread::ScopedJoinHandle<'_, R>) -> R {
    thread
        .join()
        .unwrap_or_else(|payload| std::panic::resume_unwind(payload))
}
