# Qualified override ignored: false "verified"

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** "Verified" after the fix of the overrides: `Q!Limit <- Unsafe` did not reach a module without parameters that the root imports with an
  unnamed `INSTANCE`.
- **Cause:** Whether such an instance shares a member depended on the module that first defines it. In TLC it depends on the module with the
  `INSTANCE` statement that copied it.
- **Fix:** A copy belongs to that module.
- **Test:** `tla_conformance`, with the recorded answers in `overrides.txt`.
- **Cost:** None.
