# An incomplete deep search dropped its last levels

- **Found by:** An independent, model-run test of the ledger's pages.
- **Symptom:** A stopped search in level order reported 32,768 states and no transitions after it had found millions.
- **Cause:** In level order the result counted only logged levels, and a partial page is not logged.
- **Fix:** If the last level lies in such a page, `states`, `depth`, `transitions` and the coverage come from the search's progress.
- **Open:** `level_counts` still lacks those levels: `incomplete::known_issue_a_stopped_deep_search_lists_every_level`.
- **Test:** `incomplete::a_stopped_deep_search_counts_the_states_after_its_last_page`.
- **Cost:** None.
