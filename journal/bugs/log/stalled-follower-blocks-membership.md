# A stalled follower blocked every change of the nodes

Case `stalled-follower-blocks-membership`, found by an independent, model-run test of the operator's tools.

**Symptom.** With the disk of one follower frozen, `cluster add` and `cluster remove` timed out.

**Cause.** A generation was settled only once every node that answered heartbeats had stored it.

**Fix.** The leader waits at most one lease for them. That is harmless now that a node which lags keeps its log.

**Test.** `simulation::availability::a_follower_whose_disk_stalls_does_not_block_an_addition`.

**Cost.** None.
