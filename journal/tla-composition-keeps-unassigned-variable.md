# A composition gave a value to an unassigned variable

Suspected by an independent, model-run test of the TLA+ fixes, and reproduced against TLC.

**Symptom.** `~ENABLED ((x' = 1) \cdot (y = 1 /\ x' = 2))` held where `y` is 0, although it is false in TLA+ and TLC fails. Conversely, a
composition as a condition failed if any variable was unassigned, where TLC verifies.

**Cause.** Both evaluators copy the variables that the left operand does not assign into the intermediate state. The second symptom
came from the fix of [semantics-composition-argument-verified](semantics-composition-argument-verified.md).

**Fix.** Of the second symptom only: as a condition, a composition fails only if it would assign a variable.

**Failed attempt.** Commit c344373 gave such a variable no value in the right operand. An independent, model-run test
(case `fixtla-composition-false-violation`) then found a false violation for `(A \cdot B) /\ UNCHANGED y` where `B` reads `y`: in TLC, a
conjunct outside the composition also assigns the intermediate state, even if it comes later. That part was reverted, because this form is the
common one.

**Test.** `tla_conformance`, with the recorded answers in `actions.txt`, and in `compositions.txt` for the known issue.

**Cost.** None.
