# A search on sets failed on an element that was not in the set

Case `filter-tests-absent-elements`, found by an independent, model-run test of TLA+ checking.

**Symptom.** "the sets find a violation of StepFailed, but native code None" for a filter with a recursive predicate.

**Cause.** A learner's filter tests every element that the slots can hold. The recursion limit on an absent one was recorded as
the outcome of a reachable state.

**Fix.** That of [filter-speculation-exhausts-memory](filter-speculation-exhausts-memory.md).

**Test.** `regressions::a_predicate_need_not_terminate_on_absent_elements`, which also compares the learned rules.

**Cost.** The same.
