# After one timeout, a client on a poor link never reached the cluster again

Case `ping-locks-out-slow-client`, found by an independent, model-run test of the log's fixes.

**Symptom.** With a round trip of 1 s, `check` exited with 3 on a healthy cluster. If the client's own large packets were lost, `wait` hung after a failover.

**Cause.** [After a timeout](check-outlasts-mtu-handover.md), every probe needed a large ping within its usual time, until a request was answered.

**Fix.** Such a probe gets 3 s more. The pings end after 4 s if no node has answered one, and after 20 s in any case.

**Test.** `replicated_log::a_client_that_sends_no_large_packets_still_completes_small_requests_after_a_timeout`, which failed before. Only the case delays the packets.

**Cost.** A client whose own link loses large packets needs about 7 s more after a timeout.
