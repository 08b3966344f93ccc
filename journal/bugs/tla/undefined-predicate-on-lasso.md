# An undefined predicate on a lasso gave an internal error

- **Symptom:** With `n = 0`, the property `~([](n > 0) => <<1>>[n] = 1)` ended with exit code 4: the counterexample did not replay.
- **Cause:** The search reported a lasso that violates the property, but the interpreter met the undefined predicate on it first, and confirmation accepted only the claimed violation.
- **Fix:** If the replay of a lasso meets an evaluation error, the steps up to that error are confirmed and reported as the counterexample.
- **Test:** `an_undefined_predicate_of_a_violated_property_is_a_violation`.
