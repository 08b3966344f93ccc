# Level renames start state

- **Found by:** an independent, model-run test of the commands.
- **Symptom:** With `TLCGet("level")` in a constraint, the start state of `INIT Start` was named `Init`, so `validate` refused the rule `Start`.
- **Cause:** The assignment of the level is conjoined to the initial predicate, which is then no call of a definition.
- **Fix:** The start state is named after the other conjunct. It keeps `Init` as an alias, which the schedules and logs for e242e8c use.
- **Test:** `tla_results::the_start_state_keeps_its_name_*` and `a_schedule_of_an_earlier_version_may_name_the_start_state_init`.
- **Cost:** None.
