# A forward reference in a `LET` was taken for a constant

Case `let-forward-reference-internal-error`, found by an independent, model-run test of the TLA+ fixes.

**Symptom.** `LET RECURSIVE B  A == B + 1  B == x IN A` gave exit code 4 or 2.

**Cause.** Levels were iterated to a fixpoint only if a definition is recursive. Since an earlier fix, one that is only declared
so is not.

**Fix.** They are also iterated if a definition refers to a later one.

**Test.** `tla_results::a_forward_reference_in_a_let_has_the_level_of_its_definition`.

**Cost.** None.
