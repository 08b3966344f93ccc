# Finiteness enumerates operand refused

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** After the fix of `IsFiniteSet`, a product of `Nat` and a large function set was refused.
- **Cause:** Each finite operand was enumerated to test whether it is empty.
- **Fix:** Constructors of sets are counted up to 2 without an enumeration.
- **Test:** `tla_conformance`, with the recorded answers in `values.txt`.
- **Cost:** None.
