# A power loss during an addition stopped the cluster

Case `operator-interrupted-add-blocks-cluster`, found by an independent, model-run test of the operator's tools.

**Symptom.** After an interrupted `cluster add` that doubled the nodes, no leader was elected again.

**Cause.** A recovery needs a majority of the nodes that may vote, but no cluster file listed the added ones, so they
could not start.

**Fix.** If all voters answer and none has settled the addition, no added node was promoted, and they recover alone. A
node that settles it writes the added nodes to its cluster file, with which they can start; its warning says so.
`cluster add` accepts nodes that its file lists already.

**Test.** `simulation::availability::an_addition_can_be_repeated_after_a_power_loss`.

**Cost.** None.

**Still open.** On b6de4d8 the case failed once on a loaded machine, with no leader for 50 s, and then passed 6 of 6 runs. The cause is unknown.
