# Run time restarts after leader change

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** The live page showed a run's time as restarted after a leader change.
- **Cause:** A new leader learned the time only from the heartbeat of a member. So it had none before the first, and never if the
  run's only worker had failed too.
- **Fix:** The leader reports at least the time since the submission, which the log holds, as `elapsed_seconds` of a result does.
- **Test:** `dashboard::the_time_of_a_run_outlasts_its_leader_and_its_worker`.
- **Cost:** The time includes an outage of all nodes.
