# fixclient-walk-quota-loses-violations

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** Under a `SYMMETRY` or `VIEW`, a check misses rare violations that the walks of the previous release found in a
  long run.
- **Cause:** The first fix of [known-pause-changes-view-verdict](known-pause-changes-view-verdict.md) gave the walks a quota.
- **Fix:** The quota is gone. Walks run beside the search under a proved `SYMMETRY`, and after any unfinished one.
- **Test:** `view_walks::walks_run_beside_a_search_whose_symmetry_is_proved`, `walks_follow_an_interrupted_search` and
  `a_cluster_takes_walks_after_the_deadline_of_a_search`.
- **Cost:** The second half of the case, a finished search under an unsound `VIEW`, is "verified". The previous release
  gave that or a violation, depending on its speed.
