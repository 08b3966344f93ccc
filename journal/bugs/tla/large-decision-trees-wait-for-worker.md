# Large decision trees wait for worker

- **Found by:** A model-run check of a lead: `--space sets` had once, in 42 runs of an unnamed specification, stopped because its decision trees were too large.
- **Symptom:** On a cluster with a missing worker, such a run returned to the queue and waited without a limit. On one machine, it advised raising `--memory-limit`.
- **Cause:** The fixed limits of the trees were reported as a lack of resources.
- **Fix:** They are a reached limit, like a count overflow, and the message names `--space auto`. On one machine, neither offers a resume.
- **The lead:** It did not reproduce. The trees also learn from trial searches, whose extent depends on time, so a model whose whole trees exceed 32 MiB
  can stop before or after its violation is found. `auto` then goes on in the flat space. Among the tests of TLA+ and of the spaces, only
  `both_spaces_select_one_schedule_if_a_large_symmetry_is_off` has trees of over 1 MiB. They took 6 to 19 MiB in 264 runs on 2 and 4 cores, with
  up to 12 runs at once. None of those stopped, nor did 220 runs of a release build, 60 of them in closure order.
- **Test:** `spaces::large_decision_trees_wait_for_no_missing_worker` and `spaces::large_decision_trees_are_not_reported_as_a_lack_of_memory`.
- **Cost:** None.
