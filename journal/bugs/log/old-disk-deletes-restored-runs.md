# One old disk deleted restored runs

Case `old-disk-deletes-restored-runs`, found by an independent, model-run test of imports.

**Symptom.** A backup was restored to undo a deletion. A node that had missed the restore deleted those runs again that had once been imported.

**Cause.** Its log exported every deletion, and those apply to the imported runs of the cluster, also to ones that both logs had imported before they diverged.

**Fix.** A log exports only the deletions of runs that were submitted to it.

**Test.** `store::imports::tests::a_log_from_before_a_restore_deletes_no_restored_import`, which failed before the fix.

**Cost.** A lagging copy can bring back a run that a diverged log had imported and then deleted.
