# Empty worker on sets

- **Found by:** A run of the tests on a loaded machine.
- **Symptom:** `killing_workers_during_the_liveness_phase_of_tla_on_sets_changes_nothing` failed once in four runs: the
  result was right, but its `worker_states` were [0, 2188, 35026].
- **Cause:** By reading, the test was wrong. Timing selects the plan, and a plan with few cores can leave a worker without
  any.
- **Fix:** That test takes a fixed plan with many cores. Its assertions are unchanged.
- **Failed attempt:** Requiring states on every worker only in the flat space. An independent review found that weaker: a
  test could then kill workers that hold nothing.
- **Test:** The same, and `plan_tests::every_member_holds_states_of_a_fixed_plan_after_a_loss`.
- **Cost:** None.
