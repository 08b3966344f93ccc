# A false violation in a disabled fair action

Case `disabled-fair-action-false-violation`, found by an independent, model-run test of the TLA+ fixes.

**Symptom.** `WF_x(x' = "error" /\ FALSE)` gave an evaluation error where TLC verifies.

**Cause.** The [attempted fix](disabled-fair-action-hides-type-error.md) evaluated the action also where it is not enabled.

**Fix.** That commit is reverted.

**Test.** `tla_results::a_fair_action_that_is_never_enabled_has_no_type_error`.

**Cost.** The earlier bug needed another fix.
