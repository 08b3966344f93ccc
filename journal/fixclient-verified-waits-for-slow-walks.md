# fixclient-verified-waits-for-slow-walks

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** A check of 2 s had no verdict after 300 s, because its invariant compares triples of entries of a history that
  the `VIEW` hides.
- **Cause:** The walks reached hundreds of entries, and the verdict waits for them.
- **Fix:** That of [fixclient-final-walks-exhaust-memory](fixclient-final-walks-exhaust-memory.md).
- **Not fixed:** An invariant that is exponential in a hidden history can still delay the verdict until the deadline. The
  evaluator has no count of its work that is the same in every run.
- **Test:** `view_walks::walks_through_a_growing_history_do_not_prevent_the_verdict`.
- **Cost:** See there.
