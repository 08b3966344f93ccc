# Cached stop breaks plan

- **Found by:** An independent, model-run test of recovery.
- **Symptom:** `--space sets` on a cluster exited with 4 now and then: "the agreed plan does not fit the model".
- **Cause:** An abort stopped the translation on the planner's thread. The next epoch cleared the flag before that thread
  tested it, so the failure was cached as an obstacle.
- **Fix:** A translation during which the flag was cleared is repeated.
- **Test:** `stop::tests::a_computation_that_saw_a_cleared_stop_is_repeated`.
- **Cost:** None.
