# relog-repeated-delete-removes-second-run

- **Found by:** An independent, model-run test of imports.
- **Symptom:** A repeated `delete HANDLE` removes an imported verdict.
- **Cause:** The cancelled run and its imported verdict have one handle, which selects the second once the first is deleted. New in 5bf0fe6.
- **Fix:** None was tried.
- **Test:** A `known_issue_*` test of `store::imports`.
