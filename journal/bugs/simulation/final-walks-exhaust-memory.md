# Final walks exhaust memory

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** Under a `VIEW` that hides a growing history, the walks after a finished search ended the run as out of memory.
- **Cause:** Their quota counted states, but each step made the state larger, and the layout was widened again and again.
- **Fix:** Each walk has a budget, and keeps the layout of the search: see [hidden-violation-ends-verified](hidden-violation-ends-verified.md).
- **Test:** `view_walks::walks_through_a_growing_history_do_not_prevent_the_verdict`.
- **Cost:** See there.
