# A deep search ran out of memory

- **Found by:** The project's own notes.
- **Symptom:** A counter to 3,000,000 ended as out of memory at 256 MiB.
- **Cause:** Each level kept about 500 bytes that could not spill: its chunk in the history, and its entry in several copies of the ledger.
- **Fix:** The index of a history spills in pages of 64 chunks. The ledger [compresses its levels](deep-ledger-exceeds-frame.md),
  and a sender log ends after 16,384 levels. What remains is about a byte per level, or a few if their sizes are irregular. A result that
  lists `level_counts` or a schedule still needs memory for each level that it lists.
- **Test:** `resource_limits::the_memory_of_a_search_*`, and `store::chunk_index`.
- **Cost:** A spilled chunk takes about 25 more bytes of disk. A recovery expands the levels beyond the sender log again.
