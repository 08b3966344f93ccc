# Instance parameter forces inlining refused

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** Eleven nested operators above an instance that substitutes their parameter were refused as too large.
- **Cause:** An operator that may prime a parameter was always inlined.
- **Fix:** It is inlined only within the first million expressions.
- **Test:** `tla_conformance`, with the recorded answers in `actions.txt`.
- **Cost:** After that, a prime on a parameter is refused if it is evaluated.
