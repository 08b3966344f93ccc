# Nodes that missed a restore undid it

Case `late-nodes-undo-restore`, found by an independent, model-run test of the log's fixes.

**Symptom.** With `--voters coordinators`, a backup from before an addition was restored on four of seven nodes. When the other
three returned with their own files, the restored nodes renamed their logs.

**Cause.** A leader adopted a generation that more than a third of its nodes announced. That was the fix of
[image-leader-never-ends](image-leader-never-ends.md). Announcements also never expired.

**Fix.** A node that leads from a backup commits a random *restore id*, and each later generation id contains it. A successor
of the log's generation without that id is from the history that the restore has discarded. Nodes ignore its announcements, and a poll counts the
nodes on the other side of a restore as missing.

**Rejected.** A restore could start a generation of its own. Every cluster file would then get it, and a second restore of the
same backup would need the old files although no node was added or removed.

**Test.** `simulation::restores::three_nodes_that_missed_a_restore_do_not_undo_it`.

**Cost.** One more entry per restore. Two restore ids are equal with a probability of 2^-15. A backup that is copied beside `log.used` counts
as a machine image, so [nodes with a later generation](one-late-node-replaces-leaders.md) can end its leader; its runs are then [imported](restored-images-lose-results.md).
