# Validate ignores false assume

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** `validate` and `replay` exited with 0 despite a false `ASSUME`, and blamed the log for an error in `Init`.
- **Cause:** Only the lowering evaluated the assumptions and refused such an error.
- **Fix:** Both commands call `check_preconditions`.
- **Test:** `validated_values::false_assumption_and_failing_initial_predicate_are_invalid`.
- **Cost:** They evaluate the assumptions, and enumerate the initial states once more.
