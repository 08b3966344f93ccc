# Skipped liveness breaks schedule

- **Found by:** An independent, model-run test of the core.
- **Symptom:** With `--skip-liveness`, an error in the skipped property replaced the failure of a step, or gave exit code 4.
- **Cause:** The naming of a schedule evaluated liveness conditions, and took a harmless firing for the failed one.
- **Fix:** That of [-liveness-loses-violation](../commands/skipped-liveness-loses-violation.md).
- **Test:** `confirmation::skipped_property_that_fails_in_every_state_does_not_select_the_failed_step`.
- **Cost:** None.
