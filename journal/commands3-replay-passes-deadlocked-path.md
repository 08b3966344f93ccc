# commands3-replay-passes-deadlocked-path

- **Found by:** An independent, model-run test of the commands.
- **Symptom:** `replay` said "gone" for a deadlock whose state had gained only a step that fails.
- **Cause:** A failing firing counted as an exit from the state, and nothing recorded it.
- **Fix:** It is appended to the path, as another violation.
- **Test:** `replay::a_deadlock_is_not_gone_if_its_only_exit_fails`.
- **Not changed:** If a tightened guard blocks a step and the state before it is a deadlock or stranded, the outcome is `not-applicable`.
  Every release has documented and tested exit code 0 for a blocked step, with such a model:
  `counterexamples::replay_names_the_first_step_that_no_longer_applies`. The claim, that this schedule cannot occur, is true.
  `docs/commands.md` now says that only the schedule's own last state gets those checks.
- **Cost:** None.
