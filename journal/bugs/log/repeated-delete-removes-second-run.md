# Repeated delete removes second run

- **Found by:** An independent, model-run test of imports.
- **Symptom:** A repeated `delete HANDLE` removes an imported verdict.
- **Cause:** The cancelled run and its imported verdict have one handle, which selects the second once the first is deleted. New in 5bf0fe6.
- **Fix:** A handle stops at the first run of its submission, even a deleted one.
- **Test:** `store::imports::tests::the_handle_of_a_deleted_run_selects_no_imported_verdict`.
