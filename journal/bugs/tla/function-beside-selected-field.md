# A function beside a selected field: false "verified"

- **Symptom:** With `P == [k \in {1} |-> 1 \div x]` and `x = 0`, `[a |-> 1, b |-> P].a = 1` passed. TLC fails.
- **Cause:** An application spared every function constructor on its way. This was the [third fix](domain-of-partial-field.md) of that mechanism, so it began with a comparison instead of a case:
  600 random nests of records, tuples, functions, `EXCEPT`, calls and selections. TLC failed on 264, and 128 of those passed here. They had four causes.
  1. TLC defers a constructor only within the left operand of `[key]`, or if it is recursive or its domain is not listed. The body of an applied constructor is evaluated where the application is.
  2. `.field` on a function evaluates all of its values, also within such an operand.
  3. The bounds of a deferred constructor are evaluated.
  4. `EXCEPT` on a deferred function evaluates every update, and the item that it replaces.
- **Fix:** Each key of a chain of applications (`AppliedKey`) says whether it is a field, and whether TLC evaluates its operand eagerly. Both evaluators check the unused items accordingly.
  A chain of `EXCEPT`s reads its base once for all keys, which keeps it polynomial.
- **Result:** None of the 264 passes, and none of a second sample of 1,000 expressions.
- **Rejected:** Evaluating the whole operand of `.field` first. It is simpler, but a recursion that fails at its base would take exponential time.
- **Cost:** Of the 336 that TLC accepts, 30 are errors or refused here, instead of 13. The new ones replace an infinite set or a partial function by `EXCEPT`, or select a field within a tuple to the left of `[key]`.
- **Test:** `a_function_beside_a_selected_field_is_evaluated` and the two tests after it, and two productions of the differential generator.
