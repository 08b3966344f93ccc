# relog-skipped-keyed-run-loses-handle

- **Found by:** An independent, model-run test of imports.
- **Symptom:** The handle of an acknowledged, queued run gives exit code 3 after an import.
- **Cause:** The import skips the run as a retry of another with its key, even a cancelled one.
- **Fix:** None was tried.
- **Test:** A `known_issue_*` test of `store::imports`.
