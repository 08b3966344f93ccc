# Walk quota loses violations

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** Under a `SYMMETRY` or `VIEW`, a check misses rare violations that the walks of the previous release found in a
  long run.
- **Cause:** The first fix of [pause-changes-view-verdict](pause-changes-view-verdict.md) gave the walks a quota.
- **Fix:** The quota is gone. Walks run beside the search, and give the verdict of an unfinished one.
- **Test:** `view_walks::walks_run_beside_a_search_whose_symmetry_is_proved`, `an_interrupted_search_*` and
  `the_deadline_of_a_search_*`.
- **Cost:** The second half of the case, a finished search under an unsound `VIEW`, is "verified". The previous release
  gave that or a violation, depending on its speed.
- **Later:** [A fixed sequence of bounded walks](hidden-violation-ends-verified.md) replaced this fix.
