# Widened deep search quadratic

- **Found by:** An independent, model-run test of the search.
- **Symptom:** Three wide levels and then 100,000 levels of 20 states took 6 s with 1 GiB. With 64 MiB, 7,000 levels took 40 s. On a busy machine, one slow early level
  can widen a narrow search too. This is open.
- **Cause:** Only a single shard has an archive. A search that has widened narrows only below a sixth of its memory, so each level reads all spilled visited sets.
- **Fix:** None. Narrowing under memory pressure was rejected by reading. The new shard holds its first 256 levels in one visited set, so wide ones would end a slow run as
  out of memory. The search also cannot tell slow spilled shards from expensive states, which would lose their threads.
- **Test:** `known_issue_a_deep_search_narrows_although_its_shards_are_spilled` in `crates/engine/src/search/width.rs`.
