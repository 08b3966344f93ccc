# Enabled forces inlining refused

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** After the fix of `ENABLED` of an argument, twelve nested operators above one `ENABLED` were refused as too large.
- **Cause:** Each operator that reaches `ENABLED` was inlined, although only one that primes a parameter needs it.
- **Fix:** `compiler/usages.rs` finds for each parameter whether it may be a part of an action, be primed, or lie under `ENABLED` or `\cdot`. Only
  such a parameter is treated differently.
- **Test:** `tla_conformance`, with the recorded answers in `actions.txt`.
- **Cost:** None.
