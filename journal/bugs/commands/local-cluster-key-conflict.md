# Local cluster key conflict

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** After a stopped `--local-cluster` run, another spelling of a path gave exit code 2 and deleted the checkpoint.
- **Cause:** The name of the directory omitted file names that the log compares.
- **Fix:** It covers the whole specification, so the other command starts a run of its own.
- **Test:** `resumption::stopped_local_cluster_does_not_conflict_with_another_spelling_of_a_path`.
- **Cost:** None.
