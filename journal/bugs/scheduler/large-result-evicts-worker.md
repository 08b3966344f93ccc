# Large result evicts worker

- **Found by:** An independent, model-run test of the log.
- **Symptom:** A worker that needed over 3.5 s to send its result was evicted in every epoch.
- **Cause:** Heartbeats waited behind the result, and only whole messages counted as signs of life.
- **Fix:** On both ends of a session, new bytes of a message count too. The leader answers them, so the worker does not time
  out.
- **Test:** `duplex::tests`, and `a_worker_whose_heartbeats_wait_behind_a_large_message_stays_a_member` in
  `crates/protocol/tests/scheduler.rs`.
- **Cost:** None.
