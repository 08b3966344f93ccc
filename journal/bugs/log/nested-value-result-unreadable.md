# A saved result with a nested value could be neither read nor deleted

Case `nested-value-result-unreadable`, found by an independent, model-run test of the log.

**Symptom.** A violation with 45 nested records was saved locally, but `status` and `delete` exited with 4. On a cluster the run
ended with an internal error.

**Cause.** That of [nested-value-stops-every-node](nested-value-stops-every-node.md). A deletion also decoded the whole
row to find its key.

**Fix.** The same. A deletion now decodes only the submission to compare a handle, and nothing to remove the rows.

**Test.** `nested_values::a_local_log_and_a_result_file_hold_any_depth`, and `a_nested_result_of_an_earlier_version_opens` with a
log of e242e8c.

**Cost.** Removing rows scans the table of keys once.
