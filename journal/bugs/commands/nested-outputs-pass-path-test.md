# Nested outputs pass path test

- **Found by:** An independent, model-run test of the commands.
- **Symptom:** `--schedule-out out --report out/r.html` failed only after the run.
- **Cause:** The first path was tested before the directory of the second was created.
- **Fix:** All directories are created first.
- **Test:** `output_files::an_output_below_another_is_refused_before_the_run`.
- **Cost:** None.
