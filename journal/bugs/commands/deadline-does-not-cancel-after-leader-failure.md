# A run outlived its deadline if the leader failed then

Case `deadline-does-not-cancel-after-leader-failure`, found by an independent, model-run test of the clients.

**Symptom.** The client gave up its cancellation after 0.8 s, and an endless simulation kept its workers.

**Cause.** The deadline also interrupted the request that cancels. A submission whose response was lost was not cancelled at all.

**Fix.** The cancellation waits 30 s for a leader, and only a signal interrupts it. An unanswered submission is repeated, which
returns its handle, and then cancelled.

**Test.** `client_faults::a_deadline_cancels_its_run_after_an_outage`.

**Cost.** Without a leader, the command ends up to 30 s after its deadline.
