# Skipped keyed run loses handle

- **Found by:** An independent, model-run test of imports.
- **Symptom:** The handle of an acknowledged, queued run gives exit code 3 after an import.
- **Cause:** The import skips the run as a retry of another with its key, even a cancelled one.
- **Fix:** The log records the handle as an alias of that run, which is what the submission would have returned there. Importing only committed entries cannot work, because a log records its commit index with the next entry.
- **Cost:** The snapshot holds one alias for each skipped run.
- **Test:** `store::imports::tests::the_handle_of_a_repeated_submission_survives_an_import`.
