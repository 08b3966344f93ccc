# Output through missing directory overwrites model

- **Found by:** an independent, model-run test of earlier fixes.
- **Symptom:** `report 1 --schedule-out missing/../specs/model.m`, from another directory than the check, replaced the model.
- **Cause:** The path was compared with the run's sources before its directories were created, so it named no file yet.
- **Fix:** `report` validates its outputs first, as `wait` does, which creates the directories.
- **Test:** `user_files::output_cannot_replace_a_source_of_a_run_from_another_directory`
- **Cost:** None.
