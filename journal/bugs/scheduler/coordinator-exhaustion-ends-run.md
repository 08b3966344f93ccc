# Coordinator exhaustion ends run

- **Found by:** An independent, model-run test of the fixes of the scheduler.
- **Symptom:** When the only worker returned, a run started on it and on small coordinators. One of those ran out of memory,
  and the run ended as incomplete.
- **Cause:** The fix of [third-holds-every-worker](third-holds-every-worker.md) counted that as an attempt with
  every worker.
- **Fix:** Such a run is repeated without the coordinators.
- **Test:** `a_run_that_exhausts_a_coordinator_is_repeated_on_the_workers` in `crates/protocol/tests/scheduler.rs`.
- **Cost:** None.
