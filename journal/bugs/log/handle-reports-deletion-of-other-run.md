# A handle reported the deletion of another run

Case `handle-reports-deletion-of-other-run`, found by an independent, model-run test of imports.

**Symptom.** A `check` that waited for an import exited with 2, "run 2 was deleted". The cluster had deleted its own run 2.

**Cause.** The log kept only the ids of deleted runs.

**Fix.** It also keeps their checksums.

**Test.** `store::imports::tests::a_deletion_concerns_no_other_run_with_its_id`, which failed before the fix.

**Cost.** A new command in log format 3, and up to 16,384 checksums per snapshot. Runs with lower ids, and those that an earlier version deleted, are recognized by their id.
