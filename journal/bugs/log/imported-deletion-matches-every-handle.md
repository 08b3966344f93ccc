# Imported deletion matches every handle

- **Found by:** An independent, model-run test of imports.
- **Symptom:** After an imported deletion, the handle of another log's run with that id read as deleted.
- **Cause:** Such a deletion left no tombstone, and a deleted id without one matches every checksum.
- **Fix:** It leaves one.
- **Cost:** None.
- **Test:** `store::imports::tests::an_imported_deletion_concerns_no_other_handle_with_its_id`.
