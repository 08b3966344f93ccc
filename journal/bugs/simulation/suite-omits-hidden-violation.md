# Suite omits hidden violation

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** `suite` printed "Verified" without the warning that the `VIEW` hides a violation.
- **Cause:** It prints only the headline of a result.
- **Fix:** Its message includes that warning.
- **Test:** `view_walks::a_suite_names_the_hidden_violation`.
- **Cost:** None.
