# Options in prose false warning

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** A comment such as `the options (termination, safety)` gave a warning for a fresh translation.
- **Cause:** Any `options (...)` counted as options of the translator.
- **Fix:** They must follow the word `PlusCal`.
- **Test:** `tla_results::translator_options_must_follow_the_word_pluscal`.
- **Cost:** None.
