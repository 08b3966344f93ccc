# Deleted run of earlier release returns

- **Found by:** An independent, model-run test of imports.
- **Symptom:** A run of e242e8c that was deleted after the upgrade returns with a lagging log.
- **Cause:** Since 5bf0fe6, deletions with the term 0 are not exported.
- **Fix:** Such deletions are exported with the checksums of their tombstones. A deletion that an earlier release made has no checksum, so it identifies no run in another log, and the import keeps the run.
- **Cost:** The snapshot holds one range for each imported run of an earlier release.
- **Test:** `store::imports::tests::a_lagging_copy_restores_no_deleted_run_of_an_earlier_version`.
- **Failed attempt:** Omitting the empty checksum from the encoding broke the messages, which are postcard. The unit tests now encode each command.
