# `wait` lost a cluster whose nodes were all replaced

Case `wait-loses-replaced-cluster`, found by an independent, model-run test of the operator's tools.

**Symptom.** After a rolling replacement, a running `wait` found no leader although its cluster file was current.

**Cause.** The client read the addresses once.

**Fix.** It reads the cluster file again whenever it looks for the leader.

**Test.** `client_faults::a_client_finds_the_nodes_that_were_added_since_it_started`.

**Cost.** None.
