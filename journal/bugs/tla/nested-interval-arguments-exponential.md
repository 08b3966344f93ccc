# Nested intervals as arguments take exponential time

Suspected by an independent, model-run test of the TLA+ fixes, and reproduced against TLC. This is open.

**Symptom.** `Size(0..Size(0..x))` with 12 levels has no verdict after 20 s if `Size` tests membership in its argument. With 8 levels it takes 0.3 s, and
TLC takes 1 s for 20. A recursive `Size` that enumerates its argument is not affected.

**Cause.** Both evaluators test membership in an interval without building it, and so evaluate its bounds again for each test. They keep only whole values.

**Not attempted.** Each operand of each set constructor would need its own cache, in both evaluators. `LET n == Size(0..x) IN Size(0..n)` is evaluated once.

**Test.** `tla_search::known_issue_nested_intervals_as_arguments_are_evaluated_once`.
