# Second run dropped after local deletion

- **Found by:** An independent, model-run test of imports.
- **Symptom:** A second run was not imported if the cluster had deleted the cancelled run of the same submission.
- **Cause:** The import took it for a delayed copy of a recent request.
- **Fix:** That test does not apply to a second run.
- **Cost:** None.
- **Test:** `store::imports::tests::a_second_run_is_imported_after_the_deletion_of_its_cancelled_run`.
