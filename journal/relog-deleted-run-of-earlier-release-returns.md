# relog-deleted-run-of-earlier-release-returns

- **Found by:** An independent, model-run test of imports.
- **Symptom:** A run of e242e8c that was deleted after the upgrade returns with a lagging log.
- **Cause:** Since 5bf0fe6, deletions with the term 0 are not exported.
- **Fix:** None was tried.
- **Test:** A `known_issue_*` test of `store::imports`.
