# A constraint with ENABLED was refused beside a fair action

Case `enabled-constraint-refused`, found by an independent, model-run test of the TLA+ fixes.

**Symptom.** Exit code 2 where TLC verifies, if a `CONSTRAINT` uses `ENABLED` and a fair action has a type error that does not count.

**Cause.** The [check of fair actions](disabled-fair-action-hides-type-error.md) primed each constraint, and `ENABLED` under a
prime is not supported.

**Fix.** The check evaluates the constraints with the successor as the current state, and only on a step on which the action fails.

**Test.** `tla_conformance`, with the recorded answers in `fairness.txt`.

**Cost.** None.
