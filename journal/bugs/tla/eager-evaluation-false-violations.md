# Eager evaluation gives false violations

- **Found by:** The 1,404 regression tests of tlaplus/model-checker-hardening, with deadlock detection off. TLC verifies 482. Of those, 45 gave a violation and 4 an internal error.
- **Causes:** Four expressions were evaluated where TLC needs no value.
  1. `TLCEval`, `TLCCache` and `TLCNoOp` were identities, so a disjunction in them was split into actions. They now select from a tuple, which keeps infinite sets usable.
  2. Every predicate of a temporal formula ran in every state. A junction is now reduced to an operand that decides it without reading a variable; the interpreter tests that by evaluating without a state.
  3. `DOMAIN` needed all values of a function that an application selects. Both evaluators now fall back to its bounds. `DOMAIN` of a bare constructor still fails, as in TLC.
  4. The interpreter did not select an item through a prime, and the compiled code did.
- **Result:** No internal error is left, and 28 violations. One has `DOMAIN` inside an applied tuple. The others have an undefined predicate behind a temporal premise that never holds.
  TLC skips it by the order in which it tests the nodes of its tableau: with the state premise `x = 5` instead, it reports the error.
- **Rejected:** Reporting an error in a temporal predicate only if the verdict depends on it, and never evaluating the items for `DOMAIN`. Both turn errors that TLC reports into exit code 0. The remaining alarms name an expression that has no value.
- **Other direction:** 62 tests for which TLC exits with an evaluation error or a refusal are verified. By their descriptions, most belong to the differences of `docs/tla.md`, such as tautologies and `[A]_v` on a stuttering step.
- **Test:** The last groups of `actions.txt`, `values.txt` and `temporal.txt` in `tla-conformance`, and new productions of the differential generator. A planted bug in the compiled `DOMAIN` failed on 10 seeds of the long differential test, and on none of the quick one.
