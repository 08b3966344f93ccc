# An incomplete deep search dropped its last levels

- **Found by:** An independent, model-run test of the ledger's pages.
- **Symptom:** A stopped search in level order reported 32,768 states and no transitions after it had found millions.
- **Cause:** In level order the result counted only logged levels, and a partial page is not logged.
- **Fix:** The progress of such a search carries the levels that the log lacks, and the result appends them.
- **Failed attempt:** Taking only `states` and `depth` from the progress left `level_counts` behind.
- **Test:** `incomplete::a_stopped_deep_search_lists_every_level` and `stopped_runs::a_cancelled_deep_search_lists_every_closed_level`.
- **Cost:** Each progress report of a deep search with `--search levels` holds up to 1,039 more tallies.
