# Exhausted run waits for longer run

- **Found by:** An independent, model-run test of clients' histories.
- **Symptom:** A check that had exhausted its memory stayed queued until an endless simulation ended.
- **Cause:** It took no turns, and nothing took a share from a run of equal priority.
- **Fix:** A run that needs a share gets precedence over owners that have computed four times as long, once it has waited a
  sixteenth of their turn. They get it back by the same rule.
- **Test:** `a_run_that_needs_every_worker_takes_turns_with_a_much_longer_one` in `crates/protocol/tests/scheduler.rs`.
- **Cost:** A long run can be suspended, and then resumes from its checkpoints.
