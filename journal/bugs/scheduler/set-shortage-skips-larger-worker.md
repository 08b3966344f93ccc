# Set shortage skips larger worker

- **Found by:** An independent, model-run test of the fix of [smallest-worker-blocks-run](smallest-worker-blocks-run.md).
- **Symptom:** On workers of 1000, 60 and 60 MiB, a search on sets sometimes ended as out of memory, although it fits the first one alone.
- **Cause:** Every member reports a shortage of the sets, and the leader took the first reporter for the one that lacked memory.
- **Fix:** If the reporter is among the largest workers, the run is repeated without the smallest.
- **Test:** `a_run_is_repeated_without_the_smallest_workers_although_the_largest_reports_first` in `crates/protocol/tests/scheduler.rs`.
- **Cost:** On unequal workers, a run that exhausts a large one also takes those further attempts.
- **Later:** A leader that was the only large worker was still skipped, until the [rule was replaced](../../design/exhausted-runs.md).
