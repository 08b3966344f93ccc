# By name argument exponential

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** A fold over a primed set took exponential time after the fix of `ENABLED` of an argument.
- **Cause:** Any `ENABLED` that a recursive operator could reach made all its primed arguments lazy.
- **Fix:** `compiler/usages.rs` finds for each parameter whether it may be a part of an action, be primed, or lie under `ENABLED` or `\cdot`. Only
  such a parameter is treated differently.
- **Test:** `tla_conformance`, with the recorded answers in `actions.txt`.
- **Cost:** None.
