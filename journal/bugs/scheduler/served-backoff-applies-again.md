# Served backoff applies again

- **Found by:** An independent, model-run test of the engine.
- **Symptom:** An idle worker that restarted waited for its old backoff again.
- **Cause:** The backoff was added to the start of every session.
- **Fix:** A session that has lasted for the backoff serves it until the next eviction.
- **Test:** `a_backoff_that_was_served_does_not_apply_to_the_next_session` in `crates/protocol/tests/scheduler.rs`.
- **Cost:** None.
