# Nested let expansion refused

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** 18 nested `LET`s around the `ENABLED` of an instance were refused as too large.
- **Cause:** Each `LET` was expanded on trial, and again within the trial of each enclosing one. All trials shared one limit.
- **Fix:** A trial expands its tree once and has its own limit. A `LET` is expanded only if a definition has parameters or is in an argument.
- **Test:** `tla_conformance`, the case with 20 nested `LET`s in `instances.txt`.
- **Cost:** None.
