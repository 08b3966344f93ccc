# Old coordinators undid a restore of a whole data directory

Case `old-coordinators-undo-directory-restore`, found by an independent, model-run test of the log's fixes.

**Symptom.** As in [old-coordinators-undo-restore-after-removal](old-coordinators-undo-restore-after-removal.md), if the backup included `log.used`.

**Cause.** The log does not record such a restore, so no fork had discarded the generation of the old disks. With read-only files and an earlier recorded restore,
[an attempted fix](shrunk-cluster-waits-on-fork.md) also took the restored side for the old one.

**Fix.** That attempt is reverted. A candidate whose cluster file has lost a removal needs more than a third of that file's nodes against any fork.

**Test.** Two more assertions of `voter_poll::tests::old_voters_from_after_an_undone_removal_wait_for_the_restored_nodes`. It failed before.

**Cost.** A shrunk cluster with an earlier cluster file and an old disk can wait for the current file.
