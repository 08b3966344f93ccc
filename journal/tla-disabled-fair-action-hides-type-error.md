# "Verified" where TLC reports a type error in a disabled fair action

Case `tla-disabled-fair-action-hides-type-error`, found by a model-run review of fair actions. Partly fixed.

**Symptom.** A specification with `WF_x(x' = TRUE /\ x > 9)` and an integer `x` below 9 was verified. TLC cannot compare `0` with `TRUE`.

**Cause.** The search runs a fair action from each state, where `x' = e` assigns. It evaluated the action on a step only if
the state and its successors had values of different kinds, and a disabled action has no successor.

**Fix.** Lowering evaluates the fair actions on the steps of short, seeded random walks. If one fails, the search evaluates them
on every step, in the flat space, and reports the shortest schedule to the error.

**Still open.** The error is missed if no sampled step has it. Evaluating every step of every specification with fairness
would close that gap, but would rule out sets for all of them.

**Tests.** `regressions::a_disabled_fair_action_is_compared_with_other_steps`, and the expected failure
`regressions::known_issue_a_disabled_fair_action_is_compared_with_unsampled_steps`.

**Cost.** On 103 public configurations with a `PROPERTY`, CPU time rose by 13 ms in the median and by at most 0.23 s (one run each).
No verdict or count changed. `--space sets` refuses a specification in which the sample finds such an error.
