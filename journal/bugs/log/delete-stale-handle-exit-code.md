# `delete` with a stale handle exited with 2

Case `delete-stale-handle-exit-code`, found by an independent, model-run test of durability.

**Symptom.** `delete` gave exit code 2 for a handle that the log lacks, and the other commands 3.

**Cause.** The selection returned every error as text.

**Fix.** It returns `SelectionError`. The local log now gives 3 for such a handle too. If the run that has the id is deleted,
nothing remains to compare the checksum with, so the handle counts as deleted; it selects no other run.

**Test.** `delayed_requests::a_handle_does_not_select_another_submission_with_its_id_and_key`. The test of local deletions
expected 2, and now expects 3.

**Cost.** None.
