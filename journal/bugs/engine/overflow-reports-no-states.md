# A count overflow on a cluster reported 0 states

- **Found by:** An independent, model-run test of the fixes of the scheduler.
- **Symptom:** With two workers, a run whose count exceeded 128 bits had 0 states. With one, it had 1.7 * 10^38.
- **Cause:** A sole owner among several members runs all its levels in one round, and levels were logged only after a round.
  The leader also dropped the progress of a run that ended without a result.
- **Fix:** The end of such a run keeps its progress. With `--search levels`, member 0 also reports its levels within the round.
- **Test:** `stopped_runs::a_count_overflow_on_a_cluster_reports_the_states_before_it`.
- **Cost:** None.
