# Library key refused after upgrade

- **Found by:** An independent, model-run test of upgrades.
- **Symptom:** The retry of `submit --key` with `--library` exits with 2 if 164760f accepted the first attempt.
- **Cause:** That version stored no library directories, and the comparison of two requests included them.
- **Fix:** It ignores them. The texts of the modules are still compared.
- **Cost:** None.
- **Test:** `version1::a_run_that_was_stored_without_its_libraries_matches_its_retry`.
