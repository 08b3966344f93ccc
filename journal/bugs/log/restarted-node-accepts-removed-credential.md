# A restarted node trusted a removed credential

Case `restarted-node-accepts-removed-credential`, found by an independent, model-run test of the operator's
tools.

**Symptom.** Until a leader was elected, a restarted node accepted the credential of a removed node.

**Cause.** The removed nodes came from the applied state, which after a start is that of the last snapshot.

**Fix.** A node reads the removals in its stored entries before it serves the log. It also records them in its cluster
file, which outlives a wiped disk, and refuses those from its first connection on.

**Test.** `log_recovery::a_node_that_missed_its_removal_exits_and_is_refused_without_a_leader`.

**Cost.** A start decodes the entries that are not yet purged.
