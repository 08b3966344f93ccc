# Output overwrites input

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** `report` and `wait` replaced a configuration or a module by their output, and `check` a model whose path is
  not UTF-8. Hard-linked outputs overwrote each other.
- **Cause:** Only `model_file` of a result was protected, and paths were rebuilt from lossy text. Outputs were compared by
  canonical path.
- **Fix:** A saved run protects its configuration, and every module in the directories that it searched. A lossy path stands
  for every path that is displayed alike. Files are compared by device and inode. A suite also protects the files of the runs
  that `--filter` leaves out.
- **Not fixed:** A result holds paths as they were typed, so `report` in another working directory does not recognize
  relative ones.
- **Test:** `user_files::output_cannot_replace_*`, `hard_linked_outputs_are_refused` and
  `suite_failures::output_cannot_replace_*`.
- **Cost:** None.
