# Pause changes verdict of walks

- **Found by:** An independent, model-run test of the fix of [hidden-violation-ends-verified](hidden-violation-ends-verified.md).
- **Symptom:** A check under a `VIEW` was "verified", but a violation if it was paused.
- **Cause:** Shrinking turned a false invariant into an integer overflow, which is no verdict. Only slow shrinking had announced the invariant before.
- **Fix:** The walk is replayed and announced before it is shrunk. It remains the schedule if shrinking arrives at an overflow or a limit.
- **Test:** `view_walks::a_shorter_path_to_an_overflow_does_not_replace_a_hidden_violation`.
- **Cost:** One more replay. A run that is stopped while the walk is shrunk has its whole schedule.
