# Check deletes user directory

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** `check --data-dir DIR` deleted a user's large directory under `DIR/segments`.
- **Cause:** `remove_abandoned_runs` took every entry for a run. The plan archive likewise deleted any `plans/*.plan` beyond
  64 files, and `init missing/..` looked for existing files before the path resolved.
- **Fix:** Only entries with exactly the names that fleetcheck generates are measured, resumed or removed. `init` creates its
  directory first.
- **Test:** `user_files::only_directories_of_runs_*`, `only_stored_plans_*` and `init_overwrites_nothing_*`.
- **Cost:** None.
