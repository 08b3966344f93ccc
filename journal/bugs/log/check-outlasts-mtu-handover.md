# `check` needed 30 s to replace a leader with a wrong MTU

Case `check-outlasts-mtu-handover`, found by an independent, model-run test of the log's fixes.

**Symptom.** `check` took 27 to 30 s behind such a leader, and exited with 3 in 3 of 13 runs.

**Cause.** It repeats a request with growing timeouts, and each call forgot [that the last one had timed out](leader-with-mtu-fault-blocks-submissions.md).

**Fix.** The session keeps that until a request is answered.

**Test.** `replicated_log::requests_with_short_timeouts_replace_a_leader_that_receives_no_large_request`, which failed before.

**Cost.** None.
