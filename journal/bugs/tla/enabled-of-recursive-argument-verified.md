# Enabled of recursive argument: false "verified"

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** "Verified" for a violated invariant: a recursive operator applied `ENABLED` to its parameter.
- **Cause:** The argument was evaluated by value in the caller's step. Large operators that are called instead of inlined passed their arguments in
  the same way.
- **Fix:** An argument is passed by name if its value depends on the step and its parameter may lie under `ENABLED` or `\cdot`. A large operator that
  primes a parameter is inlined within the first million expressions.
- **Test:** `tla_conformance`, with the recorded answers in `actions.txt`.
- **Cost:** Such an argument is evaluated at each use. Under the `ENABLED` of an instance that substitutes variables it is refused.
