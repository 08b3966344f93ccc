# An added node made a host name ambiguous

Case `added-node-makes-host-ambiguous`, found by an independent, model-run test of the log's fixes.

**Symptom.** A worker with `--node HOST` could not restart after another worker was added on that host.

**Cause.** A regression of [interrupted-add-blocks-cluster](interrupted-add-blocks-cluster.md): its
own cluster file now listed both.

**Fix.** Of several nodes on a host, the command takes the only one whose credential it has, or else the owner of the
log in its data directory.

**Test.** `log_recovery::a_host_name_still_selects_its_worker_after_another_is_added_on_that_host`.

**Cost.** In the second case, the log is verified more than once.
