# Deleting cancelled run deletes verdict

- **Found by:** An independent, model-run test of imports.
- **Symptom:** After the deletion of a cancelled run and another restore, the import deleted or skipped the second run with its verdict.
- **Cause:** Both runs had one identity, which a deletion exports.
- **Fix:** The origin marks a second run. Only its own deletion concerns it, and the first handle of the submission does not select it.
- **Cost:** A second run stays even if another log has deleted the verdict that it copies.
- **Test:** `store::imports::tests::the_deletion_of_a_cancelled_run_spares_its_second_run_in_another_log`.
