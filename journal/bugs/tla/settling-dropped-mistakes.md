# The search that settles a reduction dropped its mistakes

An `EXCEPT` had a missing key only in states that a `VIEW` or `SYMMETRY` merges. The bounded search visited them and removed the doubt about the reduction, but an evaluation under a walk's budget recorded no mistake, and nobody took its remarks. The run was verified, while `--view off` gave the doubt `missing-key`.

Its doubts now join the result. The search has fixed bounds, so they do not depend on timing.

Test: `the_search_that_settles_a_reduction_reports_the_mistakes_of_merged_states`.
