# Finite prefix behind large level

- **Found by:** An independent, model-run test of the search.
- **Symptom:** In an unbounded model, the search missed a finite violation of a temporal property behind a level of more than 16 MiB, although it
  lay within the promised 262,144 steps.
- **Cause:** The search for it ended when its queue was full.
- **Fix:** States that do not fit the queue are computed again from their ancestors, a queue at a time.
- **Test:** `fairness::a_finite_violation_is_found_behind_a_large_level` and `crates/job/tests/finite_prefix.rs`.
- **Cost:** A specification with such a property and wide states now takes all of those steps before its search.
- **Still open:** The recomputation is quadratic in the number of large levels, so it ends after 4 GiB of states, which took about 2 s. States of up to 1 KiB never reach that.
