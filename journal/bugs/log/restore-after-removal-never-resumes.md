# A restore needed every node of the backup

Case `restore-after-removal-never-resumes`, found by an independent, model-run test of the operator's tools.

**Symptom.** A backup never resumed if one of its nodes had been removed since, or stayed down.

**Cause.** Wiped nodes count for nothing in a recovery, unless all voters answer.

**Fix.** If more than a third of the nodes are wiped and one log answers, or most nodes are wiped, two thirds of the
nodes recover after 20 s. Those nodes would form an empty cluster without that log.

**Test.** `voter_poll::tests::a_backup_is_restored_with_two_thirds_once_the_grace_ends`.

**Cost.** With that many disks wiped, a node that returns over 20 s late with later results renames its log. A cluster
of three still needs all nodes, because one wiped disk is within its third.
