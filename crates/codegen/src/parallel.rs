//! Scoped threads with stacks deep enough for recursion over the IR.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

/// Only the pages that are touched take memory.
const STACK_BYTES: usize = 256 << 20;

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
    let process_items = || std::iter::from_fn(claim_item).collect::<Vec<_>>();
    let mut results = thread::scope(|scope| {
        let threads: Vec<_> = (1..thread_count.min(items.len()))
            .map(|_| spawn_thread(scope, process_items))
            .collect();
        let mut results = process_items();
        results.extend(threads.into_iter().flat_map(join_thread));
        results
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
        .stack_size(STACK_BYTES);
    builder
        .spawn_scoped(scope, task)
        .expect("cannot start a compiler thread")
}

fn join_thread<R>(thread: thread::ScopedJoinHandle<'_, R>) -> R {
    thread
        .join()
        .unwrap_or_else(|payload| std::panic::resume_unwind(payload))
}
