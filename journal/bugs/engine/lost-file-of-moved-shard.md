# A shard whose file was lost moved away without it

- **Found by:** `one_failed_read_finds_all_damaged_copies_of_a_member`, once restored shards were placed by their sizes.
- **Symptom:** A second drain repeated all levels, although a failed read had made the member verify its chains before.
- **Cause:** That verification accepts an owned shard whose blocks are in memory, even if its file is gone. When the shard later moved, the member freed those blocks and kept
  the missing file as a copy. This costs time, never a result. The cause was inferred by reading; the fix made the test pass.
- **Fix:** After a failed read, the owner writes all runs of such a chain again.
- **Test:** The same, in `crates/engine/tests/members/copy_tests.rs`.
