# A handle selected the run of another model

Case `handle-selects-other-run`, found by an independent, model-run test of the operator's tools.

**Symptom.** After a restore, the handle of a lost violation returned the "verified" of a later submission with the same id and
`--key`.

**Cause.** The checksum of a handle covered only the key.

**Fix.** It also covers the random request id of the submission that created the run. The leader returns the handle, so a retry
with the key gets the first one. Runs of earlier versions have no request id, and keep their handles.

**Test.** `delayed_requests::a_handle_does_not_select_another_submission_with_its_id_and_key`. The test
`an_isolated_leader_answers_nothing_that_the_log_lacks` compared a handle with a literal; it now checks the id, that a retry
returns the same handle, and that the handle selects the run.

**Cost.** A handle can no longer be computed from the key.
