# No retry while worker down

- **Found by:** An independent, model-run test of recovery.
- **Symptom:** With one worker down, a run that had failed beside another waited 5 min and ended as incomplete. A run that
  needed the missing worker ended then too.
- **Cause:** A missing worker replaced the repetition by a wait, and the wait had a limit.
- **Fix:** The run is repeated first. It then waits until the missing workers return or are removed, and an event gives the
  reason. The test that required an end after 5 min was wrong, and now requires the result after 1,000 s.
- **Exception:** Nobody restarts a worker of `--local-cluster`, so that command ends as incomplete instead of waiting.
- **Test:** `a_run_that_failed_beside_another_is_repeated_while_a_worker_is_down` and
  `a_run_waits_until_a_missing_worker_returns_or_is_removed` in `crates/protocol/tests/scheduler.rs`.
- **Cost:** While a worker is down, a run that fits nowhere ends only by its deadline or `cancel`.
