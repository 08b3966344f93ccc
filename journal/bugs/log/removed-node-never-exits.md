# A node that missed its removal never exited

Case `removed-node-never-exits`, found by an independent, model-run test of the operator's tools.

**Symptom.** A node that was down during its removal polled for ever.

**Cause.** The others dropped its connections, which looks like any failure.

**Fix.** They end the TLS session in order, which they do at that point for no other reason. The node exits with 4 once
more than a third of the nodes have done so, or if its own cluster file lists it as removed.

**Test.** `log_recovery::a_node_that_missed_its_removal_exits_and_is_refused_without_a_leader`.

**Cost.** None.
