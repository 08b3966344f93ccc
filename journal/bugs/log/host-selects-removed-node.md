# `--node HOST` selected a removed node

Case `host-selects-removed-node`, found by an independent, model-run test of the log's fixes.

**Symptom.** A wiped worker started as the removed node of its host, whose new log then blocked `--node INDEX`.

**Cause.** The selection among the nodes of a host ignored `removed_nodes`.

**Fix.** It excludes them.

**Test.** `log_recovery::a_host_name_does_not_select_a_removed_worker`.

**Cost.** None.
