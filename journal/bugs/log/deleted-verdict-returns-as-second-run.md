# Deleted verdict returns as second run

- **Found by:** An independent, model-run test of the fixes to imports.
- **Symptom:** One log has cancelled a run and holds its verdict as a second run. After another restore, the cluster has that run with its verdict, and
  deletes it. The import of the first log then adds the second run, so the verdict is listed again. The deleted handle stays deleted.
- **Cause:** A tombstone does not record whether its run had a verdict, so no deletion of a run concerns its second run.
- **Fix:** None. Applying such deletions, as before 706b6a1, loses a confirmed verdict when the deleted run was the cancelled one, which is worse.
  Telling the cases apart needs the outcome of every deleted run in each snapshot and in the exported deletions. That was not attempted.
- **Test:** `known_issue_a_deleted_verdict_does_not_return_as_a_second_run` in `crates/cluster/src/store/imports.rs`.
