# A transfer of many small levels ran out of memory

- **Found by:** An independent, model-run test of the engine.
- **Symptom:** A grid of 18,001 levels ended as out of memory at 100 MiB, as soon as its shard was split.
- **Cause:** An inbox packed or spilled a level only once that level filled a block, so it held all small levels unpacked.
  The sender also listed all its chunks at once, and a new shard spilled its history only after its last level.
- **Fix:** Levels share blocks, which the receiver merges by their least level. The sender streams its chunks, and a new shard
  spills after each level. A sole member whose memory fills keeps the single shard of a deep search for levels of up to 32,768
  states, and a visited set that is a bitmap of fixed size is archived only at half of the memory.
- **Failed attempt:** With the transfer fixed alone, the grid stayed within its limit but was unfinished after 300 s, because each
  level read and wrote all 64 spilled visited sets. It now takes 16 s.
- **Test:** `deep_tests::the_transfer_of_many_small_levels_*`, `a_deep_search_moves_*`, and the cases of `search::width`.
- **Cost:** One more copy of the entries that wait in an inbox.
