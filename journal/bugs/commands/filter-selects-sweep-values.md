# Filter selects sweep values

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** `suite --filter 5` began to select `view [M=50]` too.
- **Cause:** The filter had been extended to the printed names of sweeps.
- **Fix:** Those count only if no run's own name matches, which was an error before.
- **Test:** `suite_failures::filter_that_matches_a_name_ignores_the_values_of_sweeps`.
- **Cost:** None.
