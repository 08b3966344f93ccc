# The comparison with the interpreter missed a wrong state in a small run

Case `small-run-compared-by-sample`, found with [nested-filter-false-verified](nested-filter-false-verified.md).

**Symptom.** 30 of 30 runs of 301 states saved a wrong verdict, which the interpreter would have contradicted.

**Cause.** The comparison had 1% of the time of the search, which bought a few states.

**Fix.** Each member compares every state, in both spaces, until it has expanded 1,000 or has spent 0.5 s of CPU time.

**Failed attempt.** The first version tested its time only between states. An independent, model-run test of the fix then made a run
of 0.02 s endless, with a recursion that only compiled code memoizes. A watchdog now ends the interpreter after 1 s on one state
(`overlapping_calls.tla` in `interruption.tsv`).

**Test.** `comparison::tests::a_small_search_is_compared_in_every_state`.

**Cost.** On the 251 quick specifications of the TLA+ corpus (one thread, development build, shared machine, one run each), the
CPU time of a run rose by 14 ms in the median, 0.30 s at the 90th percentile and 0.54 s at most. The sum rose from 15.9 s to 36.7
s. On 45 longer ones the median rose by 0.51 s.
That includes the other fixes of the evaluator.
