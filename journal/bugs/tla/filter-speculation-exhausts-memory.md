# A predicate on an absent element exhausted the memory

Case `filter-speculation-exhausts-memory`, found by an independent, model-run test of TLA+ semantics.

**Symptom.** A specification with 384 states ran out of 3 GiB.

**Cause.** To read fewer flags, a filter or `CHOOSE` tested every element that its set could hold, without a bound on the work. A
recursion that terminates only on members built 100,000 sequences. A membership test in a constant set did the same on the other
values of a variable, and a quantifier over cells on the elements after the deciding one.

**Fix.** All of these run within a budget of 2^20 nodes and elements and 1,024 calls (`evaluator/speculation.rs`). Whether that is
exceeded depends on caches, so a tree cannot record it. The task instead starts a new tree without speculation.

**Test.** `regressions::a_predicate_need_not_terminate_on_absent_elements` and
`a_membership_test_need_not_terminate_on_other_values_of_a_variable`.

**Cost.** A task that exceeds the budget reads whole sets from then on.
