# A cluster that had formed again accepted a removed node

Case `reformed-cluster-readds-removed-node`, found by an independent, model-run test of the log's fixes.

**Symptom.** After every disk was lost, `cluster add` accepted the address of a removed node, which could never run.

**Cause.** The new log held no retirements.

**Fix.** The removed nodes of the cluster file count as retired.

**Test.** `log_recovery::a_removed_node_stays_removed_after_the_cluster_has_formed_again`.

**Cost.** None.
