# A sequential search listed no dead alternative

Found by an independent test of suites.

**Symptom.** With `Next == x < 5 /\ (Dead \/ Live)` and a register, a suite with `dead_actions = []` passed.

**Cause.** Only the compiled model counted the alternatives within a step, and a sequential search compiles none.

**Fix.** The interpreter keeps the definitions that it has entered, and the search records them at each step.

**Test.** `an_alternative_that_never_fires_is_listed_as_in_any_search`.
