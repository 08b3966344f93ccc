# Audit misses counterexample phase

- **Found by:** An independent, model-run repetition of the audit.
- **Symptom:** The `late-phases` scenario missed the counterexample phase in seeds 301, 303, 305 and 312.
- **Cause:** On sets that phase takes milliseconds, and the audit watched only the widest of the concurrent runs.
- **Fix:** Two workloads take seconds for their counterexample, and any run in the phase counts.
- **Test:** Those four seeds, which passed.
- **Cost:** None.
