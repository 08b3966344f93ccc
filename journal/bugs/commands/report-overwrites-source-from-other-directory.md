# Report overwrites source from other directory

- **Found by:** A review of the fix of [output-overwrites-input](output-overwrites-input.md).
- **Symptom:** `report` and `wait` overwrote a run's model when they ran in another directory than the check.
- **Cause:** A result's paths are relative to a directory that it does not record.
- **Fix:** An existing output is also refused if it has the file name or the text of a source, or is a `.tla` file and the
  run is one of TLA+. That also covers saved runs and other machines.
- **Test:** `user_files::output_cannot_replace_a_source_of_a_run_from_another_directory`.
- **Cost:** An existing output is read once.
