# Nat override breaks isabag

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** A false violation of `IsABag(network)` with `Nat <- SmallNat`. `CopiesIn <- ...` likewise changed `(-)` and `\sqsubseteq`.
- **Cause:** Operators that are native in TLC are written in TLA+ here, and overrides applied within them.
- **Fix:** Their bodies come from a separate set of built-in modules that import only each other, which no override reaches.
- **Test:** `tla_conformance`, with the recorded answers in `overrides.txt`.
- **Cost:** None.
