# fixclient-final-walks-exhaust-memory

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** Under a `VIEW` that hides a growing history, the walks after a finished search ended the run as out of memory.
- **Cause:** Their quota counted states, but each step made the state larger, and the layout was widened again and again.
- **Fix:** Such a walk ends once its state has grown by a fixed amount, which depends on neither time nor memory.
- **Not fixed:** The second model needs memory beside the search. The case passes with 256 MiB, but not with 128 MiB.
- **Test:** `view_walks::walks_through_a_growing_history_do_not_prevent_the_verdict`.
- **Cost:** The walks of a check miss a hidden violation that needs a larger state.
