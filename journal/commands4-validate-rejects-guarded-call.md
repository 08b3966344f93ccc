# commands4-validate-rejects-guarded-call

- **Found by:** An independent, model-run test of the commands.
- **Symptom:** `validate` rejected a line that names an action if the step was a call of that action behind a guard, and the action is also a disjunct of `Next`.
- **Cause:** Such a step has the name of the calling action, so the line did not select it. `--unlogged` had the same gap.
- **Fix:** The outline lists the rules that call an action within a step. If one of them leads to a state that fits the line and is not tracked,
  a later failure is undecided, and names both actions.
- **Limit:** The step is not accepted, since the interpreter does not tell whether the call was taken, nor its arguments.
- **Test:** `validated_values::a_call_of_an_action_within_another_step_is_not_rejected`.
- **Cost:** A line that names such an action also fires its callers.
