# A slow start discarded the backup

Case `slow-restore-discards-backup`, found by an independent, model-run test of the operator's tools.

**Symptom.** If the restored node needed over 2 s to answer, the cluster came up empty and overwrote the backup without
a warning.

**Cause.** Two thirds of wiped nodes form a cluster, because they cannot tell a restore from a first start.

**Fix.** A node that is verifying its log says so, and no cluster forms meanwhile. If it is later still, a formation
without runs gives way: the backup's node polls the others, which rename their logs and recover from it. If the new
cluster has accepted a run by then, the backup is renamed, with a warning, and can be restored again.

**Limit.** Nodes that never started and a wiped third look like a first start too, if the other nodes are down. The same
rules apply when those return. Only a formation that waits for every node would exclude it.

**Test.** `log_recovery::a_backup_is_restored_after_the_wiped_nodes_have_formed_a_cluster`,
`log_recovery::a_backup_that_conflicts_with_new_runs_is_kept_and_can_still_be_restored` and
`voter_poll::tests::no_cluster_forms_while_a_node_verifies_its_log`.

**Cost.** Until the late node answers, clients see an empty cluster.
