# Suite passes provisional violation

- **Found by:** An independent, model-run test of the commands.
- **Symptom:** Under a `VIEW`, a suite entry that expected a violation passed with `--deadline`, and failed without it.
- **Cause:** A violation of the walks was the verdict only if the search did not finish.
- **Fix:** It is always the verdict, since aa49cc6. The case's script expects the entry to fail in both runs, which a second independent test ruled wrong.
- **Cost:** That of the walks before a verdict.
- **Test:** `view_walks::a_suite_names_the_hidden_violation`.
