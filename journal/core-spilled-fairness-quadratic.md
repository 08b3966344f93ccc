# A fairness check on a spilled graph took quadratic time

- **Found by:** An independent, model-run test of the core.
- **Symptom:** A counter of 100,002 states under `SF` was verified in 0.5 s with 256 MiB, and unfinished after 30 s with 128 MiB.
- **Cause:** Tarjan's algorithm was skipped if any block was on disk, and the sweeps need one turn per value of the counter.
- **Fix:** It reads spilled blocks through a cache, in half of the free memory. It gives up once its reads cost more than the sweeps so
  far, and is tried again whenever those have doubled.
- **Not fixed:** The sweeps remain if the cache cannot hold the blocks of a component, and if cycles cross members.
- **Test:** `fairness::a_deep_fairness_check_ends_although_its_graph_is_spilled`.
- **Cost:** Failed attempts on a spilled graph without locality.
