# Verified waits for slow walks

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** A check of 2 s had no verdict after 300 s, because its invariant compares triples of entries of a history that
  the `VIEW` hides.
- **Cause:** The walks reached hundreds of entries, and the verdict waits for them.
- **Fix:** Each walk has a budget, and keeps the layout of the search: see [hidden-violation-ends-verified](hidden-violation-ends-verified.md).
- **Test:** `view_walks::walks_through_a_growing_history_do_not_prevent_the_verdict`.
- **Cost:** See there.
