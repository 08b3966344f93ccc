# An idle leader that received no large packets blocked every submission

Case `leader-with-mtu-fault-blocks-submissions`, found by an independent, model-run test of clients' histories under faults.

**Symptom.** With packets above 1,400 bytes to the leader dropped, `submit` timed out after 100 s, and the leader never changed.

**Cause.** An idle cluster exchanges only small messages. The client's search for the leader is small too, so the client never
[reported it as unreachable](leader-with-one-way-fault-keeps-leading.md).

**Fix.** Once a request has timed out, the client accepts only a leader that echoes 2 KiB. A leader that is only slow to complete the request does.

**Test.** `replicated_log::a_leader_that_receives_no_large_request_hands_over` and `a_leader_whose_large_responses_are_lost_hands_over`. Both failed before.

**Cost.** One more round trip after a timeout, and one more message in client protocol 4.
