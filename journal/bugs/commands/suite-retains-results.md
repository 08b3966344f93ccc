# Suite retains results

- **Found by:** An independent, model-run test of the commands.
- **Symptom:** Runs of a sweep that each fit 128 MiB ended as out of memory.
- **Cause:** The suite kept every trace, and one copy of the sources per combination.
- **Fix:** Combinations share their sources. The text for `--json` and `--junit` moves to a temporary file beyond 4 MiB.
- **Test:** `suite::finished_runs_and_queued_models_leave_the_memory_to_the_current_run`.
- **Cost:** Those two outputs are still assembled in memory after the last run.
