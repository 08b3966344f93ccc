# PlusCal options false warning

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** A false warning of a stale translation for `PlusCal: options (wf)`, `MyPlusCal options (wf)`, those words earlier in prose, and `(wf, nof)`.
- **Cause:** The options were found by substrings. The translator takes the first pair of the whole words, and the first option for fairness.
- **Fix:** So does the comparison.
- **Test:** `tla_results::translator_options_are_read_as_the_translator_does`.
- **Cost:** None.
