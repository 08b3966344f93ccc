# A function whose domain refers to it exhausted the memory

Suspected by an independent, model-run test of the TLA+ fixes, and reproduced against TLC.

**Symptom.** With `RECURSIVE f` and `f == [a \in IF x = 0 THEN {0} ELSE DOMAIN f |-> 1]`, a check ran out of memory. TLC verifies it.

**Cause.** The compiler inlined the bounds of a recursive function at every reference, also at those within the bounds.

**Fix.** A reference within the bounds is a call. An endless recursion then ends at the nesting limit, with exit code 2.

**Test.** `tla_conformance`, with the recorded answers in `values.txt`.

**Cost.** None.
