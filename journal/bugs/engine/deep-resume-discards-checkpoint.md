# A deep search discarded most of an intact checkpoint

- **Found by:** An independent, model-run test of deep searches.
- **Symptom:** A search that had spilled and was stopped at level 20,000 resumed near level 3,000. No verdict changed.
- **Cause:** After the restore had archived the visited set, it rebuilt the set from a history that already held the next chunk.
  That chunk's states then seemed to be duplicates, so the rest of the segment counted as damaged.
- **Fix:** The visited set is taken before the chunk is loaded.
- **Test:** `disk_tests::a_deep_search_restores_its_checkpoint_beyond_the_first_archive_generation`.
- **Cost:** None.
