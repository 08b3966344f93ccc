# A deep ledger exceeded the frame limit

- **Found by:** An independent, model-run test of the engine.
- **Symptom:** After 19 million levels, a worker could not report its search, and was evicted again and again.
- **Cause:** Reports, assignments and the log held every level with its checksum.
- **Fix:** After 32,768 levels, 1,024 levels form a page: their counts, compressed, and one 128-bit digest of their tallies in order.
  A rebuilt count is compared at once, and the digest at the end of the page. So a recovery begins at the first level of a page, and no
  verdict rests on an unchecked level.
- **Rejected:** Splitting the messages. Every node would still have held gigabytes for one run.
- **Test:** `deep_tests::a_further_level_adds_*`, `a_recovery_resumes_*`, `a_page_that_differs_*`, and `search::levels`.
- **Cost:** The log has a new kind of ledger entry, which earlier versions cannot read. A deep recovery repeats up to 1,023 more levels,
  and the log of a deep search lags by up to 1,039 levels, as do the `level_counts` of its incomplete result.
