# The comparison of one state never ended

Case `comparison-never-ends`, found by an independent, model-run test of the TLA+ fixes.

**Symptom.** A run of 301 states, which had taken 0.02 s, did not end.

**Cause.** The [comparison of every state](small-run-compared-by-sample.md) tested its time only between states, and the
interpreter does not memoize a recursion.

**Fix.** A watchdog ends the interpreter after 1 s on one state.

**Test.** `overlapping_calls.tla` in `interruption.tsv`.

**Cost.** Such a state is not compared.
