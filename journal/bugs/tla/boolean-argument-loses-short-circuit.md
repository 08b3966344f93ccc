# Boolean argument loses short circuit

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** After the fix of composition as an argument, a Boolean argument of a recursive guard evaluated all its disjuncts, and a recursion in it
  never ended.
- **Cause:** That was done even if the operator uses the argument only as a value.
- **Fix:** `compiler/usages.rs` finds for each parameter whether it may be a part of an action, be primed, or lie under `ENABLED` or `\cdot`. Only
  such a parameter is treated differently.
- **Test:** `tla_conformance`, with the recorded answers in `actions.txt`.
- **Cost:** None.
