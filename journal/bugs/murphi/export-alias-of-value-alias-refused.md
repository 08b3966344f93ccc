# Export alias of value alias refused

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** Rumur refused an export if a function of a `terminal` has an alias of an alias of a value.
- **Cause:** The function's checking copy applied `isundefined` to that alias, which is no variable for Rumur.
- **Fix:** The test depends on the variable at the root of the aliases.
- **Also fixed:** The test of the first alias of a statement preceded a constant alias that it used.
- **Test:** `rumur::an_exported_terminal_*`.
- **Cost:** None.
