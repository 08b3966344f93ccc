# The comparison with the interpreter missed a wrong state in a small run

Case `tla-small-run-compared-by-sample`, found with [field-nested-filter-false-verified](field-nested-filter-false-verified.md).

**Symptom.** 30 of 30 runs of 301 states saved a wrong verdict, which the interpreter would have contradicted.

**Cause.** The comparison had 1% of the time of the search, which bought a few states.

**Fix.** Each member compares every state, in both spaces, until it has expanded 1,000 or has spent 0.5 s of CPU time.

**Test.** `comparison::tests::a_small_search_is_compared_in_every_state`.

**Cost.** On the 251 quick specifications of the TLA+ corpus (one thread, development build, shared machine, one run each), the
CPU time of a run rose by 14 ms in the median, 0.30 s at the 90th percentile and 0.54 s at most. The sum rose from 15.9 s to 36.7
s. That includes the other fixes of the evaluator.
