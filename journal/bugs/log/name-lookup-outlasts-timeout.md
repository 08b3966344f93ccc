# A name lookup delayed every command past its timeout

Case `name-lookup-outlasts-timeout`, found by an independent, model-run test of clients' histories under faults.

**Symptom.** If the name of one node got no answer from the name server, `runs --timeout 2s` took 10 s, although the leader had answered at once.

**Cause.** The drop of the client's runtime waited for the thread of that lookup.

**Fix.** It no longer waits. A node's runtime already ends in that way.

**Test.** `client::tests::a_client_is_dropped_without_waiting_for_a_blocking_task`, which failed before.

**Cost.** None.
