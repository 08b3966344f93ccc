# Alias lost at next import

- **Found by:** An independent, model-run test of imports.
- **Symptom:** The handle of a repeated submission selected nothing after a second restore, if the backup had its target.
- **Cause:** The import skipped a run that the log had, together with its aliases. It also dropped the handle that an earlier import had given that run.
- **Fix:** Each unknown handle of a skipped run becomes an alias.
- **Cost:** The snapshot holds one alias for each such handle.
- **Test:** `store::imports::tests::the_handles_of_a_diverged_log_select_the_runs_that_a_backup_has_supplied`.
