# Witness sweep fails small bounds

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** `small_bounds_may_miss_covers` had no effect with `witness`.
- **Cause:** A tolerated miss counted only as "verified".
- **Fix:** It also satisfies an expected witness.
- **Test:** `suite_failures::small_bounds_of_a_sweep_may_miss_a_witness`.
- **Cost:** None.
