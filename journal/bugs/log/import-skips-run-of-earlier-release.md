# An import skipped or deleted a run of an earlier release

Case `import-skips-run-of-earlier-release`, found by an independent, model-run test of imports.

**Symptom.** A saved violation was not imported if a different run with its id had been deleted. The deletion in a second kept log removed it again.

**Cause.** A run was identified by its term and id, and every run of log formats 1 and 2 has the term 0.

**Fix.** An import also compares the checksum of the deleted run. Deletions with the term 0 are not exported.

**Test.** `store::imports::tests::a_deletion_concerns_no_other_run_with_its_id`, which failed before the fix.

**Cost.** A lagging copy can bring back a run of an earlier release that only the diverged log had deleted.
