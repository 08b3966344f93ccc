# Validate rejects guarded call

- **Found by:** An independent, model-run test of the commands.
- **Symptom:** `validate` rejects a line that names an action if the step was a call of that action behind a guard, and the action is also a disjunct of `Next`.
- **Cause:** Such a step has the name of the calling action, so the line does not select it. `--unlogged` has the same gap.
- **Failed attempt:** Each line also fired the callers of its action, and a fitting state that was not tracked made a later failure undecided. An independent,
  model-run test showed that a correct log then never ended if a caller ranges over `SUBSET`, that wrong logs became undecided, and that a primed argument
  was still rejected. It was reverted. Accepting the step would have to enumerate the same callers.
- **Fix:** The interpreter solves `Next` for the solutions that pass through a call of the action with the logged arguments. A static table of callers skips every other part,
  so a specification without guarded calls pays nothing, and a wrong log is still rejected. The search has a budget of 2^20 expressions and elements per state, and a power set is charged before it is built.
  Beyond it, the state counts as lost, so a correct log of direct calls is accepted, and any other is undecided.
- **Rejected:** Searching the callers only when a line fails. An earlier line may need the guarded call although a direct one fits it, and a pipe cannot be read again.
- **Test:** `validated_values::a_line_may_name_an_action_behind_a_guard`, with 11 forms of callers, and `a_caller_over_a_large_set_does_not_block_a_log_of_direct_calls`.
