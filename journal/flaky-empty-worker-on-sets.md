# flaky-empty-worker-on-sets

- **Found by:** A run of the tests on a loaded machine.
- **Symptom:** `killing_workers_during_the_liveness_phase_of_tla_on_sets_changes_nothing` failed once in four runs: the
  result was right, but its `worker_states` were [0, 2188, 35026].
- **Cause:** By reading, the test was wrong. Timing selects the plan, and a plan with few cores can leave a worker without
  any.
- **Fix:** End-to-end tests require states on every worker only in the flat space. For sets, a test with a fixed plan does.
- **Test:** `plan_tests::every_member_holds_states_of_a_fixed_plan_after_a_loss`.
- **Cost:** None.
