# Validate rejects enclosing action

- **Found by:** An independent, model-run test of the commands.
- **Symptom:** `validate` rejected a line that names an action whose step belongs to a named disjunct, or a start state with the name of a rule.
- **Cause:** A name selected only the innermost action, and only one kind of declaration.
- **Fix:** An action that a line or `--unlogged` names has the steps of its disjuncts, under its own arguments. A shared name selects both kinds.
- **Test:** `validated_values::an_action_has_the_steps_of_its_named_disjuncts` and `a_start_state_and_a_rule_may_share_a_name`.
- **Cost:** None.
