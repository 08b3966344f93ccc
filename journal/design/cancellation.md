# One cancellation token

## Problem

A review found five mechanisms that stop a computation, each added for one bug. They all ended in an `Arc<AtomicBool>` that any holder could also clear.

| Mechanism | What was particular to it | Now |
|---|---|---|
| `StopFlag` and raw flags | Set once; log validation also cleared its flag | `cancel`; `set_aborted` |
| The engine's `StopSignal` | Three causes, two of them temporary, and a count of resets | The token's causes, and `compute_without_cancellation` |
| The engine's `Watchdog` | One precise timeout at a time | `run_with_timeout` |
| The comparison's `Watchdog` | Concurrent timeouts on one flag, which also followed the job's flag | `run_with_timeout` on a child token |
| `run_until_stopped` | Abandons a thread that polls rarely | `run_until_cancelled` |
| A forwarding thread for each local run | Copied the flag of the signals every 20 ms | `create_child` |

## Decision

`CancellationToken` in `crates/model` is the engine's design, which was the most general: the causes lie under a mutex, and the flag is their disjunction.

- A child could read its parent's flag, and a deadline could be compared with the clock. Both add work to each check, and the TLA+ evaluator checks at each node.
  So a cancellation is pushed to the children, and a timer thread sets the flag. A check is one relaxed load.
- The tokens of asynchronous runtimes cannot be cleared, but an engine resumes after an aborted epoch with the same compiled model.
- A signal handler must not take a mutex, so a thread receives the signals and cancels the token.
- Children inherit only a permanent cancellation. No child has a parent with temporary causes.

## Wrong guesses

- The first timer thread only polled every 50 ms, as the comparison's did. The test hook that interrupts levels uses timeouts of microseconds, so a short timeout now wakes the thread.
- Not every `store(true)` was permanent. A test of the audit set the flag to imitate an abort, and failed with `cancel`.

The preparation for sets keeps its own forwarding thread, because its cancellation can be forbidden later, and must also resume a throttled thread.
No speed was measured.
