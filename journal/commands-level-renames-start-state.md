# commands-level-renames-start-state

- **Found by:** an independent, model-run test of the commands.
- **Symptom:** With `TLCGet("level")` in a constraint, the start state of `INIT Start` is named `Init`, so `validate` refuses the rule `Start`.
- **Cause:** The assignment of the level is conjoined to the initial predicate, which is then no call of a definition.
- **Failed attempt:** Naming the start state after the second conjunct passed the test. But a schedule from e242e8c has the name `Init`, and its
  replay became undecided. A fix must migrate such schedules.
- **Test:** `tla_results::known_issue_the_start_state_keeps_its_name_*`, an expected failure.
