# Replay passes deadlocked path

- **Found by:** An independent, model-run test of the commands.
- **Symptom:** `replay` exited with 0 if a guard that is too strong blocked a step, and the state before it was a deadlock or stranded.
  It also said "gone" for a deadlock whose state had gained only a step that fails.
- **Cause:** A blocked step ended the replay before the checks of the last state, except for the claimed one. A failing firing counted
  as an exit from a state, and nothing recorded it.
- **Fix:** The last state of a blocked path gets every check. The failing firing is appended to the path, as another violation.
- **Test:** In `replay`: `a_guard_that_blocks_a_step_may_cause_another_violation` and `a_deadlock_is_not_gone_if_its_only_exit_fails`.
  Four tests expected `not-applicable` from a fixed model with a deadlock. Their models no longer have one, and their assertions are unchanged.
- **Cost:** Exit code 1 where earlier versions gave 0, only for a model that `check` rejects too. A blocked replay searches
  [up to 10,000 states](replay-of-fixed-symmetric-model-hangs.md) for the goals of "stays possible" properties. The fixes of the model library keep their outcomes.
