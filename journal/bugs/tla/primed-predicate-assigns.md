# Primed predicate assigns

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** "Verified", or exit code 4, where TLC reports an error for `Init'` in an action.
- **Cause:** The compiler moves a prime to the variables, so `(n = 0)'` became the assignment `n' = 0`.
- **Fix:** The outermost Boolean operators under a prime are compiled as one test.
- **Test:** `tla_conformance`, with the recorded answers in `actions.txt`.
- **Cost:** An action that assigned through `Init'` is now an error, as in TLC.
