# Shared fold exponential

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** A fold over a primed set took exponential time if another caller passes it an operator with `ENABLED`.
- **Cause:** The usage of a parameter covers the operator arguments of all calls.
- **Fix:** An argument is passed by name only if its own call can also reach `ENABLED` or `\cdot`.
- **Test:** `tla_conformance`, with the recorded answers in `actions.txt`.
- **Cost:** A call that does put a primed argument under `ENABLED` evaluates it at each use, which is exponential in the depth if each level uses it
  twice.
