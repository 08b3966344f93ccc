# The buffers of a finished search exhausted the memory of its liveness check

- **Found by:** `resource_limits::the_threads_of_a_search_leave_their_memory_to_its_liveness_check`, which failed in about 1 of 15 runs.
- **Symptom:** 2 million states on 5 threads ended as out of memory at 64 MiB while their graph was linked. Of 60 MiB resident, only 26 were charged.
- **Cause:** [The earlier fix](liveness-threads-exhaust-memory.md) ended the threads of the search, but their pool kept their states: the router's buffer for each shard, and the scratch vectors of each context. Nothing charges those.
  A dump of mimalloc's page headers during the linking showed 37 MiB of live blocks in 54 MiB of resident pages, among them about 360 blocks of 16 and 32 KiB. Without the states it shows 28 MiB in 45 MiB.
- **Design review:** This is the third fix, after that one and the cap on the threads of the check. Both reduced the memory per thread of a phase, and neither freed the data of the previous phase.
  A thread state has only caches, buffers and results that each round reports, so none has to outlive the search.
- **Fix:** `ThreadPool::discard_states` replaces `stop_threads`. It runs once the graph is loaded, and also before the loading if a shard is cold. The check still takes the warm expanders first.
- **Result:** Development builds on a loaded machine, with 6 runs at a time on 6 cores. Below 60 MiB the search has 4 threads.

  | Limit | Passes before | Passes after |
  |---|--:|--:|
  | 64 MiB | About 14 of 15 | 30 of 30 |
  | 60 MiB | 1 of 3 | 3 of 3 |
  | 56 MiB | 0 of 9 | 15 of 15 |
  | 52 MiB | 0 of 3 | 3 of 3 |
  | 48 MiB | 0 of 3 | 2 of 3 |
  | 44 MiB | 0 of 3 | 0 of 3 |

  At 64 MiB, of which 58 are usable, the linking peaks at 48 to 52 MiB instead of 58 to 60. The optional decomposition then takes three quarters of the free memory, which reached 56.5 MiB.
- **Wrong guesses:** The table of facts is freed before the index is allocated. The growth diagnosis causes no visible step at 10 s, and a run failed after 1.7 s.
  The uncharged memory was not new: one sample of 59e325f3 had 30 MiB of it too.
- **Remaining:** About 13 MiB are free blocks in pages that have a live one.
- **Test:** `resource_limits::the_buffers_of_a_search_are_freed_before_its_liveness_check`, the same model at 56 MiB.
- **Cost:** The loading of a spilled search and a later round of the search create their contexts again. That was not timed.
