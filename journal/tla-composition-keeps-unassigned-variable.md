# A composition gave a value to an unassigned variable

Suspected by an independent, model-run test of the TLA+ fixes, and reproduced against TLC.

**Symptom.** `~ENABLED ((x' = 1) \cdot (y = 1 /\ x' = 2))` held where `y` is 0, although it is false in TLA+ and TLC fails. Conversely, a
composition as a condition failed if any variable was unassigned, where TLC verifies.

**Cause.** Both evaluators copied the variables that the left operand does not assign into the intermediate state. The second symptom
came from the fix of [semantics-composition-argument-verified](semantics-composition-argument-verified.md).

**Fix.** Such a variable has no value in the right operand, and `UNCHANGED` leaves it unassigned. As a condition, a composition
fails only if it would assign a variable.

**Test.** `tla_conformance`, with the recorded answers in `actions.txt`.

**Cost.** A specification that reads such a variable now has an evaluation error, as in TLC.
