# No retry after late join

- **Found by:** An independent, model-run test of recovery.
- **Symptom:** A worker returned late, and the run then ended as out of memory although it fits on both.
- **Cause:** The last epoch had every worker, but the states had been placed for one.
- **Fix:** An attempt counts by its smallest epoch since its files were discarded. One that a new leader has adopted is
  repeated too, since its history is unknown.
- **Test:** `a_run_is_repeated_if_a_worker_joined_late` in `crates/protocol/tests/scheduler.rs`.
- **Cost:** A run that does not fit, and began without `--full-width`, is attempted twice.
