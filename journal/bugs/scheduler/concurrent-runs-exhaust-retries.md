# Concurrent runs exhaust retries

- **Found by:** An independent, model-run test of clients' histories.
- **Symptom:** Overlapping runs, each of which fits on the worker, ended as out of memory.
- **Cause:** Each repetition started at once, as the newest run of a full process, and the fifth failure was final. A stopped
  compilation also kept its memory: see [-of-stopped-run-exceeds-limit](../engine/memory-of-stopped-run-exceeds-limit.md).
- **Fix:** A failure beside another run is never final. A disturbed run starts only on idle workers, and after three
  disturbances no other run starts beside it.
- **Peak:** The worker also reached 380 of 280 MiB, because no second run was stopped within 2 s of the first. One now is, from
  the middle of the margin on.
- **Test:** `memory_pool::tests`, and
  `a_run_ends_only_after_an_attempt_without_any_other_run` in `crates/protocol/tests/scheduler.rs`.
- **Cost:** Small runs wait for that last attempt.
