# A leader that was cut off from the workers blocked every run

Case `leader-cut-from-workers-blocks-runs`, found by an independent, model-run test of clients' histories under faults.

**Symptom.** No run started while the leader's links to the workers failed, its port was closed, or it received no large packets.

**Cause.** It kept its quorum through the other coordinators, through relays or on its own outgoing connections. Sessions are direct connections
from the workers, and a leader stepped down only without a quorum or with a slow disk.

**Fix.** If over a third of the workers have no session, and that has not improved for four failure timeouts, the leader and a few voters each ask one
sample of the workers to call them back with 2 KiB. The leader hands over to a voter that clearly more of them reach. Workers that are down answer nobody,
so they cause no handover. A worker that leads makes the same comparison before it hands over to a coordinator.

**Test.** `simulation::availability`: `a_leader_that_reaches_no_worker_hands_over_for_good` and
`a_worker_keeps_the_leadership_while_no_coordinator_reaches_the_other_workers` failed before. `a_leader_that_accepts_no_connection_hands_over_for_good`
and `workers_that_are_down_cause_no_handover` cover the other direction and the control. Only the case's script drops large packets.

**Cost.** While over a third of the workers are down, up to 11 nodes probe up to 48 workers every 5 s. A worker hands over up to four leases later if others are silent.
