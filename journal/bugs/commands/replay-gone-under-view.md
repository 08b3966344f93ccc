# Replay gone under view

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** `replay` said "gone" for a moved step under a `VIEW` that hides the violation from a search.
- **Cause:** The [check that excludes a violation](replay-gone-after-exchanged-values.md) used the `VIEW` and `SYMMETRY` of the configuration.
- **Fix:** It uses neither.
- **Test:** `edited_models::a_view_or_symmetry_does_not_hide_a_moved_step`.
- **Cost:** That check reaches its state limit sooner.
