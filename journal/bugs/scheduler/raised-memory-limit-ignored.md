# Raised memory limit ignored

- **Found by:** An independent, model-run test of the fix of [smallest-worker-blocks-run](smallest-worker-blocks-run.md).
- **Symptom:** An exhausted run waited for a missing worker although the others had been restarted with enough memory. Once that worker was removed, the run ended with its old "out of memory".
- **Cause:** The run remembered the workers that had not sufficed by their node ids alone.
- **Fix:** It also remembers their memory limits. Disk space that is freed meanwhile still causes no new attempt.
- **Test:** `a_waiting_run_is_repeated_once_a_worker_has_another_memory_limit` and the test after it in `crates/protocol/tests/scheduler.rs`.
- **Cost:** One more attempt after a restart with any other limit.
- **Later:** A [new rule](../../design/exhausted-runs.md) compares capacities, disk space included.
