# The cancellation of a simulation without steps took 10 s

- **Found by:** An independent, model-run test.
- **Symptom:** On a cluster, `simulate --max-depth 0 --deadline 2s` took 12 s. So did a simulation whose load or first walk was slow.
- **Cause:** A cancellation [waits for a report](../scheduler/simulation-result-lost-at-failover.md), because a new leader has no counts. It waited until a report had a step,
  and also without a change of the leader.
- **Fix:** A report with a walk suffices. For a run that the current leader has started, the wait is at most 1 s.
- **Test:** `stopped_walks::a_simulation_without_steps_is_cancelled_quickly` and `a_simulation_is_cancelled_quickly_within_its_first_walk`.
- **Cost:** A simulation whose first walks end more than 1 s after its cancellation has no counts.
