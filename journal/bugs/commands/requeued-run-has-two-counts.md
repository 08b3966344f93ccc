# Requeued run has two counts

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** After a run had started again, `runs` showed 232 million states, and `status` and the report 141 million.
- **Cause:** `runs` counted the levels in the log, and a result took the workers' progress, even if that was behind.
- **Fix:** Both take the greater count from one function. The live page says when its figures are behind an earlier search.
- **Test:** `log::run::tests::a_repeated_search_has_one_count_in_its_summary_and_its_result`.
- **Cost:** None.
