# Suite needs temporary directory

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** A passing suite with a large output exited with 4 if `TMPDIR` was unusable.
- **Cause:** A failed write of its temporary file was an error.
- **Fix:** The text then stays in memory.
- **Test:** `suite::finished_runs_and_queued_models_leave_the_memory_to_the_current_run`.
- **Cost:** None.
