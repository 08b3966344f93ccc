# An empty cluster discarded a backup after a change of its nodes

Case `empty-cluster-with-node-change-discards-backup`, found by an independent, model-run test of clients' histories under faults.

**Symptom.** The late backup was renamed, and the cluster stayed empty.

**Cause.** The backup lacked the empty cluster's generation.

**Fix.** The cluster [imports](restored-images-lose-results.md) the runs of every renamed log.

**Test.** `node_changes::a_run_that_restored_machine_images_confirm_is_kept` imports a log that lacks a generation.

**Cost.** None.
