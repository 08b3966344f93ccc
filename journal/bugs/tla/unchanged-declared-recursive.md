# Unchanged declared recursive

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** A false violation for `UNCHANGED V`, where `V == <<y>>` is declared `RECURSIVE` without being so.
- **Cause:** `UNCHANGED` does not expand a recursive operator, and the declaration alone made it one.
- **Fix:** A state function without parameters is recursive only if it calls itself, and a `LET` definition only if it refers to a local.
- **Test:** `tla_conformance`, with the recorded answers in `actions.txt`.
- **Cost:** None.
