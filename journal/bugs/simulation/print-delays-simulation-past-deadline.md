# Print delays simulation past deadline

- **Found by:** an independent, model-run test of earlier fixes.
- **Symptom:** `simulate --deadline 8s` ran no walk on a model with a `PrintT` and a slow invariant.
- **Cause:** The search for printed lines precedes the walks, and its limit counted expressions, not time.
- **Fix:** In a simulation, that search also ends after 0.5 s, between two states. A violation's last step is still evaluated.
- **Test:** `result_details::print_does_not_delay_a_simulation_with_a_slow_invariant`
- **Cost:** The printed lines of a slow model's simulation depend on timing. The result says when states were left out.
