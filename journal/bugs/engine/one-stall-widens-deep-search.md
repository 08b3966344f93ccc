# One stall made a deep search 25 times slower

- **Found by:** The published measurements: `deep_pipeline.m` took 1.5 to 9 s, and was once at 2.7 million of 10 million states after 40 s.
- **Symptom:** Stopping the process for 0.5 s during its first 256 levels reproduces it. Both such runs were unfinished after 8 s, and the nine others took 1.8 to 3 s with the pause.
- **Cause:** The stall made a level of 80 states look expensive, so the search spread over 256 shards and 32 threads. It returns to one shard once a level takes under 1 ms.
  But the shards and threads alone cost 1 to 1.5 ms a level on a busy machine, so their overhead was taken for work that needs them. The 40 s were 27,000 levels of 1.5 ms.
- **Fix:** A level also counts as quick if three times its expansion, at the mean rate since the last move, is under 1 ms. A deep search widens only if its last round was slow too, and not only its mean,
  which includes the stall. With the fix, a search that widened at level 21 narrowed at level 1,599. Not widening at all was rejected: one round cannot tell a stall from expensive states.
- **Test:** `a_search_that_one_stall_has_widened_narrows_although_its_shards_slow_each_level` in `crates/engine/src/search/width.rs`.
