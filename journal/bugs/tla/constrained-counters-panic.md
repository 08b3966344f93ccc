# A constraint reused the hidden exit of an invariant

Case `constrained-counters-panic`, found by an independent, model-run test of TLA+ checking.

**Symptom.** Counters with an invariant and a constraint ended with "the learner regards states as known that its trees do not
cover".

**Cause.** All trees share one cell per fault. The export of trees was cached by cell, but that of a fault depends on whether its
task hides its exits.

**Fix.** The export of a fault is never taken from the cache.

**Test.** `constrained_counters.tla` in `evaluation.tsv`.

**Cost.** None measured.
