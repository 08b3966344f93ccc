# A function whose domain refers to it exhausted the memory

Suspected by an independent, model-run test of the TLA+ fixes, and reproduced against TLC.

**Symptom.** With `RECURSIVE f` and `f == [a \in IF x = 0 THEN {0} ELSE DOMAIN f |-> 1]`, a check ran out of memory. TLC verifies it.

**Cause.** The compiler inlined the bounds of a recursive function at every reference, also at those within the bounds.

**Fix.** A reference within the bounds is a call. An endless recursion then ends at the nesting limit, with exit code 2.

**Failed attempt.** Commit c344373 identified the function by its source text. In `D(0..D(0..x))`, where `D` has a local function, it took the inner
copy for the outer one, and recursed endlessly. An independent, model-run test found that (case `nested-recursive-domain-refused`).
The identity now includes the scope.

**Test.** `tla_conformance`, with the recorded answers in `values.txt`.

**Cost.** None.
