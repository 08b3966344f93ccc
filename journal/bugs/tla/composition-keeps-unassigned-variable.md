# A composition gave a value to an unassigned variable

Suspected by an independent, model-run test of the TLA+ fixes, and reproduced against TLC.

**Symptom.** `~ENABLED ((x' = 1) \cdot (y = 1 /\ x' = 2))` held where `y` is 0, although it is false in TLA+ and TLC fails.

**Cause.** Both evaluators copied the variables that the left operand does not assign into the intermediate state.

**TLC's answers.** Such a variable keeps its value if an earlier conjunct has assigned it, unless all are assigned. A later conjunct
applies to the left operand too, so `(A \cdot B) /\ y' = y + 1` adds 2. Otherwise the variable has no value.

**Fix.** The variable has no value, and reading it is an error that names it. It keeps its value if it was assigned before, also
before an enclosing composition. When the specification is loaded, the conjuncts before an `UNCHANGED v` or `v' = v` are marked as keeping `v`.
As a condition, a composition keeps nothing, and its right operand is a condition too.

**Not chosen.** Applying every later conjunct to the left operand loses steps that TLA+ has.

**Failed attempts.** Commit c344373 never gave such a variable a value. An independent, model-run test
(case `composition-false-violation`) then found a false violation for `(A \cdot B) /\ UNCHANGED y` where `B` reads `y`.
Commit e22e140 repeated the `UNCHANGED` before the composition. If that assigned the last variable, the composition became a condition, and
another such test (case `composition-false-violation`) found a false violation.

**Test.** `tla_conformance`, with the recorded answers in `compositions.txt` and `actions.txt`.

**Cost.** `(A \cdot B) /\ y' = 3` is an error if only `B` reads `y`. TLC gives `B` the value 3, and TLA+ any value.
