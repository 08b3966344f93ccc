# By name argument in invariant panics

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** Exit code 4 for an invariant that passes an argument by name to a recursive operator.
- **Cause:** Such a parameter had every bit of the variable mask set, and the grouping of invariants indexes the variables by those bits.
- **Fix:** The parameter has no bits. The call has those of its argument.
- **Test:** `tla_conformance`, with the recorded answers in `actions.txt`.
- **Cost:** None.
