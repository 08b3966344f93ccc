# Deleted handle returns after alias

- **Found by:** An independent, model-run test of imports.
- **Symptom:** After `delete HANDLE` had removed the target of an alias, a second copy of the diverged log brought that handle back.
- **Cause:** The deletion recorded only the identity of the target. New in 97aee2f.
- **Fix:** The import skips a run whose alias has a deleted target.
- **Cost:** None.
- **Test:** `store::imports::tests::the_handle_of_a_repeated_submission_survives_an_import`.
