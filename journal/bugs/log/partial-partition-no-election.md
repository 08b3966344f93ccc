# A candidate that could not win prevented every election

Case `partial-partition-no-election`, found by an independent, model-run test of the log.

**Symptom.** A one-way or partial partition of one node of seven left the cluster without a leader.

**Cause.** Every poll postponed the nodes that it reached, and a lagging coordinator polled more often than they could
start.

**Fix.** A poll postpones only the nodes that would vote for its sender, and at most to four times their own delay. A
recovery also stops deferring to a node that has reached too few nodes for 20 s, unless that node alone has committed
entries.

**Test.** `simulation::availability::continuous_polls_postpone_an_election_for_a_bounded_time` and
`simulation::availability::random_link_failures_of_a_third_only_delay`.

**Cost.** While no leader can be elected, every voter polls now and then.
