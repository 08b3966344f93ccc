# "Verified" where TLC reports a type error in a fair action

Case `tla-disabled-fair-action-hides-type-error`, found by a model-run review of fair actions.

**Symptom.** An enabled fair action has the first disjunct `x' = TRUE /\ x > 9`, and `x` is an integer below 9. TLC fails to
compare `0` with `TRUE`; the check is verified.

**Cause.** The search runs a fair action from each state, where `x' = e` assigns. A disabled disjunct has no successor whose
values could be compared.

**Fix.** None yet.

**Failed attempt.** Commit 41cfd9c evaluated the fair actions on a sample of steps, and on every step once one had failed. It gave
[false violations](fixlast-disabled-fair-action-false-violation.md), and was reverted. A next attempt should report the error only
where the whole action is enabled.

**Test.** `regressions::known_issue_a_disabled_fair_action_is_compared_with_other_steps`.

**Cost.** None.
