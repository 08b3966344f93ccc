# Old disks of all voters undid a restore

Case `old-coordinators-undo-restore`, found by an independent, model-run test of the log's fixes.

**Symptom.** With `--voters coordinators`, the three coordinators of nine nodes returned with disks from before a restore that had undone an addition.
They elected a leader, and the six restored logs were renamed. If the added node was a coordinator, nobody was elected.

**Cause.** The poll counted the restored nodes as missing. The restored cluster file lacks the generation of the old logs, which looks like an interrupted
addition, and that waived the answers of the workers.

**Fix.** A candidate whose generation more than a third of its nodes have discarded never recovers. It asks one of them to campaign. After an interrupted
change, more than a third of the nodes of the cluster file must still answer, so the old voters also wait for workers that start late.

**Test.** `simulation::restores::old_voters_with_a_discarded_generation_*`. Both failed before.

**Cost.** After a power loss during a change of the nodes, such a cluster needs a third of its nodes, as it does at any other time.
