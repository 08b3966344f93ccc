# Nodes that missed a restore can undo it

Case `fixlog3-late-nodes-undo-restore`, found by an independent, model-run test of the log's fixes.

**Symptom.** With `--voters coordinators`, a backup from before an addition was restored on four of seven nodes. When the other
three returned with their own files, the restored nodes renamed their logs.

**Cause.** A leader adopts a generation that more than a third of its nodes announce. That is the fix of
[fixlog2-image-leader-never-ends](fixlog2-image-leader-never-ends.md). Announcements also never expire.

**Fix.** None yet. That fix stays, because its bug needed only a third of the nodes to fail, and this one needs the loss of most
disks. A restore that starts a generation of its own would tell the two apart.

**Test.** `simulation::restores::known_issue_three_nodes_that_missed_a_restore_do_not_undo_it`.

**Cost.** None.
