# Empty disks let one old disk undo a restore

Case `empty-disks-outweigh-reverted-file`, found by an independent, model-run test of the log's fixes.

**Symptom.** Of the three nodes that had remained, one returned with its old disk and two with empty ones, all with the restored file. They undid the restore.

**Cause.** [The last fix](one-old-disk-defeats-reverted-file-guard.md) counted every node without a replaced file as a witness against a restore. An empty disk has no record of its file.

**Fix.** Only nodes whose file has the candidate's generation count.

**Not fixed.** If that one old disk keeps its later file, no node knows of a replaced file. The known issue now says so.

**Test.** `voter_poll::tests::empty_disks_do_not_outweigh_the_restored_cluster_file_of_an_old_disk`, which failed before.

**Cost.** None.
