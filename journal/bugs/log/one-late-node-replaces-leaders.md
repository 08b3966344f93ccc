# One late node made every leader rename its log

Case `one-late-node-replaces-leaders`, found by an independent, model-run test of the log's fixes.

**Symptom.** After a restore without a restore id, one node with a later cluster file left six nodes without a leader.

**Cause.** Since [restore ids](late-nodes-undo-restore.md), a log without one believed a single announcement.

**Fix.** One announcement counts only if the leader's cluster file lists at most a third of the announced generation's nodes. Otherwise more
than a third must have announced it within 60 s.

**Test.** `simulation::restores::one_late_node_does_not_undo_an_unrecorded_restore`.

**Cost.** An unrecorded restore of a cluster that had tripled still looks like machine images.
