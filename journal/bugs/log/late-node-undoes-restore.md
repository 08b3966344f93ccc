# A node that missed a restore undid it

Case `late-node-undoes-restore`, found by an independent, model-run test of the log's fixes.

**Symptom.** A backup from before an addition was restored on five nodes of six. When the sixth returned, the others
renamed their logs, with the results saved since.

**Cause.** Its generation extended the restored one, and a node adopted a later generation from any message.

**Fix.** A forked or empty log adopts one only from a request that a quorum stands behind. A candidate also ignores a
fork's generation if its own side is more than a third of that generation's nodes. The late node waits, and logs that it
needs the restored cluster file.

**Test.** `simulation::restores::a_node_that_missed_a_restore_does_not_impose_its_later_generation`.

**Cost.** A leader of restored machine images now ends when the current leader reaches it, and no longer when any
current node does.
