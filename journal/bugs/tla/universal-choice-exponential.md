# A universal quantifier repeated a successor exponentially often

Case `universal-choice-exponential`, found by an independent, model-run test of the fixes.

**Symptom.** `\A i \in 1..22 : x' = 2 \/ i > x` ran out of memory in a specification of 3 states. TLC takes 1 s.

**Cause.** After `x'` was assigned, each further element still had one branch per true disjunct.

**Fix.** Once every variable is assigned, both evaluators test the remaining elements as conditions, as they do for conjuncts.

**Test.** `tla_conformance`, with the recorded answers in `actions.txt`.

**Cost.** The `transitions` of such an action no longer count those repetitions.
