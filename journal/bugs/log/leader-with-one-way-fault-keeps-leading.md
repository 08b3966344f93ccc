# Three more faults of the leader's links stopped the cluster

Case `leader-with-one-way-fault-keeps-leading`, found by an independent, model-run test of the log's fixes.

**Symptom.** Every command failed while the leader's large packets to the workers were lost, it accepted no new connections, or only the clients were cut off from it.

**Cause.** The workers kept their sessions, so [no probe started](leader-cut-from-workers-blocks-runs.md).

**Fix.** A worker also counts as missing if its last request with entries had no answer, and a probe is padded in both directions. A client that has not reached
the named leader for 8 s tells the other nodes. They ask for the leadership in their next answer, and the leader hands over to one that reaches the workers.

**Rejected.** Regular probes, or probes while a commit is slow, would also depose a leader whose link is only saturated by a large entry. A follower that forwards
requests would need a new connection to the leader.

**Test.** `simulation::availability::a_leader_whose_large_messages_to_the_workers_are_lost_hands_over` and `replicated_log::a_leader_that_clients_cannot_reach_hands_over`.
Each fails without its part of the fix.

**Backoff.** At first (case `leadership-alternates-for-cut-off-client`), a client that reached no coordinator moved the leadership about every 12 s, and five checks took 82 s instead of 29 s. A node that has
asked for the leadership now keeps it for 5 min, unless the workers lose it (`clients_that_cannot_reach_the_leader_cause_one_handover`, which failed before).

**Cost.** Two clients that reach no common node take turns of 5 min. A client that reaches no coordinator has a worker lead.
