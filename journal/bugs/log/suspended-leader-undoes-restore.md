# One suspended leader undid a restore

Case `suspended-leader-undoes-restore`, found by an independent, model-run test of clients' histories under faults.

**Symptom.** A leader whose clock was stopped during a restore sent one request, and every restored node renamed its log.

**Cause.** Any request of a leader was taken as proof of a quorum.

**Fix.** A leader with a generation that the node's restore has discarded must first send requests for 30 leases, twice as long as it
can without a quorum. So must the leader of a fork while the node follows another. Ignoring such leaders for good would leave two clusters
if the first was never lost.

**Test.** `simulation::restores::only_a_leader_that_keeps_its_quorum_replaces_a_restored_log`.

**Cost.** Two such clusters that both have a quorum merge about 36 s later.

**Later change.** [A commit](suspended-leader-still-undoes-restore.md) has replaced the wait as the proof.
