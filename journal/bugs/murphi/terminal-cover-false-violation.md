# Terminal cover false violation

- **Found by:** An independent, model-run test of the Murphi checks.
- **Symptom:** A `terminal` that reached a `cover` statement and then read an undefined value was a violation.
- **Cause:** It was evaluated as a cover condition in every state, and the failure of such a condition is a violation.
- **Fix:** A condition can have a `value_on_failure`, which native code, sets, stubborn sets and the interpreter honor, also
  with `--witness`. A scalarset over which such a terminal iterates is not permuted, because strict iteration could discard a
  hit.
- **Test:** `terminals`.
- **Cost:** Those models lose that symmetry.
