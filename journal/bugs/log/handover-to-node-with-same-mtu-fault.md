# The leadership alternated between two nodes with a wrong MTU

Case `handover-to-node-with-same-mtu-fault`, found by an independent, model-run test of the log's fixes.

**Symptom.** If two coordinators of six nodes received no large packets, each handed over to the other, and no run could be submitted.

**Cause.** The client [sent a large ping](leader-with-mtu-fault-blocks-submissions.md) only to the leader, but reported it to every node.

**Fix.** After a timeout, it pings each node before it asks or reports anything. A client whose own link has the fault thereby causes no handover either.

**Test.** `replicated_log::a_leader_does_not_hand_over_to_a_node_that_receives_no_large_request`, which failed before.

**Cost.** After a timeout, each probe for the leader takes one more round trip and 4 KiB.
