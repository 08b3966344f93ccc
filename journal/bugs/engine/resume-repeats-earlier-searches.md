# Resume repeats earlier searches

- **Found by:** An independent, model-run test of the engine.
- **Symptom:** A resumed run on one machine repeated every search that preceded a restart.
- **Cause:** The adjustments were only in memory, and selected the run's directory.
- **Fix:** All searches of a run share one directory, which holds the adjustments.
- **Test:** `resumption::resumed_run_does_not_repeat_the_search_before_a_restart`.
- **Cost:** None. `elapsed_seconds` now covers all searches of a command.
