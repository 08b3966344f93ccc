# `--node HOST` was ambiguous after a disk was replaced

Case `wiped-node-host-ambiguous`, found by an independent, model-run test of the log's fixes.

**Symptom.** With a shared credential and a node added on its host, a wiped worker exited with 2.

**Cause.** Only a readable log told the two nodes apart.

**Fix.** Without one, the name selects the node that it selected before the addition. The cluster file records
`initial_node_count` at its first addition; `generation` has the later counts.

**Test.** `log_recovery::a_host_name_still_selects_its_worker_after_another_is_added_on_that_host`.

**Cost.** One more optional field in version 2 of the cluster file. The added node needs its index or `HOST:PORT` for
its first start.
