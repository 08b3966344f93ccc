# Added worker not awaited

- **Found by:** An independent, model-run test of the operator's tools.
- **Symptom:** A run ended as incomplete while a worker that had been added was still starting.
- **Cause:** The leader counted the workers in its cluster file, once per term.
- **Fix:** It reads them from the membership, twice a second.
- **Test:** `a_run_waits_until_a_missing_worker_returns_or_is_removed` in `crates/protocol/tests/scheduler.rs`. It covers a
  change of the workers in the scheduler, but not their source.
- **Cost:** None.
