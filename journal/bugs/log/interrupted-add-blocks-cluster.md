# A power loss during an addition stopped the cluster

Case `interrupted-add-blocks-cluster`, found by an independent, model-run test of the operator's tools.

**Symptom.** After an interrupted `cluster add` that doubled the nodes, no leader was elected again.

**Cause.** A recovery needs a majority of the nodes that may vote, but no cluster file listed the added ones, so they
could not start.

**Fix.** If all voters answer and none has settled the addition, no added node was promoted, and they recover alone. A
node that settles it writes the added nodes to its cluster file, with which they can start; its warning says so.
`cluster add` accepts nodes that its file lists already.

**Test.** `simulation::availability::an_addition_can_be_repeated_after_a_power_loss`.

**Cost.** None.

## One more failure

On b6de4d8 the case failed once on a loaded machine, with no leader for 50 s. The output of its nodes was not kept. It did not recur in 570
interruptions at random times, with 14 clusters on 6 cores. An enumeration of what each of three voters can have on disk then found this:

| State after the power loss | Outcome |
|---|---|
| No cluster file has the generation | The voters recover alone. |
| A node with the entry has settled it | Its file lists the added nodes, and the others adopt that from its polls. The added nodes must start, as after a completed command. |
| Only a node that lacks the entry has settled it | No leader for good. That file has the generation without the nodes, and its node never campaigns, so no file ever listed them. |

**Fix.** A candidate that lacks answers settles its own generation if a lagging node has. Its file then lists the added nodes.

**Test.** `simulation::interrupted_additions`, of which two tests failed before.

Which state the case met is unknown. It copies only the operator's file, so it also fails in the second state, which lasts from the leader's write to
the client's. It also fails if another case takes the port of a stopped voter: 1 of 18 runs that shared a range of 1,000 ports lost a port, at its first start.
