# fixwalks-cluster-violation-has-no-states

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** With `--cluster`, a violation of the walks after an unfinished search had 0 states and only the time of the walks.
- **Cause:** The client returned the result of the walks' own run unchanged.
- **Fix:** `check` and `suite` report the states of the search and the whole time, as on one machine.
- **Test:** `view_walks::a_cluster_takes_walks_after_the_deadline_of_a_search`.
- **Cost:** None.
- **Still open:** The log holds two runs: the cancelled search, and the violation with 0 states. Joining them needs a change of the log.
  See `view_walks::known_issue_the_run_of_a_search_has_the_violation_of_its_final_walks`.
