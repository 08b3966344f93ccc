# fixclient-walk-quota-loses-violations

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** Under a `SYMMETRY` or `VIEW`, a check misses rare violations that the walks of the previous release found in a
  long run.
- **Cause:** The quota of [known-pause-changes-view-verdict](known-pause-changes-view-verdict.md).
- **Not fixed:** A violation of a walk beyond the quota would have to be dropped if the search finishes, or make the verdict
  depend on time. Walks through the search's own states would avoid both, but those are the first-found members of their
  orbits, which a walk does not know. `simulate` has no quota.
- **Test:** `view_walks::walks_find_a_rare_violation_that_a_view_hides`, as an expected failure.
