# A fairness check on a spilled graph took quadratic time

- **Found by:** An independent, model-run test of the core.
- **Symptom:** A counter of 100,002 states under `SF` was verified in 0.5 s with 256 MiB, and unfinished after 30 s with 128 MiB.
- **Cause:** Tarjan's algorithm was skipped if any block was on disk, and the sweeps need one turn per value of the counter.
- **Fix:** It reads spilled blocks through a cache, in a quarter of the free memory. It gives up once its reads cost more than the sweeps so
  far, and is tried again whenever those have doubled.
- **Second find:** A ring of 800,002 states still hung with 128 MiB, because the stack was charged twice its size and got 3/8 of the
  free memory. It is now allocated once, and may take over half.
- **Not fixed:** The sweeps remain if the stack or the cache is too small for a component, and if cycles cross members:
  `fairness::known_issue_a_deep_fairness_check_ends_on_two_workers`. Its model of 1,025,024 states is also unfinished after 20 s with 96 MiB.
- **Test:** `fairness::a_deep_fairness_check_ends_although_its_graph_is_spilled`.
- **Cost:** Failed attempts on a spilled graph without locality.
