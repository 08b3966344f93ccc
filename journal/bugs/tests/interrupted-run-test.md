# Interrupted run test

- **Found by:** Repeated runs of the tests on a loaded machine.
- **Symptom:** `interrupted_run_is_incomplete_and_resumes` found that the run had ended before round 5 on sets.
- **Cause:** The test was wrong. In closure order the number of rounds depends on the plan, which depends on timing. In 59
  finished runs with random pauses, the last round was 5 to 11. One below 5 was not reproduced.
- **Fix:** The runs in closure order take a fixed plan, which the planner once selected. The round and the assertions are unchanged.
- **Test:** The same.
- **Cost:** None.
