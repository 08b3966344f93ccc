# A crashed node with a full disk blocked submissions

Case `crashed-full-node-blocks-submissions`, found by an independent, model-run test of clients' histories under faults.

**Symptom.** One of three nodes crashed with a nearly full disk. Every submission was refused until it returned.

**Cause.** The leader kept the node's last report of its free space.

**Fix.** It forgets the report when a request gets no answer.

**Test.** `simulation::availability::a_node_that_crashes_with_a_full_disk_does_not_count_as_short_of_space`, which failed before.

**Cost.** None.
