# A wiped coordinator prevented every election

Case `wiped-coordinator-blocks-election`, found by an independent, model-run test of durability.

**Symptom.** With `--voters coordinators` and half of the nodes down, one wiped coordinator kept the other two from
electing a leader.

**Cause.** It needed a majority of all nodes even to defer, and each of its polls postponed the others.

**Fix.** Only a formation counts all nodes, and a poll with a shorter log postpones nobody.

**Test.** `simulation::availability::a_wiped_coordinator_does_not_prevent_the_recovery_of_the_others`.

**Cost.** None.
