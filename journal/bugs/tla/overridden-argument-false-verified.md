# Overridden argument false verified

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** "Verified" for `G!Can(Alt)`, where the configuration replaces `Alt` by `G!Increment`.
- **Cause:** The test whether an argument has variables of `G` ran before the overrides were applied.
- **Fix:** An argument that reaches an overridden definition counts as one with any variable.
- **Test:** `tla_conformance`, the cases with an override at the end of `instances.txt`.
- **Cost:** None.
