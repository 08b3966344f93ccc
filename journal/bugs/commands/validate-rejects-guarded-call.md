# Validate rejects guarded call

- **Found by:** An independent, model-run test of the commands.
- **Symptom:** `validate` rejects a line that names an action if the step was a call of that action behind a guard, and the action is also a disjunct of `Next`.
- **Cause:** Such a step has the name of the calling action, so the line does not select it. `--unlogged` has the same gap.
- **Failed attempt:** Each line also fired the callers of its action, and a fitting state that was not tracked made a later failure undecided. An independent,
  model-run test showed that a correct log then never ended if a caller ranges over `SUBSET`, that wrong logs became undecided, and that a primed argument
  was still rejected. It was reverted. Accepting the step would have to enumerate the same callers.
- **Test:** `validated_values::known_issue_a_line_may_name_an_action_behind_a_guard`, an expected failure.
