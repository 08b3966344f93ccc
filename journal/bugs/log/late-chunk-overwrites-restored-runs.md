# A delayed chunk of runs overwrote those of a restored cluster

Case `late-chunk-overwrites-restored-runs`, found by an independent, model-run test of the log's fixes.

**Symptom.** A chunk that the leader from before a restore had sent arrived while the node caught up from the new one. When that node led, saved violations read as "verified".

**Cause.** A log without committed entries verifies every leader, and the runs of a snapshot were stored without any further check.

**Fix.** Each answer about the stored runs starts a transfer with a random id. A node accepts runs and a snapshot only for the last one, one request at a time.
The verification of a leader that the node does not follow also expires with the node's next commit.

**Test.** `service::tests::only_the_last_transfer_stores_runs_and_installs_its_snapshot`, which fails without the check of the id.

**Cost.** None.
