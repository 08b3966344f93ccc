# A cluster that had shrunk did not resume with its first cluster file

Case `shrunk-cluster-never-resumes`, found by an independent, model-run test of the log's fixes.

**Symptom.** With read-only cluster files, a cluster that had removed six of nine nodes elected no leader after a restart of the other three.

**Cause.** Since [old-coordinators-undo-restore](old-coordinators-undo-restore.md), a third of the nodes of the file had to answer, and that file lists the removed ones.

**Fix.** Two thirds of the log's nodes suffice too. A third of them would let old disks from after an undone removal resume before the restored nodes start.

**Test.** `voter_poll::tests::a_cluster_that_has_shrunk_recovers_with_its_first_cluster_file`, which failed before.

**Cost.** Old disks from after removals that a restore has undone get the same inputs, while no restored node answers. They resume if they are two thirds of their own nodes.
[A later fix](old-disks-repeat-undone-removals.md) tells most of them apart.
