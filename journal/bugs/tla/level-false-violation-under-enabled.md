# Level false violation under enabled

- **Found by:** An independent, model-run review of the TLA+ front end.
- **Symptom:** With `TLCGet("level")`, `ENABLED (x' = 1 /\ ~Inc)` was a violation if `Inc` was an action of `Next`: the level was "read before it is assigned".
- **Cause:** The increment of the level is a conjunct of each such action, also where that is only a condition. Under `ENABLED`, nothing had assigned the level.
- **Fix:** Each `ENABLED` increments the level first.
- **Not chosen:** Copies of the actions. Step names, coverage and fairness identify an action by its definition.
- **Test:** `tla_conformance`, with the recorded answers in `actions.txt`.
- **Cost:** In such a specification, the result of an `ENABLED` is cached per level.
- **Regression:** An independent, model-run test of the fix (case `unevaluated-enabled-in-init-refused`) found that the increment counted as a use of the
  level in `Init`. It now has an empty span, which that check skips. `actions.txt` has the case.
- **Remainder:** The same test found it in the `ENABLED` of `WF` and `SF`, which walks evaluate (case `level-false-violation-under-fairness`). That now gets
  the increment too (`tla_tools::a_fair_action_may_test_another_action_beside_a_level_constraint`).
