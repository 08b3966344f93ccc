# A failover discarded the counts of a simulation

Case `simulation-result-lost-at-failover`, found by an independent, model-run test of histories of requests.

**Symptom.** A simulation that was cancelled just after a change of the leader was not saved.

**Cause.** The result comes from the counts in the memory of the leader, and a new leader has none until a worker reports.

**Fix.** The cancellation of a started simulation waits for that report, for at most 10 s.

**Test.** `client_faults::a_simulation_that_is_cancelled_during_a_failover_keeps_its_walks`.

**Cost.** After a failover that no worker survives, the cancellation takes 10 s.
