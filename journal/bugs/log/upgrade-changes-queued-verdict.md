# An upgrade changed what a queued run checks

Case `upgrade-changes-queued-verdict`, found by an independent, model-run test of the operator's tools.

**Symptom.** A run that b8ecdee had queued ended with a deadlock that this release was not asked to check.

**Cause.** The log held "no `--deadlock` option", and a later version changed that default for models with `liveness`.

**Fix.** The migration of a version 1 log marks its runs, and these resolve the default as they did. A log that an earlier version
has already migrated has lost that distinction.

**Test.** `liveness_turns_deadlock_detection_off_only_in_a_run_of_version_1` in `crates/job/tests/version1.rs`.

**Cost.** One more field in the stored options of those runs.
