# A third of old disks undid a restore

Case `old-third-undoes-restore`, found by an independent, model-run test of the log's fixes.

**Symptom.** After a restore and a power loss, three old disks of nine replaced the restored logs.

**Cause.** A poll dropped restored nodes one at a time, so the rest fell below [the threshold](old-disk-between-two-restores.md) and counted as answers.

**Fix.** It drops them together.

**Test.** `voter_poll::tests::an_old_third_counts_every_restored_node_as_missing`.

**Cost.** None.
