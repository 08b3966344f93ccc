# Finiteness of function sets

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** `IsFiniteSet([{} -> Nat])` was refused by the interpreter, and false in compiled code.
- **Cause:** The interpreter enumerated function sets and products. Compiled code called them infinite if any operand is.
- **Fix:** Both treat empty factors, empty domains and ranges of at most one element, and an infinite set without a finite one.
- **Test:** `tla_conformance`, with the recorded answers in `values.txt`.
- **Cost:** None.
