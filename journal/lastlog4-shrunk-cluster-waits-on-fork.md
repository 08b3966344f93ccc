# One disk from between two restores blocked a cluster that had shrunk

Case `lastlog4-shrunk-cluster-waits-on-fork`, found by an independent, model-run test of the log's fixes.

**Symptom.** Four remaining nodes of nine, with their first cluster file and one such disk, elected no leader.

**Cause.** Since [relog3-old-coordinators-undo-restore-after-removal](relog3-old-coordinators-undo-restore-after-removal.md), a side needs more than a third of the
file's nodes if a fork has discarded its generation. The disk of the earlier restore seemed to have done so.

**Fix.** A fork whose restore is earlier than the candidate's does not count, so a cluster with read-only files resumes.

**Not changed.** The case overwrites files that had listed the removals. That is also what a later restore does, and only the clock would tell them apart. So that
cluster still waits, because a wrong clock must lose no run. It now logs that it needs the current file, with which it resumes.

**Test.** `voter_poll::tests::a_disk_from_an_earlier_restore_does_not_block_a_cluster_that_has_shrunk`, which failed before.

**Cost.** With read-only files, that earlier fix now depends on the order of the clocks at the two restores.
