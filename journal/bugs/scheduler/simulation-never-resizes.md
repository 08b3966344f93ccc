# Simulation never resizes

- **Found by:** An independent, model-run test of clients' histories.
- **Symptom:** A simulation that had grown once never gave up or gained a worker.
- **Cause:** Only a new level ended a recovery, and a simulation has none.
- **Fix:** Its recovery ends with the first round after the inventory.
- **Test:** `concurrent_runs::a_simulation_that_has_grown_hands_a_worker_over`.
- **Cost:** None.
