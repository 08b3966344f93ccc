# One disk from between two restores blocked a cluster that had shrunk

Case `shrunk-cluster-waits-on-fork`, found by an independent, model-run test of the log's fixes.

**Symptom.** Four remaining nodes of nine, with their first cluster file and one such disk, elected no leader.

**Cause.** Since [old-coordinators-undo-restore-after-removal](old-coordinators-undo-restore-after-removal.md), a side needs more than a third of the
file's nodes if a fork has discarded its generation. The disk of the earlier restore seemed to have done so.

**Failed attempt.** A fork whose restore was earlier than the candidate's did not count. That [lost a restored run](old-coordinators-undo-directory-restore.md), and was reverted.

**Not fixed.** The same answers can come from old disks after a later restore, so the cluster waits. It resumes with the current cluster file.

**Test.** `voter_poll::tests::known_issue_a_disk_from_an_earlier_restore_does_not_block_a_cluster_that_has_shrunk`.
