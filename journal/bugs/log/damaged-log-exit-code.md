# A damaged log was reported as invalid usage

Case `damaged-log-exit-code`, found by an independent, model-run test of the operator's tools.

**Symptom.** A node with a damaged or unwritable `log.redb` exited with 2, not 4.

**Cause.** Every error of a start counted as invalid usage.

**Fix.** A failure to open or load the log gives 4. A log of another node, of a later version or in use still gives 2.

**Test.** `log_recovery::a_damaged_log_is_an_internal_error_and_that_of_another_node_is_invalid_usage`.

**Cost.** None.
