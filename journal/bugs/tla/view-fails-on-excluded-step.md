# A `VIEW` was evaluated behind an excluded step

Found by an independent, model-run test of the core.

**Symptom.** "the counterexample does not replay", if a view of all variables has an expression that fails only on a successor which
an `ACTION_CONSTRAINT` excludes. TLC verifies it.

**Cause.** The expressions of such a view were evaluated as state constraints, which precede the action constraints.

**Fix.** With action constraints, they are evaluated after those.

**Test.** `regressions::a_view_of_all_variables_fails_only_in_kept_states`.

**Cost.** None.
