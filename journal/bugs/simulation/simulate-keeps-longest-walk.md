# Simulate keeps longest walk

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** `simulate` on 20,000 scalars ran out of 1 GiB. On 4 threads that took 7 s and 3,114 walks.
- **Cause:** A thread stores every state of its walk, and kept the memory of its longest one.
- **Fix:** It releases that memory after the walk. The same command then reached its deadline of 40 s, with a peak of 850
  MiB.
- **Limit:** Walks that run at the same time still need threads × `--max-depth` × the size of a state.
- **Test:** `archive::tests::the_end_of_a_long_walk_releases_its_memory`.
- **Cost:** A walk of more than 16 MiB allocates again.
