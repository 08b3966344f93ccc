# A node that was wiped during a snapshot transfer lacked saved runs

Case `wipe-during-snapshot-loses-runs`, found by an independent, model-run test of clients' histories under faults.

**Symptom.** The node counted as caught up. When it led, 30 of 79 saved runs were missing.

**Cause.** A leader asks once which ended runs a follower has, and then sends the others and the snapshot. While it waited for its own disk, the
follower restarted empty and was admitted. The new process accepted the rest of the sequence.

**Fix.** The snapshot names [the answer](late-chunk-overwrites-restored-runs.md) to that question, and any other process refuses it. The leader then starts again.

**Test.** `simulation::slow_disks::a_node_that_is_wiped_between_two_chunks_of_a_snapshot_gets_every_run`, which failed before.

**Cost.** None.
