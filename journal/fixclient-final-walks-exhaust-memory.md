# fixclient-final-walks-exhaust-memory

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** Under a `VIEW` that hides a growing history, the walks after a finished search ended the run as out of memory.
- **Cause:** Their quota counted states, but each step made the state larger, and the layout was widened again and again.
- **Fix:** A search that finishes under a `VIEW` waits for no walks: see [known-pause-changes-view-verdict](known-pause-changes-view-verdict.md).
- **Test:** `view_walks::walks_through_a_growing_history_do_not_prevent_the_verdict`.
- **Cost:** See there.
