# "Verified" where TLC reports a type error in a fair action

Case `disabled-fair-action-hides-type-error`, found by a model-run review of fair actions.

**Symptom.** An enabled fair action has the first disjunct `x' = TRUE /\ x > 9`, and `x` is an integer below 9. TLC fails to
compare `0` with `TRUE`; the check is verified.

**Cause.** The search runs a fair action from each state, where `x' = e` assigns. A disabled disjunct has no successor whose
values could be compared.

**Fix.** A static analysis finds the disjuncts in which a conjunct may be false after an assignment. Each step within the constraints
is tested against them, as by an action property, so this also works on sets. An error counts as in TLC: for `SF` always, and for `WF`
where the action is enabled. Two related differences are fixed too. A disabled `WF` action could fail if its subscript omits a variable, or in
the replay of a counterexample. And a fair action outside `Next` was not compared with the steps from a model value.

**Failed attempt.** Commit 41cfd9c evaluated the fair actions on a sample of steps, and on every step once one had failed. It gave
[false violations](disabled-fair-action-false-violation.md), missed unsampled steps, and was reverted.

**Test.** `regressions::a_disabled_fair_action_is_compared_with_other_steps`, and TLC's answers in `tla-conformance/fairness.txt`.

**Cost.** One action property per fairness condition that has such a disjunct; `models/Outbox.tla` has none. If a variable has values of
different kinds, a fair action outside `Next` is evaluated on each step.
