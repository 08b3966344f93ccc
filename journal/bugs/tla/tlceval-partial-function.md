# `TLCEval` of a partial function: false "verified"

- **Symptom:** With `x = 0`, `TLCEval([k \in {x, 1} |-> 1 \div k])[1] = 1` passed. TLC fails.
- **Cause:** `TLCEval(v)` was `<<v>>[1]`, which an application enters to evaluate only the applied key.
- **Fix:** It is the head of `<<v>>`, which both evaluators compute as a whole. `TLCNoOp` and `TLCCache` stay lazy, as in TLC.
- **Cost:** TLC forces only the outermost function, so it accepts `TLCEval(<<f>>)[1][1]` for a partial `f`, which is an evaluation error here. `x \in TLCEval(Nat)` is refused, as in version 0.3.0.
  Matching both needs a built-in operator in each evaluator. Neither difference gives a false "verified".
- **Test:** `an_unused_value_of_a_function_under_tlceval_is_evaluated`.
