# An import dropped the result of a run that was unfinished in the backup

Case `import-drops-result-of-shared-run`, found by an independent, model-run test of imports.

**Symptom.** The run was computed again, or stayed cancelled, although a renamed log held its violation.

**Cause.** Only a run that was itself imported could take an outcome.

**Fix.** Any unfinished run takes it. If the cluster has ended the run without a verdict, the verdict is imported as a second run. The handle keeps selecting the first, because a run ends once.

**Test.** `store::imports::tests::a_run_that_was_unfinished_in_a_backup_keeps_its_result`, which failed before the fix.

**Cost.** None.
