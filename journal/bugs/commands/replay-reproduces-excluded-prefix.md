# Replay reproduces an excluded prefix

- **Symptom:** `replay` reproduced a violation "whatever follows" on a specification that `check` and TLC verify.
- **Cause:** It ignored fairness for a violated prefix. That is right only if every path has a fair continuation, which the search tests and `replay` did not.
- **Fix:** `replay` asks the compiled specification for the same condition. Without it, a fair loop is still a violation, and an unfair one is undecided.
- **Rejected:** A syntactic test in the interpreter. Where it is weaker than that of the search, `replay` would be undecided on the schedule that `check` has just written.
- **Test:** `tla_results::replay_does_not_reproduce_a_prefix_that_the_fairness_may_exclude`.
